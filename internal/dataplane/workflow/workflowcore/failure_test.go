package workflowcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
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
	state := f.getRecords()
	var batch partition.Batch
	batch.Put(state.MakeKey(record.Key{Type: testType, ID: "a"}, record.KindControl), f.getRecords().EncodeRecord(stored))
	if stored.WakeTime != 0 {
		batch.Put((&record.Workflow{Partition: state, Key: record.Key{Type: testType, ID: "a"}}).MakeEntry(f.primary.GetAge(), ""))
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
	f.storeControl(&wire.WorkflowControl{Status: record.StatusParked, InboxTail: 1, FailureCount: 3})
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
		Status: record.StatusRunning, RunFailed: true, FailureCount: 1, WakeTime: int64(f.primary.GetAge()),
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
	testutil.RequireValue(t, "the status", f.describeWorkflow("a").Status, record.StatusParked)
}

// failResidentTasks makes the tasks of kind fail until the resident "a" has a backoff of 6.4 s. It returns at its start.
func (f *fixture) failResidentTasks(kind keelsonv1.TaskKind) {
	for failureCount := 0; failureCount < 7; {
		f.advanceTime(dispatch.InitialBackoff)
		for _, sent := range f.takeTasks() {
			if sent.Kind == kind {
				f.finishTask(sent, &keelsonv1.TaskResult{Error: "the cause"})
				failureCount++
			}
		}
	}
}

func newResidentFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.addWorker(1, addRunFunction, func(registration *keelsonv1.Registration) { registration.Types[0].MaxAttempts = 0 })
	f.invokeMethod(MethodStartResident, &wire.StartResidentRequest{Type: testType, Id: "a"})
	return f
}

// expectTaskKindAfter requires that the next task has kind, and starts within a second after delay.
func (f *fixture) expectTaskKindAfter(delay time.Duration, kind keelsonv1.TaskKind) {
	f.Helper()
	f.advanceTime(delay)
	testutil.RequireValue(f, "the task count during the backoff", len(f.tasks), 0)
	f.advanceTime(time.Second)
	testutil.RequireValue(f, "the kind of the task", f.takeTask().Kind, kind)
}

func TestBackoffOfRunFunctionDelaysNoMessage(t *testing.T) {
	f := newResidentFixture(t)
	f.failResidentTasks(keelsonv1.TaskKind_TASK_KIND_RUN)
	f.expectCode(f.submitRequest(makeSend("a", "charge")), wire.Code_CODE_OK)
	f.submitRequest(makeCall("a", "call"))
	testutil.RequireValue(t, "the input", string(f.takeTask().Input), "charge")
	f.failOver(true)
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Error: "the cause"})
	f.advanceTime(time.Second)
	f.finishTask(f.takeTask(), makeState("1"))
	f.failOver(true)
	f.expectTaskKindAfter(5*time.Second, keelsonv1.TaskKind_TASK_KIND_RUN)
	f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: "a", Delete: true}), wire.Code_CODE_OK)
	testutil.RequireValue(t, "the stored kinds", f.listKinds(), "a")
}

func TestBackoffOfMessageDelaysNoRunFunction(t *testing.T) {
	f := newResidentFixture(t)
	f.submitRequest(makeSend("a", "charge"))
	f.failResidentTasks(keelsonv1.TaskKind_TASK_KIND_HANDLER)
	f.failOver(true)
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Error: "the cause"})
	f.expectTaskKindAfter(0, keelsonv1.TaskKind_TASK_KIND_RUN)
	f.expectTaskKindAfter(5*time.Second, keelsonv1.TaskKind_TASK_KIND_HANDLER)
}

func TestConflictingMessageKeepsItsOrderAndAttempts(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	runConflictingSteps := func(stepCount int, stepDuration time.Duration) {
		for range stepCount {
			sent := f.takeTask()
			f.service.HandleWorkerBatch(1, &keelsonv1.WorkerBatch{Reads: []*keelsonv1.ItemRead{{TaskId: sent.Id, Scan: &keelsonv1.ScanRequest{}}}})
			f.finishLoads()
			put := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{SortKey: "position"}}}
			f.writePastHold(put)
			f.advanceTime(stepDuration)
			f.finishTask(sent, makeState("stale"))
		}
	}
	f.submitRequest(makeSend("a", "first"))
	runConflictingSteps(2*activation.MaxConflicts, time.Millisecond)
	f.finishTask(f.takeTask(), makeState("1"))
	f.submitRequest(makeSend("a", "second"))
	f.submitRequest(makeCall("a", "call"))
	runConflictingSteps(100*activation.MaxConflicts, 10*time.Millisecond)
	testutil.RequireValue(t, "the last error", f.describeWorkflow("a").LastError, fmt.Sprintf("other writes or expiry changed the items that the step read, in each of %d attempts", 100*activation.MaxConflicts))
	testutil.RequireValue(t, "the steps", f.runTasks(2*time.Second), "second call")
	testutil.RequireValue(t, "the last error", f.describeWorkflow("a").LastError, "")

	f.submitRequest(makeSend("a", "third"))
	runConflictingSteps(600, time.Second)
	testutil.RequireValue(t, "the stuck workflows", f.formatList(&keelsonv1.ListRequest{Stuck: true}), "a RUNNING CONFLICTS")
	f.finishTask(f.takeTask(), makeState("2"))
	testutil.RequireValue(t, "the stuck workflows", f.formatList(&keelsonv1.ListRequest{Stuck: true}), "")
}

func TestTimeoutOfResidentStepIsFailureOfRunFunction(t *testing.T) {
	f := newResidentFixture(t)
	for range activation.DefaultMaxAttempts {
		f.service.HandleWorkerBatch(1, &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{Id: 1, RunTaskId: f.takeTask().Id}}})
		f.takeTask()
		for end := f.now + time.Minute; len(f.tasks) == 0 && f.now < end; {
			f.advanceTime(time.Second)
		}
	}
	testutil.RequireValue(t, "the status", f.describeWorkflow("a").Status, record.StatusParked)
}

func TestStableRunFunctionLosesItsFailures(t *testing.T) {
	f := newResidentFixture(t)
	f.failResidentTasks(keelsonv1.TaskKind_TASK_KIND_RUN)
	f.advanceTime(activation.StableRunDuration)
	testutil.RequireValue(t, "the failure count before activation.StableRunDuration", f.describeWorkflow("a").FailureCount, 7)
	f.advanceTime(10 * time.Second)
	f.takeTask()
	f.failOver(true)
	testutil.RequireValue(t, "the failure count", f.takeTask().FailureCount, 0)
}

func TestRunFunctionContinuesWhileMessageParksWorkflow(t *testing.T) {
	f := newResidentFixture(t)
	f.takeTask()
	failTasks := func(message string) {
		for range activation.DefaultMaxAttempts {
			f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Error: message})
			for end := f.now + time.Minute; len(f.tasks) == 0 && f.now < end; {
				f.advanceTime(time.Second)
			}
		}
	}
	f.submitRequest(makeSend("a", "charge"))
	failTasks("the message has failed")
	testutil.RequireValue(t, "the count of cancelled tasks", len(f.cancelledIDs), 0)
	f.failOver(true)
	failTasks("Run has failed")
	f.failOver(true)
	testutil.RequireValue(t, "the task count after the last failure of Run", len(f.takeTasks()), 0)
	description := f.describeWorkflow("a")
	testutil.RequireValue(t, "the status", description.Status, record.StatusParked)
	testutil.RequireValue(t, "the last error", description.LastError, "method: the message has failed")
	f.expectCode(f.retryWorkflow(true), wire.Code_CODE_OK)
	f.expectDeadLetters("charge")
	testutil.RequireValue(t, "the kind of the task", f.takeTask().Kind, keelsonv1.TaskKind_TASK_KIND_RUN)
}

func TestFailedMessageTriesEveryWorker(t *testing.T) {
	const workerCount = 4
	f := newFixture(t)
	for index := range workerCount {
		f.addWorker(dispatch.WorkerID(index+1), func(registration *keelsonv1.Registration) { registration.Types[0].MaxAttempts = 0 })
	}
	f.runCall("other", makeState("active"))
	f.submitRequest(makeSend("a", "message"))
	triedWorkers := map[dispatch.WorkerID]bool{}
	for range 2*workerCount + 1 {
		triedWorkers[f.failNextTask()] = true
	}
	testutil.RequireValue(t, "the number of tried workers", len(triedWorkers), workerCount)
}

func (f *fixture) failNextTask() dispatch.WorkerID {
	for deadline := f.now + time.Minute; len(f.tasks) == 0 && f.now < deadline; {
		f.advanceTime(100 * time.Millisecond)
	}
	sent := f.takeTask()
	f.finishTask(sent, &keelsonv1.TaskResult{Error: "failure"})
	return sent.worker
}

func TestFailedMessageTriesNewWorkerWithinTwoRetries(t *testing.T) {
	const oldWorkerCount = 20
	f := newFixture(t)
	useDefaultAttempts := func(registration *keelsonv1.Registration) { registration.Types[0].MaxAttempts = 0 }
	for index := range oldWorkerCount {
		f.addWorker(dispatch.WorkerID(index+1), useDefaultAttempts)
	}
	for index := range 2 * oldWorkerCount {
		f.runCall(fmt.Sprint(index), makeState("active"))
	}
	f.submitRequest(makeSend("a", "message"))
	f.failNextTask()
	f.addWorker(oldWorkerCount+1, useDefaultAttempts)
	testutil.RequireValue(t, "the newest worker of two retries", max(f.failNextTask(), f.failNextTask()), oldWorkerCount+1)
}
