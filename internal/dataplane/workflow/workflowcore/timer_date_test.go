package workflowcore

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const outage = 63 * time.Hour

func TestDateThatIsSetDuringPendingStepDoesNotMove(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.primary.PendingStep = clustertime.ConvertDuration(outage)
	f.setTimer("a", outage+3*time.Second, false)
	f.stepTime(outage)
	f.primary.PendingStep = 0
	f.service.HandleTimeJump()
	f.expectTaskAfter(3 * time.Second)
}

func TestPastDateIsKeptAfterStepBack(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	change := f.makeTimer("timer", time.Hour)
	f.stepTime(year)
	f.submitRequest(makeCall("a", ""))
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{change}})
	f.primary.Commit()
	f.stepTime(-year)
	f.failOver(true)
	f.tasks = nil
	f.expectTaskAfter(time.Hour)
}

func TestDelayThatIsSetAcrossUnexpectedStepIsKept(t *testing.T) {
	for _, stepBack := range []time.Duration{0, year} {
		f := newFixture(t)
		f.addWorker(1)
		f.submitRequest(makeCall("a", ""))
		sent, change := f.takeTask(), f.makeTimer("timer", time.Hour)
		change.Relative = true
		f.stepTime(year)
		f.finishTask(sent, &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{change}})
		f.primary.Commit()
		f.stepTime(-stepBack)
		f.failOver(true)
		f.expectTaskAfter(time.Hour)
	}
}

// Format 2 postponed a date that was set while the time was uncertain, as it does a delay.
func TestDateOfFormat2IsKept(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.setTimer("a", outage+time.Hour, false)
	date := int64(f.primary.Time + clustertime.ConvertDuration(outage+time.Hour))
	f.replaceTimer("a", &wire.StoredMessage{Time: date, MinAge: date, LatestTime: date + int64(clustertime.ConvertDuration(outage))})
	f.stepTime(outage)
	f.expectTaskAfter(time.Hour)
}

// An oscillator that is 100 ppm fast makes the age gain on the cluster's time.
func TestDriftOfAgeAdvancesNoTimer(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.stepTime(time.Hour)
	f.setTimer("a", 25*time.Hour, true)
	for range 24 {
		f.primary.TimeStep -= clustertime.ConvertDuration(time.Hour / 10_000)
		f.advanceTime(time.Hour)
	}
	testutil.RequireEqual(t, f.expectTaskAfter(time.Hour).WorkflowId, "a")
}

// The queue of a paused table does not run, so it sees all the drift at once, like a step back.
func TestDriftOfAgeDuringPauseAdvancesNoTimer(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.stepTime(time.Hour)
	f.setTimer("a", 25*time.Hour, true)
	f.changeSettings(&keelsonv1.TableSettings{WorkflowsPaused: true})
	f.primary.TimeStep -= clustertime.ConvertDuration(24 * time.Hour / 10_000)
	f.advanceTime(24 * time.Hour)
	f.changeSettings(&keelsonv1.TableSettings{})
	f.advanceTime(time.Minute)
	testutil.RequireEqual(t, f.expectTaskAfter(time.Hour-time.Minute).WorkflowId, "a")
}

func TestDelayThatStartsDuringSuspectedPauseKeepsItsLength(t *testing.T) {
	const pause, delay = 800 * time.Millisecond, 15 * time.Second
	for _, isReal := range []bool{true, false} {
		f := newFixture(t)
		f.addWorker(1)
		f.primary.SuspectedPause = clustertime.ConvertDuration(pause)
		f.setTimer("a", delay, true)
		if f.primary.SuspectedPause = 0; isReal {
			f.passOutage(pause)
		}
		f.failOver(true)
		f.advanceTime(delay - time.Millisecond)
		testutil.RequireValue(t, "the number of early tasks", len(f.tasks), 0)
		f.advanceTime(delay / 1000)
		testutil.RequireEqual(t, f.takeTask().WorkflowId, "a")
	}
}

// If the jump is a step of one clock, a delay that allowed for it would be late after a restart, which the age omits.
func TestNoDelayStartsWhileLongPauseIsSuspected(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.primary.SuspectedPause = clustertime.ConvertDuration(8 * time.Second)
	timer, delayed := f.makeTimer("a", time.Minute), makeSend("a", "")
	timer.Relative, delayed.Send.Delay = true, durationpb.New(time.Minute)
	f.expectCode(f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{timer}}), wire.Code_CODE_UNAVAILABLE)
	f.expectCode(f.submitRequest(delayed), wire.Code_CODE_UNAVAILABLE)
	f.expectCode(f.runCall("a", makeState("1")), wire.Code_CODE_OK)

	f.expectCode(f.submitRequest(makeSend("b", "")), wire.Code_CODE_OK)
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{timer}})
	testutil.RequireValue(t, "the number of timers", len(f.describeWorkflow("b").Timers), 0)
	f.primary.SuspectedPause = 0
	f.advanceTime(job.PollInterval)
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{timer}})
	testutil.RequireValue(t, "the number of timers after the second run", len(f.describeWorkflow("b").Timers), 1)
}
