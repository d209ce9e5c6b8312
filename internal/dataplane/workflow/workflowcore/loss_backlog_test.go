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

const lostBacklogSize, lostStepDuration = 640, 10 * time.Second

// backlogWorker plays consecutive workers that apply concurrency limits to steps of lostStepDuration. The step of culpritID
// ends its worker at once.
type backlogWorker struct {
	*fixture
	id        dispatch.WorkerID
	culpritID string
	// pending holds the unanswered tasks in the order of their arrival, and startTimes those that run, by ID.
	pending    []sentTask
	startTimes map[uint64]time.Duration
	// isolatedIDs holds the workflows that have run in isolation.
	isolatedIDs map[string]bool
}

// loseBacklog returns a worker that follows killCount others, each of which has run the backlog for 5 s.
func loseBacklog(t *testing.T, killCount int) *backlogWorker {
	w := &backlogWorker{fixture: newFixture(t), isolatedIDs: map[string]bool{}}
	w.storeMessages(lostBacklogSize, 0)
	w.killWorkers(killCount)
	return w
}

// storeRequests stores one request for each of lostBacklogSize workflows, and leaves no worker.
func (w *backlogWorker) storeRequests() {
	w.replaceWorker()
	for index := range lostBacklogSize {
		result := makeRequests(fmt.Sprint(index))
		result.Effects[0].ReplyTarget.TimeoutMs = uint64(time.Hour.Milliseconds())
		w.runCall(fmt.Sprint("sender", index), result)
	}
	w.service.RemoveWorker(w.id)
	for w.advanceTime(0); len(w.transfers) > 0; w.advanceTime(0) {
		w.relayTransfers()
	}
}

func (w *backlogWorker) killWorkers(killCount int) {
	w.replaceWorker()
	for range killCount {
		for range 5 {
			w.runSecond()
		}
		w.replaceWorker()
	}
}

func (w *backlogWorker) replaceWorker() {
	w.service.RemoveWorker(w.id)
	w.id++
	w.tasks, w.pending, w.startTimes = nil, nil, map[uint64]time.Duration{}
	w.addWorker(w.id, enableLimits, func(registration *keelsonv1.Registration) { registration.Types[0].HandlerTimeoutMs = 0 })
}

func (w *backlogWorker) runSecond() {
	runningCounts := map[uint32]uint32{}
	w.pending = slices.DeleteFunc(append(w.pending, w.takeTasks()...), func(sent sentTask) bool {
		startTime, isRunning := w.startTimes[sent.Id]
		switch {
		case slices.Contains(w.cancelledIDs, sent.Id):
			w.finishTask(sent, &keelsonv1.TaskResult{Error: "cancelled"})
		case isRunning && w.now-startTime >= lostStepDuration:
			w.finishTask(sent, makeState("1"))
		default:
			if isRunning {
				runningCounts[sent.ConcurrencyLimit]++
			}
			return false
		}
		return true
	})
	w.cancelledIDs = nil
	hasExited := false
	for _, sent := range w.pending {
		limit := sent.ConcurrencyLimit
		if _, isRunning := w.startTimes[sent.Id]; !isRunning {
			if limit != 0 && runningCounts[limit] == limit {
				continue
			} else if limit != 0 {
				w.service.HandleWorkerBatch(w.id, &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{Id: 1, RunTaskId: sent.Id}}})
			}
			if runningCounts[limit]++; limit == dispatch.IsolatedLimit {
				w.isolatedIDs[sent.WorkflowId] = true
			}
			w.startTimes[sent.Id] = w.now
		}
		hasExited = hasExited || sent.WorkflowId == w.culpritID
	}
	if hasExited {
		w.replaceWorker()
	}
	w.advanceTime(time.Second)
}

// checkBacklogEnds returns an error unless all steps commit within a minute.
func (w *backlogWorker) checkBacklogEnds() error {
	earlierStepCount := w.service.GetStats().Steps
	for range 60 {
		w.runSecond()
	}
	if stepCount := w.service.GetStats().Steps - earlierStepCount; stepCount != lostBacklogSize {
		return fmt.Errorf("%d of %d steps have committed a minute after the last kill", stepCount, lostBacklogSize)
	}
	return nil
}

func TestBacklogEndsSoonAfterTwoKills(t *testing.T) {
	w := loseBacklog(t, 2)
	testutil.RequireNoError(t, w.checkBacklogEnds())
	testutil.RequireValue(t, "the count of failed steps", w.service.GetStats().FailedSteps, 0)
}

func TestBacklogOfRequestsEndsSoonAfterTwoKills(t *testing.T) {
	w := &backlogWorker{fixture: newFixture(t), isolatedIDs: map[string]bool{}}
	w.storeRequests()
	w.killWorkers(2)
	testutil.RequireNoError(t, w.checkBacklogEnds())
	testutil.RequireValue(t, "the count of failed steps", w.service.GetStats().FailedSteps, 0)
}

func TestBacklogEndsSoonAfterThreeKills(t *testing.T) {
	knownbug.ExpectFailure(t, loseBacklog(t, 3).checkBacklogEnds())
}

// The waivers of a backlog add no exit, and no step that runs in isolation.
func TestMessageThatEndsItsWorkerInLongBacklogParksAlone(t *testing.T) {
	for _, index := range []int{200, lostBacklogSize - 1} {
		w := loseBacklog(t, 2)
		w.advanceTime(0)
		w.culpritID = w.tasks[index].WorkflowId
		firstID := w.id
		for range 15 * 60 {
			w.runSecond()
		}
		testutil.RequireValue(t, "the count of exits", int(w.id-firstID), dispatch.BackoffLossCount+dispatch.ParkingLossCount-2)
		testutil.RequireValue(t, "the count of isolated workflows", len(w.isolatedIDs), 64)
		testutil.RequireValue(t, "the step count", w.service.GetStats().Steps, lostBacklogSize-1)
		testutil.RequireValue(t, "the status", w.describeWorkflow(w.culpritID).Status, keelsonv1.WorkflowStatus_WORKFLOW_STATUS_PARKED)
	}
}
