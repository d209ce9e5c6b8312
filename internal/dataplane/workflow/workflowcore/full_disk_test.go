package workflowcore

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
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
