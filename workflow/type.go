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
// passed unchanged.
package workflow

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Type is a workflow type whose state is an S. Configure it completely before Worker.Register.
type Type[S any] struct {
	// HandlerTimeout is the time after which a handler is fenced. 0 means 30 s.
	HandlerTimeout time.Duration
	// MaxAttempts is the number of consecutive failures of a message, a timer or the Run function after which the
	// workflow is parked. 0 means 10.
	MaxAttempts int

	name        string
	handlers    map[string]stepFunction
	run         func(context.Context, *Resident[S]) error
	residentIDs []string
	// initialState is the encoding of the zero S. A step that leaves it unchanged does not create the workflow.
	initialState []byte
}

// stepFunction runs a handler and fills in the execution's result.
type stepFunction func(*execution) error

// NewType returns a type without methods. The state of a new workflow is the zero S. It panics if S cannot be encoded.
func NewType[S any](name string) *Type[S] {
	initialState, err := encodeValue(new(S))
	if err != nil {
		panic(fmt.Sprintf("workflow: state of type %q: %v", name, err))
	}
	return &Type[S]{name: name, handlers: map[string]stepFunction{}, initialState: initialState}
}

// Handle sets the handler of a method. If the handler returns an error or panics, its step changes nothing: a caller
// gets the error, and a message or a timer is retried. Handle panics if the method has a handler or another type.
func Handle[S, I, O any](workflowType *Type[S], method Method[I, O], handler func(step *Step[S], input I) (O, error)) {
	workflowType.addHandler(method.workflowType, method.name, func(current *execution) error {
		return workflowType.runStep(current, func(step *Step[S]) error {
			return callHandler(current, func(input I) (O, error) { return handler(step, input) })
		})
	})
}

// HandleQuery sets the handler of a method that only reads the state. It never writes, even if this worker would
// encode the state differently from the worker that saved it.
func HandleQuery[S, I, O any](workflowType *Type[S], method Method[I, O], handler func(state S, input I) (O, error)) {
	workflowType.addHandler(method.workflowType, method.name, func(current *execution) error {
		var state S
		if err := decodeValue(current.task.State, &state); err != nil {
			return fmt.Errorf("decode the state: %w", err)
		}
		return callHandler(current, func(input I) (O, error) { return handler(state, input) })
	})
}

func callHandler[I, O any](current *execution, handler func(I) (O, error)) error {
	var input I
	if err := decodeValue(current.task.Input, &input); err != nil {
		return fmt.Errorf("decode the input: %w", err)
	}
	output, err := handler(input)
	if err != nil {
		return err
	}
	if current.result.Output, err = encodeValue(&output); err != nil {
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
	t.handlers[method] = handler
}

// runStep decodes the state, runs body, and puts the state into the result if it has changed.
func (t *Type[S]) runStep(current *execution, body func(*Step[S]) error) error {
	step := &Step[S]{StepContext: StepContext{execution: current}}
	if err := decodeValue(current.task.State, &step.State); err != nil {
		return fmt.Errorf("decode the state: %w", err)
	}
	previous := current.task.State
	if len(previous) == 0 {
		previous = t.initialState
	} else if _, isRaw := any(&step.State).(*[]byte); isRaw {
		previous = bytes.Clone(previous) // The handler can modify the state in place.
	}
	if err := body(step); err != nil {
		return err
	}
	if step.err != nil {
		return step.err
	}
	state, err := encodeValue(&step.State)
	if err != nil {
		return fmt.Errorf("encode the state: %w", err)
	}
	if !bytes.Equal(state, previous) {
		current.result.State = state
	}
	return nil
}

// Definition is a *Type with any state.
type Definition interface {
	describeType() *keelsonv1.WorkflowType
	executeTask(*execution) error
}

func (t *Type[S]) describeType() *keelsonv1.WorkflowType {
	return &keelsonv1.WorkflowType{
		Name: t.name, Methods: slices.Sorted(maps.Keys(t.handlers)), Resident: t.run != nil, ResidentIds: t.residentIDs,
		HandlerTimeoutMs: uint32(min(max(convertToMilliseconds(t.HandlerTimeout), 0), math.MaxUint32)),
		MaxAttempts:      uint32(min(max(t.MaxAttempts, 0), math.MaxInt32)),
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
		return handler(current)
	}
}
