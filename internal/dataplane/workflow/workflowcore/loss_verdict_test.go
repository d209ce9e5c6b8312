package workflowcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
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

func TestRepeatedKillsOfWorkersParkNothingAndLeaveAShortDelay(t *testing.T) {
	for _, uptime := range []time.Duration{time.Second, 3500 * time.Millisecond, 7 * time.Second, 14 * time.Second} {
		f := newFixture(t)
		f.storeLateCulpritSink()
		f.startResident("resident")
		w := &lateExitWorker{fixture: f, stepDuration: time.Hour}
		startWorker := func() {
			w.id++
			f.tasks, f.deliveries, w.startTimes = nil, nil, map[uint64]time.Duration{}
			f.addWorker(w.id, enableLimits, addResidentType, func(registration *keelsonv1.Registration) { registration.Types[0].HandlerTimeoutMs = 0 })
		}
		for f.now < 10*time.Minute {
			startWorker()
			for end := f.now + uptime; f.now < end; w.runTasks() {
				f.advanceTime(100 * time.Millisecond)
			}
			f.service.RemoveWorker(w.id)
		}
		startWorker()
		f.advanceTime(min(3*uptime+time.Second, 29*time.Second) + 3*time.Second)
		description := fmt.Sprintf("after kills every %v, the count of ", uptime)
		testutil.RequireValue(t, description+"steps and Run tasks", len(f.tasks), 2)
		testutil.RequireValue(t, description+"deliveries", len(f.deliveries), 1)
		testutil.RequireValue(t, description+"parked workflows", f.service.GetStats().ParkedWorkflows, 0)
	}
}
