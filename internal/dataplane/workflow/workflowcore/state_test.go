package workflowcore

import (
	"bytes"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// expectState checks what a step receives.
func (f *fixture) expectState(workflowID, expected string, expectedStepCount uint64) {
	f.Helper()
	f.submitRequest(makeCall(workflowID, ""))
	sent := f.takeTask()
	f.finishTask(sent, &keelsonv1.TaskResult{})
	testutil.RequireValue(f, "the state", string(sent.State), expected)
	testutil.RequireValue(f, "the step count", sent.StepCount, expectedStepCount)
}

// countRowsContaining returns the number of committed rows whose value contains substring.
func (f *fixture) countRowsContaining(substring string) (rowCount int) {
	f.primary.SetCold(false)
	defer func() { f.primary.SetCold(true) }()
	f.primary.GetCommitted().TryScan(partition.Query{Range: f.primary.GetRange()}, func(_, value []byte) bool {
		if bytes.Contains(value, []byte(substring)) {
			rowCount++
		}
		return true
	})
	return rowCount
}

func TestValueRemovedFromLargeStateIsInNoRow(t *testing.T) {
	const removedValue = "card number 4111 1111 1111 1111"
	prefix, suffix := strings.Repeat("p", 1024), strings.Repeat("s", 1024)
	for name, replacement := range map[string]string{"deleted": "", "replaced": strings.Repeat("*", len(removedValue))} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.addWorker(1)
			f.expectCode(f.runCall("a", makeState(prefix+removedValue+suffix)), wire.Code_CODE_OK)
			testutil.RequireValue(f, "the count of rows with the value before its removal", f.countRowsContaining(removedValue), 1)

			// The previous state is in memory, so the step could encode the new one relative to it.
			f.primary.SetCold(false)
			f.expectCode(f.runCall("a", makeState(prefix+replacement+suffix)), wire.Code_CODE_OK)
			testutil.RequireValue(f, "the count of rows with the value after its removal", f.countRowsContaining(removedValue), 0)
			f.expectState("a", prefix+replacement+suffix, 2)
		})
	}
}
