package activation

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// failTimer makes the timer "reminder" of workflow "a" fail failureCount times, and then sends the message "charge".
func (f *fixture) failTimer(failureCount int) {
	f.addWorker(1)
	f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer("reminder", time.Second)}})
	for range failureCount {
		f.advanceTime(time.Second)
		f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Error: "the cause"})
	}
	f.expectCode(f.submitRequest(makeSend("a", "charge")), wire.Code_CODE_OK)
}

func (f *fixture) retryWorkflow(skipMessage bool) *reply {
	return f.invokeMethod(MethodRetry, &keelsonv1.RetryRequest{Type: testType, Id: "a", SkipMessage: skipMessage})
}

// storeControl plays a primary of an earlier release that stores the control record of workflow "a".
func (f *fixture) storeControl(stored *wire.WorkflowControl) {
	state := f.service.primaries[f.primary.GetID()]
	var batch partition.Batch
	batch.Put(f.service.makeKey(state, instanceKey{testType, "a"}, kindControl), f.service.encodeRecord(stored))
	if stored.WakeTime != 0 {
		batch.Put(makeEntry(state, poolKey{poolOfType, testType}, f.primary.GetAge(), "a", ""))
	}
	f.primary.Propose(batch, nil)
	f.failOver(true)
}

func TestSkipDiscardsNoMessageThatHasNotFailed(t *testing.T) {
	for name, isCancelled := range map[string]bool{"cancelled timer": true, "moved timer": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.failTimer(3)
			change := f.makeTimer("reminder", time.Hour)
			change.Cancel = isCancelled
			f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{change}})
			f.failOver(true)
			f.expectCode(f.retryWorkflow(true), wire.Code_CODE_FAILED_PRECONDITION)
			f.expectDeadLetters("")
			f.expectCode(f.retryWorkflow(false), wire.Code_CODE_OK)
			testutil.RequireValue(t, "the input", string(f.takeTask().Input), "charge")
		})
	}
}

func TestSkipFindsFailedTimerAfterFailover(t *testing.T) {
	f := newFixture(t)
	f.failTimer(3)
	f.failOver(true)
	f.expectCode(f.retryWorkflow(true), wire.Code_CODE_OK)
	f.expectDeadLetters("reminder")
}

func TestSkipAfterFailureOfEarlierReleaseNeedsAnotherFailure(t *testing.T) {
	f := newFixture(t)
	f.expectCode(f.submitRequest(makeSend("a", "charge")), wire.Code_CODE_OK)
	f.storeControl(&wire.WorkflowControl{Status: statusParked, InboxTail: 1, FailureCount: 3})
	f.addWorker(1)
	f.expectCode(f.retryWorkflow(true), wire.Code_CODE_FAILED_PRECONDITION)
	f.expectCode(f.retryWorkflow(false), wire.Code_CODE_OK)
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Error: "the cause"})
	f.expectCode(f.retryWorkflow(true), wire.Code_CODE_OK)
	f.expectDeadLetters("charge")
}

func TestMessageInheritsNoFailureOfCancelledTimer(t *testing.T) {
	f := newFixture(t)
	f.failTimer(2)
	f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{{Name: "reminder", Cancel: true}}})
	f.advanceTime(time.Second)
	testutil.RequireValue(t, "the failure count", f.takeTask().FailureCount, 0)
}

func TestMessageRunsAfterFailureOfRemovedRunFunction(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", makeState("1"))
	f.storeControl(&wire.WorkflowControl{
		Status: statusRunning, RunFailed: true, FailureCount: 1, WakeTime: int64(f.primary.GetAge()),
	})
	f.advanceTime(time.Second)
	f.service.RemoveWorker(1)
	f.expectCode(f.submitRequest(makeSend("a", "charge")), wire.Code_CODE_OK)
	f.addWorker(2)
	sent := f.takeTask()
	testutil.RequireValue(t, "the failure count", sent.FailureCount, 0)
	f.finishTask(sent, makeState("2"))
	f.advanceTime(time.Minute)
	testutil.RequireValue(t, "the stored kinds", f.listKinds(), "alw")
}

func TestAlternatingFailuresOfRunAndMessageParkWorkflow(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, addRunFunction)
	f.invokeMethod(MethodStartResident, &wire.StartResidentRequest{Type: testType, Id: "a"})
	f.submitRequest(makeSend("a", "charge"))
	for range 3 {
		f.advanceTime(time.Second)
		tasks := f.takeTasks()
		f.finishTask(tasks[1], &keelsonv1.TaskResult{Error: "the message has failed"})
		f.finishTask(tasks[0], &keelsonv1.TaskResult{Error: "Run has failed"})
		f.failOver(true)
	}
	testutil.RequireValue(t, "the status", f.describeWorkflow("a").Status, statusParked)
}
