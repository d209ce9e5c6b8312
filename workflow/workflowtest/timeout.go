package workflowtest

import (
	"cmp"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Handlers take real time, during which the simulated clock stands still. Once one has run for its whole timeout in real time,
// the clock moves to that timeout. Advance does not wait for that long: it moves the clock past a handler that is blocked.
const (
	// defaultTimeout is that of a delivery, and of a step without Type.HandlerTimeout.
	defaultTimeout = 30 * time.Second
	// A task is blocked after maxGracePeriod of real time. That halves with each consecutive timeout, down to minGracePeriod.
	maxGracePeriod, minGracePeriod = 5 * time.Second, 20 * time.Millisecond
	// pollInterval is the real time between two checks of the running tasks.
	pollInterval = 10 * time.Millisecond
)

// workKey is the same for all attempts of a step or a delivery.
type workKey struct{ workflowType, workflowID, method, sink, subscription string }

// runningTask is a step or a delivery that the engine has neither cancelled nor seen the result of.
type runningTask struct {
	key workKey
	// startTime is a value of Harness.elapsed.
	startTime, timeout, gracePeriod time.Duration
	realStartTime                   time.Time
	// lateAnswer has arrived after the timeout in real time. The engine gets it after the simulated one.
	lateAnswer *keelsonv1.WorkerBatch
}

func (r *runningTask) isOverdue() bool { return time.Since(r.realStartTime) >= r.timeout }
func (r *runningTask) isBlocked() bool {
	return time.Since(r.realStartTime) >= min(r.timeout, r.gracePeriod)
}

// getWorkerTime is workflowcore.Config.GetWorkerTime. Only trackBatch sees its results.
func getWorkerTime(_ dispatch.WorkerID, nodeTime time.Duration) (microseconds int64) {
	return nodeTime.Microseconds() + 1
}

// trackBatch records the tasks of a batch for the worker, and removes the deadlines that are on the simulated clock.
func (h *Harness) trackBatch(batch *keelsonv1.NodeBatch) {
	for _, task := range batch.Tasks {
		timeout := cmp.Or(time.Duration(h.stream.findType(task.Type).GetHandlerTimeoutMs())*time.Millisecond, defaultTimeout)
		if task.RequestDeadlineUs != 0 {
			timeout, task.RequestDeadlineUs = min(timeout, time.Duration(task.RequestDeadlineUs-1)*time.Microsecond-h.elapsed), 0
		}
		if task.Kind != keelsonv1.TaskKind_TASK_KIND_RUN {
			h.trackTask(task.Id, workKey{workflowType: task.Type, workflowID: task.WorkflowId, method: task.Method}, timeout)
		}
	}
	for _, delivery := range batch.Deliveries {
		delivery.RequestDeadlineUs = 0
		key := workKey{workflowType: delivery.Type, workflowID: delivery.WorkflowId, sink: delivery.Sink, subscription: delivery.Subscription}
		h.trackTask(delivery.Id, key, min(cmp.Or(time.Duration(delivery.RequestTimeoutMs)*time.Millisecond, defaultTimeout), defaultTimeout))
	}
	for _, taskID := range batch.CancelledIds {
		if cancelled := h.running[taskID]; cancelled != nil && cancelled.isBlocked() {
			h.gracePeriods[cancelled.key] = max(cancelled.gracePeriod/2, minGracePeriod)
		}
		h.forgetTask(taskID)
	}
}

func (h *Harness) trackTask(taskID uint64, key workKey, timeout time.Duration) {
	h.running[taskID] = &runningTask{
		key: key, startTime: h.elapsed, timeout: timeout, gracePeriod: cmp.Or(h.gracePeriods[key], maxGracePeriod), realStartTime: time.Now(),
	}
	h.schedulePoll()
}

func (h *Harness) forgetTask(taskID uint64) {
	if task := h.running[taskID]; task != nil && task.lateAnswer != nil {
		h.deferred = append(h.deferred, func() { h.service.HandleWorkerBatch(workerID, task.lateAnswer) })
	}
	delete(h.running, taskID)
}

// handleWorkerBatch relies on the worker sending each result in a batch of its own.
func (h *Harness) handleWorkerBatch(batch *keelsonv1.WorkerBatch) {
	var taskID uint64
	if len(batch.Results) > 0 {
		taskID = batch.Results[0].Id
	} else if len(batch.DeliveryResults) > 0 {
		taskID = batch.DeliveryResults[0].Id
	}
	for _, request := range batch.StepRequests {
		// The timeout of a task with a concurrency limit begins at its request to start.
		if limited := h.running[request.RunTaskId]; limited != nil {
			limited.startTime, limited.realStartTime = h.elapsed, time.Now()
		}
	}
	if answered := h.running[taskID]; answered != nil {
		if answered.isOverdue() {
			answered.lateAnswer = batch
			return
		}
		delete(h.running, taskID)
		delete(h.gracePeriods, answered.key)
	}
	h.service.HandleWorkerBatch(workerID, batch)
}

func (h *Harness) schedulePoll() {
	if h.isPollScheduled || len(h.running) == 0 || h.stream.lifetime.Err() != nil {
		return
	}
	h.isPollScheduled = true
	time.AfterFunc(pollInterval, func() {
		h.runAction(func() {
			h.isPollScheduled = false
			h.schedulePoll()
			h.timeOutOverdueTasks()
		})
	})
}

// timeOutOverdueTasks moves the clock while a task is overdue, but never further than any other task has run in real time.
func (h *Harness) timeOutOverdueTasks() {
	nextTime, hasOverdueTask := h.service.GetDeadline(), false
	for taskID, task := range h.running {
		switch {
		case !task.isOverdue():
			if nextTime > task.startTime+time.Since(task.realStartTime) {
				return
			}
		case nextTime > task.startTime+task.timeout+2*dispatch.SweepInterval:
			h.forgetTask(taskID) // The engine has not timed it out, so its answer must not wait for that.
		default:
			hasOverdueTask = true
		}
	}
	if hasOverdueTask {
		h.setClock(max(nextTime, h.elapsed))
		h.deferred = append(h.deferred, h.service.Tick, h.timeOutOverdueTasks)
	}
}

func (h *Harness) setClock(elapsed time.Duration) {
	h.elapsed, h.primary.Time = elapsed, id.Time(StartTime.Add(elapsed).UnixMicro())
}
