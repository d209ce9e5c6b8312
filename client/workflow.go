package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Message invokes Method of the workflow (Type, ID).
type Message struct {
	Type, ID, Method string
	Input            []byte
	// RequestID is optional. For 24 hours, a message with the same RequestID and ID returns the first result.
	RequestID string
	// Delay postpones the delivery. Call refuses it.
	Delay time.Duration
	// ReadOnly makes Call store nothing, and fail with ErrInvalidArgument if the step changes anything. It excludes RequestID.
	ReadOnly bool
	// RequireExisting makes Call fail with ErrNotFound if the workflow does not exist. Send refuses it, and ReadOnly.
	RequireExisting bool
	// Metadata is context for tracing: at most 16 entries with 1 KiB of keys and values. The handler receives it, and so do
	// the timers, messages and effects of its step. A repetition of RequestID may have other metadata.
	Metadata map[string]string
}

// CallResult is the result of a committed workflow step.
type CallResult struct {
	Output           []byte
	ActivationNumber uint64
}

// Call runs one step of a workflow at most once, and returns its output after the step has committed. If the handler
// returns an error, the error is ErrHandlerFailed.
func (c *Client) Call(ctx context.Context, message Message) (CallResult, error) {
	if message.Delay != 0 {
		return CallResult{}, &Error{Code: ErrInvalidArgument, Message: "a call cannot have the delay " + message.Delay.String() + "; use Send"}
	}
	metadata, err := c.collectMetadata(ctx, &message)
	if err != nil {
		return CallResult{}, err
	}
	o := c.cluster.newOperation(destination{table: c.table, key: message.ID, hasRequestID: message.RequestID != ""})
	defer o.releaseToPool()
	o.request.Call = &keelsonv1.CallRequest{
		Table: c.table, Type: message.Type, Id: message.ID, Method: message.Method, Input: message.Input, RequestId: message.RequestID,
		ReadOnly: message.ReadOnly, RequireExisting: message.RequireExisting, Metadata: metadata,
	}
	o.request.ReadOnly = message.ReadOnly
	if err := o.executeAttempts(ctx); err != nil {
		return CallResult{}, err
	}
	return CallResult{Output: slices.Clip(o.response.Call.GetOutput()), ActivationNumber: o.response.Call.GetActivationNumber()}, nil
}

// Send returns after message is stored in the workflow's inbox.
func (c *Client) Send(ctx context.Context, message Message) error {
	if message.ReadOnly || message.RequireExisting {
		return &Error{Code: ErrInvalidArgument, Message: "a message cannot have ReadOnly or RequireExisting; use Call"}
	}
	metadata, err := c.collectMetadata(ctx, &message)
	if err != nil {
		return err
	}
	o := c.cluster.newOperation(destination{table: c.table, key: message.ID, hasRequestID: message.RequestID != ""})
	defer o.releaseToPool()
	o.request.Send = &keelsonv1.SendRequest{
		Table: c.table, Type: message.Type, Id: message.ID, Method: message.Method, Input: message.Input, RequestId: message.RequestID,
		Metadata: metadata,
	}
	if message.Delay != 0 {
		o.request.Send.Delay = durationpb.New(message.Delay)
	}
	return o.executeAttempts(ctx)
}

// DescribeWorkflow returns a workflow's state and pending work, or ErrNotFound. In this and the following methods, an
// empty request.Table is the client's table.
func (c *Client) DescribeWorkflow(ctx context.Context, request *keelsonv1.DescribeRequest) (*keelsonv1.DescribeResponse, error) {
	return invokeMethod[keelsonv1.DescribeResponse](ctx, c, c.locateWorkflow(request.Table, request.Id), "Describe", request)
}

// GetWorkflowHistory returns one page of a workflow's steps. A page before the last one may be empty.
func (c *Client) GetWorkflowHistory(ctx context.Context, request *keelsonv1.GetHistoryRequest) (*keelsonv1.GetHistoryResponse, error) {
	return invokeMethod[keelsonv1.GetHistoryResponse](ctx, c, c.locateWorkflow(request.Table, request.Id), "GetHistory", request)
}

// ListWorkflowTypes returns the types that have a workflow or a history with one ID.
func (c *Client) ListWorkflowTypes(ctx context.Context, request *keelsonv1.ListTypesRequest) (*keelsonv1.ListTypesResponse, error) {
	return invokeMethod[keelsonv1.ListTypesResponse](ctx, c, c.locateWorkflow(request.Table, request.Id), "ListTypes", request)
}

// RetryWorkflow resumes a parked workflow.
func (c *Client) RetryWorkflow(ctx context.Context, request *keelsonv1.RetryRequest) (*keelsonv1.RetryResponse, error) {
	return invokeMethod[keelsonv1.RetryResponse](ctx, c, c.locateWorkflow(request.Table, request.Id), "Retry", request)
}

// CancelWorkflow fences a workflow's activation, discards its timers and turns its pending messages into dead letters.
func (c *Client) CancelWorkflow(ctx context.Context, request *keelsonv1.CancelRequest) (*keelsonv1.CancelResponse, error) {
	return invokeMethod[keelsonv1.CancelResponse](ctx, c, c.locateWorkflow(request.Table, request.Id), "Cancel", request)
}

// DeleteDeadLetters deletes dead letters that DescribeWorkflow has listed.
func (c *Client) DeleteDeadLetters(ctx context.Context, request *keelsonv1.DeleteDeadLettersRequest) (*keelsonv1.DeleteDeadLettersResponse, error) {
	return invokeMethod[keelsonv1.DeleteDeadLettersResponse](ctx, c, c.locateWorkflow(request.Table, request.Id), "DeleteDeadLetters", request)
}

// InvokeWorkflow sends a serialized request to the primary of a workflow's partition, and returns the serialized
// response. Nodes use it for methods that have no typed form here.
func (c *Client) InvokeWorkflow(ctx context.Context, table, workflowID, method string, body []byte) ([]byte, error) {
	return c.invokeSerialized(ctx, c.locateWorkflow(table, workflowID), &wire.Invocation{Method: method, Body: body})
}

func (c *Client) locateWorkflow(table, workflowID string) destination {
	return destination{table: cmp.Or(table, c.table), key: workflowID}
}
