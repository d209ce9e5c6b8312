package workflowcore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const backlogResidentCount = 2 * dispatch.MaxPermits

// takeRunTasks is takeTasks without the steps, which stay unanswered.
func (f *fixture) takeRunTasks() []sentTask {
	return slices.DeleteFunc(f.takeTasks(), func(sent sentTask) bool { return sent.Kind != keelsonv1.TaskKind_TASK_KIND_RUN })
}

func (f *fixture) checkRunTaskCount(expectedCount int) error {
	if count := len(f.takeRunTasks()); count != expectedCount {
		return fmt.Errorf("%d Run tasks have started, expected %d", count, expectedCount)
	}
	return nil
}

// sendFirstMessages sends one message to each of backlogResidentCount new workflows, and returns the steps that have started.
func (f *fixture) sendFirstMessages() []sentTask {
	for index := range backlogResidentCount {
		f.submitRequest(makeSend(fmt.Sprint(index), ""))
	}
	return f.takeTasks()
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
	knownbug.ExpectFailure(t, f.checkRunTaskCount(failedCount))
}

// A workflow becomes resident with its first commit, so its first message needs a permit.
func TestRunFunctionsWaitForNoFirstMessagesAfterFailover(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, addRunFunction)
	f.sendFirstMessages()
	f.advanceTime(time.Millisecond)
	f.runCall("resident", makeState("1"))
	testutil.RequireNoError(t, f.checkRunTaskCount(1))
	f.failOver(true)
	f.advanceTime(time.Second)
	knownbug.ExpectFailure(t, f.checkRunTaskCount(1))
}

func TestTimerOfResidentRunsDuringBacklogOfFirstMessages(t *testing.T) {
	const resultsPerRound, roundCount = 64, 16
	f := newFixture(t)
	f.addWorker(1, addRunFunction)
	result := makeState("1")
	result.Timers = []*keelsonv1.TimerChange{f.makeTimer("1", time.Second)}
	f.runCall("resident", result)
	f.takeTasks()
	steps := f.sendFirstMessages()
	f.advanceTime(2 * time.Second)
	for round := range roundCount {
		for _, step := range steps[round*resultsPerRound:][:resultsPerRound] {
			f.finishTask(step, makeState("1"))
		}
		f.advanceTime(10 * time.Millisecond)
		if slices.ContainsFunc(f.takeTasks(), func(sent sentTask) bool { return sent.WorkflowId == "resident" }) {
			return
		}
	}
	t.Fatalf("the timer has not started after the results of %d messages", roundCount*resultsPerRound)
}
