package activation

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestCallBehindMessageWaitsForNoOtherWorkflow(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	for index := range 8 {
		f.submitRequest(makeSend(fmt.Sprint(index), strings.Repeat("x", MaxBudgetBytes/4)))
	}
	f.takeTasks()
	f.submitRequest(makeSend("callee", "message"))
	testutil.RequireValue(t, "the task count at the budget's limit", len(f.takeTasks()), 0)
	f.submitRequest(makeCall("callee", "call"))
	for _, expected := range []string{"message", "call"} {
		sent := f.takeTask()
		testutil.RequireValue(t, "the input", string(sent.Input), expected)
		f.finishTask(sent, makeState(expected))
	}
}
