package workflow

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Stream is a connection to a node, for the protocol in proto/keelson/v1/worker.proto. Worker.Run uses the native
// transport; Worker.Serve accepts any other.
type Stream interface {
	// Send is goroutine-safe and does not retain batch. If it cannot send the batch, it closes the stream.
	Send(batch *keelsonv1.WorkerBatch)
	// Receive passes each batch to handle until the stream closes, and returns the reason. handle retains the elements
	// of the batch's lists, but not the batch.
	Receive(handle func(batch *keelsonv1.NodeBatch)) error
	// Close ends Receive. It may be called more than once.
	Close(reason error)
}

// maxMessageBytes bounds a result or an item read. The node checks the exact limits, but a larger one would close the stream.
const maxMessageBytes = transport.MaxClientFrameBytes - 1024

var errDrained = errors.New("the worker has drained")

// ErrRefused means that a node refused the worker's registration.
var ErrRefused = errors.New("the node refused the worker")

// streamSession runs the tasks of one stream.
type streamSession struct {
	worker *Worker
	stream Stream
	// follow receives assignments and connect requests. It may be nil.
	follow          func(batch *keelsonv1.NodeBatch)
	isAnsweringPing atomic.Bool
	// graceTime is that of the last renewal of pingGracePeriod. It belongs to the startQueue.
	graceTime time.Time

	mutex         sync.Mutex
	executions    map[uint64]*execution
	requests      map[uint64]*pendingRequest
	lastRequestID uint64
}

// execution is a task or a delivery in progress.
type execution struct {
	session *streamSession
	// Exactly one of task and delivery is set.
	task     *keelsonv1.Task
	delivery *keelsonv1.Delivery
	result   keelsonv1.TaskResult

	// These fields belong to the startQueue. lane is nil for an execution with a concurrency limit.
	lane        *lane
	laneLink    intrusive.Link[*execution]
	turnNumber  uint64
	arrivalTime time.Time

	// The context is created on demand, because most handlers never use it. session.mutex guards these fields,
	// except for the read of cancelled before each handler.
	ctx        context.Context //nolint:containedctx // It is the execution's own cancellation signal.
	cancel     context.CancelCauseFunc
	cancelled  atomic.Bool
	cancelTime time.Time
}

// pendingRequest is an item read or a resident's step that waits for the node's answer.
type pendingRequest struct {
	done       chan struct{}
	readResult *keelsonv1.ItemReadResult
	outcome    *keelsonv1.StepOutcome

	stepMutex sync.Mutex
	step      stepFunction
	stepError error
}

// serveStream registers and runs tasks until the stream closes. When ctx ends it asks for a drain. It returns the number of
// executions that the end of the stream cancelled.
func (s *streamSession) serveStream(ctx context.Context, registration *keelsonv1.Registration) (retiredCount int, _ error) {
	s.executions = map[uint64]*execution{}
	s.requests = map[uint64]*pendingRequest{}
	s.stream.Send(&keelsonv1.WorkerBatch{Registration: registration, ClockUs: s.worker.readDeadlineClock()})
	s.worker.queue.sessions.Store(s, nil)
	defer s.worker.queue.sessions.Delete(s)
	finished, finish := context.WithCancel(context.Background())
	defer finish()
	defer context.AfterFunc(ctx, func() {
		s.stream.Send(&keelsonv1.WorkerBatch{Drain: true})
		if wait.Sleep(finished, s.worker.config.DrainTimeout) {
			s.stream.Close(fmt.Errorf("the drain exceeded its timeout of %v", s.worker.config.DrainTimeout))
			finish()
		}
	})()
	err := s.stream.Receive(s.handleBatch)
	// The node does not wait for cancelled Run functions, but the process must let them clean up.
	for errors.Is(err, errDrained) && s.hasAwaitedExecution() && finished.Err() == nil {
		wait.Sleep(finished, time.Millisecond)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, running := range s.executions {
		if !running.cancelled.Load() {
			running.cancelLocked()
			retiredCount++
		}
	}
	return retiredCount, err
}

// isAwaitedLocked reports whether a drain waits for the execution, which has DrainTimeout to return after its cancellation.
func (e *execution) isAwaitedLocked() bool {
	return !e.cancelled.Load() || time.Since(e.cancelTime) < e.session.worker.config.DrainTimeout
}

func (s *streamSession) hasAwaitedExecution() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, running := range s.executions {
		if running.isAwaitedLocked() {
			return true
		}
	}
	return false
}

func (w *Worker) hasAwaitedRun() bool {
	for key := range w.runs.Range {
		run := key.(*execution)
		run.session.mutex.Lock()
		isAwaited := run.isAwaitedLocked()
		run.session.mutex.Unlock()
		if isAwaited {
			return true
		}
	}
	return false
}

func (s *streamSession) handleBatch(batch *keelsonv1.NodeBatch) {
	s.mutex.Lock()
	var buffer [16]*execution
	started := buffer[:0]
	for _, task := range batch.Tasks {
		started = append(started, &execution{session: s, task: task})
		s.executions[task.Id] = started[len(started)-1]
	}
	for _, delivery := range batch.Deliveries {
		started = append(started, &execution{session: s, delivery: delivery})
		s.executions[delivery.Id] = started[len(started)-1]
	}
	for _, result := range batch.ReadResults {
		s.answerLocked(result.Id, result, nil)
	}
	for _, outcome := range batch.StepOutcomes {
		s.answerLocked(outcome.Id, nil, outcome)
	}
	for _, taskID := range batch.CancelledIds {
		if running := s.executions[taskID]; running != nil {
			running.cancelLocked()
		}
	}
	s.mutex.Unlock()
	s.worker.queue.addExecutions(started)
	// Send may block, and this goroutine must continue to read.
	if batch.Ping && !s.isAnsweringPing.Swap(true) {
		go func() {
			defer s.isAnsweringPing.Store(false)
			s.stream.Send(&keelsonv1.WorkerBatch{ClockUs: s.worker.readDeadlineClock()})
		}()
	}
	if s.follow != nil && (batch.Assignment != nil || len(batch.Invitations) > 0) {
		s.follow(batch)
	}
	if batch.Error != "" {
		s.stream.Close(fmt.Errorf("%w: %s", ErrRefused, batch.Error))
	} else if batch.Drained {
		s.stream.Close(errDrained)
	}
}

func (s *streamSession) answerLocked(requestID uint64, readResult *keelsonv1.ItemReadResult, outcome *keelsonv1.StepOutcome) {
	if pending := s.requests[requestID]; pending != nil {
		delete(s.requests, requestID)
		pending.readResult = readResult
		pending.outcome = outcome
		close(pending.done)
	}
}

// exchangeRequest sends a request of owner and waits for its answer. It returns ErrFenced if owner is cancelled first.
func (s *streamSession) exchangeRequest(owner *execution, pending *pendingRequest, makeBatch func(requestID uint64) *keelsonv1.WorkerBatch) error {
	ctx := owner.getContext()
	if ctx.Err() != nil {
		return ErrFenced
	}
	pending.done = make(chan struct{})
	s.mutex.Lock()
	s.lastRequestID++
	requestID := s.lastRequestID
	s.requests[requestID] = pending
	s.mutex.Unlock()
	s.stream.Send(makeBatch(requestID))
	select {
	case <-pending.done:
		return nil
	case <-ctx.Done():
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.requests, requestID)
		return ErrFenced
	}
}

func (e *execution) getID() uint64 { return e.task.GetId() + e.delivery.GetId() }

var errMissedDeadline = errors.New("the deadline for the handler's start has passed")

// checkStart directly precedes the user's code. It returns an error if the node no longer permits that to start.
func (e *execution) checkStart() error {
	if e.cancelled.Load() {
		return ErrFenced
	}
	if e.session.worker.hasDeadlinePassed(e.task.GetRequestDeadlineUs() + e.delivery.GetRequestDeadlineUs()) {
		return errMissedDeadline
	}
	return nil
}

func (e *execution) getContext() context.Context {
	e.session.mutex.Lock()
	defer e.session.mutex.Unlock()
	if e.ctx == nil {
		e.ctx, e.cancel = context.WithCancelCause(context.Background())
		if e.cancelled.Load() {
			e.cancel(ErrFenced)
		}
	}
	return e.ctx
}

func (e *execution) cancelLocked() {
	if !e.cancelled.Swap(true) {
		e.cancelTime = time.Now()
	}
	if e.cancel != nil {
		e.cancel(ErrFenced)
	}
}

func (e *execution) readItems(request *keelsonv1.ItemRead) (*keelsonv1.ItemReadResult, error) {
	if size := request.SizeVT(); size > maxMessageBytes {
		return nil, fmt.Errorf("the keys of the read are %d bytes; the limit is %d bytes each", size, limits.MaxKeyBytes)
	}
	pending := &pendingRequest{}
	err := e.session.exchangeRequest(e, pending, func(requestID uint64) *keelsonv1.WorkerBatch {
		request.TaskId = e.task.Id
		request.Id = requestID
		return &keelsonv1.WorkerBatch{Reads: []*keelsonv1.ItemRead{request}}
	})
	if err == nil && pending.readResult.GetError() != "" {
		err = fmt.Errorf("read items: %s", pending.readResult.Error)
	}
	return pending.readResult, err
}

// runTask executes the task or the delivery and sends its result, also after a panic or runtime.Goexit.
func (e *execution) runTask(reply *keelsonv1.WorkerBatch) {
	worker := e.session.worker
	var deliveryResult *keelsonv1.DeliveryResult
	err := errGoroutineExited
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v", value)
			worker.config.Logger.Error("handler panicked", "type", e.task.GetType(), "method", e.task.GetMethod(),
				"sink", e.delivery.GetSink(), "panic", value, "stack", string(debug.Stack()))
		}
		e.finishTask(reply, deliveryResult, err)
	}()
	if e.task != nil {
		err = worker.executeTask(e)
	} else {
		deliveryResult = &keelsonv1.DeliveryResult{Id: e.delivery.Id}
		err = worker.executeDelivery(e, deliveryResult)
	}
}

var errGoroutineExited = errors.New("the handler's goroutine exited")

// finishTask sends the result. reply is scratch space, and deliveryResult is nil for a task.
func (e *execution) finishTask(reply *keelsonv1.WorkerBatch, deliveryResult *keelsonv1.DeliveryResult, err error) {
	const maxErrorBytes = 2 << 10
	if size := e.result.SizeVT(); err == nil && size > maxMessageBytes {
		err = fmt.Errorf("the step's result is %d bytes; the limit is %d bytes", size, maxMessageBytes)
	}
	// The node checks the exact limits. Near wire.MaxWorkerBatchFields it would close the stream instead.
	const maxChangeCount = 100_000
	changeCount := len(e.result.Mutations) + len(e.result.Conditions) + len(e.result.Timers) + len(e.result.Effects)
	if err == nil && changeCount > maxChangeCount {
		err = fmt.Errorf("the step has %d mutations, conditions, timers and effects; the limit is 1000 of each", changeCount)
	}
	var message string
	if err != nil {
		// Unlike a direct call, fmt survives an Error method that panics, as that of a nil pointer does.
		message = fmt.Sprint(err)
		if message == "" || message == "<nil>" {
			message = fmt.Sprintf("error of type %T", err)
		}
		message = strings.ToValidUTF8(message[:min(len(message), maxErrorBytes)], "?")
		e.result = keelsonv1.TaskResult{Error: message, MissedDeadline: err == errMissedDeadline} //nolint:errorlint // A handler's Is method may panic.
	}
	s := e.session
	s.mutex.Lock()
	delete(s.executions, e.getID())
	e.cancelLocked()
	s.mutex.Unlock()
	if e.task == nil {
		batch := &keelsonv1.WorkerBatch{DeliveryResults: []*keelsonv1.DeliveryResult{deliveryResult}}
		if deliveryResult.Error = message; message != "" {
			batch.ClockUs = e.session.worker.readDeadlineClock() // A delayed reading may have made the attempt's deadline early.
		}
		s.stream.Send(batch)
		return
	}
	e.result.Id = e.task.Id
	if reply.Results, reply.ClockUs = append(reply.Results[:0], &e.result), 0; e.result.MissedDeadline {
		reply.ClockUs = e.session.worker.readDeadlineClock()
	}
	s.stream.Send(reply)
	clear(reply.Results)
}
