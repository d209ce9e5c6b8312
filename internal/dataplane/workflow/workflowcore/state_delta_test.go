package workflowcore

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func makeLargeState(counter int, filler string) string {
	return fmt.Sprint(counter, strings.Repeat(filler, 2*record.MinDeltaStateBytes))
}

// runWarmCall is runCall with the workflow's rows in memory.
func (f *fixture) runWarmCall(workflowID string, result *keelsonv1.TaskResult) {
	f.Helper()
	f.primary.SetCold(false)
	defer func() { f.primary.SetCold(true) }()
	f.expectCode(f.runCall(workflowID, result), wire.Code_CODE_OK)
}

func (f *fixture) hasStateDelta() bool {
	return strings.ContainsRune(f.listKinds(), rune(record.KindStateDelta))
}

// expectState checks what a step receives.
func (f *fixture) expectState(workflowID, expected string, expectedStepCount uint64) {
	f.Helper()
	f.submitRequest(makeCall(workflowID, ""))
	sent := f.takeTask()
	f.finishTask(sent, &keelsonv1.TaskResult{})
	testutil.RequireValue(f, "the state", string(sent.State), expected)
	testutil.RequireValue(f, "the step count", sent.StepCount, expectedStepCount)
}

func newFixtureWithDelta(t *testing.T) *fixture {
	f := newFixture(t)
	f.addWorker(1)
	f.runWarmCall("a", makeState(makeLargeState(1, "x")))
	f.runWarmCall("a", makeState(makeLargeState(2, "x")))
	testutil.RequireValue(f, "the existence of a delta", f.hasStateDelta(), true)
	return f
}

func TestSmallChangeOfLargeStateWritesDelta(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	expected := ""
	for index, step := range []struct {
		// An empty state is unchanged.
		state            string
		isCold, hasDelta bool
	}{
		{state: makeLargeState(9, "x")},
		{state: makeLargeState(10, "x"), hasDelta: true},
		{state: makeLargeState(11, "x") + "end", hasDelta: true},
		{isCold: true, hasDelta: true},
		{state: makeLargeState(12, "y")},
		{isCold: true, hasDelta: true},
		{state: makeLargeState(13, "y"), isCold: true},
		{state: makeLargeState(14, "y"), hasDelta: true},
		{state: makeLargeState(15, "y")[:record.MinDeltaStateBytes-1]},
		{},
		{state: makeLargeState(16, "y")},
	} {
		result := &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{{Name: "absent", Cancel: true}}}
		if step.state != "" {
			result.State, expected = []byte(step.state), step.state
		}
		if step.isCold {
			f.expectCode(f.runCall("a", result), wire.Code_CODE_OK)
		} else {
			f.runWarmCall("a", result)
		}
		testutil.RequireValue(f, fmt.Sprint("the existence of a delta after step ", index), f.hasStateDelta(), step.hasDelta)
		f.expectState("a", expected, uint64(index+1))
		f.failOver(true)
		f.expectState("a", expected, uint64(index+1))
		testutil.RequireValue(f, "the described state", string(f.describeWorkflow("a").State), expected)
	}
}

func TestEarlierClusterVersionWritesNoDelta(t *testing.T) {
	// A node can learn the cluster version later than the previous primary.
	f := newFixtureWithDelta(t)
	f.primary.ClusterVersion = id.ClusterVersion5
	f.expectState("a", makeLargeState(2, "x"), 2)
	f.runWarmCall("a", makeState(makeLargeState(3, "x")))
	f.runWarmCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{{Name: "absent", Cancel: true}}})
	testutil.RequireValue(f, "the existence of a delta", f.hasStateDelta(), false)
	f.expectState("a", makeLargeState(3, "x"), 4)
}

func TestDeletionRemovesStateDelta(t *testing.T) {
	f := newFixtureWithDelta(t)
	f.runWarmCall("a", &keelsonv1.TaskResult{Disposition: keelsonv1.Disposition_DISPOSITION_DELETE})
	testutil.RequireValue(f, "the existence of a delta", f.hasStateDelta(), false)
	f.expectState("a", "", 0)
}

func TestDiscardOfOneStateRowDeletesTheOther(t *testing.T) {
	for _, kind := range []keys.Kind{record.KindStateDelta, record.KindState} {
		for _, isInMemory := range []bool{false, true} {
			f := newFixtureWithDelta(t)
			if !isInMemory {
				f.failOver(true)
			}
			f.discardRanges(f.makeKindRange("a", kind, kind))
			f.expectState("a", "", 0)
			testutil.RequireValue(f, "the existence of a state row", strings.ContainsAny(f.listKinds(), "vw"), false)
		}
	}
}

func TestDiscardOfDeltaKeyKeepsSmallState(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", makeState("small"))
	f.failOver(true)
	f.discardRanges(f.makeKindRange("a", record.KindStateDelta, record.KindStateDelta))
	f.expectState("a", "small", 1)
}
