package workflowcore

import (
	"errors"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Values of wire.Invocation.Method. Only nodes may send MethodTransfer and MethodStartResident.
const (
	MethodDescribe          = "Describe"
	MethodList              = "List"
	MethodListTypes         = "ListTypes"
	MethodGetHistory        = "GetHistory"
	MethodRetry             = "Retry"
	MethodCancel            = "Cancel"
	MethodDeleteDeadLetters = "DeleteDeadLetters"
	MethodPurge             = "Purge"
	MethodTransfer          = "Transfer"
	MethodStartResident     = "StartResident"
)

// HandleRequest validates and executes a request that has Call, Send or Workflow set, on a started primary. It retains the
// messages of the request until the response, and their strings and bytes longer. The caller checks that the workflow ID
// belongs to the partition only for Call and Send.
func (s *Service) HandleRequest(primary partition.Primary, request *wire.Request, respond partition.Responder) {
	s.attemptRequest(primary, request, respond, activation.Confirmation{})
}

// attemptRequest takes the confirmation that an earlier attempt of a call has begun.
func (s *Service) attemptRequest(primary partition.Primary, request *wire.Request, respond partition.Responder, confirmation activation.Confirmation) {
	state := s.primaries[primary.GetID()]
	var err error
	switch {
	case request.Call != nil:
		err = state.Instances.HandleCall(request, respond, confirmation)
	case request.Send != nil:
		err = state.Instances.HandleSend(request, respond)
	default:
		err = state.handleInvocation(request, respond)
	}
	if err == nil {
		return
	}
	if !errors.Is(err, record.ErrNotLoaded) {
		respond(kv.MakeError(wire.Code_CODE_INVALID_ARGUMENT, err.Error()))
		return
	}
	if refusal := primary.ShedMisses(); refusal != nil {
		respond(kv.MakeError(refusal.Code, refusal.Message))
		return
	}
	if body := request.Call; body != nil && confirmation == (activation.Confirmation{}) {
		confirmation = state.Instances.BeginConfirmation(record.Key{Type: body.Type, ID: body.Id})
	}
	begun := confirmation // A closure would move the variable that is assigned to the heap.
	kv.LoadAndRetry(primary, respond, func() { s.attemptRequest(primary, request, respond, begun) })
}

// PrefetchCalls is activation.Engine.PrefetchCalls.
func (s *Service) PrefetchCalls(requests []*wire.Request) { s.activations.PrefetchCalls(requests) }

func (p *primaryState) handleInvocation(request *wire.Request, respond partition.Responder) error {
	switch method := request.Workflow.GetMethod(); method {
	case MethodTransfer:
		return invokeHandler(request, respond, p.handleTransfer)
	case MethodStartResident:
		return invokeHandler(request, respond, p.Instances.HandleStartResident)
	case MethodDescribe:
		return invokeHandler(request, respond, p.inspector.HandleDescribe)
	case MethodList:
		return invokeHandler(request, respond, p.inspector.HandleList)
	case MethodListTypes:
		return invokeHandler(request, respond, p.inspector.HandleListTypes)
	case MethodGetHistory:
		return invokeHandler(request, respond, p.inspector.HandleGetHistory)
	case MethodRetry:
		return invokeChange(request, respond, p.operator.HandleRetry)
	case MethodCancel:
		return invokeChange(request, respond, p.operator.HandleCancel)
	case MethodDeleteDeadLetters:
		return invokeChange(request, respond, p.operator.HandleDeleteDeadLetters)
	case MethodPurge:
		return invokeChange(request, respond, p.purger.HandlePurge)
	default:
		return fmt.Errorf("workflow method %.64q is unknown", method)
	}
}

func (p *primaryState) handleTransfer(request *wire.TransferRequest, respond partition.Responder) error {
	if err := p.Records.ValidateTransfer(request); err != nil {
		return err
	}
	if request.IsErasure {
		return p.Outboxes.HandleErasure(request, respond)
	}
	return p.Instances.HandleTransfer(request, respond)
}

// messagePointer is the body of an invocation.
type messagePointer[T any] interface {
	*T
	record.Message
}

func invokeHandler[T any, P messagePointer[T]](
	request *wire.Request, respond partition.Responder, handle func(P, partition.Responder) error,
) error {
	body := P(new(T))
	if err := body.UnmarshalVT(request.Workflow.GetBody()); err != nil {
		return fmt.Errorf("decode %T: %w", body, err)
	}
	return handle(body, respond)
}

// invokeChange is invokeHandler for a handler that deduplicates request.
func invokeChange[T any, P messagePointer[T]](request *wire.Request, respond partition.Responder,
	handle func(*wire.Request, P, partition.Responder) error,
) error {
	return invokeHandler(request, respond, func(body P, respond partition.Responder) error { return handle(request, body, respond) })
}
