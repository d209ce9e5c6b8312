package activation

import (
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Bounds on the calls that wait for a step.
const (
	maxCallsPerWorkflow = 1 << 12
	defaultMaxCallBytes = 64 << 20
	// callOverheadBytes is added to the size of each call's input, so that Config.MaxCallBytes also bounds their number.
	callOverheadBytes = 256
)

// tableUsage is shared by the pools of one table.
type tableUsage struct {
	tableID              id.Table
	poolCount, callBytes int
	// resultBytes is the table's part of Service.waitingResultBytes.
	resultBytes int
}

// hasRoomForCall lets a table take no more than it leaves free, and a method no more than its table could still add. One
// method can therefore take a third of the limit, and there is room for the next, however many hang.
func (s *Service) hasRoomForCall(target *pool, method string) bool {
	return target.callBytes[method] < s.config.MaxCallBytes-s.queuedCallBytes-target.usage.callBytes
}

func (s *Service) countCall(counted *call, sign int) {
	byteCount := sign * (len(counted.input) + callOverheadBytes)
	s.queuedCallCount += sign
	s.queuedCallBytes += byteCount
	target := counted.pool
	target.usage.callBytes += byteCount
	if target.callBytes == nil {
		target.callBytes = map[string]int{}
	}
	if target.callBytes[counted.method] += byteCount; sign < 0 && target.callBytes[counted.method] == 0 {
		delete(target.callBytes, counted.method)
	}
}

// call is a client's Call, or a step that a Run function requested. It is in memory only.
type call struct {
	link    link[*call]
	pool    *pool
	respond partition.Responder
	method  string
	input   []byte
	// operation is unset if stepRequestID is not 0.
	operation     kv.Operation
	stepRequestID uint64
	// time is the cluster's time of the arrival.
	time id.Time
	// inboxPosition is the instance's removedMessageCount once the messages that arrived earlier have left the inbox.
	// Times cannot give that order, because the cluster's time can step back.
	inboxPosition uint64
	// A timeout of 0 means none.
	arrival, timeout time.Duration
	conflictCount    int
	// isSelected is set once the call has been first in its queue without a logged result.
	isSelected bool
	// isReadOnly means that the caller cannot deduplicate its own repetitions, so the step must change nothing.
	isReadOnly bool
}

func (s *Service) handleCall(primary *primaryState, request *wire.Request, respond partition.Responder) error {
	body := request.Call
	if err := validateMessage(body.Type, body.Id, body.Method, body.Input); err != nil {
		return err
	}
	added := s.freeCalls.takeObject()
	*added = call{respond: respond, method: body.Method, input: body.Input, timeout: time.Duration(request.TimeoutMs) * time.Millisecond}
	added.operation = kv.Operation{PartitionKey: body.Id, RequestID: body.RequestId, Session: request.Session, Retry: request.Retry}
	added.isReadOnly = request.ReadOnly
	if body.RequestId != "" {
		if err := limits.ValidateKey("request ID", body.RequestId); err != nil {
			return err
		}
		added.operation.BodyHash = kv.HashBody(&wire.Request{Call: &keelsonv1.CallRequest{Type: body.Type, Method: body.Method, Input: body.Input}})
	}
	if !s.tryReadRequest(primary, instanceKey{body.Type, body.Id}, &added.operation) {
		return errNotLoaded
	}
	if !s.config.Items.AdmitOperation(primary.Primary, &added.operation, respond) {
		return nil
	}
	workflow := s.loadInstance(primary, instanceKey{body.Type, body.Id})
	if !s.hasRoomForCall(workflow.pool, body.Method) {
		respond(s.makeCallRefusal(workflow.pool, body.Method))
		s.retainInstance(workflow)
		return nil
	}
	s.pushCall(workflow, added)
	return nil
}

func (s *Service) pushCall(workflow *instance, added *call) {
	if workflow.calls.length >= maxCallsPerWorkflow {
		added.respond(kv.MakeError(wire.Code_CODE_OVERLOADED, fmt.Sprintf("%d calls wait for this workflow", workflow.calls.length)))
		return
	}
	added.time = getTimerTime(workflow.primary)
	added.arrival = s.config.Now()
	added.inboxPosition = workflow.removedMessageCount + workflow.control.countMessages()
	workflow.calls.pushEntry(&added.link, added)
	added.pool = workflow.pool
	s.countCall(added, 1)
	// The first call changes the budget of a message that waits.
	if workflow.waitLink.owner == nil || workflow.calls.length == 1 {
		s.advanceWorkflow(workflow)
	}
}

func (s *Service) removeCall(removed *call) *call {
	removed.link.unlinkEntry()
	s.countCall(removed, -1)
	return removed
}

func (s *Service) popCall(workflow *instance) *call { return s.removeCall(workflow.calls.first.value) }

// selectCall answers the leading calls that have expired, already have a result or must wait for a backoff, and returns the next one or nil.
func (s *Service) selectCall(workflow *instance) (selected *call, isLoaded bool) {
	for first := range workflow.calls.iterateValues() {
		if first.timeout > 0 && s.config.Now()-first.arrival > first.timeout {
			s.removeCall(first).respond(kv.MakeError(wire.Code_CODE_UNAVAILABLE, "the deadline passed before the step started"))
		} else if !s.tryReadCallResult(workflow, first) {
			return nil, false
		} else if s.answerDuplicate(workflow, first) {
			continue
		} else if refusal := s.makeLossRefusal(workflow, first); refusal != nil {
			s.removeCall(first).respond(refusal)
		} else {
			first.isSelected = true
			return first, true
		}
	}
	return nil, true
}

// canBeDuplicate reports whether another attempt may have consumed the call's request. Other attempts of a selected
// session call wait behind it, so it stays executable beyond the session retention. A request ID can also be consumed
// by a write or by another workflow type.
func (c *call) canBeDuplicate() bool {
	return c.stepRequestID == 0 && (!c.isSelected || c.operation.RequestID != "")
}

// answerDuplicate removes and answers a call if another attempt has consumed its request.
func (s *Service) answerDuplicate(workflow *instance, queued *call) bool {
	if !queued.canBeDuplicate() {
		return false
	}
	result := s.config.Items.FindResult(workflow.primary.Primary, &queued.operation)
	if result != nil {
		workflow.primary.AddBarrier(kv.RespondAfter(result, s.removeCall(queued).respond))
	}
	return result != nil
}

func makeHandlerError(message string) *wire.Response {
	return kv.MakeError(wire.Code_CODE_HANDLER_FAILED, truncateError(message))
}

// failCall ends the first call with an error.
func (s *Service) failCall(workflow *instance, failure *wire.Response) {
	s.stats.FailedSteps++
	s.answerUnchanged(workflow, failure)
}

// answerUnchanged ends the first call with a result that changes nothing. The result is logged only if another
// attempt may arrive.
func (s *Service) answerUnchanged(workflow *instance, result *wire.Response) {
	first := s.popCall(workflow)
	if first.stepRequestID != 0 {
		workflow.primary.AddBarrier(kv.RespondAfter(result, first.respond))
	} else {
		s.rejectCall(workflow.primary.Primary, first, result)
	}
}

// rejectCall answers a selected call that has left its queue. Another attempt may win while it waits for a load.
func (s *Service) rejectCall(primary partition.Primary, rejected *call, result *wire.Response) {
	if rejected.canBeDuplicate() {
		if !s.config.Items.TryReadOperation(primary, &rejected.operation) {
			kv.LoadAndRetry(primary, rejected.respond, func() { s.rejectCall(primary, rejected, result) })
			return
		}
		if logged := s.config.Items.FindResult(primary, &rejected.operation); logged != nil {
			primary.AddBarrier(kv.RespondAfter(logged, rejected.respond))
			return
		}
	}
	s.config.Items.RejectOperation(primary, &rejected.operation, result, rejected.respond)
}
