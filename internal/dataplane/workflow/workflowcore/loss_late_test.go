package workflowcore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// lateExitDelay is the time from the start of a culprit to the exit of its worker.
const lateExitDelay = dispatch.EarlyLossWindow + time.Second

// lateExitWorker plays one process of a worker. It applies the isolation of steps.
type lateExitWorker struct {
	*fixture
	id           dispatch.WorkerID
	stepDuration time.Duration
	// exitTime is 0 until a culprit has started.
	exitTime   time.Duration
	startTimes map[uint64]time.Duration
}

// runWorkersWithLateExit plays workers that exit after they have started anything whose workflow ID starts with culpritID.
// Other steps take stepDuration. It returns the number of exits.
func (f *fixture) runWorkersWithLateExit(duration, stepDuration time.Duration) (exitCount int) {
	for workerID, end := dispatch.WorkerID(2), f.now+duration; f.now < end; workerID++ {
		f.tasks, f.deliveries = nil, nil
		f.addWorker(workerID, addResidentType, func(registration *keelsonv1.Registration) {
			// The default timeout exceeds each stepDuration.
			registration.SupportsConcurrencyLimits, registration.Types[0].HandlerTimeoutMs = true, 0
		})
		w := &lateExitWorker{fixture: f, id: workerID, stepDuration: stepDuration}
		w.startTimes = map[uint64]time.Duration{}
		for f.now < end && (w.exitTime == 0 || f.now < w.exitTime) {
			f.advanceTime(100 * time.Millisecond)
			w.runTasks()
		}
		if f.now < end {
			f.service.RemoveWorker(workerID)
			exitCount++
			f.advanceTime(time.Second)
		}
	}
	return exitCount
}

func (w *lateExitWorker) startWork(work sentWork) {
	if w.startTimes[work.GetId()] != 0 {
		return
	}
	w.startTimes[work.GetId()] = w.now
	if work.GetConcurrencyLimit() != 0 {
		requests := []*keelsonv1.StepRequest{{Id: 1, RunTaskId: work.GetId()}}
		w.service.HandleWorkerBatch(w.id, &keelsonv1.WorkerBatch{StepRequests: requests})
	}
	if w.exitTime == 0 && strings.HasPrefix(work.GetWorkflowId(), culpritID) {
		w.exitTime = w.now + lateExitDelay
	}
}

func (w *lateExitWorker) runTasks() {
	for _, sent := range w.deliveries {
		w.startWork(sent)
	}
	hasIsolatedStep := false
	for _, sent := range slices.Clone(w.tasks) {
		isStep := sent.Kind == keelsonv1.TaskKind_TASK_KIND_HANDLER
		isIsolatedStep := isStep && sent.ConcurrencyLimit == dispatch.IsolatedLimit
		isWaiting := isIsolatedStep && hasIsolatedStep
		if hasIsolatedStep = hasIsolatedStep || isIsolatedStep; isWaiting && w.startTimes[sent.Id] == 0 {
			continue
		}
		w.startWork(sent)
		if isStep && !strings.HasPrefix(sent.WorkflowId, culpritID) && w.now >= w.startTimes[sent.Id]+w.stepDuration {
			w.tasks = slices.DeleteFunc(w.tasks, func(other sentTask) bool { return other == sent })
			w.finishTask(sent, makeState("1"))
		}
	}
}

// storeLateCulpritSink stores an effect of culpritID and a message for another workflow.
func (f *fixture) storeLateCulpritSink() {
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Sinks = nil })
	f.runCall(culpritID, makeSinkResult(""))
	f.service.RemoveWorker(1)
	f.storeMessages(1, 0)
}

func (f *fixture) expectLateCulpritSinkToBlockNoStep(stepDuration time.Duration) {
	// After the sixth backoff, the step starts at least 8 s after the culprit or 22 s before it.
	const maxStepBackoffCount = 6
	f.storeLateCulpritSink()
	exitCount := f.runWorkersWithLateExit(10*time.Minute, stepDuration)
	testutil.RequireValue(f, "the count of parked workflows", f.service.GetStats().ParkedWorkflows, 0)
	testutil.RequireValue(f, "the step count", f.service.GetStats().Steps, 2)
	if failedCount := f.service.GetStats().FailedSteps; failedCount > maxStepBackoffCount {
		f.Fatalf("the step has had %d backoffs, expected at most %d", failedCount, maxStepBackoffCount)
	}
	f.expectBackoffExits(exitCount, 10*time.Minute)
	f.expectStuckWorkflows(culpritID + " RUNNING FAILING_EFFECTS sink")
}

// newFixtureWithFixedJitter makes the backoffs repeatable.
func newFixtureWithFixedJitter(t *testing.T, seed byte) *fixture {
	f := newFixture(t)
	f.changeConfig(func(config *Config) { config.Entropy = rand.NewChaCha8([32]byte{seed}) })
	return f
}

func TestSinkThatEndsItsWorkerLateParksNoSlowWorkflow(t *testing.T) {
	for seed := range byte(100) {
		newFixtureWithFixedJitter(t, seed).expectLateCulpritSinkToBlockNoStep(25 * time.Second)
	}
}

func TestSinkThatEndsItsWorkerLateParksNoWorkflow(t *testing.T) {
	for seed := range byte(100) {
		newFixtureWithFixedJitter(t, seed).expectLateCulpritSinkToBlockNoStep(5 * time.Second)
	}
}

func (f *fixture) startResident(workflowID string) {
	f.expectCode(f.invokeMethod(MethodStartResident, &wire.StartResidentRequest{Type: residentType, Id: workflowID}), wire.Code_CODE_OK)
}

func TestRunFunctionThatEndsItsWorkerLateBacksOffAlone(t *testing.T) {
	f := newFixture(t)
	f.storeMessages(1, 0)
	f.startResident(culpritID)
	for index := range 10 {
		f.startResident(fmt.Sprint("healthy", index))
	}
	f.expectBackoffExits(f.runWorkersWithLateExit(time.Hour, 5*time.Second), time.Hour)
	f.expectStuckWorkflows(culpritID + " RUNNING LOST_WORKERS")
	testutil.RequireValue(t, "the step count", f.service.GetStats().Steps, 1)
}

func TestMessagesThatEndTheirWorkerLateParkOnlyTheirWorkflows(t *testing.T) {
	for _, culpritCount := range []int{1, 20} {
		f := newFixture(t)
		for index := range culpritCount {
			f.submitRequest(makeSend(fmt.Sprint(culpritID, index), ""))
		}
		f.startResident("healthy")
		f.runWorkersWithLateExit(time.Duration(culpritCount)*20*time.Minute, 0)
		testutil.RequireValue(t, "the count of parked workflows", f.service.GetStats().ParkedWorkflows, uint64(culpritCount))
		listed := f.formatList(&keelsonv1.ListRequest{Stuck: true})
		testutil.RequireValue(t, "the count of stuck workflows", strings.Count(listed, " PARKED PARKED"), culpritCount)
		testutil.RequireValue(t, "whether the resident is stuck", strings.Contains(listed, "healthy"), false)
	}
}

func TestHangingDeliveryGetsNoLimitAfterRestartsOfItsWorker(t *testing.T) {
	for _, isDrained := range []bool{false, true} {
		f := newFixture(t)
		f.storeLateCulpritSink()
		for worker := dispatch.WorkerID(2); worker < 8; worker++ {
			f.deliveries = nil
			f.addWorker(worker, func(registration *keelsonv1.Registration) {
				registration.SupportsConcurrencyLimits, registration.Types = true, nil
			})
			for len(f.deliveries) == 0 {
				f.advanceTime(time.Second)
			}
			testutil.RequireValue(t, "the concurrency limit", f.deliveries[0].ConcurrencyLimit, 0)
			if isDrained {
				f.service.DrainWorker(worker)
			}
			f.advanceTime(10 * time.Second)
			f.service.RemoveWorker(worker)
			f.finishLoads()
		}
	}
}

func TestStableRunFunctionLosesItsLossCounts(t *testing.T) {
	for name, test := range map[string]struct {
		lossCount   dispatch.WorkerID
		runDuration time.Duration
	}{"early": {3, time.Second}, "isolated": {4, time.Second}, "late": {5, lateExitDelay}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.invokeMethod(MethodStartResident, &wire.StartResidentRequest{Type: testType, Id: "a"})
			startRun := func(workerID dispatch.WorkerID) sentTask {
				f.addWorker(workerID, addRunFunction, func(registration *keelsonv1.Registration) { registration.SupportsConcurrencyLimits = true })
				return f.waitForTask()
			}
			for workerID := range test.lossCount {
				startRun(workerID)
				f.advanceTime(test.runDuration)
				f.service.RemoveWorker(workerID)
			}
			startRun(10)
			f.advanceTime(dispatch.LateLossWindow + 5*time.Second)
			f.service.DrainWorker(10)
			sent := startRun(11)
			testutil.RequireValue(t, "the concurrency limit", sent.ConcurrencyLimit, 0)
			testutil.RequireValue(t, "the failure count", sent.FailureCount, 0)
		})
	}
}
