package workflowcore

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestMessageThatKeepsEndingItsWorkerParks(t *testing.T) {
	f := newFixture(t)
	f.submitRequest(makeSend("a", ""))
	exitCount := 0
	for ; f.service.GetStats().ParkedWorkflows == 0 && exitCount < 12; exitCount++ {
		f.addWorker(dispatch.WorkerID(exitCount), enableLimits)
		f.waitForTask()
		f.advanceTime(100 * time.Millisecond)
		f.service.RemoveWorker(dispatch.WorkerID(exitCount))
	}
	testutil.RequireValue(t, "the count of exits", exitCount, dispatch.BackoffLossCount+dispatch.ParkingLossCount)
	f.addWorker(100, enableLimits)
	f.advanceTime(time.Hour)
	testutil.RequireValue(t, "the status", f.describeWorkflow("a").Status, keelsonv1.WorkflowStatus_WORKFLOW_STATUS_PARKED)
	f.expectCode(f.runCall("a", makeState("1")), wire.Code_CODE_OK)
	f.expectCode(f.invokeMethod(MethodRetry, &keelsonv1.RetryRequest{Type: testType, Id: "a"}), wire.Code_CODE_OK)
	f.finishTask(f.takeTask(), makeState("2"))
	f.expectStuckWorkflows("")
}

// killWorkersRepeatedly returns a fixture with a message, an effect and a resident, whose workers have each lasted for uptime
// during 10 minutes. A further worker has just connected.
func killWorkersRepeatedly(t *testing.T, uptime time.Duration) *fixture {
	f := newFixture(t)
	f.storeLateCulpritSink()
	f.startResident("resident")
	w := &lateExitWorker{fixture: f, stepDuration: time.Hour}
	for {
		w.id++
		f.tasks, f.deliveries, w.startTimes = nil, nil, map[uint64]time.Duration{}
		f.addWorker(w.id, enableLimits, addResidentType, func(registration *keelsonv1.Registration) { registration.Types[0].HandlerTimeoutMs = 0 })
		if f.now >= 10*time.Minute {
			return f
		}
		for end := f.now + uptime; f.now < end; w.runTasks() {
			f.advanceTime(100 * time.Millisecond)
		}
		f.service.RemoveWorker(w.id)
	}
}

func TestRepeatedKillsOfWorkersParkNothingAndLeaveAShortDelay(t *testing.T) {
	for _, uptime := range []time.Duration{time.Second, 3500 * time.Millisecond, 7 * time.Second, 14 * time.Second} {
		f := killWorkersRepeatedly(t, uptime)
		f.advanceTime(min(3*uptime+4*time.Second, 30*time.Second))
		description := fmt.Sprintf("after kills every %v, the count of ", uptime)
		testutil.RequireValue(t, description+"steps and Run tasks", len(f.tasks), 2)
		testutil.RequireValue(t, description+"deliveries", len(f.deliveries), 1)
		testutil.RequireValue(t, description+"parked workflows", f.service.GetStats().ParkedWorkflows, 0)
	}
}

func TestWorkRunsWithin30SecondsOfKillsEvery28Seconds(t *testing.T) {
	f := killWorkersRepeatedly(t, 28*time.Second)
	f.advanceTime(30 * time.Second)
	testutil.RequireValue(t, "the count of parked workflows", f.service.GetStats().ParkedWorkflows, 0)
	var violation error
	if len(f.tasks) < 2 {
		violation = fmt.Errorf("%d of 2 tasks have started 30 s after the last kill", len(f.tasks))
	}
	knownbug.ExpectFailure(t, violation)
}

func TestRunFunctionThatEndsItsWorkerAfter30SecondsBacksOff(t *testing.T) {
	f := newFixture(t)
	f.startResident(culpritID)
	for worker := range dispatch.WorkerID(20) {
		f.addWorker(worker, enableLimits, addResidentType)
		f.waitForTask()
		f.advanceTime(dispatch.LateLossWindow + time.Second)
		f.service.RemoveWorker(worker)
	}
	var violation error
	if f.service.GetStats().FailedSteps == 0 {
		violation = errors.New("the Run function has no backoff after 20 exits")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestRetryEndsTheWaitOfADeliveryForAWorkersUptime(t *testing.T) {
	f := killWorkersRepeatedly(t, 14*time.Second)
	f.expectCode(f.invokeMethod(MethodRetry, &keelsonv1.RetryRequest{Type: testType, Id: culpritID}), wire.Code_CODE_OK)
	f.advanceTime(time.Second)
	testutil.RequireValue(t, "the count of deliveries", len(f.deliveries), 1)
}
