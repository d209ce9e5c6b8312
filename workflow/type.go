// Package workflow is the Go SDK for Keelson workflows.
//
// A workflow is an actor with a type, an ID and durable state. A handler is ordinary code: it changes Step.State and
// queues item writes, timers and effects. Keelson commits all of that as one log entry, or none of it.
//
//	type Counter struct{ Total int }
//
//	var Add = workflow.NewMethod[int, int]("counter", "add")
//
//	counter := workflow.NewType[Counter]("counter")
//	workflow.Handle(counter, Add, func(step *workflow.Step[Counter], delta int) (int, error) {
//		step.State.Total += delta
//		return step.State.Total, nil
//	})
//	worker := workflow.NewWorker(workflow.Config{Endpoints: []string{"127.0.0.1:7410"}})
//	worker.Register(counter)
//	err := worker.Run(ctx)
//
// A handler may run more than once for one message, and only one of those runs commits. It must therefore reach the
// outside world through Step.Emit. State, inputs, outputs and payloads are encoded as JSON, except that a []byte is
// passed unchanged. A value that JSON would drop or alter is an error. Stored top-level fields that the state's type
// lacks are kept; a nested struct keeps them in a field Unknown map[string]json.RawMessage with the tag json:",embed".
package workflow

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/workflow/internal/codec"
)

// Type is a workflow type whose state is an S. Configure it completely before Worker.Register.
type Type[S any] struct {
	// HandlerTimeout is the time after which a handler is fenced. 0 means 30 s.
	HandlerTimeout time.Duration
	// MaxAttempts is the number of consecutive failures of a message, a timer or the Run function after which the
	// workflow is parked. 0 means 10.
	MaxAttempts int

	name          string
	handlers      map[string]stepFunction
	isReplyMethod map[string]bool
	// changesOnlyState is true for a method if its latest step has stored a state and nothing else.
	changesOnlyState map[string]*atomic.Bool
	run              func(context.Context, *Resident[S]) error
	residentIDs      []string
	stateCodec       *codec.Codec
	// initialState holds the zero S. A step that leaves it unchanged does not create the workflow.
	initialState codec.StoredState
}

// stepFunction runs a handler and fills in the execution's result.
type stepFunction func(*execution) error

// NewType returns a type without methods. The state of a new workflow is the zero S. It panics if JSON would not
// preserve an S, as with an unexported field.
func NewType[S any](name string) *Type[S] {
	stateCodec := codec.For[S]()
	zeroEncoding, err := stateCodec.Encode(new(S))
	if err = cmp.Or(stateCodec.CheckRoundTrip(), err); err != nil {
		panic(fmt.Sprintf("workflow: state of type %q: %v", name, err))
	}
	return &Type[S]{
		name: name, handlers: map[string]stepFunction{}, isReplyMethod: map[string]bool{}, stateCodec: stateCodec,
		changesOnlyState: map[string]*atomic.Bool{}, initialState: stateCodec.NewState(zeroEncoding),
	}
}

// Handle sets the handler of a method. If the handler returns an error or panics, its step changes nothing: a caller
// gets the error, and a message or a timer is retried. Handle panics if the method has a handler or another type,
// or if JSON would not preserve its input or output.
func Handle[S, I, O any](workflowType *Type[S], method Method[I, O], handler func(step *Step[S], input I) (O, error)) {
	codecs := method.mustGetCodecs()
	workflowType.addHandler(method.workflowType, method.name, func(current *execution) error {
		return workflowType.runStep(current, func(step *Step[S]) error {
			return callHandler(current, codecs, func(input I) (O, error) { return handler(step, input) })
		})
	})
}

// HandleQuery sets the handler of a method that only reads the state. It never writes, even if this worker would
// encode the state differently from the worker that saved it.
func HandleQuery[S, I, O any](workflowType *Type[S], method Method[I, O], handler func(state S, input I) (O, error)) {
	codecs := method.mustGetCodecs()
	workflowType.addHandler(method.workflowType, method.name, func(current *execution) error {
		var state S
		if len(current.task.State) > 0 {
			if err := workflowType.stateCodec.DecodeKnownFields(current.task.State, &state); err != nil {
				return fmt.Errorf("decode the state: %w", err)
			}
		}
		return callHandler(current, codecs, func(input I) (O, error) { return handler(state, input) })
	})
}

type methodCodecs struct{ input, output *codec.Codec }

func (m Method[I, O]) mustGetCodecs() methodCodecs {
	codecs := methodCodecs{input: codec.For[I](), output: codec.For[O]()}
	if err := cmp.Or(codecs.input.CheckRoundTrip(), codecs.output.CheckEncoding()); err != nil {
		panic(fmt.Sprintf("workflow: method %q of type %q: %v", m.name, m.workflowType, err))
	}
	return codecs
}

func callHandler[I, O any](current *execution, codecs methodCodecs, handler func(I) (O, error)) error {
	var input I
	if err := codecs.input.DecodeInput(current.task.Input, &input); err != nil {
		return fmt.Errorf("decode the input: %w", err)
	}
	output, err := handler(input)
	if err != nil {
		return err
	}
	current.result.Output, err = codecs.output.Encode(&output)
	if err != nil {
		return fmt.Errorf("encode the output: %w", err)
	}
	return nil
}

func (t *Type[S]) addHandler(workflowType, method string, handler stepFunction) {
	if workflowType != t.name {
		panic(fmt.Sprintf("workflow: method %q belongs to type %q, not %q", method, workflowType, t.name))
	}
	if t.handlers[method] != nil {
		panic(fmt.Sprintf("workflow: method %q of type %q already has a handler", method, t.name))
	}
	t.handlers[method], t.changesOnlyState[method] = handler, &atomic.Bool{}
}

// runStep decodes the state, runs body, and puts the state into the result if it has changed.
func (t *Type[S]) runStep(current *execution, body func(*Step[S]) error) error {
	step := &Step[S]{StepContext: StepContext{execution: current}}
	stored, changesOnlyState := t.initialState, t.changesOnlyState[current.task.Method]
	var err error
	if len(current.task.State) > 0 {
		stored, err = t.stateCodec.DecodeStateDeferred(current.task.State, &step.State, changesOnlyState != nil && !changesOnlyState.Load())
		if err != nil {
			return fmt.Errorf("decode the state: %w", err)
		}
	}
	if err := body(step); err != nil {
		return err
	}
	if step.err != nil {
		return step.err
	}
	result := &current.result
	hasOtherChanges := len(result.Mutations)+len(result.Timers)+len(result.Effects) > 0 ||
		result.Disposition == keelsonv1.Disposition_DISPOSITION_COMPLETE
	result.State, err = stored.EncodeChange(&step.State, hasOtherChanges)
	if err != nil {
		return fmt.Errorf("encode the state: %w", err)
	}
	if result.State == nil && !hasOtherChanges && result.Disposition == keelsonv1.Disposition_DISPOSITION_CONTINUE {
		result.StateWithDefaults = stored.EncodeDefaults(&step.State)
	}
	if isOnlyState := !hasOtherChanges && result.State != nil; changesOnlyState != nil && changesOnlyState.Load() != isOnlyState {
		changesOnlyState.Store(isOnlyState)
	}
	return nil
}

// Definition is a *Type with any state.
type Definition interface {
	describeType() *keelsonv1.WorkflowType
	executeTask(*execution) error
	hasReplyHandler(method string) bool
}

func (t *Type[S]) describeType() *keelsonv1.WorkflowType {
	const maxHandlerTimeout = math.MaxUint32 * time.Millisecond
	if t.HandlerTimeout < 0 || t.HandlerTimeout > maxHandlerTimeout || t.MaxAttempts < 0 {
		panic(fmt.Sprintf("workflow: type %q has HandlerTimeout %v and MaxAttempts %d; neither may be negative, and the limit of the timeout is %v",
			t.name, t.HandlerTimeout, t.MaxAttempts, maxHandlerTimeout))
	}
	return &keelsonv1.WorkflowType{
		Name: t.name, Methods: slices.Sorted(maps.Keys(t.handlers)), Resident: t.run != nil, ResidentIds: t.residentIDs,
		HandlerTimeoutMs: uint32(convertToMilliseconds(t.HandlerTimeout)),
		MaxAttempts:      uint32(min(t.MaxAttempts, math.MaxInt32)),
	}
}

// convertToMilliseconds rounds up.
func convertToMilliseconds(duration time.Duration) int64 {
	return duration.Milliseconds() + min(int64(duration%time.Millisecond), 1)
}

func (t *Type[S]) executeTask(current *execution) error {
	switch current.task.Kind {
	case keelsonv1.TaskKind_TASK_KIND_RUN:
		if t.run == nil {
			return fmt.Errorf("workflow type %q has no Run function on this worker", t.name)
		}
		return t.run(current.getContext(), &Resident[S]{workflowType: t, execution: current})
	case keelsonv1.TaskKind_TASK_KIND_RESIDENT_STEP:
		return current.session.runResidentStep(current)
	default:
		handler := t.handlers[current.task.Method]
		if handler == nil {
			return fmt.Errorf("workflow type %q has no method %q", t.name, current.task.Method)
		}
		if isReply := current.task.Reply != nil; isReply && !t.isReplyMethod[current.task.Method] {
			return fmt.Errorf("workflow type %q has no reply handler %q", t.name, current.task.Method)
		} else if !isReply && t.isReplyMethod[current.task.Method] {
			return fmt.Errorf("method %q of workflow type %q handles only replies", current.task.Method, t.name)
		}
		return handler(current)
	}
}
