// Package maintenance holds everything that no step needs: the operator's commands, descriptions and listings, retention,
// purges, and the repair of the indexes after a discard. It is pure logic.
//
// Each method that handles a request returns record.ErrNotLoaded, the reason why the request is invalid, or nil.
package maintenance

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/dataplane/feed"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/outbox"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/schedule"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/stuck"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Partition holds the parts of one primary from which the types of this package take those that they use.
type Partition struct {
	Feed       *feed.Feed
	Items      *kv.Service
	Dispatcher *dispatch.Dispatcher
	Records    *record.Partition
	Jobs       *job.Scope
	Schedule   *schedule.Schedule
	Stuck      *stuck.Tracker
	Outboxes   *outbox.Sender
	Instances  *activation.LiveTable
}

func makeNotFound(key record.Key) *wire.Response {
	response := kv.MakeError(wire.Code_CODE_NOT_FOUND, fmt.Sprintf("workflow %q of type %q does not exist", key.ID, key.Type))
	response.Reason = wire.Reason_REASON_NO_WORKFLOW
	return response
}

// respondAfterBarrier answers a request that changed nothing.
func respondAfterBarrier(primary partition.Primary, response *wire.Response, respond partition.Responder) {
	primary.AddBarrier(func(succeeded bool) {
		if !succeeded {
			response = kv.MakeError(wire.Code_CODE_NOT_PRIMARY, "")
		}
		respond(response)
	})
}

// continueRequest runs next in a later event. Unlike deferred work, it responds if the primary stops.
func continueRequest(primary partition.Primary, respond partition.Responder, next func()) {
	primary.Confirm(func(succeeded bool) {
		if succeeded {
			next()
		} else {
			respond(kv.MakeError(wire.Code_CODE_NOT_PRIMARY, ""))
		}
	})
}

// Operator applies an operator's changes to single workflows.
type Operator struct {
	items     *kv.Service
	records   *record.Partition
	schedule  *schedule.Schedule
	outboxes  *outbox.Sender
	instances *activation.LiveTable
}

// NewOperator returns the Operator of a primary.
func NewOperator(p Partition) *Operator {
	return &Operator{p.Items, p.Records, p.Schedule, p.Outboxes, p.Instances}
}

// HandleRetry takes the decoded body of request.
func (o *Operator) HandleRetry(request *wire.Request, body *keelsonv1.RetryRequest, respond partition.Responder) error {
	return o.changeWorkflow(request, body, respond, func(workflow *activation.Instance, batch *partition.Batch) error {
		if err := workflow.Retry(batch, body.SkipMessage); err != nil {
			return err
		}
		firstPage, isLoaded := o.records.ReadOutboxPage(workflow.Key, nil)
		partition.AssertLoaded(isLoaded)
		o.outboxes.RetryOutboxes(batch, workflow.Key, firstPage)
		return nil
	})
}

// HandleCancel takes the decoded body of request.
func (o *Operator) HandleCancel(request *wire.Request, body *keelsonv1.CancelRequest, respond partition.Responder) error {
	return o.changeWorkflow(request, body, respond, func(workflow *activation.Instance, batch *partition.Batch) error {
		workflow.Cancel(batch, body.Delete)
		return nil
	})
}

// HandleDeleteDeadLetters takes the decoded body of request.
func (o *Operator) HandleDeleteDeadLetters(
	request *wire.Request, body *keelsonv1.DeleteDeadLettersRequest, respond partition.Responder,
) error {
	if err := record.ValidateDeadLetterIDs(body.DeadLetterIds); err != nil {
		return err
	}
	return o.changeWorkflow(request, body, respond, func(workflow *activation.Instance, batch *partition.Batch) error {
		return workflow.DeleteDeadLetters(batch, body.DeadLetterIds)
	})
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
func (o *Operator) changeWorkflow(request *wire.Request, body changeRequest, respond partition.Responder,
	change func(*activation.Instance, *partition.Batch) error,
) error {
	key := record.Key{Type: body.GetType(), ID: body.GetId()}
	if err := errors.Join(o.records.ValidateKey(key), limits.ValidateKey("request ID", body.GetRequestId())); err != nil {
		return err
	}
	operation := kv.Operation{
		PartitionKey: key.ID, RequestID: body.GetRequestId(), Session: request.Session, Retry: request.Retry,
	}
	_, operation.IsDeleteOnly = body.(*keelsonv1.DeleteDeadLettersRequest)
	if operation.RequestID != "" {
		setChangeHash(&operation, o.records, request.Workflow, body)
	}
	if !o.instances.TryReadRequest(key, &operation) {
		return record.ErrNotLoaded
	}
	retry, _ := body.(*keelsonv1.RetryRequest)
	if !o.items.AdmitOperation(o.records.Primary, &operation, respond) ||
		retry.GetSkipMessage() && o.instances.RefuseWithoutTime(respond) {
		return nil
	}
	workflow := o.instances.LoadInstance(key)
	batch, response := o.records.BeginBatch(), &wire.Response{}
	firstPage, hasOutboxes := o.records.ReadOutboxPage(key, nil)
	var err error
	switch {
	case !workflow.TryReadTimers() || !hasOutboxes:
		err = record.ErrNotLoaded
	case !workflow.Exists() && len(firstPage.Outboxes) == 0:
		response = makeNotFound(key)
	default:
		err = change(workflow, batch)
	}
	if errors.Is(err, record.ErrNotLoaded) {
		workflow.Retain()
		return err
	}
	if err != nil {
		response = kv.MakeError(wire.Code_CODE_FAILED_PRECONDITION, err.Error())
	}
	o.items.RecordResult(o.records.Primary, batch, &operation, response)
	o.records.Propose(*batch, kv.RespondAfter(response, respond))
	o.schedule.RecheckQueues(key.GetPoolKey())
	workflow.Advance()
	return nil
}

// setChangeHash omits the table's name, which a restore can change. body is decoded from invocation. Releases up to
// 0.3.0 stored the hash of the encoding.
func setChangeHash(operation *kv.Operation, primary partition.Primary, invocation *wire.Invocation, body changeRequest) {
	computeHash := func(table string) uint64 {
		renamed := proto.CloneOf(body)
		message := renamed.ProtoReflect()
		message.Set(message.Descriptor().Fields().ByName("table"), protoreflect.ValueOfString(table))
		return kv.HashBody(&wire.Invocation{Method: invocation.Method, Body: record.MakeBodyResponse(renamed).Body})
	}
	operation.BodyHash = computeHash("")
	origin := primary.GetTable().GetSettings().GetOrigin()
	operation.MayHaveUnknownHash = origin != nil && origin.OriginalTableName == ""
	operation.IsEquivalentHash = func(storedHash uint64) bool {
		return storedHash == kv.HashBody(invocation) || storedHash == computeHash("") || storedHash == computeHash(routing.DefaultTableName) ||
			storedHash == computeHash(origin.GetOriginalTableName())
	}
}
