package workflowcore

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestStateWithDefaultsIsStoredOnlyWhereChangeIsAllowed(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	expectStateAfterCall := func(isReadOnly bool, state []byte, expected string) {
		t.Helper()
		request := makeCall("a", "")
		request.ReadOnly = isReadOnly
		response := f.submitRequest(request)
		f.finishTask(f.takeTask(), &keelsonv1.TaskResult{StateWithDefaults: state})
		f.expectCode(response, wire.Code_CODE_OK)
		testutil.RequireValue(t, "the state", string(f.describeWorkflow("a").State), expected)
	}
	expectStateAfterCall(false, []byte("stored"), "stored")
	expectStateAfterCall(true, []byte("read-only"), "stored")
	expectStateAfterCall(false, make([]byte, 1<<20+1), "stored")
	f.runCall("a", &keelsonv1.TaskResult{Disposition: keelsonv1.Disposition_DISPOSITION_COMPLETE})
	expectStateAfterCall(false, []byte("ended"), "stored")
}
