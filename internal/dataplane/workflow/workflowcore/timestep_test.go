package workflowcore

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const year = 365 * 24 * time.Hour

// passOutage moves the steady time and the date, but not the age.
func (f *fixture) passOutage(duration time.Duration) {
	f.primary.Time += clustertime.ConvertDuration(duration)
	f.primary.TimeStep += clustertime.ConvertDuration(duration)
}

// stepTime moves only the date.
func (f *fixture) stepTime(step time.Duration) {
	f.passOutage(step)
	f.primary.StepTotal += clustertime.ConvertDuration(step)
}

func (f *fixture) setTimer(workflowID string, delay time.Duration, isRelative bool) {
	f.Helper()
	change := f.makeTimer(workflowID, delay)
	change.Relative = isRelative
	f.expectCode(f.runCall(workflowID, &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{change}}), wire.Code_CODE_OK)
}

// expectTaskAfter requires that the next task comes after exactly delay, and returns it.
func (f *fixture) expectTaskAfter(delay time.Duration) sentTask {
	f.Helper()
	f.advanceTime(delay - time.Millisecond)
	testutil.RequireValue(f, "the number of early tasks", len(f.tasks), 0)
	f.advanceTime(time.Millisecond)
	return f.takeTask()
}

func TestStepBackKeepsDelaysAndDates(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.stepTime(10 * time.Hour)
	for index := range 2 * activation.SweepSliceEntries {
		f.setTimer(string(rune('A'+index)), time.Hour+time.Duration(index)*time.Second, true)
	}
	f.setTimer("date", time.Hour, false)
	f.stepTime(-10 * time.Hour)
	f.failOver(false)
	f.advanceTime(time.Hour - time.Second)
	for range 2 * activation.SweepSliceEntries {
		f.finishTask(f.expectTaskAfter(time.Second), makeState(""))
	}
	testutil.RequireEqual(t, f.expectTaskAfter(10*time.Hour-(2*activation.SweepSliceEntries-1)*time.Second).WorkflowId, "date")
}

func TestWrongStepBackAndItsCorrectionFireNoTimerEarly(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.setTimer("a", time.Hour, true)
	f.stepTime(-year)
	f.advanceTime(time.Minute)
	f.stepTime(year)
	f.expectTaskAfter(59 * time.Minute)
}

func TestStepForwardDuringStepKeepsDelay(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.primary.PendingStep = clustertime.ConvertDuration(year)
	f.submitRequest(makeCall("a", ""))
	sent, change := f.takeTask(), f.makeTimer("timer", time.Hour)
	change.Relative = true
	f.stepTime(year)
	f.primary.PendingStep = 0
	f.finishTask(sent, &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{change}})
	f.expectTaskAfter(time.Hour)
}

func TestStepBackDuringStepsKeepsDelays(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Types[0].HandlerTimeoutMs = 3_600_000 })
	f.stepTime(year)
	f.setTimer("distant", 10*time.Hour, true)
	f.setTimer("failing", time.Second, true)
	failing := f.expectTaskAfter(time.Second)
	f.submitRequest(makeCall("setting", ""))
	setting, change := f.takeTask(), f.makeTimer("timer", time.Hour)
	change.Relative = true
	f.stepTime(-year)
	f.advanceTime(time.Minute)
	f.finishTask(failing, &keelsonv1.TaskResult{Error: "failure"})
	f.advanceTime(time.Minute)
	f.finishTask(f.takeTask(), makeState(""))
	f.finishTask(setting, &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{change}})
	testutil.RequireEqual(t, f.expectTaskAfter(58*time.Minute).WorkflowId, "setting")
}

func TestStepBackDelaysNoMessageOrEffectAndKeepsOrder(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{Sink: "sink"}}})
	f.finishDelivery(f.deliveries[0], 0)
	f.submitRequest(makeSend("b", "failing"))
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Error: "failure"})
	f.stepTime(-year)
	f.failOver(true)
	sent := f.expectTaskAfter(dispatch.InitialBackoff)
	testutil.RequireValue(t, "the number of deliveries", len(f.deliveries), 2)

	f.submitRequest(makeSend("b", "message"))
	f.stepTime(-year)
	f.submitRequest(makeCall("b", "call"))
	for _, expected := range []string{"message", "call"} {
		f.finishTask(sent, makeState(""))
		sent = f.takeTask()
		testutil.RequireValue(t, "the input", string(sent.Input), expected)
	}
}
