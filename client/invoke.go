package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Do executes the get, scan, write, call, send or admin body of request, with the routing and the retries of the typed
// methods. It uses the table that the body names, ignores the other fields except ReadOnly, and modifies nothing. The
// response has CODE_OK; any other result is an *Error. Do is for gateways, which already hold protobuf messages.
func (c *Client) Do(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	var target destination
	if table, key, found := request.GetRoutingKey(); found {
		target = destination{table: routing.ResolveTableName(table), key: key, hasRequestID: request.GetCallerRequestID() != ""}
	} else if request.Admin != nil {
		body, err := c.invokeAdmin(ctx, request.Admin)
		if err != nil {
			return nil, err
		}
		return &wire.Response{Body: body}, nil
	} else {
		return nil, &Error{Code: ErrInvalidArgument, Message: "request has no get, scan, write, call, send or admin body"}
	}
	if err := errors.Join(validateMetadata(request.Call.GetMetadata()), validateMetadata(request.Send.GetMetadata())); err != nil {
		return nil, err
	}
	o := c.cluster.newOperation(target)
	defer o.releaseToPool()
	o.request = wire.Request{Get: request.Get, Scan: request.Scan, Write: request.Write, Call: request.Call, Send: request.Send}
	o.request.ReadOnly = request.ReadOnly || request.Call.GetReadOnly()
	if err := o.executeAttempts(ctx); err != nil {
		return nil, err
	}
	return &wire.Response{Get: o.response.Get, Scan: o.response.Scan, Write: o.response.Write, Call: o.response.Call}, nil
}

// InvokeAdmin calls the method of keelson.v1.AdminService with the given name. Admin has the typed forms.
func (c *Client) InvokeAdmin(ctx context.Context, method string, request, response proto.Message) error {
	return c.invokeMessage(ctx, destination{}, method, request, response)
}

func invokeMethod[Response any, Pointer interface {
	*Response
	proto.Message
}](ctx context.Context, c *Client, target destination, method string, request proto.Message) (*Response, error) {
	response := new(Response)
	if err := c.invokeMessage(ctx, target, method, request, Pointer(response)); err != nil {
		return nil, err
	}
	return response, nil
}

func (c *Client) invokeMessage(ctx context.Context, target destination, method string, request, response proto.Message) error {
	if isTableUpdate(method, request, response) {
		return c.updateTable(ctx, request, response)
	}
	return c.exchangeMessages(ctx, target, method, request, response)
}

// exchangeMessages runs one operation.
func (c *Client) exchangeMessages(ctx context.Context, target destination, method string, request, response proto.Message) error {
	body, err := proto.Marshal(request)
	if err != nil {
		return &Error{Code: ErrInvalidArgument, Message: fmt.Sprintf("encode the request of %s: %v", method, err)}
	}
	if identified, isIdentified := request.(interface{ GetRequestId() string }); isIdentified {
		target.hasRequestID = identified.GetRequestId() != ""
	}
	if invocation := (&wire.Invocation{Method: method, Body: body}); target.table == "" {
		body, err = c.invokeAdmin(ctx, invocation)
	} else {
		body, err = c.invokeSerialized(ctx, target, invocation)
	}
	if err != nil {
		return err
	}
	if err := proto.Unmarshal(body, response); err != nil {
		message := fmt.Sprintf("decode the response of %s: %v", method, err)
		return &Error{Code: ErrUnavailable, Message: message, OutcomeUnknown: !wire.IsReadOnlyMethod(method)}
	}
	return nil
}

// invokeSerialized sends a workflow invocation if target has a table, and otherwise an admin invocation.
func (c *Client) invokeSerialized(ctx context.Context, target destination, invocation *wire.Invocation) ([]byte, error) {
	o := c.cluster.newOperation(target)
	defer o.releaseToPool()
	if target.table == "" {
		o.request.Admin = invocation
	} else {
		o.request.Workflow = invocation
	}
	if err := o.executeAttempts(ctx); err != nil {
		return nil, err
	}
	return o.response.Body, nil
}

// selectPageTokenPartition selects the partition whose index starts a page token of ListWorkflows.
func (d *destination) selectPageTokenPartition(pageToken string) error {
	d.byIndex = true
	if pageToken == "" {
		return nil
	}
	prefix, _, _ := strings.Cut(pageToken, ".")
	index, err := strconv.ParseUint(prefix, 10, id.PartitionIndexBits)
	if err != nil {
		return &Error{Code: ErrInvalidArgument, Message: fmt.Sprintf("page token %.64q does not start with a partition index", pageToken)}
	}
	d.index = uint32(index)
	return nil
}
