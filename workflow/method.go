package workflow

import (
	"context"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/workflow/internal/codec"
)

// Method names a method of a workflow type, with input I and output O. Callers and workers can share it.
type Method[I, O any] struct{ workflowType, name string }

// NewMethod returns the method with the given name. Use struct{} for an I or an O that carries nothing.
func NewMethod[I, O any](workflowType, name string) Method[I, O] {
	return Method[I, O]{workflowType, name}
}

// ForType returns the same method of another workflow type.
func (m Method[I, O]) ForType(workflowType string) Method[I, O] {
	return Method[I, O]{workflowType, m.name}
}

// Caller is a *client.Client, or a *workflowtest.Harness.
type Caller interface {
	Call(ctx context.Context, message client.Message) (client.CallResult, error)
	Send(ctx context.Context, message client.Message) error
}

// CallOption configures Method.Call and Method.Send.
type CallOption func(*client.Message)

// WithRequestID makes a repetition within 24 hours return the first result. Use it to repeat a call whose outcome is
// unknown.
func WithRequestID(requestID string) CallOption {
	return func(message *client.Message) { message.RequestID = requestID }
}

// WithDelay postpones the delivery of Method.Send.
func WithDelay(delay time.Duration) CallOption {
	return func(message *client.Message) { message.Delay = delay }
}

// WithReadOnly makes Method.Call store nothing. The call fails with client.ErrInvalidArgument if its step changes anything.
func WithReadOnly() CallOption { return func(message *client.Message) { message.ReadOnly = true } }

// WithRequireExisting makes Method.Call fail with client.ErrNotFound if the workflow does not exist.
func WithRequireExisting() CallOption {
	return func(message *client.Message) { message.RequireExisting = true }
}

// WithMetadata sets client.Message.Metadata.
func WithMetadata(metadata map[string]string) CallOption {
	return func(message *client.Message) { message.Metadata = metadata }
}

func (m Method[I, O]) makeRequest(workflowID string, input I, options []CallOption) (client.Message, error) {
	message := m.With(input)
	request := client.Message{Type: m.workflowType, ID: workflowID, Method: m.name, Input: message.input}
	for _, option := range options {
		option(&request)
	}
	if message.err != nil {
		return request, &client.Error{Code: client.ErrInvalidArgument, Message: message.err.Error()}
	}
	return request, nil
}

// Call runs the method as one step of a workflow, and returns its output after the step has committed.
func (m Method[I, O]) Call(ctx context.Context, caller Caller, workflowID string, input I, options ...CallOption) (output O, _ error) {
	request, err := m.makeRequest(workflowID, input, options)
	if err != nil {
		return output, err
	}
	if err := codec.For[O]().CheckEncoding(); err != nil {
		return output, &client.Error{Code: client.ErrInvalidArgument, Message: fmt.Sprintf("output of method %q: %v", m.name, err)}
	}
	result, err := caller.Call(ctx, request)
	if err != nil {
		return output, err
	}
	if err := codec.For[O]().DecodeKnownFields(result.Output, &output); err != nil {
		if request.ReadOnly {
			message := fmt.Sprintf("the output of method %q cannot be decoded: %v", m.name, err)
			return output, &client.Error{Code: client.ErrInvalidArgument, Message: message}
		}
		message := fmt.Sprintf("method %q has committed, but its output cannot be decoded: %v", m.name, err)
		return output, &client.Error{Code: client.ErrAlreadyExists, Message: message, OutcomeUnknown: true}
	}
	return output, nil
}

// Send returns after the message is stored in the workflow's inbox.
func (m Method[I, O]) Send(ctx context.Context, caller Caller, workflowID string, input I, options ...CallOption) error {
	request, err := m.makeRequest(workflowID, input, options)
	if err != nil {
		return err
	}
	return caller.Send(ctx, request)
}

// Message is a method with its input, for StepContext.Send and StepContext.SetTimer.
type Message struct {
	workflowType, method string
	input                []byte
	err                  error
}

// With returns the message that invokes the method with input.
func (m Method[I, O]) With(input I) Message {
	encoded, err := codec.For[I]().Encode(&input)
	if err != nil {
		err = fmt.Errorf("encode the input of method %q: %w", m.name, err)
	}
	return Message{m.workflowType, m.name, encoded, err}
}
