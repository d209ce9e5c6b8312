package workflowcore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	hangingPrefix  = "hanging"
	backlogTimeout = 30 * time.Second
)

// queuedTask is a task in a finiteWorker.
type queuedTask struct {
	sentTask
	shard                  *fixture
	endTime                time.Duration
	hasPermit, isCancelled bool
}

// finiteWorker is connected to several shards. Its handlers wait for one of slotCount slots in the order of their start, and
// hold it for serviceTime. Those of workflows with hangingPrefix take no slot, and never return.
type finiteWorker struct {
	shards              []*fixture
	slotCount           int
	serviceTime         time.Duration
	ignoresCancellation bool

	now                       time.Duration
	tasks                     map[*fixture]map[uint64]*queuedTask
	limited, waiting, running []*queuedTask
	// permitCounts is indexed by the concurrency limit.
	permitCounts [dispatch.RetryLimit + 1]uint32
}

// connectShards starts shardCount shards with messageCount messages each, and then the worker.
func (w *finiteWorker) connectShards(t *testing.T, shardCount, messageCount int, prefix string, maxAttempts uint32) {
	w.tasks = map[*fixture]map[uint64]*queuedTask{}
	for range shardCount {
		f := newFixture(t)
		f.primary.SetCold(false)
		for index := range messageCount {
			f.submitRequest(makeSend(fmt.Sprint(prefix, index), ""))
			f.primary.Commit()
		}
		f.addWorker(1, enableLimits, func(registration *keelsonv1.Registration) {
			registration.Types[0].HandlerTimeoutMs, registration.Types[0].MaxAttempts = uint32(backlogTimeout.Milliseconds()), maxAttempts
		})
		w.shards, w.tasks[f] = append(w.shards, f), map[uint64]*queuedTask{}
	}
}

func (w *finiteWorker) startHandler(started *queuedTask) {
	if !strings.HasPrefix(started.WorkflowId, hangingPrefix) {
		w.waiting = append(w.waiting, started)
	}
}

func (w *finiteWorker) releasePermit(holder *queuedTask) {
	if holder.hasPermit {
		holder.hasPermit = false
		w.permitCounts[holder.ConcurrencyLimit]--
	}
}

func (w *finiteWorker) answerTask(answered *queuedTask, result *keelsonv1.TaskResult) {
	w.releasePermit(answered)
	delete(w.tasks[answered.shard], answered.Id)
	result.Id = answered.Id
	answered.shard.service.HandleWorkerBatch(1, &keelsonv1.WorkerBatch{Results: []*keelsonv1.TaskResult{result}})
}

// startGrantedTasks takes the answers to start requests, which have the IDs of their tasks.
func (w *finiteWorker) startGrantedTasks(f *fixture) {
	for _, outcome := range f.outcomes {
		w.startHandler(w.tasks[f][outcome.Id])
	}
	f.outcomes = nil
}

func (w *finiteWorker) receiveBatches(f *fixture) {
	for _, sent := range f.tasks {
		received := &queuedTask{sentTask: sent, shard: f}
		if w.tasks[f][sent.Id] = received; sent.ConcurrencyLimit != 0 {
			w.limited = append(w.limited, received)
		} else {
			w.startHandler(received)
		}
	}
	cancelledIDs := f.cancelledIDs
	f.tasks, f.cancelledIDs = nil, nil
	w.startGrantedTasks(f)
	for _, taskID := range cancelledIDs {
		if cancelled := w.tasks[f][taskID]; cancelled != nil && w.ignoresCancellation {
			w.releasePermit(cancelled)
		} else if cancelled != nil {
			cancelled.isCancelled = true
			w.answerTask(cancelled, &keelsonv1.TaskResult{Error: "cancelled"})
		}
	}
}

func (w *finiteWorker) runRound() {
	duration := min(w.serviceTime/4, backlogTimeout/8)
	w.now += duration
	for _, f := range w.shards {
		f.advanceTime(duration)
		w.receiveBatches(f)
	}
	w.limited = slices.DeleteFunc(w.limited, func(next *queuedTask) bool {
		if next.hasPermit = w.permitCounts[next.ConcurrencyLimit] < next.ConcurrencyLimit; next.hasPermit {
			w.permitCounts[next.ConcurrencyLimit]++
			requests := []*keelsonv1.StepRequest{{Id: next.Id, RunTaskId: next.Id}}
			next.shard.service.HandleWorkerBatch(1, &keelsonv1.WorkerBatch{StepRequests: requests})
			w.startGrantedTasks(next.shard)
		}
		return next.hasPermit
	})
	w.running = slices.DeleteFunc(w.running, func(holder *queuedTask) bool {
		if !holder.isCancelled && w.now >= holder.endTime {
			w.answerTask(holder, makeState("1"))
		}
		return holder.isCancelled || w.now >= holder.endTime
	})
	for ; len(w.waiting) > 0 && len(w.running) < w.slotCount; w.waiting = w.waiting[1:] {
		if first := w.waiting[0]; !first.isCancelled {
			first.endTime, w.running = w.now+w.serviceTime, append(w.running, first)
		}
	}
}

func (w *finiteWorker) countOutcomes() (stepCount, parkedCount int) {
	for _, f := range w.shards {
		stats := f.service.activations.Stats
		stepCount, parkedCount = stepCount+int(stats.Steps), parkedCount+int(stats.ParkedWorkflows)
	}
	return stepCount, parkedCount
}

func TestBacklogParksNoWorkflowAndKeepsTheWorkerBusy(t *testing.T) {
	for name, test := range map[string]struct {
		shardCount, messageCount, slotCount int
		ignoresCancellation                 bool
		maxAttempts                         uint32
		// minPercent is the least share of the worker's time that goes to steps that commit.
		minPercent int
	}{
		"a pool of connections": {12, 250, 40, false, 0, 80},
		"one attempt":           {4, 500, 20, false, 1, 80},
		"one slot":              {48, 10, 1, false, 0, 50},
		"cancellation ignored":  {12, 125, 20, true, 0, 40},
		"beyond the permits":    {2, 8000, 40, false, 0, 80},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := &finiteWorker{slotCount: test.slotCount, serviceTime: time.Second, ignoresCancellation: test.ignoresCancellation}
			w.connectShards(t, test.shardCount, test.messageCount, "", test.maxAttempts)
			totalCount := test.shardCount * test.messageCount
			minDuration := time.Duration(totalCount) * w.serviceTime / time.Duration(test.slotCount)
			stepCount, parkedCount := 0, 0
			for ; stepCount+parkedCount < totalCount && w.now < 10*minDuration; stepCount, parkedCount = w.countOutcomes() {
				w.runRound()
			}
			percent := int(100 * minDuration / w.now)
			t.Logf("%d steps and %d parked workflows after %v, at %d%% of the capacity", stepCount, parkedCount, w.now, percent)
			testutil.RequireValue(t, "the count of parked workflows", parkedCount, 0)
			testutil.RequireValue(t, "whether the throughput is reached", percent >= test.minPercent, true)
		})
	}
}

// measureDelayBesideHangingHandlers sends three messages a second that hang, one that takes 20 s, and from healthyStartTime on one
// a second that takes 1 s. It returns the time for which more than two of these were pending.
func measureDelayBesideHangingHandlers(t *testing.T, healthyStartTime time.Duration) (delay time.Duration) {
	w := &finiteWorker{slotCount: 1000, serviceTime: time.Second}
	w.connectShards(t, 1, 1, "slow", 0)
	for len(w.running) == 0 {
		w.runRound()
	}
	w.running[0].endTime = 20 * time.Second
	f, sentCount := w.shards[0], 0
	for index := 0; w.now < 6*backlogTimeout; index++ {
		if index%4 != 0 {
			f.submitRequest(makeSend(fmt.Sprint(hangingPrefix, index), ""))
		} else if w.now >= healthyStartTime {
			f.submitRequest(makeSend(fmt.Sprint("healthy", index), ""))
			sentCount++
		}
		f.primary.Commit()
		w.runRound()
		if stepCount, _ := w.countOutcomes(); sentCount-stepCount > 2 {
			delay += w.serviceTime / 4
		}
	}
	return delay
}

func TestSlowAnswerBesideHangingHandlersDelaysNoHealthyMessage(t *testing.T) {
	testutil.RequireValue(t, "the delay", measureDelayBesideHangingHandlers(t, 0), 0)
}

func TestWindowOfHangingHandlersEndsWithItsSlowAnswer(t *testing.T) {
	if delay := measureDelayBesideHangingHandlers(t, 40*time.Second); delay > 2*backlogTimeout {
		t.Errorf("healthy messages have waited for %v, expected at most two timeouts", delay)
	}
}

func TestFirstHealthyMessagesAfterHangingOnesAreNotDelayed(t *testing.T) {
	var violation error
	if delay := measureDelayBesideHangingHandlers(t, 40*time.Second); delay > 0 {
		violation = fmt.Errorf("healthy messages have waited for %v", delay)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestBacklogOfHandlersThatIgnoreCancellationWastesLittle(t *testing.T) {
	const shardCount, messageCount, stepsPerSecond = 4, 1000, 20
	w := &finiteWorker{slotCount: stepsPerSecond, serviceTime: time.Second, ignoresCancellation: true}
	w.connectShards(t, shardCount, messageCount, "", 0)
	for w.now < shardCount*messageCount/stepsPerSecond*time.Second*100/80 {
		w.runRound()
	}
	var violation error
	if stepCount, _ := w.countOutcomes(); stepCount < shardCount*messageCount {
		violation = fmt.Errorf("%d of %d steps have committed in the time that 80%% of the capacity needs", stepCount, shardCount*messageCount)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestAbandonedHandlersParkNoHealthyWorkflow(t *testing.T) {
	const messageCount = 30
	for _, shardCount := range []int{1, 3, 6, 10, 15} {
		w := &finiteWorker{slotCount: 1, serviceTime: backlogTimeout / 5, ignoresCancellation: true}
		w.connectShards(t, shardCount, messageCount/shardCount, "", 0)
		for w.now < 200*backlogTimeout {
			w.runRound()
		}
		stepCount, _ := w.countOutcomes()
		testutil.RequireValue(t, fmt.Sprintf("the count of steps on %d shards", shardCount), stepCount, messageCount)
	}
}

func TestAbandonedHandlersOfLargerBacklogParkNoWorkflow(t *testing.T) {
	w := &finiteWorker{slotCount: 1, serviceTime: backlogTimeout / 5, ignoresCancellation: true}
	w.connectShards(t, 10, 15, "", 0)
	for w.now < 600*backlogTimeout {
		w.runRound()
	}
	var violation error
	if _, parkedCount := w.countOutcomes(); parkedCount > 0 {
		violation = fmt.Errorf("%d healthy workflows are parked", parkedCount)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestBacklogOfOtherShardsParksNoWorkflowWithOneAttempt(t *testing.T) {
	w := &finiteWorker{slotCount: 1, serviceTime: backlogTimeout / 10}
	w.connectShards(t, 12, 20, "", 1)
	for w.now < 20*backlogTimeout {
		w.runRound()
	}
	var violation error
	if _, parkedCount := w.countOutcomes(); parkedCount > 0 {
		violation = fmt.Errorf("%d healthy workflows are parked", parkedCount)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestTimeoutBesideOtherTasksFailsNoRequest(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) {
		registration.Types[0].HandlerTimeoutMs, registration.Types[0].MaxAttempts = 500, 1
	})
	f.runCall("a", makeRequests("b"))
	f.relayTransfers()
	f.takeTask()
	f.submitRequest(makeSend("c", ""))
	f.takeTask()
	f.advanceTime(time.Second)
	f.advanceTime(time.Second)
	isRetried := slices.ContainsFunc(f.tasks, func(sent sentTask) bool { return sent.WorkflowId == "b" && sent.FailureCount == 1 })
	testutil.RequireValue(t, "whether the request has a second attempt", isRetried, true)
}

func TestHangingHandlersDelayNoOtherMessageAndPark(t *testing.T) {
	const hangingCount = 100
	w := &finiteWorker{slotCount: 1, serviceTime: time.Second, ignoresCancellation: true}
	w.connectShards(t, 1, hangingCount, hangingPrefix, 3)
	f, isListed := w.shards[0], false
	for index := 0; w.now < 3*hangingCount*backlogTimeout/dispatch.RetryWindow; index++ {
		f.submitRequest(makeSend(fmt.Sprint("healthy", index), ""))
		for range 8 {
			w.runRound()
		}
		stepCount, _ := w.countOutcomes()
		testutil.RequireValue(t, "the count of healthy steps", stepCount, index+1)
		isListed = isListed || len(f.service.ListDelayedRetries()) > 0
	}
	testutil.RequireValue(t, "whether the waiting retries were listed", isListed, true)
	testutil.RequireValue(t, "the count of parked workflows", f.service.GetStats().ParkedWorkflows, hangingCount)
}

func TestWaitingRetriesHoldNoPermitsAndBoundedMemory(t *testing.T) {
	const hangingCount = 3 * dispatch.MaxPermits
	w := &finiteWorker{slotCount: 1, serviceTime: time.Second, ignoresCancellation: true}
	w.connectShards(t, 1, hangingCount, hangingPrefix, 0)
	for w.now < 5*backlogTimeout {
		w.runRound()
	}
	f := w.shards[0]
	if count := f.countInstances(); count > dispatch.MaxWaitingRetries+2*dispatch.RetryWindow {
		t.Errorf("%d instances are in memory, expected about %d", count, dispatch.MaxWaitingRetries)
	}
	f.submitRequest(makeSend("healthy", ""))
	for range 8 {
		w.runRound()
	}
	testutil.RequireValue(t, "the count of steps", f.service.GetStats().Steps, 1)
}

func TestBacklogOfManyTypesHasBoundedMemory(t *testing.T) {
	const typeCount, messageCount = 12, 1500
	f := newFixture(t)
	f.changeConfig(func(config *Config) { config.MaxCallBytes = 1 << 20 })
	f.primary.SetCold(false)
	var types []*keelsonv1.WorkflowType
	for typeIndex := range typeCount {
		types = append(types, &keelsonv1.WorkflowType{Name: fmt.Sprint("type", typeIndex)})
		for index := range messageCount {
			request := makeSendToType(typeIndex)
			request.Send.Id = fmt.Sprint(index)
			f.submitRequest(request)
			f.primary.Commit()
		}
	}
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Types = types })
	for range 20 {
		f.advanceTime(dispatch.SweepInterval)
	}
	if count, limit := f.countInstances(), dispatch.MinShardPermits+typeCount*dispatch.MinPoolPermits; count > limit {
		t.Errorf("%d instances are in memory, expected at most %d", count, limit)
	}
	startedTypes := map[string]bool{}
	for _, sent := range f.tasks {
		startedTypes[sent.Type] = true
	}
	testutil.RequireValue(t, "the count of types with a task", len(startedTypes), typeCount)
	for range 20 {
		tasks := f.tasks
		f.tasks = nil
		for _, sent := range tasks {
			f.service.HandleWorkerBatch(1, &keelsonv1.WorkerBatch{Results: []*keelsonv1.TaskResult{{Id: sent.Id, State: []byte("1")}}})
		}
		f.advanceTime(dispatch.SweepInterval)
	}
	testutil.RequireValue(t, "the count of steps", f.service.GetStats().Steps, typeCount*messageCount)
}

func TestHandlerThatIsAlwaysTooSlowParks(t *testing.T) {
	for serviceTime := backlogTimeout * 3 / 2; serviceTime < 10*backlogTimeout; serviceTime += backlogTimeout / 2 {
		for _, maxAttempts := range []uint32{3, activation.DefaultMaxAttempts, 15} {
			for _, messageCount := range []int{1, 3} {
				w := &finiteWorker{slotCount: 100, serviceTime: serviceTime, ignoresCancellation: true}
				w.connectShards(t, 1, messageCount, "", maxAttempts)
				for w.now < 120*backlogTimeout {
					w.runRound()
				}
				_, parkedCount := w.countOutcomes()
				testutil.RequireValue(t, fmt.Sprintf("the count of parked workflows with handlers of %v and %d attempts", serviceTime, maxAttempts),
					parkedCount, messageCount)
			}
		}
	}
}
