package workflowcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/maintenance"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func addRunFunction(registration *keelsonv1.Registration) { registration.Types[0].Resident = true }

const residentType = "resident"

// addResidentType registers a second type, which has a Run function.
func addResidentType(registration *keelsonv1.Registration) {
	registration.Types = append(registration.Types, &keelsonv1.WorkflowType{Name: residentType, Resident: true, MaxAttempts: 3})
}

func TestRunGoesOnlyToWorkerThatHasIt(t *testing.T) {
	const residentCount = 24
	f := newFixture(t)
	f.addWorker(1)
	f.addWorker(2, addRunFunction)
	for index := range residentCount {
		f.invokeMethod(MethodStartResident, &wire.StartResidentRequest{Type: testType, Id: fmt.Sprint(index)})
	}
	f.advanceTime(time.Minute)
	for _, sent := range f.tasks {
		testutil.RequireValue(t, "the worker", sent.worker, 2)
	}
	testutil.RequireValue(t, "the task count", len(f.tasks), residentCount)
}

func TestResidentRunsStepsWhileNoWorkerHasRun(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.invokeMethod(MethodStartResident, &wire.StartResidentRequest{Type: testType, Id: "a"})
	f.expectCode(f.runCall("a", makeState("1")), wire.Code_CODE_OK)
	f.advanceTime(time.Minute)
	f.submitRequest(makeSend("a", ""))
	f.finishTask(f.takeTask(), makeState("2"))
	for range 2 {
		f.advanceTime(time.Minute)
		f.addWorker(2, addRunFunction)
		run := f.takeTask()
		testutil.RequireValue(t, "the kind and the worker", fmt.Sprint(run.Kind, run.worker), "TASK_KIND_RUN 2")
		f.service.RemoveWorker(2)
		f.failOver(true)
	}
	f.deleteWorkflow("a")
	f.advanceTime(time.Minute)
	f.expectIdle()
}

func TestNewMethodWaitsForDiscoveryOfWorker(t *testing.T) {
	f := newFixture(t)
	isPending := true
	f.changeConfig(func(config *Config) {
		config.DiscoverHandler = func(_, _, method string) bool { return isPending && method != "" }
	})
	f.addWorker(1)
	callMethod := func(method string) {
		request := makeCall(method, "")
		request.Call.Method = method
		f.submitRequest(request)
		f.advanceTime(time.Second)
		testutil.RequireValue(t, "the task count during the discovery", len(f.tasks), 0)
	}
	callMethod("added")
	f.addWorker(2, func(registration *keelsonv1.Registration) { registration.Types[0].Methods = []string{"added"} })
	testutil.RequireValue(t, "the worker", f.takeTask().worker, 2)
	request := makeSend("a", "")
	request.Send.Method = "misspelled"
	f.submitRequest(request)
	f.advanceTime(time.Second)
	testutil.RequireValue(t, "the task count during the discovery", len(f.tasks), 0)
	isPending = false
	f.advanceTime(dispatch.SweepInterval)
	testutil.RequireValue(t, "the method", f.takeTask().Method, "misspelled")
}

func TestCallOfAMethodWithoutWorkerIsRefusedWithoutAStoredResult(t *testing.T) {
	f := newFixture(t)
	f.changeConfig(func(config *Config) { config.DiscoverHandler = func(_, _, _ string) bool { return false } })
	f.addWorker(1)
	callMethod := func() *reply {
		request := makeCall("a", "")
		request.Call.Method, request.Call.RequestId = "added", "request"
		return f.submitRequest(request)
	}
	f.expectCode(callMethod(), wire.Code_CODE_UNAVAILABLE)
	f.addWorker(2, func(registration *keelsonv1.Registration) { registration.Types[0].Methods = []string{"added"} })
	response := callMethod()
	f.finishTask(f.takeTask(), makeState("1"))
	f.expectCode(response, wire.Code_CODE_OK)
}

func TestResidentWithoutRunFunctionIsListedAsStuck(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.invokeMethod(MethodStartResident, &wire.StartResidentRequest{Type: testType, Id: "a"})
	f.advanceTime(2 * maintenance.MissingWorkerDelay)
	request := &keelsonv1.ListRequest{Stuck: true}
	testutil.RequireValue(t, "whether a workflow is stuck", f.formatList(request) != "", true)
	f.addWorker(2, addRunFunction)
	testutil.RequireValue(t, "the stuck workflows", f.formatList(request), "")
}
