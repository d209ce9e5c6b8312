package workflowcore

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestStoredMessagesWaitForDiskSpace(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	for range 2 {
		f.expectCode(f.submitRequest(makeSend("a", "")), wire.Code_CODE_OK)
	}
	sent := f.takeTask()
	f.primary.Capacity = wire.Code_CODE_RESOURCE_EXHAUSTED
	f.finishTask(sent, makeState("refused"))
	for range 10 {
		f.advanceTime(time.Second)
	}
	testutil.RequireValue(f, "the number of steps while the disk is full", f.service.GetStats().Steps, 0)
	testutil.RequireValue(f, "the number of tasks while the disk is full", len(f.tasks), 0)

	f.primary.Capacity = wire.Code_CODE_OK
	f.advanceTime(dispatch.SweepInterval)
	f.finishTask(f.takeTask(), makeState("first"))
	f.finishTask(f.takeTask(), makeState("second"))
	testutil.RequireValue(f, "the state", string(f.describeWorkflow("a").State), "second")
	testutil.RequireValue(f, "the number of failed steps", f.service.GetStats().FailedSteps, 0)
}

func TestQueuedCallsAreRefusedOnFullDisk(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	first, second := f.submitRequest(makeCall("a", "")), f.submitRequest(makeCall("a", ""))
	f.primary.Capacity = wire.Code_CODE_RESOURCE_EXHAUSTED
	f.finishTask(f.takeTask(), makeState("first"))
	f.finishTask(f.takeTask(), makeState("second"))
	f.expectCode(first, wire.Code_CODE_RESOURCE_EXHAUSTED)
	f.expectCode(second, wire.Code_CODE_RESOURCE_EXHAUSTED)
}

func TestQueryIsAnsweredOnFullDiskAndStoresNothing(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", makeState("1"))
	f.primary.Capacity = wire.Code_CODE_RESOURCE_EXHAUSTED
	version := f.primary.GetNextVersion()
	for _, isRetry := range []bool{false, true} {
		request := makeCall("a", "")
		request.Call.ReadOnly, request.Retry = true, isRetry
		response := f.submitRequest(request)
		f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Output: []byte("1")})
		f.expectCode(response, wire.Code_CODE_OK)
	}
	testutil.RequireValue(f, "the next version", f.primary.GetNextVersion(), version)
}

func TestFullDiskRefusesOnlyResidentStepThatChanges(t *testing.T) {
	f := newResidentFixture(t)
	run := f.takeTask()
	f.primary.Capacity = wire.Code_CODE_RESOURCE_EXHAUSTED
	for index, result := range []*keelsonv1.TaskResult{makeState("1"), {}} {
		f.service.HandleWorkerBatch(1, &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{Id: 1, RunTaskId: run.Id}}})
		f.finishTask(f.takeTask(), result)
		f.advanceTime(0)
		testutil.RequireValue(f, "the count of outcomes", len(f.outcomes), index+1)
		testutil.RequireValue(f, "whether the step has failed", f.outcomes[index].Error != "", result.State != nil)
	}
}
