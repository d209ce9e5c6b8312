package workflowcore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const backlogResidentCount = 2 * dispatch.MaxPermits

// takeRunTasks is takeTasks without the steps, which stay unanswered.
func (f *fixture) takeRunTasks() []sentTask {
	return slices.DeleteFunc(f.takeTasks(), func(sent sentTask) bool { return sent.Kind != keelsonv1.TaskKind_TASK_KIND_RUN })
}

func TestRunFunctionsWaitForNoMessagesAfterFailover(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, addRunFunction)
	for index := range backlogResidentCount {
		f.runCall(fmt.Sprint(index), makeState("1"))
		f.submitRequest(makeSend(fmt.Sprint(index), ""))
		f.takeTasks()
	}
	f.failOver(true)
	f.advanceTime(time.Second)
	testutil.RequireValue(t, "the count of Run tasks", len(f.takeRunTasks()), backlogResidentCount)
}

// Their wake entries are those that a new primary visits.
func TestFailedRunFunctionsWaitForNoTimers(t *testing.T) {
	const failedCount = 500
	f := newFixture(t)
	f.addWorker(1, addRunFunction)
	var runs []sentTask
	for index := range failedCount + backlogResidentCount {
		result := makeState("1")
		if index >= failedCount {
			result.Timers = []*keelsonv1.TimerChange{f.makeTimer("1", time.Second)}
		}
		f.runCall(fmt.Sprint(index), result)
		runs = append(runs, f.takeRunTasks()...)
	}
	f.advanceTime(2 * time.Second)
	for _, run := range runs[:failedCount] {
		f.finishTask(run, &keelsonv1.TaskResult{Error: "failure"})
	}
	f.advanceTime(time.Second)
	testutil.RequireValue(t, "the count of Run tasks", len(f.takeRunTasks()), failedCount)
}
