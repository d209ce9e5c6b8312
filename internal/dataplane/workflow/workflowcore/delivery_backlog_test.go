package workflowcore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/outbox"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestEffectIsDeliveredOnFullDisk(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", makeSinkResult("charge"))
	f.finishDelivery(f.deliveries[0], 0)
	f.primary.Capacity = wire.Code_CODE_RESOURCE_EXHAUSTED
	f.getRecords().Primary = deleteOnlyPrimary{f.primary}
	version := f.primary.GetNextVersion()
	for deliveredCount := range 2 {
		f.deliveries = nil
		f.expectDeliveredPayload("charge")
		testutil.RequireValue(t, "the version before the successful delivery", f.primary.GetNextVersion(), version)
		f.finishDelivery(f.deliveries[0], deliveredCount)
	}
	testutil.RequireValue(t, "the undelivered effects", f.describeWorkflow("a").UndeliveredEffectCount, 0)
}

func TestFullDiskKeepsDeliveryLimit(t *testing.T) {
	for _, isFailing := range []bool{false, true} {
		f := newFixture(t)
		f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Sinks = nil })
		for index := range 2 * dispatch.MaxPermits {
			f.runCall(fmt.Sprint(index), makeSinkResult("effect"))
		}
		f.primary.Capacity = wire.Code_CODE_RESOURCE_EXHAUSTED
		primary := f.getRecords()
		primary.Primary = deleteOnlyPrimary{f.primary}
		f.addWorker(2)
		finishedCount, maxCount := 0, 0
		for range 80 {
			f.advanceTime(100 * time.Millisecond)
			maxCount = max(maxCount, f.getState().Outboxes.CountOutboxes())
			for ; isFailing && finishedCount < len(f.deliveries); finishedCount++ {
				f.finishDelivery(f.deliveries[finishedCount], 0)
			}
		}
		if maxCount == 0 || maxCount > dispatch.MaxPermits {
			t.Errorf("isFailing=%v: %d outboxes were in memory, expected 1 to %d", isFailing, maxCount, dispatch.MaxPermits)
		}
	}
}

func TestDeadLetterIsDeletedOnFullDisk(t *testing.T) {
	f := newFixture(t)
	f.submitRequest(makeSend("a", "message"))
	f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: "a"})
	request := &keelsonv1.DeleteDeadLettersRequest{Type: testType, Id: "a", DeadLetterIds: []string{f.describeWorkflow("a").DeadLetters[0].Id}}
	f.primary.Capacity = wire.Code_CODE_RESOURCE_EXHAUSTED
	f.getRecords().Primary = deleteOnlyPrimary{f.primary}
	f.expectCode(f.invokeMethod(MethodDeleteDeadLetters, request), wire.Code_CODE_OK)
}

// deleteOnlyPrimary always has space for deletes.
type deleteOnlyPrimary struct{ partition.Primary }

func (deleteOnlyPrimary) CheckDeleteCapacity() (wire.Code, string) { return wire.Code_CODE_OK, "" }

func TestFailingOutboxesDelayNoFirstDelivery(t *testing.T) {
	const failingCount, maxLatency = 3000, 2 * dispatch.PoolPause
	f := newFixture(t)
	f.addWorker(1)
	for sender := range failingCount / 1000 {
		result := &keelsonv1.TaskResult{}
		for index := range 1000 {
			result.Effects = append(result.Effects, &keelsonv1.Effect{WorkflowType: testType, WorkflowId: fmt.Sprint(sender, "-", index), Method: "method"})
		}
		f.runCall(fmt.Sprint(sender), result)
	}
	f.advanceTime(outbox.TransferTimeout + 2*dispatch.PoolPause)
	f.transfers = nil
	f.runCall("a", &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{WorkflowType: testType, WorkflowId: "healthy", Method: "method"}}})
	f.advanceTime(maxLatency)
	if !slices.ContainsFunc(f.transfers, func(sent sentTransfer) bool { return sent.request.Id == "healthy" }) {
		t.Errorf("the transfer to a healthy receiver has not started within %v", maxLatency)
	}
}

func TestFailingOutboxesOnFullDiskBlockNoOther(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Sinks = nil })
	for index := range dispatch.MaxPermits {
		f.runCall(fmt.Sprint(index), makeSinkResult("effect"))
	}
	f.advanceTime(time.Second)
	f.runCall("healthy", makeSinkResult("effect"))
	f.primary.Capacity = wire.Code_CODE_RESOURCE_EXHAUSTED
	f.getRecords().Primary = deleteOnlyPrimary{f.primary}
	f.addWorker(2)
	attemptCounts := map[string]int{}
	for second := range 60 {
		f.advanceTime(time.Second)
		for ; len(f.deliveries) > 0; f.deliveries = f.deliveries[1:] {
			attemptCounts[f.deliveries[0].WorkflowId]++
			f.finishDelivery(f.deliveries[0], 0)
		}
		if second == 1 {
			testutil.RequireValue(t, "the attempts of the last effect after 2 s", attemptCounts["healthy"], 1)
		}
	}
	for workflowID, count := range attemptCounts {
		if count < 3 || count > 7 {
			t.Fatalf("the effect of workflow %q had %d attempts in 60 s, expected 3 to 7", workflowID, count)
		}
	}
}

func TestHangingRetriesDelayNoFirstDeliveryAfterFailover(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	for index := range 2 * dispatch.MaxPermits {
		f.runCall(fmt.Sprint(index), makeSinkResult("effect"))
		f.finishDelivery(f.deliveries[0], 0)
		f.deliveries = nil
	}
	f.failOver(true)
	f.advanceTime(outbox.MaxBackoff)
	f.deliveries = nil
	f.runCall("healthy", makeSinkResult("effect"))
	testutil.RequireValue(t, "the count of new deliveries", len(f.deliveries), 1)
	testutil.RequireValue(t, "their workflow", f.deliveries[0].WorkflowId, "healthy")
}

func TestLateSuccessOfSinkRemovesOnlyItsOwnEffects(t *testing.T) {
	for name, test := range map[string]struct {
		prepare       func(*fixture)
		expectedCount uint64
	}{
		"in the backoff": {func(*fixture) {}, 0},
		"beside a retry": {func(f *fixture) { f.advanceTime(time.Second) }, 0},
		"before a further effect": {func(f *fixture) {
			f.runCall("a", makeSinkResult("second"))
			f.advanceTime(time.Second)
		}, 1},
		"after the retry's success": {func(f *fixture) {
			f.advanceTime(time.Second)
			f.finishDelivery(f.deliveries[1], 1)
			f.runCall("a", makeSinkResult("second"))
		}, 1},
		"after a failover": {func(f *fixture) { f.failOver(true) }, 1},
	} {
		f := newFixture(t)
		f.addWorker(1)
		f.runCall("a", makeSinkResult("first"))
		for len(f.cancelledIDs) == 0 {
			f.advanceTime(10 * time.Millisecond)
		}
		test.prepare(f)
		f.finishDelivery(f.deliveries[0], 1)
		testutil.RequireValue(t, "the undelivered effects "+name, f.describeWorkflow("a").UndeliveredEffectCount, test.expectedCount)
		if name == "before a further effect" {
			f.finishDelivery(f.deliveries[1], 1) // The retry of the first effect.
			testutil.RequireValue(t, "the undelivered effects after the retry", f.describeWorkflow("a").UndeliveredEffectCount, 1)
		}
	}
}

// The sink runs its deliveries in order, and ignores their cancellation.
func TestSinkWithLongQueueWorksOffItsBacklog(t *testing.T) {
	const effectCount, deliveriesPerSecond = 1700, 10
	f := newFixture(t)
	f.addWorker(1)
	for index := range effectCount {
		f.runCall(fmt.Sprint(index), makeSinkResult("charge"))
	}
	runCount := 0
	for ; runCount < len(f.deliveries); runCount++ {
		if runCount == 3*effectCount {
			t.Fatalf("the sink has run %d deliveries, and has %d more", runCount, len(f.deliveries)-runCount)
		}
		if f.finishDelivery(f.deliveries[runCount], 1); runCount%deliveriesPerSecond == 0 {
			f.advanceTime(time.Second)
		}
		if runCount == effectCount {
			testutil.RequireValue(t, "the undelivered effects after the first deliveries", f.getRecords().Counters.EffectCount, 0)
		}
	}
}
