package activation

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (s *Service) handleInvocation(primary *primaryState, request *wire.Request, respond partition.Responder) error {
	body := request.Workflow.GetBody()
	switch method := request.Workflow.GetMethod(); method {
	case MethodTransfer:
		return invokeHandler(body, func(decoded *wire.TransferRequest) error { return s.handleTransfer(primary, decoded, respond) })
	case MethodStartResident:
		return invokeHandler(body, func(decoded *wire.StartResidentRequest) error {
			return s.handleStartResident(primary, decoded, respond)
		})
	case MethodDescribe:
		return invokeHandler(body, func(decoded *keelsonv1.DescribeRequest) error { return s.handleDescribe(primary, decoded, respond) })
	case MethodList:
		return invokeHandler(body, func(decoded *keelsonv1.ListRequest) error { return s.handleList(primary, decoded, respond) })
	case MethodRetry:
		return invokeHandler(body, func(decoded *keelsonv1.RetryRequest) error {
			return s.changeWorkflow(primary, request, decoded, respond, func(workflow *instance, batch *partition.Batch) error {
				return s.retryWorkflow(workflow, batch, decoded.SkipMessage)
			})
		})
	case MethodCancel:
		return invokeHandler(body, func(decoded *keelsonv1.CancelRequest) error {
			return s.changeWorkflow(primary, request, decoded, respond, func(workflow *instance, batch *partition.Batch) error {
				s.cancelWorkflow(workflow, batch, decoded.Delete)
				return nil
			})
		})
	case MethodDeleteDeadLetters:
		return invokeHandler(body, func(decoded *keelsonv1.DeleteDeadLettersRequest) error {
			if err := validateDeadLetterIDs(decoded.DeadLetterIds); err != nil {
				return err
			}
			return s.changeWorkflow(primary, request, decoded, respond, func(workflow *instance, batch *partition.Batch) error {
				return s.deleteDeadLetters(workflow, batch, decoded.DeadLetterIds)
			})
		})
	case MethodPurge:
		return invokeHandler(body, func(decoded *keelsonv1.PurgeRequest) error { return s.handlePurge(primary, request, decoded, respond) })
	default:
		return fmt.Errorf("workflow method %.64q is unknown", method)
	}
}

func invokeHandler[T any, P interface {
	*T
	protobufRecord
}](body []byte, handle func(P) error) error {
	decoded := P(new(T))
	if err := decoded.UnmarshalVT(body); err != nil {
		return fmt.Errorf("decode %T: %w", decoded, err)
	}
	return handle(decoded)
}

func makeBodyResponse(body interface{ MarshalVT() ([]byte, error) }) *wire.Response {
	data, err := body.MarshalVT()
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", body, err))
	}
	return &wire.Response{Body: data}
}

// respondAfterBarrier answers a request that changed nothing.
func respondAfterBarrier(primary *primaryState, response *wire.Response, respond partition.Responder) {
	primary.AddBarrier(func(succeeded bool) {
		if !succeeded {
			response = kv.MakeError(wire.Code_CODE_NOT_PRIMARY, "")
		}
		respond(response)
	})
}

func makeNotFound(key instanceKey) *wire.Response {
	return kv.MakeError(wire.Code_CODE_NOT_FOUND, fmt.Sprintf("workflow %q of type %q does not exist", key.workflowID, key.workflowType))
}

// changeRequest is the body of an operator's change.
type changeRequest interface {
	proto.Message
	MarshalVT() ([]byte, error)
	GetType() string
	GetId() string
	GetRequestId() string
}

// changeWorkflow runs an operator's change at most once. If change fails, it must have changed nothing.
func (s *Service) changeWorkflow(primary *primaryState, request *wire.Request, body changeRequest, respond partition.Responder,
	change func(*instance, *partition.Batch) error,
) error {
	key := instanceKey{body.GetType(), body.GetId()}
	if err := errors.Join(validateInstanceKey(primary, key), limits.ValidateKey("request ID", body.GetRequestId())); err != nil {
		return err
	}
	operation := kv.Operation{PartitionKey: key.workflowID, RequestID: body.GetRequestId(), Session: request.Session, Retry: request.Retry}
	operation.IsDeleteOnly = request.Workflow.Method == MethodDeleteDeadLetters
	if operation.RequestID != "" {
		setChangeHash(&operation, primary, request.Workflow, body)
	}
	if !s.tryReadRequest(primary, key, &operation) {
		return errNotLoaded
	}
	if !s.config.Items.AdmitOperation(primary.Primary, &operation, respond) {
		return nil
	}
	workflow := s.loadInstance(primary, key)
	batch := s.beginBatch()
	response := &wire.Response{}
	firstPage, hasOutboxes := s.readOutboxPage(primary, key, nil)
	var err error
	switch {
	case !s.tryReadTimers(workflow) || !hasOutboxes:
		err = errNotLoaded
	case !workflow.control.isStored() && workflow.step == nil && len(firstPage.outboxes) == 0:
		response = makeNotFound(key)
	default:
		err = change(workflow, batch)
	}
	if errors.Is(err, errNotLoaded) {
		s.retainInstance(workflow)
		return err
	}
	if err != nil {
		response = kv.MakeError(wire.Code_CODE_FAILED_PRECONDITION, err.Error())
	}
	s.config.Items.RecordResult(primary.Primary, batch, &operation, response)
	proposeBatch(primary, batch, kv.RespondAfter(response, respond))
	s.recheckQueues(primary, workflow.pool.key)
	s.advanceWorkflow(workflow)
	return nil
}

func (s *Service) retryWorkflow(workflow *instance, batch *partition.Batch, skipMessage bool) error {
	next := workflow.control
	primary := workflow.primary
	if skipMessage {
		failed, err := s.findMessageToSkip(workflow)
		if err != nil {
			return err
		}
		s.fenceActivation(workflow, ReasonEnded)
		s.storeDeadLetter(workflow, batch, &next, failed.message, 0)
		if failed.timer.name == "" {
			s.removeFirstMessage(workflow, batch, &next)
		} else {
			s.removeTimer(workflow, batch, &next, failed.timer)
		}
	}
	next.clearFailures()
	if workflow.control.hasFailures() {
		next.status = statusRunning
		next.wakeTime = 0
		workflow.timersSkipped = true
	}
	s.saveControl(workflow, batch, next)
	firstPage, isLoaded := s.readOutboxPage(primary, workflow.key, nil)
	partition.AssertLoaded(isLoaded)
	s.retryOutboxes(primary, workflow.key, batch, firstPage)
	return nil
}

func (s *Service) cancelWorkflow(workflow *instance, batch *partition.Batch, deleteState bool) {
	if workflow.step != nil && workflow.step.call != nil {
		s.failCall(workflow, kv.MakeError(wire.Code_CODE_FAILED_PRECONDITION, "the workflow was cancelled during the step"))
	}
	s.fenceActivation(workflow, ReasonEnded)
	next := workflow.control
	if !next.hasEnded() {
		s.endWorkflow(workflow, batch, &next, statusCancelled, "")
	}
	if deleteState {
		s.deleteState(workflow, batch)
		next = control{status: statusRunning, deadLetterState: next.deadLetterState}
	}
	s.saveControl(workflow, batch, next)
}
