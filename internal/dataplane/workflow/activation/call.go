package activation

import (
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// MaxCallsPerWorkflow bounds the calls that wait for a step.
	MaxCallsPerWorkflow = 1 << 12
	// WorkerWaitTimeout is the time for which a call waits for a worker before the client is told to retry.
	WorkerWaitTimeout = time.Second
)

// call is a client's Call, or a step that a Run function requested. It is in memory only.
type call struct {
	link    intrusive.Link[*call]
	respond partition.Responder
	method  string
	input   []byte
	// operation is unset if stepRequestID is not 0.
	operation     kv.Operation
	stepRequestID uint64
	// time is the cluster's time of the arrival, and steadyTime the same without steps. Both are 0 until the node has the time.
	time, steadyTime id.Time
	// inboxPosition is inbox.removedCount once the messages that arrived earlier have left the inbox.
	// Times cannot give that order, because the cluster's time can step back.
	inboxPosition uint64
	// A timeout of 0 means none.
	arrival, timeout time.Duration
	conflictCount    int
	// isSelected is set once the call has been first in its queue without a logged result.
	isSelected bool
	// isReadOnly means that the caller cannot deduplicate its own repetitions, so the step must change nothing.
	isReadOnly bool
	options    callOptions
}

// HandleCall queues request.Call. It returns record.ErrNotLoaded, or the reason why the request is invalid. confirmation is the
// result of BeginConfirmation for an earlier attempt, or the zero value.
func (t *LiveTable) HandleCall(request *wire.Request, respond partition.Responder, confirmation Confirmation) error {
	body := request.Call
	if err := record.ValidateMessage(body.Type, body.Id, body.Method, body.Input); err != nil {
		return err
	}
	options, err := t.parseCallOptions(body)
	if err != nil {
		return err
	}
	added := t.engine.freeCalls.TakeObject()
	*added = call{
		respond: respond, method: body.Method, input: body.Input, timeout: time.Duration(request.TimeoutMs) * time.Millisecond,
	}
	added.operation = kv.Operation{
		PartitionKey: body.Id, RequestID: body.RequestId, Session: request.Session, Retry: request.Retry,
	}
	added.isReadOnly = request.ReadOnly || body.ReadOnly
	added.operation.IsQuery = added.isReadOnly && body.RequestId == ""
	added.options = options
	if body.RequestId != "" {
		if err := limits.ValidateKey("request ID", body.RequestId); err != nil {
			return err
		}
		hashed := &keelsonv1.CallRequest{Type: body.Type, Method: body.Method, Input: body.Input, RequireExisting: body.RequireExisting}
		added.operation.BodyHash = kv.HashBody(&wire.Request{Call: hashed})
	}
	key := record.Key{Type: body.Type, ID: body.Id}
	if !t.TryReadRequest(key, &added.operation) {
		t.engine.freeCalls.ReleaseObject(added, maxFreeObjects)
		return record.ErrNotLoaded
	}
	if !t.engine.items.AdmitOperation(t.records.Primary, &added.operation, respond) {
		return nil
	}
	workflow := t.LoadInstance(key)
	if !workflow.pool.HasRoomForCall(body.Method) {
		respond(workflow.pool.MakeCallRefusal(body.Method))
		workflow.Retain()
		return nil
	}
	t.confirmations.offered, t.confirmations.offeredTo = confirmation, workflow
	workflow.calls.pushCall(added)
	t.confirmations.offeredTo = nil
	return nil
}

// canBeDuplicate reports whether another attempt may have consumed the call's request. Other attempts of a selected
// session call wait behind it, so it stays executable beyond the session retention. A request ID can also be consumed
// by a write or by another workflow type.
func (c *call) canBeDuplicate() bool {
	return c.stepRequestID == 0 && (!c.isSelected || c.operation.RequestID != "")
}

func (c *call) setArrivalTime(records *record.Partition) {
	if clock := records.ReadClock(); clock.IsKnown {
		c.time, c.steadyTime = clock.Time, clock.Time-clock.StepTotal
	}
}

// callQueue holds the calls of a workflow in the order of their arrival. The first one may be running.
type callQueue struct {
	workflow *Instance
	list     intrusive.List[*call]
}

// getFirst returns nil if there is no call.
func (q *callQueue) getFirst() *call { return q.list.GetFirst() }

func (q *callQueue) pushCall(added *call) {
	w := q.workflow
	if count := q.list.GetLength(); count >= MaxCallsPerWorkflow {
		added.respond(kv.MakeError(wire.Code_CODE_OVERLOADED, fmt.Sprintf("%d calls wait for this workflow", count)))
		return
	}
	added.setArrivalTime(w.Partition)
	added.arrival = w.table.jobs.GetTime()
	added.inboxPosition = w.inbox.removedCount + w.Control.CountMessages()
	q.list.PushLink(&added.link, added)
	w.pool.CountCall(added.method, len(added.input), 1)
	// The first call changes the budget of a message that waits.
	if !w.waitLink.IsLinked() || q.list.GetLength() == 1 {
		w.Advance()
	}
}

func (q *callQueue) removeCall(removed *call) *call {
	removed.link.Unlink()
	q.workflow.pool.CountCall(removed.method, len(removed.input), -1)
	return removed
}

func (q *callQueue) popCall() *call { return q.removeCall(q.getFirst()) }

func (q *callQueue) refuseAll(code wire.Code, message string) {
	for q.list.GetLength() > 0 {
		q.popCall().respond(kv.MakeError(code, message))
	}
}

// refuseWithoutWorker refuses the calls that have waited for WorkerWaitTimeout, and reports whether that has emptied
// the queue.
func (q *callQueue) refuseWithoutWorker(now time.Duration) (isEmptied bool) {
	for waiting := range q.list.IterateValues() {
		if now-waiting.arrival < WorkerWaitTimeout {
			return false
		}
		q.removeCall(waiting).respond(kv.MakeError(wire.Code_CODE_UNAVAILABLE,
			fmt.Sprintf("no worker has registered the workflow type %q", q.workflow.Key.Type)))
		isEmptied = true
	}
	return isEmptied
}

// dropResidentSteps refuses the queued steps of a Run function that has ended.
func (q *callQueue) dropResidentSteps() {
	for queued := range q.list.IterateValues() {
		if queued.stepRequestID != 0 {
			q.removeCall(queued).respond(kv.MakeError(wire.Code_CODE_NOT_PRIMARY, ""))
		}
	}
}

// selectCall answers the leading calls that have expired, already have a result or must wait for a backoff, and returns the
// next one or nil.
func (q *callQueue) selectCall() (selected *call, isLoaded bool) {
	for first := range q.list.IterateValues() {
		if first.timeout > 0 && q.workflow.table.jobs.GetTime()-first.arrival > first.timeout {
			q.removeCall(first).respond(kv.MakeError(wire.Code_CODE_UNAVAILABLE, "the deadline passed before the step started"))
		} else if !q.tryReadResult(first) {
			return nil, false
		} else if q.answerDuplicate(first) {
			continue
		} else if first.options.requiresWorkflow && !q.workflow.isCreated() {
			q.answerUnchanged(makeNoWorkflowError(q.workflow.Key))
		} else if refusal := q.workflow.failures.makeLossRefusal(first); refusal != nil {
			q.removeCall(first).respond(refusal)
		} else {
			first.isSelected = true
			return first, true
		}
	}
	return nil, true
}

// tryReadResult names the row of answerDuplicate.
func (q *callQueue) tryReadResult(queued *call) (isLoaded bool) {
	w := q.workflow
	return !queued.canBeDuplicate() || w.table.engine.items.TryReadOperation(w.Partition.Primary, &queued.operation)
}

// answerDuplicate removes and answers a call if another attempt has consumed its request.
func (q *callQueue) answerDuplicate(queued *call) bool {
	if !queued.canBeDuplicate() {
		return false
	}
	primary := q.workflow.Partition.Primary
	result := q.workflow.table.engine.items.FindResult(primary, &queued.operation)
	if result != nil {
		primary.AddBarrier(kv.RespondAfter(result, q.removeCall(queued).respond))
	}
	return result != nil
}

func makeHandlerError(message string) *wire.Response {
	return kv.MakeError(wire.Code_CODE_HANDLER_FAILED, record.TruncateError(message))
}

// failCall ends the first call with an error.
func (q *callQueue) failCall(failure *wire.Response) {
	q.workflow.table.engine.Stats.FailedSteps++
	q.answerUnchanged(failure)
}

// answerUnchanged ends the first call with a result that changes nothing. The result is logged only if another
// attempt may arrive.
func (q *callQueue) answerUnchanged(result *wire.Response) {
	if first, w := q.popCall(), q.workflow; first.stepRequestID != 0 {
		w.Partition.AddBarrier(kv.RespondAfter(result, first.respond))
	} else {
		rejectCall(w.table.engine.items, w.Partition.Primary, first, result)
	}
}

// rejectCall answers a selected call that has left its queue. Another attempt may win while it waits for a load.
func rejectCall(items *kv.Service, primary partition.Primary, rejected *call, result *wire.Response) {
	if rejected.canBeDuplicate() {
		if !items.TryReadOperation(primary, &rejected.operation) {
			kv.LoadAndRetry(primary, rejected.respond, func() { rejectCall(items, primary, rejected, result) })
			return
		}
		if logged := items.FindResult(primary, &rejected.operation); logged != nil {
			primary.AddBarrier(kv.RespondAfter(logged, rejected.respond))
			return
		}
	}
	items.RejectOperation(primary, &rejected.operation, result, rejected.respond)
}
