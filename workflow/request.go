package workflow

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/limits"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/workflow/internal/codec"
)

// Request tells how a request ends. After its step has committed, the workflow gets exactly one reply step.
type Request struct {
	// ReplyMethod names a handler of the workflow's type that HandleReply has set.
	ReplyMethod string
	// Timeout must be positive. It starts at StepContext.GetTime, and no attempt starts after it.
	Timeout time.Duration
	// Name is optional. Reply.Name repeats it.
	Name string
	// BusinessKey is optional, and for a sink only. See StepContext.EmitWithKey.
	BusinessKey string
}

// ReplyStatus tells how a request has ended.
type ReplyStatus = keelsonv1.ReplyStatus

const (
	// ReplyOK means that Reply.Output is the result.
	ReplyOK = keelsonv1.ReplyStatus_REPLY_STATUS_OK
	// ReplyFailed means that the sink returned an error of MarkPermanent, that the receiving handler failed, or that the
	// receiving workflow has ended.
	ReplyFailed = keelsonv1.ReplyStatus_REPLY_STATUS_FAILED
	// ReplyTimedOut means that the outcome is unknown: an attempt may have succeeded, or may still succeed.
	ReplyTimedOut = keelsonv1.ReplyStatus_REPLY_STATUS_TIMED_OUT
)

// Reply is the end of a request whose result is an O.
type Reply[O any] struct {
	Status ReplyStatus
	// Output is set with ReplyOK, and Error with ReplyFailed.
	Output O
	Error  string
	// Name is Request.Name.
	Name string
	// IdempotencyKey is the key that a sink has received with each attempt.
	IdempotencyKey string
	// Sink, or else WorkflowType and WorkflowID, name what was asked.
	Sink, WorkflowType, WorkflowID string
	// PendingCount is the number of the workflow's other requests whose reply steps have not committed.
	PendingCount int
}

// RequestSink asks a sink of RegisterReplySink. Its attempts have one idempotency key, and wait for no other request or
// effect.
func (s *StepContext) RequestSink(sink string, payload any, request Request) {
	if request.BusinessKey == "" {
		s.Emit(sink, payload)
	} else {
		s.EmitWithKey(sink, request.BusinessKey, payload)
	}
	s.setReplyTarget(request)
}

// RequestWorkflow is Send with a reply: the output of the message's handler, or its error. Like a call, the request is not
// retried after such an error.
func (s *StepContext) RequestWorkflow(workflowID string, message Message, request Request) {
	if request.BusinessKey != "" {
		s.err = errors.Join(s.err, errors.New("a request to a workflow cannot have a business key"))
	}
	s.Send(workflowID, message)
	s.setReplyTarget(request)
}

// setReplyTarget makes the last effect a request.
func (s *StepContext) setReplyTarget(request Request) {
	task, effects := s.execution.task, s.execution.result.Effects
	switch {
	case !task.AcceptsRequests:
		s.err = errors.Join(s.err, errors.New("a request needs cluster version 5; run `keelson cluster finalize-upgrade`"))
	case request.Timeout <= 0:
		s.err = errors.Join(s.err, fmt.Errorf("the request's Timeout is %v; it must be positive", request.Timeout))
	case !s.execution.session.worker.types[task.Type].hasReplyHandler(request.ReplyMethod):
		s.err = errors.Join(s.err, fmt.Errorf("workflow type %q has no reply handler %q", task.Type, request.ReplyMethod))
	default:
		effects[len(effects)-1].ReplyTarget = &keelsonv1.ReplyTarget{
			Name: request.Name, Method: request.ReplyMethod, TimeoutMs: uint64(convertToMilliseconds(request.Timeout)),
		}
	}
}

// HandleReply sets the handler of the replies to requests with Request.ReplyMethod = method. If it fails, it is retried like
// that of a message. No call, message or timer can run it. HandleReply panics if the method has a handler, or if O has no
// JSON encoding.
func HandleReply[S, O any](workflowType *Type[S], method string, handler func(step *Step[S], reply Reply[O]) error) {
	outputCodec := codec.For[O]()
	if err := outputCodec.CheckEncoding(); err != nil {
		panic(fmt.Sprintf("workflow: reply method %q of type %q: %v", method, workflowType.name, err))
	}
	workflowType.addHandler(workflowType.name, method, func(current *execution) error {
		received := current.task.Reply
		reply := Reply[O]{
			Status: received.Status, Error: received.Error, Name: received.Name, IdempotencyKey: received.IdempotencyKey,
			Sink: received.Sink, WorkflowType: received.WorkflowType, WorkflowID: received.WorkflowId,
			PendingCount: int(received.PendingCount),
		}
		if output := current.task.Input; len(output) > 0 {
			if err := outputCodec.DecodeKnownFields(output, &reply.Output); err != nil {
				return fmt.Errorf("decode the reply's output: %w", err)
			}
		}
		return workflowType.runStep(current, func(step *Step[S]) error { return handler(step, reply) })
	})
	workflowType.isReplyMethod[method] = true
}

func (t *Type[S]) hasReplyHandler(method string) bool { return t.isReplyMethod[method] }

// RegisterReplySink adds a sink whose result answers StepContext.RequestSink. Its context ends at the request's timeout.
// An error is retried until the timeout, unless it is one of MarkPermanent.
// RegisterReplySink panics if the name is already registered, or if O has no JSON encoding.
func RegisterReplySink[O any](worker *Worker, name string, sink func(ctx context.Context, effect Effect) (O, error)) {
	outputCodec := codec.For[O]()
	if err := outputCodec.CheckEncoding(); err != nil {
		panic(fmt.Sprintf("workflow: output of sink %q: %v", name, err))
	}
	worker.addSink(name, func(ctx context.Context, effect Effect) ([]byte, error) {
		output, err := sink(ctx, effect)
		if err != nil {
			return nil, err
		}
		encoded, err := outputCodec.Encode(&output)
		if err != nil {
			return nil, fmt.Errorf("encode the sink's output: %w", err)
		}
		return encoded, limits.ValidateValue("the sink's output", encoded)
	})
}

type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// MarkPermanent returns an error with which a sink ends a request as ReplyFailed, without a retry. It returns nil for nil.
// An effect of Emit has no reply, and is retried after any error.
func MarkPermanent(err error) error {
	if err == nil {
		return nil
	}
	return permanentError{err}
}

var errRequestTimedOut = errors.New("the request has timed out before its attempt")

// clockOrigin is the origin of readClock. Only its monotonic reading is used.
var clockOrigin = time.Now().Add(-time.Second)

// readClock omits the suspends of the machine.
func readClock() (microseconds int64) { return time.Since(clockOrigin).Microseconds() }

// readDeadlineClock returns keelsonv1.WorkerBatch.ClockUs, which includes the suspends of the machine.
func (w *Worker) readDeadlineClock() (microseconds int64) {
	return w.readSuspendedTime().Microseconds() + readClock()
}

// hasDeadlinePassed takes a RequestDeadlineUs, of which 0 means none.
func (w *Worker) hasDeadlinePassed(deadlineUs int64) bool {
	return deadlineUs != 0 && w.readDeadlineClock() >= deadlineUs
}

// computeRequestDeadline returns the time from which the sink of a request that has just arrived must not be called.
func (w *Worker) computeRequestDeadline(delivery *keelsonv1.Delivery) time.Time {
	now := time.Now()
	remaining := time.Duration(delivery.RequestTimeoutMs) * time.Millisecond
	if delivery.RequestDeadlineUs != 0 {
		remaining = min(remaining, time.Duration(delivery.RequestDeadlineUs-w.readDeadlineClock())*time.Microsecond)
	}
	return now.Add(remaining)
}
