package dispatch

import (
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	// taskOverheadBytes is added to the payload size of each task, so that MaxBudgetBytes also bounds their number.
	taskOverheadBytes = 256
	// maxFencedTasks bounds the unanswered fenced tasks that are remembered for ListStuckHandlers.
	maxFencedTasks = 1024
)

// Owner is the work that a Task carries.
type Owner interface {
	// AbortTask must finish or cancel a task that will get no usable result. reason is ReasonTimeout or ReasonWorkerLost.
	AbortTask(reason Reason, message string)
}

// Handler is the Owner of a step or a Run function.
type Handler interface {
	Owner
	GetSubject() (workflow record.Key, method string)
	// IsLiveRun reports whether the task is the Run function of a live activation.
	IsLiveRun() bool
	// IsIdleRunOn is IsLiveRun for an activation on member that has no step in progress.
	IsIdleRunOn(member *Member) bool
	// MoveActivation fences the activation, and starts the next one.
	MoveActivation()
}

// Task is a step, a Run function, a delivery or a transfer in progress. Its Owner embeds it.
type Task struct {
	ID    uint64
	Owner Owner
	// Worker is nil for a transfer.
	Worker *Worker
	// A Timeout of 0 means none.
	Timeout time.Duration
	// A task with a ConcurrencyLimit has no timeout while IsWaitingToStart.
	ConcurrencyLimit uint32
	IsWaitingToStart bool
	// IsLateRetry is set by the owner if several attempts have failed, or this one is the last.
	IsLateRetry bool
	// The owner sets IsFirstRetry after one failure, and IsNearLastAttempt if few further ones would park the workflow.
	IsFirstRetry, IsNearLastAttempt bool
	// MayHaveQueued is set before a timeout that a lower concurrency may avoid.
	MayHaveQueued bool

	// isAtMinimum is true if the task has started under the lowest limit.
	isAtMinimum, hasTimedOut bool
	// hasStartRequest is true once the worker has asked to start the task.
	hasStartRequest bool
	startRequestID  uint64
	// hasResult is true after HoldResult.
	hasResult  bool
	dispatcher *Dispatcher
	workerLink intrusive.Link[*Task]
	// stateLink is in Dispatcher.delayedTasks, timedTasks, fencedTasks or overdueTasks.
	stateLink intrusive.Link[*Task]
	// overdue counts the task while it is in the last of those.
	overdue *overdueState
	// since is the time of the start request, the start or the fence.
	since time.Duration
	// size is charged to budget, unless that is nil.
	size   int
	budget *Budget
	// member is that of budget, and outlasts it. startOutcomes are those of budget at the start.
	member        *Member
	startOutcomes outcomeCounts
}

// GetShardIndex returns the Config.ShardIndex of the Dispatcher that issued a task ID.
func GetShardIndex(taskID uint64) int { return int(uint8(taskID)) }

// IsLocal reports whether this Dispatcher has issued taskID.
func (d *Dispatcher) IsLocal(taskID uint64) bool {
	return GetShardIndex(taskID) == int(d.config.ShardIndex)
}

// FindOwner returns nil unless the task is known and belongs to worker, which is nil for a transfer.
func (d *Dispatcher) FindOwner(worker *Worker, taskID uint64) Owner {
	if found := d.tasks[taskID]; found != nil && found.Worker == worker {
		return found.Owner
	}
	return nil
}

// StartTask gives an ID to a task whose Owner, Worker, Timeout and budget are set. The caller sends it.
func (d *Dispatcher) StartTask(started *Task) {
	d.lastTaskID += 1 << 8
	started.ID, started.dispatcher = d.lastTaskID, d
	d.tasks[started.ID] = started
	if worker := started.Worker; worker != nil {
		worker.unmeasuredBytes += started.size
		worker.tasks.PushLink(&started.workerLink, started)
	}
	if started.budget != nil {
		started.applyWindow()
	}
	if !started.IsWaitingToStart {
		started.startTimeout()
	}
}

func (t *Task) startTimeout() {
	t.since = t.dispatcher.config.Now()
	if t.Timeout > 0 {
		t.dispatcher.timedTasks.PushLink(&t.stateLink, t)
		t.dispatcher.requestSweep()
	}
}

// GetRunTime returns the time since the start of a task that is not fenced.
func (t *Task) GetRunTime() time.Duration { return t.dispatcher.config.Now() - t.since }

// ChargeBudget turns a reservation into the size of the task.
func (t *Task) ChargeBudget(held *Reservation, byteCount int) {
	t.budget, t.size = held.budget, byteCount+taskOverheadBytes
	t.member = t.budget.member
	t.budget.taskBytes += t.size
	t.budget.taskCount++
	t.budget.progressTime = t.budget.pool.dispatcher.config.Now()
	t.budget.chargeOutput(0, t.size)
	held.Release()
}

// HasBudgetPeer reports whether another task is charged to the task's budget.
func (t *Task) HasBudgetPeer() bool { return t.budget != nil && t.budget.taskCount > 1 }

// GetChargedBytes returns the byteCount of ChargeBudget.
func (t *Task) GetChargedBytes() int { return t.size - taskOverheadBytes }

// ReleaseBudget undoes ChargeBudget, unless that has happened.
func (t *Task) ReleaseBudget() {
	if t.budget != nil {
		t.budget.taskBytes -= t.size
		t.budget.taskCount--
		t.budget.progressTime = t.budget.pool.dispatcher.config.Now()
		t.budget.requestResume()
		t.budget = nil
	}
}

// HoldResult ends the timeout of a task whose result has arrived and waits. A fence still applies.
func (t *Task) HoldResult() {
	t.stateLink.Unlink()
	t.hasResult = true
}

func (t *Task) releaseResources() {
	t.stateLink.Unlink()
	t.ReleaseBudget()
	if t.workerLink.IsLinked() {
		t.workerLink.Unlink()
		t.Worker.checkDrained()
	}
}

// Finish forgets a task that has started.
func (t *Task) Finish() {
	t.releaseResources()
	if t.overdue != nil {
		t.overdue.count--
		t.overdue = nil
	}
	delete(t.dispatcher.tasks, t.ID)
}

// Cancel tells the worker that the task is fenced. FindOwner finds the task until the worker has answered.
func (t *Task) Cancel() {
	d := t.dispatcher
	if d == nil {
		t.ReleaseBudget() // The task has not started.
		return
	}
	if t.Worker == nil || t.Worker.isRemoved || t.hasResult {
		t.Finish()
		return
	}
	t.Worker.SendBatch(&keelsonv1.NodeBatch{CancelledIds: []uint64{t.ID}})
	t.releaseResources()
	t.since, t.IsWaitingToStart = d.config.Now(), false
	d.fencedTasks.PushLink(&t.stateLink, t)
	if d.fencedTasks.GetLength() > maxFencedTasks {
		d.fencedTasks.GetFirst().Finish()
	}
}

// sweepTasks aborts the tasks that exceeded their timeout.
func (d *Dispatcher) sweepTasks(now time.Duration) {
	var expired []*Task
	for running := range d.timedTasks.IterateValues() {
		if now-running.since >= running.Timeout {
			expired = append(expired, running)
		}
	}
	for _, running := range expired {
		running.recordTimeout(now)
		running.Owner.AbortTask(ReasonTimeout, fmt.Sprintf("%s %v", TimeoutText, running.Timeout))
	}
	for count := d.delayedTasks.GetLength(); count > 0 && d.delayedTasks.GetLength() > 0; count-- {
		d.delayedTasks.PopFirst().startOrDelay()
	}
	if d.timedTasks.GetLength() > 0 {
		d.requestSweep()
	}
}

// StuckHandler is a fenced handler that has not returned.
type StuckHandler struct {
	Worker, Type, ID, Method string
}

// ListStuckHandlers returns the handlers that have not returned within minDuration of their fence, oldest first.
func (d *Dispatcher) ListStuckHandlers(minDuration time.Duration) (handlers []StuckHandler) {
	for fenced := range d.fencedTasks.IterateValues() {
		if handler, isHandler := fenced.Owner.(Handler); isHandler && d.config.Now()-fenced.since >= minDuration {
			workflow, method := handler.GetSubject()
			handlers = append(handlers, StuckHandler{fenced.Worker.GetName(), workflow.Type, workflow.ID, method})
		}
	}
	return handlers
}
