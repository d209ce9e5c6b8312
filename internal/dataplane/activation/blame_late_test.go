package activation

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// lateExitDelay is the time from the start of a culprit to the exit of its worker.
const lateExitDelay = suspectDuration + time.Second

// lateExitWorker plays one process of a worker. It applies the isolation of steps and the protocol of suspects.
type lateExitWorker struct {
	*fixture
	id           WorkerID
	stepDuration time.Duration
	// exitTime and suspectEndTime are 0 until a culprit or a suspect has started.
	exitTime, suspectEndTime time.Duration
	arrivalTimes, startTimes map[uint64]time.Duration
}

// runWorkersWithLateExit plays workers that exit after they have started anything whose workflow ID starts with culpritID.
// Other steps take stepDuration. It returns the number of exits.
func (f *fixture) runWorkersWithLateExit(duration, stepDuration time.Duration) (exitCount int) {
	for workerID, end := WorkerID(2), f.now+duration; f.now < end; workerID++ {
		f.tasks, f.deliveries = nil, nil
		f.addWorker(workerID, addResidentType, func(registration *keelsonv1.Registration) {
			// The default timeout exceeds each stepDuration.
			registration.SupportsConcurrencyLimits, registration.Types[0].HandlerTimeoutMs = true, 0
		})
		w := &lateExitWorker{fixture: f, id: workerID, stepDuration: stepDuration}
		w.arrivalTimes, w.startTimes = map[uint64]time.Duration{}, map[uint64]time.Duration{}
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

func (w *lateExitWorker) startWork(work suspect, isSuspect bool) {
	if w.startTimes[work.GetId()] != 0 {
		return
	}
	w.startTimes[work.GetId()] = w.now
	if work.GetConcurrencyLimit() != 0 {
		requests := []*keelsonv1.StepRequest{{Id: 1, RunTaskId: work.GetId()}}
		w.service.HandleWorkerBatch(w.id, &keelsonv1.WorkerBatch{StepRequests: requests})
	}
	if isSuspect {
		w.suspectEndTime = w.now + lateSuspectDuration
	}
	if w.exitTime == 0 && strings.HasPrefix(work.GetWorkflowId(), culpritID) {
		w.exitTime = w.now + lateExitDelay
	}
}

func (w *lateExitWorker) runTasks() {
	for _, sent := range w.deliveries {
		w.startWork(sent, sent.IsSuspect)
	}
	hasIsolatedStep := false
	for _, sent := range slices.Clone(w.tasks) {
		w.arrivalTimes[sent.Id] = cmp.Or(w.arrivalTimes[sent.Id], w.now)
		isStep := sent.Kind == keelsonv1.TaskKind_TASK_KIND_HANDLER
		isIsolatedStep := isStep && sent.ConcurrencyLimit == isolatedLimit
		isWaiting := isIsolatedStep && hasIsolatedStep || sent.AwaitsSuspects && w.now < max(w.arrivalTimes[sent.Id]+suspectDuration, w.suspectEndTime)
		if hasIsolatedStep = hasIsolatedStep || isIsolatedStep; isWaiting && w.startTimes[sent.Id] == 0 {
			continue
		}
		if w.startWork(sent, sent.IsSuspect); isIsolatedStep && w.now < w.suspectEndTime {
			w.reportOverlap(sent)
		}
		if isStep && !strings.HasPrefix(sent.WorkflowId, culpritID) && w.now >= w.startTimes[sent.Id]+w.stepDuration {
			w.tasks = slices.DeleteFunc(w.tasks, func(other sentTask) bool { return other == sent })
			w.finishTask(sent, makeState("1"))
		}
	}
}

func (f *fixture) reportOverlap(sent sentTask) {
	f.service.HandleWorkerBatch(sent.worker, &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{RunTaskId: sent.Id, IsOverlapped: true}}})
}

// storeLateCulpritSink stores an effect of culpritID and a message for another workflow.
func (f *fixture) storeLateCulpritSink() {
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Sinks = nil })
	f.runCall(culpritID, makeSinkResult(""))
	f.service.RemoveWorker(1)
	f.storeMessages(1, 0)
}

func (f *fixture) expectLateCulpritSinkToFailNoStep(stepDuration time.Duration) {
	f.storeLateCulpritSink()
	exitCount := f.runWorkersWithLateExit(10*time.Minute, stepDuration)
	testutil.RequireValue(f, "the count of parked workflows", f.service.GetStats().ParkedWorkflows, 0)
	testutil.RequireValue(f, "the count of failed steps", f.service.GetStats().FailedSteps, 0)
	testutil.RequireValue(f, "the step count", f.service.GetStats().Steps, 2)
	testutil.RequireValue(f, "the count of exits", exitCount, len(concurrencyLimits)+5)
}

// newFixtureWithFixedJitter makes the backoffs repeatable.
func newFixtureWithFixedJitter(t *testing.T, seed byte) *fixture {
	f := newFixture(t)
	f.service.config.Entropy = rand.NewChaCha8([32]byte{seed})
	return f
}

func TestSinkThatEndsItsWorkerLateParksNoSlowWorkflow(t *testing.T) {
	for seed := range byte(20) {
		newFixtureWithFixedJitter(t, seed).expectLateCulpritSinkToFailNoStep(25 * time.Second)
	}
}

func TestSinkThatEndsItsWorkerLateParksNoWorkflow(t *testing.T) {
	for seed := range byte(20) {
		newFixtureWithFixedJitter(t, seed).expectLateCulpritSinkToFailNoStep(5 * time.Second)
	}
}

// runLateCulpritResident runs a message beside a Run function that ends its worker, and returns the parked workflows.
func (f *fixture) runLateCulpritResident() string {
	f.storeMessages(1, 0)
	request := &wire.StartResidentRequest{Type: residentType, Id: culpritID}
	f.expectCode(f.invokeMethod(MethodStartResident, request), wire.Code_CODE_OK)
	f.runWorkersWithLateExit(10*time.Minute, 5*time.Second)
	return f.formatList(&keelsonv1.ListRequest{Status: statusParked})
}

func TestRunFunctionThatEndsItsWorkerLateParksNoOtherWorkflow(t *testing.T) {
	f := newFixture(t)
	testutil.RequireValue(t, "the other parked workflows", strings.TrimPrefix(f.runLateCulpritResident(), culpritID+" PARKED"), "")
	testutil.RequireValue(t, "the message's failure count", f.describeWorkflow("0").FailureCount, 0)
}

func TestRunFunctionThatEndsItsWorkerLateIsParked(t *testing.T) {
	var violation error
	if parked := newFixture(t).runLateCulpritResident(); parked != culpritID+" PARKED" {
		violation = fmt.Errorf("the parked workflows are %q, expected only %q", parked, culpritID)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestMessagesThatEndTheirWorkerLateAreParkedBesideHealthyRunFunction(t *testing.T) {
	for _, culpritCount := range []int{1, 20} {
		f := newFixture(t)
		for index := range culpritCount {
			f.submitRequest(makeSend(fmt.Sprint(culpritID, index), ""))
		}
		f.expectCode(f.invokeMethod(MethodStartResident, &wire.StartResidentRequest{Type: residentType, Id: "healthy"}), wire.Code_CODE_OK)
		f.runWorkersWithLateExit(time.Duration(culpritCount)*3*time.Minute, 0)
		testutil.RequireValue(t, "the count of parked workflows", f.service.GetStats().ParkedWorkflows, uint64(culpritCount))
		testutil.RequireValue(t, "the residents", f.formatList(&keelsonv1.ListRequest{Type: residentType}), "healthy RUNNING")
	}
}

func TestHangingDeliveryGetsNoLimitAfterRestartsOfItsWorker(t *testing.T) {
	for _, isDrained := range []bool{false, true} {
		f := newFixture(t)
		f.storeLateCulpritSink()
		for worker := WorkerID(2); worker < 8; worker++ {
			f.deliveries = nil
			f.addWorker(worker, func(registration *keelsonv1.Registration) {
				registration.SupportsConcurrencyLimits, registration.Types = true, nil
			})
			for len(f.deliveries) == 0 {
				f.advanceTime(time.Second)
			}
			testutil.RequireValue(t, "the concurrency limit", f.deliveries[0].ConcurrencyLimit, 0)
			testutil.RequireValue(t, "whether the delivery is a suspect", f.deliveries[0].IsSuspect, !isDrained && worker >= 2+minSuspectLosses)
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
		lossCount   WorkerID
		runDuration time.Duration
	}{"early": {3, time.Second}, "isolated": {4, time.Second}, "late": {3, lateExitDelay}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.invokeMethod(MethodStartResident, &wire.StartResidentRequest{Type: testType, Id: "a"})
			startRun := func(workerID WorkerID) sentTask {
				f.addWorker(workerID, addRunFunction, func(registration *keelsonv1.Registration) { registration.SupportsConcurrencyLimits = true })
				f.advanceTime(time.Second / 2)
				sent := f.takeTask()
				(&lateExitWorker{fixture: f, id: workerID, startTimes: map[uint64]time.Duration{}}).startWork(sent, false)
				return sent
			}
			for workerID := range test.lossCount {
				startRun(workerID)
				f.advanceTime(test.runDuration)
				f.service.RemoveWorker(workerID)
			}
			startRun(10)
			f.advanceTime(lateSuspectDuration + 5*time.Second)
			f.service.DrainWorker(10)
			sent := startRun(11)
			testutil.RequireValue(t, "the concurrency limit", sent.ConcurrencyLimit, 0)
			testutil.RequireValue(t, "whether the task is a suspect", sent.IsSuspect, false)
			testutil.RequireValue(t, "the failure count", sent.FailureCount, 0)
		})
	}
}
