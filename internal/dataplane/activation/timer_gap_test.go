package activation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// startAfterOutage sets a timer "earlier" for 10 hours, and then a timer "new" for 1 hour after the handler's time.
func startAfterOutage(t *testing.T, isRelative bool) *fixture {
	f := newFixture(t)
	f.addWorker(1)
	f.setTimer("earlier", 10*time.Hour, isRelative)
	f.primary.UnacceptedGap = convertDuration(outage)
	f.failOver(true)
	f.submitRequest(makeCall("new", ""))
	sent := f.takeTask()
	testutil.RequireValue(t, "the handler's time", sent.Time, int64(f.primary.Time+convertDuration(outage)))
	change := &keelsonv1.TimerChange{Name: "new", Method: "method", DueTime: sent.Time + time.Hour.Microseconds(), Relative: isRelative}
	f.finishTask(sent, &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{change}})
	testutil.RequireValue(t, "the described time", f.describeWorkflow("new").Timers[0].Time.AsTime().UnixMicro(), change.DueTime)
	f.advanceTime(time.Minute)
	f.failOver(true)
	return f
}

func (f *fixture) expectTimerAfter(workflowID string, delay time.Duration) {
	f.Helper()
	sent := f.expectTaskAfter(delay)
	testutil.RequireEqual(f, sent.WorkflowId, workflowID)
	f.finishTask(sent, makeState(""))
}

func TestNewTimerIsPunctualDuringGap(t *testing.T) {
	for _, isRelative := range []bool{false, true} {
		t.Run(fmt.Sprint("relative=", isRelative), func(t *testing.T) {
			f := startAfterOutage(t, isRelative)
			f.expectTimerAfter("new", 59*time.Minute)
			f.expectTimerAfter("earlier", 9*time.Hour)
		})
	}
}

func TestAcceptedGapFiresOnlyEarlierTimer(t *testing.T) {
	for _, isRelative := range []bool{false, true} {
		t.Run(fmt.Sprint("relative=", isRelative), func(t *testing.T) {
			f := startAfterOutage(t, isRelative)
			f.primary.UnacceptedGap = 0
			f.stepTime(outage)
			f.advanceTime(time.Second)
			sent := f.takeTask()
			testutil.RequireEqual(t, sent.WorkflowId, "earlier")
			f.finishTask(sent, makeState(""))
			f.expectTimerAfter("new", 59*time.Minute-time.Second)
		})
	}
}

func TestCorrectedClocksKeepDelayAndDateOfNewTimer(t *testing.T) {
	f := startAfterOutage(t, true)
	f.primary.UnacceptedGap = 0
	f.expectTimerAfter("new", 59*time.Minute)

	f = startAfterOutage(t, false)
	f.primary.UnacceptedGap = 0
	f.expectTimerAfter("earlier", 10*time.Hour-time.Minute)
	f.expectTimerAfter("new", outage-9*time.Hour)
}

func TestUnconfirmedGapDelaysOnlyDates(t *testing.T) {
	for isRelative, expected := range map[bool]time.Duration{true: 59 * time.Minute, false: 119 * time.Minute} {
		f := startAfterOutage(t, isRelative)
		f.primary.UnconfirmedGap = convertDuration(time.Hour)
		f.expectTimerAfter("new", expected)
	}
}

func TestStepWithoutOutageShortensNoDelay(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.setTimer("a", time.Hour, true)
	f.stepTime(year)
	f.primary.StepTotal += convertDuration(year)
	f.failOver(true)
	f.expectTimerAfter("a", time.Hour)
}

func TestNoHandlerRunsWhileGapIsUnknown(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.primary.TimeGap = clustertime.GapUnknown
	f.submitRequest(makeSend("a", "message"))
	f.advanceTime(time.Minute)
	testutil.RequireValue(t, "the number of tasks", len(f.tasks), 0)
	f.primary.TimeGap = clustertime.GapUnbounded
	f.advanceTime(time.Second)
	f.takeTask()
}

func TestDatesFireSoonAndInOrderOnceGapIsConfirmed(t *testing.T) {
	var violation error
	for seconds := range 40 {
		f := startAfterOutage(t, false)
		date := int64(f.primary.GetPresentTime()) + time.Second.Microseconds()
		f.expectCode(f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{
			{Name: "b", Method: "method", Input: []byte("first"), DueTime: date},
			{Name: "a", Method: "method", Input: []byte("second"), DueTime: date + 20*time.Second.Microseconds()},
		}}), wire.Code_CODE_OK)
		f.primary.UnconfirmedGap = convertDuration(time.Hour)
		for range seconds {
			f.advanceTime(time.Second)
		}
		testutil.RequireValue(t, "the number of tasks", len(f.tasks), 0)
		f.failOver(true)
		f.primary.UnconfirmedGap, f.primary.TimeUncertainty = 0, f.primary.UnacceptedGap
		var inputs []string
		for range max(22-seconds, seconds/2+1) {
			for f.advanceTime(time.Second); len(f.tasks) > 0; {
				sent := f.takeTask()
				inputs = append(inputs, string(sent.Input))
				f.finishTask(sent, makeState(""))
			}
		}
		testutil.RequireValue(t, fmt.Sprintf("the timers after %d s without confirmation", seconds), fmt.Sprint(slices.Sorted(slices.Values(inputs))), "[first second]")
		if inputs[0] != "first" {
			violation = fmt.Errorf("after %d s without confirmation, the timers fired in the order %v", seconds, inputs)
		}
	}
	knownbug.ExpectFailure(t, violation)
}

func TestNewTimerAtPastDateOvertakesNoDueTimerDuringGap(t *testing.T) {
	f := startAfterOutage(t, false)
	setDate := func(name string, offset time.Duration) *keelsonv1.TaskResult {
		date := int64(f.primary.GetPresentTime()) + offset.Microseconds()
		return &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{{Name: name, Method: "method", Input: []byte(name), DueTime: date}}}
	}
	f.expectCode(f.runCall("a", setDate("due", time.Second)), wire.Code_CODE_OK)
	f.submitRequest(makeSend("a", "message"))
	f.submitRequest(makeSend("a", "message"))
	step := f.takeTask()
	f.advanceTime(2 * time.Second)
	f.finishTask(step, makeState(""))
	f.finishTask(f.takeTask(), setDate("past", -time.Hour))
	testutil.RequireValue(t, "the next timer", string(f.takeTask().Input), "due")
}
