package workflowcore

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestReadOnlyCallChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	runReadOnlyCall := func(result *keelsonv1.TaskResult) *reply {
		request := makeCall("a", "")
		request.ReadOnly = true
		pending := f.submitRequest(request)
		f.finishTask(f.takeTask(), result)
		f.advanceTime(0)
		return pending
	}
	f.expectCode(runReadOnlyCall(makeState("1")), wire.Code_CODE_INVALID_ARGUMENT)
	f.expectCode(runReadOnlyCall(&keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{Sink: "sink"}}}), wire.Code_CODE_INVALID_ARGUMENT)
	f.expectCode(runReadOnlyCall(&keelsonv1.TaskResult{Output: []byte("read")}), wire.Code_CODE_OK)
	testutil.RequireValue(f, "the stored kinds", f.listKinds(), "a")
}

func TestRepeatedCancelSparesLaterWorkflow(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	cancel := &keelsonv1.CancelRequest{Type: makeCall("a", "").Call.Type, Id: "a", Delete: true, RequestId: "request"}
	for _, state := range []string{"first", "second"} {
		f.runCall("a", makeState(state))
		f.expectCode(f.invokeMethod(MethodCancel, cancel), wire.Code_CODE_OK)
	}
	testutil.RequireValue(f, "the state", string(f.describeWorkflow("a").State), "second")
}

func TestDistantTimerFailsItsStep(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	result := &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer("t", 2*record.MaxDelay)}}
	f.expectCode(f.runCall("a", result), wire.Code_CODE_FAILED_PRECONDITION)
	testutil.RequireValue(f, "the stored kinds", f.listKinds(), "a")
}
