package workflowcore

import (
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/outbox"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func (f *fixture) takeDelivery() sentDelivery {
	f.Helper()
	f.advanceTime(0)
	testutil.RequireValue(f, "the delivery count", len(f.deliveries), 1)
	sent := f.deliveries[0]
	f.deliveries = nil
	return sent
}

func startSlowSink(t *testing.T) *fixture {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", &keelsonv1.TaskResult{Effects: slices.Repeat([]*keelsonv1.Effect{{Sink: "sink"}}, 70)})
	return f
}

func TestPartialDeliveryWithoutAnErrorIsProgress(t *testing.T) {
	f := startSlowSink(t)
	for range 35 {
		result := &keelsonv1.DeliveryResult{Id: f.takeDelivery().Id, DeliveredCount: 2}
		f.service.HandleWorkerBatch(1, &keelsonv1.WorkerBatch{DeliveryResults: []*keelsonv1.DeliveryResult{result}})
	}
	f.advanceTime(0)
	testutil.RequireValue(t, "the undelivered effects", f.service.GetStats().UndeliveredEffects, 0)
	testutil.RequireValue(t, "the failed deliveries", f.service.GetStats().FailedDeliveries, 0)
}

// A worker of an earlier release answers only after the whole delivery.
func TestDeliveryAfterATimeoutHasOneEffect(t *testing.T) {
	f := startSlowSink(t)
	testutil.RequireValue(t, "the effects of the first delivery", len(f.takeDelivery().Effects), record.MaxDeliveryEffects)
	f.advanceTime(outbox.SinkTimeout + outbox.MaxBackoff)
	for _, expectedCount := range []int{1, 2, 4} {
		sent := f.takeDelivery()
		testutil.RequireValue(t, "the effects of a later delivery", len(sent.Effects), expectedCount)
		f.finishDelivery(sent, expectedCount)
	}
}
