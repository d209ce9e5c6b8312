package workflowcore

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestCallRunsOrIsRefusedWhileOthersOfItsMethodHang(t *testing.T) {
	const callCount = dispatch.MaxRunningCallBytes>>20 + 10
	large := strings.Repeat("x", 1_000_000)
	for name, test := range map[string]struct{ state, input string }{"large states": {large, ""}, "large inputs": {"1", large}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.addWorker(1)
			for index := range callCount {
				f.expectCode(f.runCall(fmt.Sprint(index), makeState(test.state)), wire.Code_CODE_OK)
			}
			var hanging []sentTask
			for index := range callCount {
				response := f.submitRequest(makeCall(fmt.Sprint(index), test.input))
				tasks := f.takeTasks()
				if len(tasks) == 0 {
					f.expectCode(response, wire.Code_CODE_OVERLOADED)
				}
				hanging = append(hanging, tasks...)
			}
			testutil.RequireValue(t, "whether a call was refused", len(hanging) < callCount, true)
			f.advanceTime(dispatch.CallStallTimeout)
			f.expectCode(f.submitRequest(makeCall("inner", "")), wire.Code_CODE_RESOURCE_EXHAUSTED)

			f.finishTask(hanging[0], makeState("1"))
			f.expectCode(f.runCall("inner", makeState("1")), wire.Code_CODE_OK)
		})
	}
}
