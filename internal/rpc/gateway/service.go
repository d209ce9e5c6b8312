package gateway

import (
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxReflectionRequestBytes is far above any symbol or file name.
const maxReflectionRequestBytes = 16 << 10

// mountServices returns the names of the services.
func (g *gateway) mountServices(router *http.ServeMux) []string {
	options := connect.WithHandlerOptions(
		connect.WithCodec(binaryCodec{}), connect.WithCodec(jsonCodec{"json"}), connect.WithCodec(jsonCodec{"json; charset=utf-8"}),
		connect.WithReadMaxBytes(maxBodyBytes),
		// HTTP libraries ask for gzip by default, which costs more than the call itself. A compressed request would
		// also expand outside the memory budget.
		connect.WithCompression("gzip", nil, nil),
	)
	mountUnary := func(path string, handler http.Handler) {
		router.Handle(path, g.requireIdentity(g.requireCluster(g.limitCall(handler)), nil))
	}
	mountUnary(keelsonv1connect.NewStoreServiceHandler(g, options))
	mountUnary(keelsonv1connect.NewWorkflowServiceHandler(g, options))
	mountUnary(keelsonv1connect.NewBatchServiceHandler(g, options, connect.WithReadMaxBytes(maxBatchBytes)))
	methods := keelsonv1.File_keelson_v1_admin_proto.Services().ByName("AdminService").Methods()
	for index := range methods.Len() {
		mountUnary(g.makeAdminHandler(methods.Get(index), options))
	}

	services := []string{
		keelsonv1connect.StoreServiceName, keelsonv1connect.WorkflowServiceName, keelsonv1connect.AdminServiceName,
		keelsonv1connect.BatchServiceName,
	}
	if g.Worker != nil {
		services = append(services, keelsonv1connect.WorkerServiceName)
		path, handler := keelsonv1connect.NewWorkerServiceHandler(g.Worker, options)
		router.Handle(path, g.requireIdentity(g.requireCluster(g.serveStream(handler)), func(identity *security.Identity) error {
			return identity.AuthorizeConnection(wire.Role_ROLE_WORKER)
		}))
	}
	// A reflection stream counts as one call, and ends with bodyTimeout.
	reflector := grpcreflect.NewStaticReflector(services...)
	mountUnary(grpcreflect.NewHandlerV1(reflector, options, connect.WithReadMaxBytes(maxReflectionRequestBytes)))
	mountUnary(grpcreflect.NewHandlerV1Alpha(reflector, options, connect.WithReadMaxBytes(maxReflectionRequestBytes)))
	return services
}

// makeAdminHandler forwards one method without knowing its types, so a new admin method needs no code here.
func (g *gateway) makeAdminHandler(method protoreflect.MethodDescriptor, options connect.HandlerOption) (string, http.Handler) {
	name := string(method.Name())
	procedure := "/" + keelsonv1connect.AdminServiceName + "/" + name
	forward := func(ctx context.Context, request *dynamicpb.Message) (*dynamicpb.Message, error) {
		body, err := proto.Marshal(request)
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		invocation := &wire.Invocation{Method: name, Body: body}
		getCallState(ctx).isMutation = !wire.IsReadOnlyMethod(name)
		denial := g.auditor.AuditAdmin(security.Caller{Identity: security.GetIdentity(ctx), RemoteAddress: getCallState(ctx).remoteAddress}, invocation)
		if denial == nil {
			if err := g.checkTableID(ctx, invocation); err != nil {
				return nil, err
			}
		}
		return executeCall(ctx, g, denial, request, func(c *client.Client, ctx context.Context, request *dynamicpb.Message) (*dynamicpb.Message, error) {
			response := dynamicpb.NewMessage(method.Output())
			return response, c.InvokeAdmin(ctx, name, request, response)
		})
	}
	initialize := func(_ connect.Spec, message any) error {
		*message.(*dynamicpb.Message) = *dynamicpb.NewMessage(method.Input()) // It is the request type of forward.
		return nil
	}
	return procedure, connect.NewUnaryHandlerSimple(procedure, forward, options, connect.WithSchema(method), connect.WithRequestInitializer(initialize))
}

// executeCall runs a method of the client, unless denial, the result of the authorization, is an error.
func executeCall[Request, Response any](ctx context.Context, g *gateway, denial error, request Request,
	method func(*client.Client, context.Context, Request) (*Response, error),
) (*Response, error) {
	if denial != nil {
		return nil, g.convertDenial(denial)
	}
	c, err := g.GetClient()
	if err != nil {
		return nil, g.countError(connect.NewError(connect.CodeUnavailable, err))
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) > maxCallTimeout {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, maxCallTimeout)
		defer cancel()
	}
	response, err := method(c, ctx, request)
	reportOutcome(ctx, request, err)
	if err != nil {
		return nil, g.countError(convertError(err))
	}
	if err := getCallState(ctx).chargeResponse(measureMessage(response)); err != nil {
		return nil, g.countError(err)
	}
	g.calls.WithLabelValues("ok").Inc()
	return response, nil
}

func (g *gateway) convertDenial(denial error) error {
	if errors.Is(denial, security.ErrAuditBacklog) {
		return g.countError(connect.NewError(connect.CodeResourceExhausted, denial))
	}
	return g.countError(connect.NewError(connect.CodePermissionDenied, shortenError(denial)))
}

func (g *gateway) countError(err *connect.Error) error {
	g.calls.WithLabelValues(err.Code().String()).Inc()
	return err
}

func convertError(err error) *connect.Error {
	failure, isClientError := errors.AsType[*client.Error](err)
	if !isClientError {
		return connect.NewError(connect.CodeUnavailable, shortenError(err))
	}
	// A closed client and a refused node certificate are conditions of this node, not of the caller.
	code := connect.CodeUnavailable
	if failure.Code != client.ErrCanceled && failure.Code != client.ErrUnauthenticated {
		_ = code.UnmarshalText([]byte(failure.Code)) // Every client.Code is the name of a connect.Code.
	}
	return connect.NewError(code, shortenError(errors.New(failure.Message)))
}

// forwardRequest authorizes and executes a request that has a routing key.
func (g *gateway) forwardRequest(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	table, _, _ := request.GetRoutingKey()
	if denial := g.authorizeAndAudit(ctx, request, table); denial != nil {
		return nil, g.convertDenial(denial)
	}
	if change := describeRepeatableChange(request); change != "" {
		return nil, g.refuseWithoutRequestID(ctx, change)
	}
	weight := g.weighCall(getCallState(ctx))
	if err := g.shares.acquireShare(table, weight); err != nil {
		return nil, g.countError(err)
	}
	defer g.shares.releaseShare(table, weight)
	if g.OnCall != nil {
		g.OnCall(table)
	}
	return executeCall(ctx, g, nil, request, (*client.Client).Do)
}

// authorizeWorkflowMethod applies the rule of the native protocol to a method of WorkflowService.
func (g *gateway) authorizeWorkflowMethod(ctx context.Context, method string, request workflowRequest) error {
	body, err := request.MarshalVT()
	if err != nil {
		return err
	}
	return g.authorizeAndAudit(ctx, &wire.Request{Workflow: &wire.Invocation{Method: method, Body: body}}, request.GetTable())
}

// workflowRequest is the body of a workflow invocation.
type workflowRequest interface {
	GetTable() string
	MarshalVT() ([]byte, error)
}

func (g *gateway) authorizeAndAudit(ctx context.Context, request *wire.Request, table string) error {
	getCallState(ctx).isMutation = request.IsMutation() && !request.ReadOnly
	identity := security.GetIdentity(ctx)
	denial := identity.AuthorizeRequest(request, table)
	if denial != nil || request.Workflow != nil {
		caller := security.Caller{Identity: identity, RemoteAddress: getCallState(ctx).remoteAddress}
		return g.auditor.AuditRequest(caller, request, table, denial)
	}
	return denial
}

// ensureMessage returns an empty message for nil, which is how an empty body may arrive.
func ensureMessage[Message any](message *Message) *Message {
	if message == nil {
		return new(Message)
	}
	return message
}

func (g *gateway) Get(ctx context.Context, request *keelsonv1.GetRequest) (*keelsonv1.GetResponse, error) {
	response, err := g.forwardRequest(ctx, &wire.Request{Get: request})
	return ensureMessage(response.GetGet()), err
}

func (g *gateway) Scan(ctx context.Context, request *keelsonv1.ScanRequest) (*keelsonv1.ScanResponse, error) {
	response, err := g.forwardRequest(ctx, &wire.Request{Scan: request})
	return ensureMessage(response.GetScan()), err
}

func (g *gateway) Write(ctx context.Context, request *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	response, err := g.forwardRequest(ctx, &wire.Request{Write: request})
	return ensureMessage(response.GetWrite()), err
}

func (g *gateway) Purge(ctx context.Context, request *keelsonv1.PurgeRequest) (*keelsonv1.PurgeResponse, error) {
	return executeCall(ctx, g, g.authorizeWorkflowMethod(ctx, "Purge", request), request, (*client.Client).Purge)
}

func (g *gateway) Call(ctx context.Context, request *keelsonv1.CallRequest) (*keelsonv1.CallResponse, error) {
	request.Metadata = selectMetadata(ctx, request.Metadata)
	response, err := g.forwardRequest(ctx, &wire.Request{Call: request, ReadOnly: request.RequestId == ""})
	return ensureMessage(response.GetCall()), err
}

func (g *gateway) Send(ctx context.Context, request *keelsonv1.SendRequest) (*keelsonv1.SendResponse, error) {
	request.Metadata = selectMetadata(ctx, request.Metadata)
	_, err := g.forwardRequest(ctx, &wire.Request{Send: request})
	return &keelsonv1.SendResponse{}, err
}

func (g *gateway) Describe(ctx context.Context, request *keelsonv1.DescribeRequest) (*keelsonv1.DescribeResponse, error) {
	return executeCall(ctx, g, g.authorizeWorkflowMethod(ctx, "Describe", request), request, (*client.Client).DescribeWorkflow)
}

func (g *gateway) List(ctx context.Context, request *keelsonv1.ListRequest) (*keelsonv1.ListResponse, error) {
	return executeCall(ctx, g, g.authorizeWorkflowMethod(ctx, "List", request), request, (*client.Client).ListWorkflows)
}

func (g *gateway) ListTypes(ctx context.Context, request *keelsonv1.ListTypesRequest) (*keelsonv1.ListTypesResponse, error) {
	return executeCall(ctx, g, g.authorizeWorkflowMethod(ctx, "ListTypes", request), request, (*client.Client).ListWorkflowTypes)
}

func (g *gateway) GetHistory(ctx context.Context, request *keelsonv1.GetHistoryRequest) (*keelsonv1.GetHistoryResponse, error) {
	return executeCall(ctx, g, g.authorizeWorkflowMethod(ctx, "GetHistory", request), request, (*client.Client).GetWorkflowHistory)
}

func (g *gateway) Retry(ctx context.Context, request *keelsonv1.RetryRequest) (*keelsonv1.RetryResponse, error) {
	denial := g.authorizeWorkflowMethod(ctx, "Retry", request)
	if denial == nil && request.SkipMessage && request.RequestId == "" {
		return nil, g.refuseWithoutRequestID(ctx, "Retry with skipMessage")
	}
	return executeCall(ctx, g, denial, request, (*client.Client).RetryWorkflow)
}

func (g *gateway) Cancel(ctx context.Context, request *keelsonv1.CancelRequest) (*keelsonv1.CancelResponse, error) {
	return executeCall(ctx, g, g.authorizeWorkflowMethod(ctx, "Cancel", request), request, (*client.Client).CancelWorkflow)
}

func (g *gateway) DeleteDeadLetters(ctx context.Context, request *keelsonv1.DeleteDeadLettersRequest) (*keelsonv1.DeleteDeadLettersResponse, error) {
	return executeCall(ctx, g, g.authorizeWorkflowMethod(ctx, "DeleteDeadLetters", request), request, (*client.Client).DeleteDeadLetters)
}
