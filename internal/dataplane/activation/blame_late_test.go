package activation

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// runWorkersWithLateExit plays workers that exit 3 s after they have started anything of culpritID. A step that runs beside
// that is lost. It returns the number of exits.
func (f *fixture) runWorkersWithLateExit(duration, stepDuration time.Duration) (exitCount int) {
	for worker, end := WorkerID(2), f.now+duration; f.now < end; worker++ {
		f.tasks, f.deliveries = nil, nil
		f.addWorker(worker, addResidentType, func(registration *keelsonv1.Registration) {
			registration.SupportsConcurrencyLimits, registration.SupportsHeldLimits = true, true
		})
		stepStartTime, startedIDs := f.now, map[uint64]bool{}
		for f.now < end && !f.runLateSuspects(worker, startedIDs) {
			if len(f.tasks) == 0 {
				stepStartTime = f.now
			} else if f.now-stepStartTime >= stepDuration {
				f.finishTask(f.takeTask(), makeState("1"))
			}
			f.advanceTime(100 * time.Millisecond)
		}
		if f.now < end {
			f.advanceTime(suspectDuration + time.Second)
			f.service.RemoveWorker(worker)
			exitCount++
			f.advanceTime(time.Second)
		}
	}
	return exitCount
}

func (f *fixture) runLateSuspects(worker WorkerID, startedIDs map[uint64]bool) (hasCulpritStarted bool) {
	startWork := func(work suspect) {
		if work.GetConcurrencyLimit() != 0 && !startedIDs[work.GetId()] {
			startedIDs[work.GetId()] = true
			requests := []*keelsonv1.StepRequest{{Id: 1, RunTaskId: work.GetId()}}
			f.service.HandleWorkerBatch(worker, &keelsonv1.WorkerBatch{StepRequests: requests})
		}
		hasCulpritStarted = hasCulpritStarted || work.GetWorkflowId() == culpritID
	}
	for _, sent := range f.deliveries {
		startWork(sent)
	}
	for _, sent := range f.tasks {
		startWork(sent)
	}
	return hasCulpritStarted
}

// storeLateCulpritSink stores an effect of culpritID and a message for another workflow.
func (f *fixture) storeLateCulpritSink() {
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Sinks = nil })
	f.runCall(culpritID, makeSinkResult(""))
	f.service.RemoveWorker(1)
	f.storeMessages(1, 0)
}

func TestSinkThatEndsItsWorkerLateParksNoSlowWorkflow(t *testing.T) {
	f := newFixture(t)
	f.storeLateCulpritSink()
	f.runWorkersWithLateExit(10*time.Minute, 25*time.Second)
	var violation error
	if parkedCount := f.service.GetStats().ParkedWorkflows; parkedCount != 0 {
		violation = fmt.Errorf("%d workflows are parked, expected 0", parkedCount)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestSinkThatEndsItsWorkerLateParksNoWorkflow(t *testing.T) {
	f := newFixture(t)
	f.storeLateCulpritSink()
	exitCount := f.runWorkersWithLateExit(10*time.Minute, 5*time.Second)
	testutil.RequireValue(t, "the count of parked workflows", f.service.GetStats().ParkedWorkflows, 0)
	testutil.RequireValue(t, "the step count", f.service.GetStats().Steps, 2)
	testutil.RequireValue(t, "the count of exits", exitCount, len(concurrencyLimits)+5)
}

func TestRunFunctionThatEndsItsWorkerLateParksNoOtherWorkflow(t *testing.T) {
	f := newFixture(t)
	f.storeMessages(1, 0)
	request := &wire.StartResidentRequest{Type: residentType, Id: culpritID}
	f.expectCode(f.invokeMethod(MethodStartResident, request), wire.Code_CODE_OK)
	f.runWorkersWithLateExit(10*time.Minute, 0)
	var violation error
	if parked := f.formatList(&keelsonv1.ListRequest{Status: statusParked}); parked != culpritID+" PARKED" {
		violation = fmt.Errorf("the parked workflows are %q, expected only %q", parked, culpritID)
	}
	knownbug.ExpectFailure(t, violation)
}
