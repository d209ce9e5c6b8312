package workflowcore

import (
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/outbox"
	"github.com/dilworth-freight/keelson/internal/testing/memprimary"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// unconfirmedPrimary is cut off from its quorum.
type unconfirmedPrimary struct {
	partition.Primary
	completions []partition.Completion
}

func (p *unconfirmedPrimary) Confirm(done partition.Completion) {
	p.completions = append(p.completions, done)
}

func (f *fixture) cutOffPrimary() (reconnect func()) {
	state := f.getRecords()
	cutOff := &unconfirmedPrimary{Primary: state.Primary}
	state.Primary = cutOff
	return func() {
		state.Primary = cutOff.Primary
		for _, done := range cutOff.completions {
			state.Confirm(done)
		}
		f.advanceTime(0)
	}
}

func TestCutOffPrimaryStartsNoDelivery(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", makeSinkResult("first"))
	f.runCall("a", makeSinkResult("second"))
	reconnect := f.cutOffPrimary()
	f.finishDelivery(f.deliveries[0], 1)
	f.deliveries = nil
	f.advanceTime(time.Minute)
	testutil.RequireValue(t, "the delivery count without a quorum", len(f.deliveries), 0)
	f.service.RemoveWorker(1)
	f.addWorker(2)
	reconnect()
	f.expectDeliveredPayload("second")
	testutil.RequireValue(t, "the worker", f.deliveries[0].worker, 2)
}

func TestCutOffPrimaryDelaysNoDeliveryOfOtherPartition(t *testing.T) {
	const workflowIDs = "a b c d e f g h i j k l m n o p"
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Sinks = nil })
	for workflowID := range strings.FieldsSeq(workflowIDs) {
		f.runCall(workflowID, makeSinkResult(strings.Repeat("x", dispatch.MaxBudgetBytes/4)))
	}
	f.cutOffPrimary()
	f.addWorker(2)
	f.advanceTime(0)

	healthy := otherPrimary{memprimary.New(f.primary.Time)}
	f.service.StartPrimary(healthy)
	request := makeSend("healthy", "")
	request.Send.RequestId = "request"
	f.service.HandleRequest(healthy, request, func(*wire.Response) {})
	healthy.Commit()
	f.finishTask(f.takeTask(), makeSinkResult("healthy"))
	healthy.Commit()
	f.advanceTime(time.Second)
	healthy.Commit()
	testutil.RequireValue(t, "the delivery count", len(f.deliveries), 1)
	testutil.RequireValue(t, "the workflow ID", f.deliveries[0].WorkflowId, "healthy")
}

func TestSlowConfirmationsStarveNoOutbox(t *testing.T) {
	const roundCount, roundDuration = 12, outbox.ConfirmationTimeout + 2*dispatch.SweepInterval
	f := newFixture(t)
	f.addWorker(1)
	for range roundCount {
		f.runCall("a", makeSinkResult(strings.Repeat("x", outbox.MaxDeliveryBytes)))
	}
	f.runCall("b", makeSinkResult("first"))
	f.runCall("b", makeSinkResult("second"))
	slow := &unconfirmedPrimary{Primary: f.primary}
	f.getRecords().Primary = slow
	delayedDelivery := f.deliveries[1]
	f.deliveries = f.deliveries[:1]
	var roundCompletions []partition.Completion
	for round := range roundCount {
		for ; len(f.deliveries) > 0; f.deliveries = f.deliveries[1:] {
			f.finishDelivery(f.deliveries[0], 1)
		}
		if f.advanceTime(roundDuration); round == 1 {
			f.finishDelivery(delayedDelivery, 1)
		}
		// The next round begins before the completions of this one run.
		finished := roundCompletions
		roundCompletions, slow.completions = slow.completions, nil
		for _, done := range finished {
			done(true)
			f.finishLoads()
		}
	}
	testutil.RequireValue(t, "the undelivered effects of b", f.describeWorkflow("b").UndeliveredEffectCount, 0)
}
