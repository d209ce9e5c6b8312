package workflowcore

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/outbox"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/stuck"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const culpritID = "20"

// runCrashingWorkers plays workers that exit in the handler of culpritID, before any handler that runs with it has
// returned. It returns the number of exits once a worker has lived for a second.
func (f *fixture) runCrashingWorkers() (exitCount int) {
	for worker := dispatch.WorkerID(1); worker <= 20; worker++ {
		f.addWorker(worker, func(registration *keelsonv1.Registration) {
			registration.SupportsConcurrencyLimits = true
			registration.Types[0].MaxAttempts = 0
		})
		f.advanceTime(time.Second)
		if !f.runUntilCulprit(worker) {
			break
		}
		f.service.RemoveWorker(worker)
		exitCount++
	}
	return exitCount
}

func (f *fixture) runUntilCulprit(worker dispatch.WorkerID) (hasExited bool) {
	for waiting := f.takeTasks(); len(waiting) > 0; waiting = append(waiting, f.takeTasks()...) {
		var running, rest []sentTask
		runningCounts := map[uint32]uint32{}
		for _, sent := range waiting {
			if limit := sent.ConcurrencyLimit; limit != 0 && runningCounts[limit] == limit {
				rest = append(rest, sent)
				continue
			} else if limit != 0 {
				runningCounts[limit]++
				f.service.HandleWorkerBatch(worker, &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{Id: 1, RunTaskId: sent.Id}}})
			}
			running = append(running, sent)
			hasExited = hasExited || sent.WorkflowId == culpritID
		}
		if hasExited {
			return true
		}
		for _, sent := range running {
			f.finishTask(sent, makeState("1"))
		}
		waiting = rest
	}
	return false
}

func enableLimits(registration *keelsonv1.Registration) {
	registration.SupportsConcurrencyLimits = true
}

// waitForTask returns the next task, and starts it if it has a concurrency limit.
func (f *fixture) waitForTask() sentTask {
	f.Helper()
	for end := f.now + 24*time.Hour; len(f.tasks) == 0 && f.now < end; {
		f.advanceTime(100 * time.Millisecond)
	}
	sent := f.takeTask()
	if sent.ConcurrencyLimit != 0 {
		f.service.HandleWorkerBatch(sent.worker, &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{Id: 1, RunTaskId: sent.Id}}})
	}
	return sent
}

// expectBackoffExits requires that exitCount matches backoffs that double during duration.
func (f *fixture) expectBackoffExits(exitCount int, duration time.Duration) {
	f.Helper()
	maxCount := dispatch.BackoffLossCount + int(math.Log2(float64(duration/dispatch.InitialLossBackoff+1)))
	if exitCount < maxCount-2 || exitCount > maxCount {
		f.Fatalf("the workers have exited %d times, expected %d to %d", exitCount, maxCount-2, maxCount)
	}
}

func (f *fixture) expectStuckWorkflows(expected string) {
	f.Helper()
	testutil.RequireValue(f, "the stuck workflows", f.formatList(&keelsonv1.ListRequest{Stuck: true}), expected)
}

func TestOnlyTheMessageThatEndsItsWorkerIsStuck(t *testing.T) {
	const healthyCount = 100
	f := newFixture(t)
	f.storeMessages(healthyCount+1, 0)
	testutil.RequireValue(t, "the count of exits", f.runCrashingWorkers(), dispatch.BackoffLossCount)
	stats := f.service.GetStats()
	testutil.RequireValue(t, "the step count", stats.Steps, healthyCount)
	testutil.RequireValue(t, "the count of failed steps", stats.FailedSteps, 1)
	f.expectStuckWorkflows(culpritID + " RUNNING LOST_WORKERS")
	f.expectCode(f.invokeMethod(MethodRetry, &keelsonv1.RetryRequest{Type: testType, Id: culpritID, SkipMessage: true}), wire.Code_CODE_OK)
	f.expectStuckWorkflows(culpritID + " DELETED DEAD_LETTERS")
}

func TestBackoffOfLostMessageDoublesAcrossFailovers(t *testing.T) {
	for _, hasLimits := range []bool{false, true} {
		f := newFixture(t)
		f.submitRequest(makeSend("a", "message"))
		addWorker := func(worker dispatch.WorkerID) {
			f.addWorker(worker, func(registration *keelsonv1.Registration) { registration.SupportsConcurrencyLimits = hasLimits })
		}
		addWorker(0)
		f.waitForTask()
		for lossCount := 1; lossCount <= dispatch.BackoffLossCount+9; lossCount++ {
			lossTime := f.now
			f.service.RemoveWorker(dispatch.WorkerID(lossCount - 1))
			addWorker(dispatch.WorkerID(lossCount))
			if lossCount < dispatch.BackoffLossCount {
				f.waitForTask()
				continue
			}
			if lossCount%2 == 0 {
				f.failOver(true)
			}
			f.advanceTime(time.Second)
			f.expectStuckWorkflows("a RUNNING LOST_WORKERS")
			f.expectCode(f.submitRequest(makeCall("a", "")), wire.Code_CODE_UNAVAILABLE)
			sent, backoff := f.waitForTask(), dispatch.InitialLossBackoff<<(lossCount-dispatch.BackoffLossCount)
			if delay := f.now - lossTime; delay < backoff*13/8 || delay > backoff*53/32+time.Second {
				t.Fatalf("the delay after loss %d is %v, expected %v to %v", lossCount, delay, backoff*13/8, backoff*53/32)
			}
			if lossCount == dispatch.BackoffLossCount+9 {
				// MaxAttempts is 3, and the losses do not count for it.
				f.finishTask(sent, &keelsonv1.TaskResult{Error: "failure"})
			}
		}
		testutil.RequireValue(t, "the failure count", f.describeWorkflow("a").FailureCount, 1)
		f.finishTask(f.waitForTask(), makeState("1"))
		f.expectStuckWorkflows("")
		f.advanceTime(2 * time.Minute)
		f.expectIdle()
	}
}

func TestPartitionReportsLostMessageUntilItCommits(t *testing.T) {
	f := newFixture(t)
	isReported := false
	f.changeConfig(func(config *Config) {
		config.ReportStuckPartition = func(_ string, cause stuck.Cause, isStuck bool) { isReported = isStuck && cause == stuck.Steps }
	})
	f.submitRequest(makeSend(culpritID, ""))
	f.runCrashingWorkers()
	testutil.RequireValue(t, "the report during the backoff", isReported, true)
	f.finishTask(f.waitForTask(), makeState("1"))
	testutil.RequireValue(t, "the report after the step", isReported, false)
}

func TestCallThatLosesItsWorkersStoresNoError(t *testing.T) {
	const healthyCount = 20
	f := newFixture(t)
	f.storeMessages(healthyCount, 0)
	submitCall := func() *reply {
		request := makeCall(culpritID, "input")
		request.Call.RequestId = "request"
		return f.submitRequest(request)
	}
	response := submitCall()
	testutil.RequireValue(t, "the count of exits", f.runCrashingWorkers(), dispatch.BackoffLossCount)
	f.expectCode(response, wire.Code_CODE_UNAVAILABLE)
	testutil.RequireValue(t, "the step count", f.service.GetStats().Steps, healthyCount)
	f.expectCode(submitCall(), wire.Code_CODE_UNAVAILABLE)
	f.expectCode(f.runCall(culpritID, makeState("another input")), wire.Code_CODE_OK)

	f.advanceTime(dispatch.InitialLossBackoff * 53 / 32)
	response = submitCall()
	sent := f.waitForTask()
	testutil.RequireValue(t, "the concurrency limit", sent.ConcurrencyLimit, dispatch.IsolatedLimit)
	f.finishTask(sent, makeState("1"))
	f.expectCode(response, wire.Code_CODE_OK)
	testutil.RequireValue(t, "the count of failed steps", f.service.GetStats().FailedSteps, 0)
	f.advanceTime(3 * activation.CallLossRetention)
	f.expectIdle()
}

func TestTimeoutOfALimitedTaskBeginsAtItsStart(t *testing.T) {
	f := newFixture(t)
	f.storeMessages(1, 0)
	var sent sentTask
	for worker := dispatch.WorkerID(1); sent.GetConcurrencyLimit() == 0; worker++ {
		f.service.RemoveWorker(worker - 1)
		f.addWorker(worker, func(registration *keelsonv1.Registration) { registration.SupportsConcurrencyLimits = true })
		sent = f.takeTask()
	}
	f.advanceTime(time.Minute)
	testutil.RequireValue(t, "the failed steps before the start", f.service.GetStats().FailedSteps, 0)
	f.service.HandleWorkerBatch(sent.worker, &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{Id: 1, RunTaskId: sent.Id}}})
	f.advanceTime(6 * time.Second)
	testutil.RequireValue(t, "the failed steps after the start", f.service.GetStats().FailedSteps, 1)
}

// sentWork is a task or a delivery that a worker has received.
type sentWork interface {
	GetId() uint64
	GetWorkflowId() string
	GetConcurrencyLimit() uint32
}

// runWorkersBesideSlowStep plays workers that exit one second after they have started anything of culpritID. Other
// steps take longer than that, and win every race for a concurrency limit. It returns the number of exits, and the
// last worker stays connected.
func (f *fixture) runWorkersBesideSlowStep(duration time.Duration) (exitCount int) {
	f.tasks, f.deliveries = nil, nil
	for worker, end := dispatch.WorkerID(2), f.now+duration; ; worker++ {
		f.addWorker(worker, enableLimits, addResidentType)
		for f.now < end && !f.runBesideCulprit(worker) {
			f.advanceTime(100 * time.Millisecond)
		}
		if f.now >= end {
			return exitCount
		}
		f.advanceTime(time.Second)
		f.service.RemoveWorker(worker)
		f.tasks, f.deliveries = nil, nil
		exitCount++
		f.advanceTime(time.Second)
	}
}

func (f *fixture) runBesideCulprit(worker dispatch.WorkerID) (hasCulpritStarted bool) {
	startWork := func(work sentWork) {
		if work.GetConcurrencyLimit() != 0 {
			f.service.HandleWorkerBatch(worker, &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{Id: 1, RunTaskId: work.GetId()}}})
		}
	}
	var culprit sentWork
	tasks := f.takeTasks()
	if index := slices.IndexFunc(tasks, func(sent sentTask) bool { return sent.WorkflowId == culpritID }); index >= 0 {
		culprit = tasks[index]
		tasks = slices.Delete(tasks, index, index+1)
	} else if len(f.deliveries) > 0 {
		culprit = f.deliveries[0]
	}
	for _, sent := range tasks {
		startWork(sent)
		if culprit == nil || sent.ConcurrencyLimit == dispatch.IsolatedLimit && culprit.GetConcurrencyLimit() == dispatch.IsolatedLimit {
			f.finishTask(sent, makeState("1"))
		}
	}
	if culprit != nil {
		startWork(culprit)
	}
	return culprit != nil
}

func TestSinkThatEndsItsWorkerBacksOffAndFailsNoStep(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Sinks = nil })
	f.runCall(culpritID, &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{Sink: "sink"}}})
	f.service.RemoveWorker(1)
	f.storeMessages(1, 0)
	exitCount := f.runWorkersBesideSlowStep(10 * time.Minute)
	f.expectBackoffExits(exitCount, 10*time.Minute)
	testutil.RequireValue(t, "the step count", f.service.GetStats().Steps, 2)
	testutil.RequireValue(t, "the count of failed steps", f.service.GetStats().FailedSteps, 0)

	f.expectCode(f.invokeMethod(MethodRetry, &keelsonv1.RetryRequest{Type: testType, Id: culpritID}), wire.Code_CODE_OK)
	f.advanceTime(0)
	f.finishDelivery(f.deliveries[0], 0)
	f.advanceTime(outbox.MaxBackoff)
	testutil.RequireValue(t, "the concurrency limit after an ordinary failure", f.deliveries[1].ConcurrencyLimit, 0)
}

func TestRunFunctionThatEndsItsWorkerBacksOff(t *testing.T) {
	f := newFixture(t)
	f.storeMessages(1, 0)
	f.expectCode(f.invokeMethod(MethodStartResident, &wire.StartResidentRequest{Type: residentType, Id: culpritID}), wire.Code_CODE_OK)
	f.expectBackoffExits(f.runWorkersBesideSlowStep(time.Hour), time.Hour)
	f.expectStuckWorkflows(culpritID + " RUNNING LOST_WORKERS")
	testutil.RequireValue(t, "the step count", f.service.GetStats().Steps, 1)
}

func TestNoticeOfEarlierWorkerIsIgnored(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, enableLimits)
	f.submitRequest(makeSend("a", ""))
	f.service.HandleWorkerBatch(1, &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{RunTaskId: f.takeTask().Id}}})
	testutil.RequireValue(t, "the count of outcomes", len(f.outcomes), 0)
}

func TestRunFunctionIsNotIsolatedAfterLateLosses(t *testing.T) {
	f := newFixture(t)
	f.expectCode(f.invokeMethod(MethodStartResident, &wire.StartResidentRequest{Type: testType, Id: "healthy"}), wire.Code_CODE_OK)
	for worker := dispatch.WorkerID(1); worker <= 10; worker++ {
		f.addWorker(worker, func(registration *keelsonv1.Registration) { registration.SupportsConcurrencyLimits = true }, addRunFunction)
		testutil.RequireValue(t, "the concurrency limit", f.waitForTask().ConcurrencyLimit, 0)
		f.advanceTime(dispatch.EarlyLossWindow)
		f.service.RemoveWorker(worker)
	}
}

func TestRepeatedCallKeepsItsLossesWhileWorkerRestarts(t *testing.T) {
	f := newFixture(t)
	for worker, expectedLimit := range []uint32{0, 0, 64, 1} {
		f.addWorker(dispatch.WorkerID(worker), enableLimits)
		response := f.submitRequest(makeCall(culpritID, ""))
		testutil.RequireValue(t, "the concurrency limit", f.waitForTask().ConcurrencyLimit, expectedLimit)
		f.service.RemoveWorker(dispatch.WorkerID(worker))
		f.advanceTime(2 * activation.WorkerWaitTimeout)
		f.expectCode(response, wire.Code_CODE_UNAVAILABLE)
	}
}

func TestSweepEndsWhileSeveralLostCallsWaitForWorker(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.SupportsConcurrencyLimits = true })
	first, second := f.submitRequest(makeCall("first", "")), f.submitRequest(makeCall("second", ""))
	f.advanceTime(0)
	f.service.RemoveWorker(1)
	f.advanceTime(2 * activation.WorkerWaitTimeout)
	f.advanceTime(activation.DefaultHandlerTimeout)
	f.expectCode(first, wire.Code_CODE_UNAVAILABLE)
	f.expectCode(second, wire.Code_CODE_UNAVAILABLE)
}

func TestFailuresOfRunFunctionKeepMessageIsolated(t *testing.T) {
	f := newFixture(t)
	exitCount := 0
	for worker := dispatch.WorkerID(1); worker <= 9; worker++ {
		f.advanceTime(time.Minute)
		f.addWorker(worker, addRunFunction, func(registration *keelsonv1.Registration) {
			registration.SupportsConcurrencyLimits, registration.Types[0].MaxAttempts, registration.Types[0].HandlerTimeoutMs = true, 0, 600_000
		})
		if worker == 1 {
			f.runCall("a", makeState("resident"))
			f.submitRequest(makeSend("a", "exit"))
		}
		f.advanceTime(time.Minute)
		for _, sent := range f.takeTasks() {
			if sent.Kind == keelsonv1.TaskKind_TASK_KIND_RUN {
				f.finishTask(sent, &keelsonv1.TaskResult{Error: "failure"})
			}
		}
		if f.advanceTime(time.Millisecond); len(f.tasks) == 0 {
			break
		}
		expectedLimit := dispatch.GetConcurrencyLimit(exitCount)
		testutil.RequireValue(t, "the concurrency limit", f.waitForTask().ConcurrencyLimit, expectedLimit)
		f.service.RemoveWorker(worker)
		exitCount++
	}
	testutil.RequireValue(t, "the count of exits", exitCount, 9)
	testutil.RequireValue(t, "the failure count", f.describeWorkflow("a").FailureCount, uint32(exitCount-dispatch.BackoffLossCount+1))
}
