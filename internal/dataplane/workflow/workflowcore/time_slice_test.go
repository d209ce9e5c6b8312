package workflowcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestBusyInboxesStarveNoTimerOrMessage(t *testing.T) {
	const busyCount, messageCount = dispatch.MaxPermits - 200, 6
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("timer", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer("timer", time.Second/2)}})
	handleRequest := func(workflowID, input string) { f.submitRequest(makeSend(workflowID, input)) }
	for index := range busyCount * messageCount {
		handleRequest(fmt.Sprint(index%busyCount), fmt.Sprint(index/busyCount))
	}
	handleRequest("message", "message")
	stepCounts, roundsByID := map[string]int{}, map[string]int{}
	for round := 0; round == 0 || len(f.tasks) > 0; round++ {
		f.advanceTime(activation.TimeSlice)
		batch := &keelsonv1.WorkerBatch{}
		for _, sent := range f.tasks {
			if input := string(sent.Input); input != sent.WorkflowId {
				testutil.RequireValue(t, "the input of workflow "+sent.WorkflowId, input, fmt.Sprint(stepCounts[sent.WorkflowId]))
			}
			stepCounts[sent.WorkflowId]++
			roundsByID[sent.WorkflowId] = round
			batch.Results = append(batch.Results, &keelsonv1.TaskResult{Id: sent.Id})
		}
		f.tasks = nil
		f.service.HandleWorkerBatch(1, batch)
		f.finishLoads()
		f.advanceTime(0)
	}
	testutil.RequireValue(t, "the rounds of the timer and the message", [2]int{roundsByID["timer"], roundsByID["message"]}, [2]int{1, 1})
	for index := range busyCount {
		testutil.RequireValue(t, "the steps of a busy workflow", stepCounts[fmt.Sprint(index)], messageCount)
	}
}

func TestBusyOutboxesStarveNoEffect(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	var busy []sentDelivery
	for index := 0; index == len(busy); index++ {
		f.runCall(fmt.Sprint(index), makeSinkResult("first"))
		busy, f.deliveries = append(busy, f.deliveries...), nil
	}
	f.runCall(busy[0].WorkflowId, makeSinkResult("second"))
	f.advanceTime(time.Millisecond)
	f.finishDelivery(busy[0], 1)
	f.advanceTime(time.Millisecond)
	testutil.RequireValue(t, "the workflow of the next delivery", f.deliveries[0].WorkflowId, fmt.Sprint(len(busy)))
}

func TestPeriodicTimersAndResidentsStarveNoMessage(t *testing.T) {
	const busyCount = dispatch.MaxPermits - 200
	for _, isResident := range []bool{false, true} {
		f := newFixture(t)
		f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Types[0].Resident = isResident })
		for index := range busyCount {
			f.submitRequest(makeSend(fmt.Sprint(index), "a"))
		}
		hasRun := false
		for round := 0; round < 12 && !hasRun; round++ {
			if f.advanceTime(activation.TimeSlice); round == 8 {
				f.submitRequest(makeSend("message", "message"))
			}
			batch := &keelsonv1.WorkerBatch{}
			for _, sent := range f.tasks {
				if hasRun = hasRun || sent.WorkflowId == "message"; sent.Method != "" {
					timers := []*keelsonv1.TimerChange{f.makeTimer(string(sent.Input), time.Millisecond)}
					if sent.StepCount == 0 {
						timers = append(timers, f.makeTimer("b", 0), f.makeTimer("c", 0))
					}
					batch.Results = append(batch.Results, &keelsonv1.TaskResult{Id: sent.Id, Timers: timers})
				}
			}
			f.tasks = nil
			f.service.HandleWorkerBatch(1, batch)
			f.finishLoads()
		}
		testutil.RequireValue(t, fmt.Sprintf("the message's step with isResident %t", isResident), hasRun, true)
	}
}

// sendBacklog takes all permits, and returns the tasks that hold them.
func (f *fixture) sendBacklog() []sentTask {
	for index := range dispatch.MaxPermits {
		f.submitRequest(makeSend(fmt.Sprint(index), ""))
	}
	f.advanceTime(0)
	tasks := f.tasks
	f.tasks = nil
	return tasks
}

func TestTimerWhoseStepConflictsInBacklogRunsAgain(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{
		f.makeTimer("1", time.Millisecond), f.makeTimer("2", time.Millisecond), f.makeTimer("3", time.Millisecond),
	}})
	f.advanceTime(10 * time.Millisecond)
	first := f.takeTask()
	f.sendBacklog()
	f.finishTask(first, &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{{Name: "3", Cancel: true}}})
	f.runBesideWrite(activation.TimeSlice)
	testutil.RequireValue(t, "the timer of the next task", string(f.takeTask().Input), "2")
}

func TestTimersOfResidentsTakePermits(t *testing.T) {
	const residentCount = dispatch.MaxPermits + 100
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Types[0].Resident = true })
	for index := range residentCount {
		f.submitRequest(makeCall(fmt.Sprint(index), ""))
		f.advanceTime(0)
		step := f.tasks[len(f.tasks)-1]
		f.finishTask(step, &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer("1", time.Second), f.makeTimer("2", time.Second)}})
	}
	f.advanceTime(time.Second / 2)
	f.tasks = nil
	stepCount := 0
	for f.advanceTime(2 * time.Second); len(f.tasks) > 0; f.advanceTime(activation.TimeSlice) {
		tasks := f.tasks
		if f.tasks, stepCount = nil, stepCount+len(tasks); len(tasks) > dispatch.MaxPermits {
			t.Fatalf("%d timers have started, expected at most %d", len(tasks), dispatch.MaxPermits)
		}
		for _, sent := range tasks {
			f.finishTask(sent, &keelsonv1.TaskResult{})
		}
	}
	testutil.RequireValue(t, "the steps", stepCount, 2*residentCount)
}
