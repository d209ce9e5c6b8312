package activation

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const culpritID = "20"

// runCrashingWorkers plays workers that exit in the handler of culpritID, before any handler that runs with it has
// returned. It returns the number of exits.
func (f *fixture) runCrashingWorkers() (exitCount int) {
	for worker := WorkerID(1); worker <= 20; worker++ {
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

func (f *fixture) runUntilCulprit(worker WorkerID) (hasExited bool) {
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

func TestOnlyTheMessageThatEndsItsWorkerIsParked(t *testing.T) {
	const healthyCount = 100
	f := newFixture(t)
	f.storeMessages(healthyCount+1, 0)
	testutil.RequireValue(t, "the count of exits", f.runCrashingWorkers(), len(concurrencyLimits)-1+maxIsolatedAttempts)
	stats := f.service.GetStats()
	testutil.RequireValue(t, "the step count", stats.Steps, healthyCount)
	testutil.RequireValue(t, "the count of failed steps", stats.FailedSteps, maxIsolatedAttempts)
	testutil.RequireValue(t, "the count of parked workflows", stats.ParkedWorkflows, 1)
	testutil.RequireValue(t, "the culprit's status", f.describeWorkflow(culpritID).Status, statusParked)
}

func TestCallThatEndsItsWorkerFails(t *testing.T) {
	const healthyCount = 20
	f := newFixture(t)
	f.storeMessages(healthyCount, 0)
	response := f.submitRequest(makeCall(culpritID, ""))
	testutil.RequireValue(t, "the count of exits", f.runCrashingWorkers(), len(concurrencyLimits))
	f.expectCode(response, wire.Code_CODE_HANDLER_FAILED)
	testutil.RequireValue(t, "the step count", f.service.GetStats().Steps, healthyCount)
	testutil.RequireValue(t, "the count of failed steps", f.service.GetStats().FailedSteps, 1)
}

func TestTimeoutOfALimitedTaskBeginsAtItsStart(t *testing.T) {
	f := newFixture(t)
	f.storeMessages(1, 0)
	var sent sentTask
	for worker := WorkerID(1); sent.GetConcurrencyLimit() == 0; worker++ {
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

// suspect is a task or a delivery that a worker has received.
type suspect interface {
	GetId() uint64
	GetWorkflowId() string
	GetConcurrencyLimit() uint32
}

// runWorkersBesideSlowStep plays workers that exit one second after they have started anything of culpritID. Other
// steps take longer than that, and win every race for a concurrency limit. It returns the number of exits.
func (f *fixture) runWorkersBesideSlowStep(duration time.Duration) (exitCount int) {
	f.tasks, f.deliveries = nil, nil
	for worker, end := WorkerID(2), f.now+duration; f.now < end; worker++ {
		f.addWorker(worker, func(registration *keelsonv1.Registration) { registration.SupportsConcurrencyLimits = true }, addResidentType)
		for f.now < end && !f.runSuspects(worker) {
			f.advanceTime(100 * time.Millisecond)
		}
		if f.now < end {
			f.advanceTime(time.Second)
			f.service.RemoveWorker(worker)
			f.tasks, f.deliveries = nil, nil
			exitCount++
			f.advanceTime(time.Second)
		}
	}
	return exitCount
}

func (f *fixture) runSuspects(worker WorkerID) (hasCulpritStarted bool) {
	startWork := func(work suspect) {
		if work.GetConcurrencyLimit() != 0 {
			f.service.HandleWorkerBatch(worker, &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{Id: 1, RunTaskId: work.GetId()}}})
		}
	}
	var culprit suspect
	tasks := f.takeTasks()
	if index := slices.IndexFunc(tasks, func(sent sentTask) bool { return sent.WorkflowId == culpritID }); index >= 0 {
		culprit = tasks[index]
		tasks = slices.Delete(tasks, index, index+1)
	} else if len(f.deliveries) > 0 {
		culprit = f.deliveries[0]
	}
	for _, sent := range tasks {
		startWork(sent)
		if culprit == nil || sent.ConcurrencyLimit == isolatedLimit && culprit.GetConcurrencyLimit() == isolatedLimit {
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
	// The backoffs of 10, 20, 40, 80 and 160 s follow the first loss in isolation.
	testutil.RequireValue(t, "the count of exits", exitCount, len(concurrencyLimits)+5)
	testutil.RequireValue(t, "the step count", f.service.GetStats().Steps, 2)
	testutil.RequireValue(t, "the count of failed steps", f.service.GetStats().FailedSteps, 0)

	f.expectCode(f.invokeMethod(MethodRetry, &keelsonv1.RetryRequest{Type: testType, Id: culpritID}), wire.Code_CODE_OK)
	f.advanceTime(0)
	f.finishDelivery(f.deliveries[0], 0)
	f.advanceTime(maxEffectBackoff)
	testutil.RequireValue(t, "the concurrency limit after an ordinary failure", f.deliveries[1].ConcurrencyLimit, 0)
}

func TestRunFunctionThatEndsItsWorkerIsParked(t *testing.T) {
	f := newFixture(t)
	f.storeMessages(1, 0)
	f.expectCode(f.invokeMethod(MethodStartResident, &wire.StartResidentRequest{Type: residentType, Id: culpritID}), wire.Code_CODE_OK)
	exitCount := f.runWorkersBesideSlowStep(time.Minute)
	testutil.RequireValue(t, "the count of exits", exitCount, len(concurrencyLimits)-1+maxIsolatedAttempts)
	testutil.RequireValue(t, "the culprit's status", f.formatList(&keelsonv1.ListRequest{Type: residentType}), culpritID+" PARKED")
	testutil.RequireValue(t, "the step count", f.service.GetStats().Steps, 1)
	testutil.RequireValue(t, "the count of failures", f.service.GetStats().FailedSteps, maxIsolatedAttempts)
}

func TestRunFunctionIsNoSuspectInLaterLosses(t *testing.T) {
	f := newFixture(t)
	f.expectCode(f.invokeMethod(MethodStartResident, &wire.StartResidentRequest{Type: testType, Id: "healthy"}), wire.Code_CODE_OK)
	for worker := WorkerID(1); worker <= 10; worker++ {
		f.addWorker(worker, func(registration *keelsonv1.Registration) { registration.SupportsConcurrencyLimits = true }, addRunFunction)
		testutil.RequireValue(t, "the concurrency limit", f.takeTask().ConcurrencyLimit, 0)
		f.advanceTime(suspectDuration)
		f.service.RemoveWorker(worker)
	}
}

func TestCallKeepsItsLossesWhileWorkerRestarts(t *testing.T) {
	f := newFixture(t)
	response := f.submitRequest(makeCall(culpritID, ""))
	for worker := range WorkerID(len(concurrencyLimits)) {
		f.addWorker(worker+1, func(registration *keelsonv1.Registration) { registration.SupportsConcurrencyLimits = true })
		f.runUntilCulprit(worker + 1)
		f.service.RemoveWorker(worker + 1)
		f.advanceTime(2 * workerWaitTimeout)
	}
	f.expectCode(response, wire.Code_CODE_HANDLER_FAILED)
}

func TestSweepEndsWhileSeveralLostCallsWaitForWorker(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.SupportsConcurrencyLimits = true })
	first, second := f.submitRequest(makeCall("first", "")), f.submitRequest(makeCall("second", ""))
	f.advanceTime(0)
	f.service.RemoveWorker(1)
	f.advanceTime(2 * workerWaitTimeout)
	f.advanceTime(defaultHandlerTimeout)
	f.expectCode(first, wire.Code_CODE_UNAVAILABLE)
	f.expectCode(second, wire.Code_CODE_UNAVAILABLE)
}

func TestFailuresOfRunFunctionKeepMessageIsolated(t *testing.T) {
	f := newFixture(t)
	exitCount := 0
	for worker := WorkerID(1); worker <= 9; worker++ {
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
		if sent := f.takeTask(); sent.ConcurrencyLimit != 0 {
			f.service.HandleWorkerBatch(worker, &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{Id: 1, RunTaskId: sent.Id}}})
		}
		f.service.RemoveWorker(worker)
		exitCount++
	}
	testutil.RequireValue(t, "the count of exits", exitCount, len(concurrencyLimits)-1+maxIsolatedAttempts)
	testutil.RequireValue(t, "the status", f.describeWorkflow("a").Status, statusParked)
}
