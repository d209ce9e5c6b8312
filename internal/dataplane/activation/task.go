package activation

import (
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	defaultHandlerTimeout = 30 * time.Second
	// taskOverheadBytes is added to the payload size of each task, so that MaxBudgetBytes also bounds their number.
	taskOverheadBytes = 256
	// maxFencedTasks bounds the unanswered fenced tasks that are remembered for ListStuckHandlers.
	maxFencedTasks = 1024
)

// task is a step, a Run function, a delivery, a transfer or a request for an erasure in progress.
type task struct {
	id uint64
	// worker is nil for a transfer.
	worker     *worker
	workerLink link[*task]
	// stateLink is in Service.timedTasks, Service.fencedTasks or Service.unconfirmedDeliveries.
	stateLink link[*task]
	// since is the start time, or the time of the fence.
	since, timeout time.Duration
	// size is charged to budget, unless that is nil.
	size   int
	budget *budget

	// Exactly one of instance, outbox and finishErasure is set.
	instance      *instance
	outbox        *outbox
	finishErasure func(succeeded bool)

	// hasResult is true while the result waits for a load or for an expiry.
	hasResult bool
	// A task with a concurrencyLimit has no timeout while isWaitingToStart.
	isWaitingToStart bool
	concurrencyLimit uint32

	number uint64
	// stepCount is the version of the state that the task received.
	stepCount uint64
	method    string
	// A step consumes call if it is set, else the timer if it has a name, else the first inbox message.
	call  *call
	timer dueTimer
	// reads is nil until the step reads an item.
	reads *kv.ReadSet
	// readError is that of a load for one of those reads. It replaces the step's result.
	readError *partition.LoadError
	// readDuration is the time from firstReadTime to the result, and 0 until then.
	firstReadTime, readDuration time.Duration
	// cause and messageTime are the stored values of the message or timer.
	cause       []byte
	messageTime id.Time
	// clocks holds the time that the handler received.
	clocks timeReading
}

// isClientCall reports whether the task is a step whose caller can receive a refusal.
func (t *task) isClientCall() bool { return t.call != nil && t.call.stepRequestID == 0 }

// startTask registers a task that has its worker, size and timeout set. A timeout of 0 means none.
func (s *Service) startTask(started *task) {
	s.lastTaskID += 1 << 8
	started.id = s.lastTaskID
	s.tasks[started.id] = started
	if owner := started.worker; owner != nil {
		owner.unmeasuredBytes += started.size
		owner.tasks.pushEntry(&started.workerLink, started)
	}
	if !started.isWaitingToStart {
		s.startTimeout(started)
	}
}

func (s *Service) startTimeout(started *task) {
	started.since = s.config.Now()
	if started.timeout > 0 {
		s.timedTasks.pushEntry(&started.stateLink, started)
		s.requestSweep()
	}
}

func (s *Service) releaseTask(released *task) {
	released.stateLink.unlinkEntry()
	s.refundTask(released)
	if released.reads != nil {
		s.config.Items.CloseReadSet(released.reads)
	}
	if released.workerLink.owner != nil {
		released.workerLink.unlinkEntry()
		s.checkDrained(released.worker)
	}
}

func (s *Service) forgetTask(finished *task) {
	s.releaseTask(finished)
	delete(s.tasks, finished.id)
}

// cancelTask tells the worker that the task is fenced.
func (s *Service) cancelTask(cancelled *task) {
	if cancelled.worker == nil || cancelled.worker.removed || cancelled.hasResult {
		s.forgetTask(cancelled)
		return
	}
	s.sendToWorker(cancelled.worker, &keelsonv1.NodeBatch{CancelledIds: []uint64{cancelled.id}})
	s.releaseTask(cancelled)
	cancelled.since = s.config.Now()
	cancelled.isWaitingToStart = false
	cancelled.call = nil
	cancelled.reads = nil
	s.fencedTasks.pushEntry(&cancelled.stateLink, cancelled)
	if s.fencedTasks.length > maxFencedTasks {
		s.forgetTask(s.fencedTasks.first.value)
	}
}

// sweepTasks aborts the tasks that exceeded their timeout.
func (s *Service) sweepTasks(now time.Duration) {
	var expired []*task
	for running := range s.timedTasks.iterateValues() {
		if now-running.since >= running.timeout {
			expired = append(expired, running)
		}
	}
	for _, running := range expired {
		message := fmt.Sprintf("no result within the timeout of %v", running.timeout)
		if running.instance != nil {
			message = fmt.Sprintf("handler %q on worker %q was fenced: %s", running.method, running.worker.name, message)
		}
		s.abortTask(running, ReasonTimeout, message)
	}
	if s.timedTasks.length > 0 {
		s.requestSweep()
	}
}

// abortTask ends a task that will get no usable result.
func (s *Service) abortTask(aborted *task, reason Reason, message string) {
	if aborted.finishErasure != nil {
		aborted.finishErasure(false)
		return
	}
	if aborted.outbox != nil {
		s.recordDeliveryLoss(aborted, reason)
		s.cancelTask(aborted)
		s.finishOutboxDelivery(aborted.outbox, 0, message)
		return
	}
	workflow := aborted.instance
	if reason == ReasonWorkerLost {
		s.handleWorkerLoss(workflow, message)
		return
	}
	// The fence ends the Run function before it can return the error of its step.
	details := failure{message: message, maxAttempts: getMaxAttempts(workflow.member), isOfRun: aborted.call != nil}
	isClientCall := aborted.isClientCall()
	if aborted.call != nil {
		s.failCall(workflow, makeHandlerError(message))
	}
	s.fenceActivation(workflow, reason)
	if !isClientCall {
		s.recordFailure(aborted, details)
	}
	s.advanceWorkflow(workflow)
}

// StuckHandler is a fenced handler that has not returned.
type StuckHandler struct {
	Worker, Type, ID, Method string
}

// ListStuckHandlers returns the handlers that have not returned within minDuration of their fence, oldest first.
func (s *Service) ListStuckHandlers(minDuration time.Duration) []StuckHandler {
	var handlers []StuckHandler
	for fenced := range s.fencedTasks.iterateValues() {
		if s.config.Now()-fenced.since >= minDuration && fenced.instance != nil {
			key := fenced.instance.key
			handlers = append(handlers, StuckHandler{fenced.worker.name, key.workflowType, key.workflowID, fenced.method})
		}
	}
	return handlers
}
