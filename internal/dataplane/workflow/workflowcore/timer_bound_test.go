package workflowcore

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// callAfterFailover returns the input of the first step of a workflow that is called after delay, before the schedule has run.
func (f *fixture) callAfterFailover(workflowID string, delay time.Duration) string {
	f.Helper()
	f.failOver(true)
	f.advanceTime(0)
	f.primary.Time += clustertime.ConvertDuration(delay)
	f.submitRequest(makeCall(workflowID, "call"))
	if f.primary.Commit(); len(f.tasks) != 1 {
		f.Fatalf("%d tasks were sent, expected 1: %v", len(f.tasks), f.tasks)
	}
	return string(f.tasks[0].Input)
}

func TestCallReadsNoDistantTimer(t *testing.T) {
	const timerBytes = 2000
	for version, expected := range map[id.ClusterVersion]bool{id.ClusterVersion5: true, id.ClusterVersion6: false} {
		f := newFixture(t)
		f.primary.ClusterVersion = version
		f.addWorker(1)
		timer := f.makeTimer("deadline", time.Hour)
		timer.Input = make([]byte, timerBytes)
		f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{timer}})
		previousBytes := f.primary.GetReadBytes()
		testutil.RequireEqual(t, f.callAfterFailover("a", time.Minute), "call")
		testutil.RequireValue(t, "whether the timer was read", f.primary.GetReadBytes()-previousBytes > timerBytes, expected)
	}
}

func TestCallFollowsDueTimerOfUnloadedWorkflow(t *testing.T) {
	type change struct {
		name  string
		delay time.Duration
	}
	for description, changes := range map[string][]change{
		"only":      {{"due", time.Hour}},
		"advanced":  {{"due", 3 * time.Hour}, {"due", time.Hour}},
		"postponed": {{"due", 50 * time.Minute}, {"due", time.Hour}},
		"second":    {{"later", 3 * time.Hour}, {"due", time.Hour}},
		"first":     {{"due", time.Hour}, {"later", 3 * time.Hour}, {"later", 4 * time.Hour}},
	} {
		f := newFixture(t)
		f.addWorker(1)
		for _, next := range changes {
			f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer(next.name, next.delay)}})
		}
		testutil.RequireValue(t, "the first step of the case "+description, f.callAfterFailover("a", time.Hour), "due")
	}
}

// A new timer creates the queue of its type before the search for the stored entries has reached that.
func TestTimerThatScheduleVisitsFirstOvertakesNoEarlierOne(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	later := f.makeTimer("later", 2*time.Second)
	f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer("earlier", time.Second), later}})
	f.failOver(true)
	f.primary.Time += clustertime.ConvertDuration(time.Minute)
	f.primary.SetCold(false)
	f.getState().Instances.WakeInstance(record.Key{Type: testType, ID: "a"}, record.Timer{Time: id.Time(later.DueTime), Name: "later"})
	testutil.RequireValue(t, "the first step", string(f.takeTask().Input), "earlier")
}

func TestCallFollowsTimerThatStepBackHasMoved(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.stepTime(10 * time.Hour)
	f.setTimer("a", time.Hour, true)
	f.stepTime(-10 * time.Hour)
	f.failOver(false)
	f.advanceTime(time.Minute)
	testutil.RequireEqual(t, f.callAfterFailover("a", time.Hour), "a")
}

func TestPostponedTimerKeepsControlRecord(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	var controls []record.Control
	for range 3 {
		f.setTimer("a", time.Hour, true)
		controls = append(controls, f.findInstance("a").Control)
		f.advanceTime(20 * time.Minute)
	}
	testutil.RequireValue(t, "the control record after a third of the delay", controls[1], controls[0])
	testutil.RequireValue(t, "the rise of the bound", controls[2].MinTimerTime-controls[0].MinTimerTime, clustertime.ConvertDuration(40*time.Minute))
}
