package record

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// An open request is an effect, and a delayed message of its workflow that is due at the timeout: the request record. A
// result that arrives before then moves the record to the inbox, in order with the messages. Below id.ClusterVersion6 it makes
// the record due instead. One step consumes that one record, so a request has exactly one reply step. Like any message, it
// outlives a deletion of the workflow, and becomes a dead letter at the workflow's end.
//
// A request to a sink has an outbox of its own, whose DestinationID is the name of the request record.

// MaxRequests bounds the open requests of a workflow.
const MaxRequests = 1000

// requestNameBytes is the length of a delayed message's name, plus 1.
const requestNameBytes = 14

// MakeRequestName returns the timer name of the record of a step's effect.
func MakeRequestName(version uint64, effectIndex int) string {
	return MakeDelayedMessageName(version, effectIndex) + "r"
}

// IsRequestName reports whether timerName is a result of MakeRequestName.
func IsRequestName(timerName string) bool {
	return len(timerName) == requestNameBytes && IsDelayedMessage(timerName)
}

// CountRequests returns the number of effects that are requests.
func CountRequests(effects []*keelsonv1.Effect) (count int) {
	for _, effect := range effects {
		if effect.ReplyTarget != nil {
			count++
		}
	}
	return count
}

// IsSinkRequest reports whether the outbox holds one request to a sink.
func (k OutboxKey) IsSinkRequest() bool {
	return k.Destination.Kind == PoolOfSink && k.DestinationID != ""
}

// MakeRequestOutboxKey returns the outbox of a request to sink.
func MakeRequestOutboxKey(requester Key, sink, requestName string) OutboxKey {
	return OutboxKey{requester, PoolKey{PoolOfSink, sink}, requestName}
}

// IsRequest reports whether a message in a transfer or an inbox is a request.
func IsRequest(message *wire.StoredMessage) bool { return message.GetRequestDeadline() != 0 }

// GetSteadyTime returns the time of wire.StoredMessage.RequestDeadline, which no step of the cluster's time moves.
func (r Clocks) GetSteadyTime() id.Time { return r.Time - r.StepTotal }

// HasTimedOut reports whether a message in a transfer or an inbox is a request whose timeout has passed.
func (r Clocks) HasTimedOut(message *wire.StoredMessage) bool {
	return IsRequest(message) && r.IsKnown && r.GetSteadyTime() >= id.Time(message.RequestDeadline)
}

// MeasureRemainingTime returns the time until the timeout of a request in a transfer or an inbox. r must be known.
func (r Clocks) MeasureRemainingTime(request *wire.StoredMessage) time.Duration {
	return time.Duration(id.Time(request.RequestDeadline)-r.GetSteadyTime()) * time.Microsecond
}

// MakeRequestRecords returns the request record, without a due time, of each effect that is a request, and nil for the
// others. messages is the result of MakeEffectRecords.
func (w *Workflow) MakeRequestRecords(
	stepCause []byte, effects []*keelsonv1.Effect, messages []wire.StoredMessage,
) []*wire.StoredMessage {
	requests, occurrences := make([]*wire.StoredMessage, len(effects)), occurrenceCounter{}
	for index, effect := range effects {
		target := effect.ReplyTarget
		if target == nil {
			continue
		}
		reply := &keelsonv1.Reply{Name: target.Name, Sink: effect.Sink, IdempotencyKey: FormatEffectKey(effect, &messages[index])}
		if effect.Sink == "" {
			reply.WorkflowType, reply.WorkflowId = effect.WorkflowType, effect.WorkflowId
		}
		cause := occurrences.finishDigest(w.Partition.beginDigest("reply").addBytes(stepCause).addStrings(reply.IdempotencyKey))
		requests[index] = &wire.StoredMessage{Method: target.Method, Cause: cause, Reply: reply, Metadata: messages[index].Metadata}
	}
	return requests
}

// FormatEffectKey returns the key of a new effect with its outbox record. A message has one only if it is a request.
func FormatEffectKey(effect *keelsonv1.Effect, message *wire.StoredMessage) string {
	if effect.Sink == "" && effect.ReplyTarget != nil {
		return hex.EncodeToString(message.Cause)
	}
	return hex.EncodeToString(message.IdempotencyKey)
}

// MakeReplyEffect returns the message that answers request, which is in an inbox or has the fields of one.
func MakeReplyEffect(request *wire.StoredMessage, output []byte) *keelsonv1.Effect {
	return &keelsonv1.Effect{
		WorkflowType: request.SenderType, WorkflowId: request.SenderId, Method: request.Method, Payload: output,
	}
}

// SetReply completes the outbox record of MakeReplyEffect. An empty failure means success. A rollback reuses the names of
// request records, so the reply also carries the request's key.
func SetReply(message, request *wire.StoredMessage, failure string) {
	message.RequestName, message.Reply = request.RequestName, MakeReply(failure)
	message.Reply.IdempotencyKey = hex.EncodeToString(request.Cause)
	// The requester ignores a repeated reply without a receipt.
	message.HasUniqueCause = true
}

// MakeReply returns the status of a result. An empty failure means success.
func MakeReply(failure string) *keelsonv1.Reply {
	if failure == "" {
		return &keelsonv1.Reply{Status: keelsonv1.ReplyStatus_REPLY_STATUS_OK}
	}
	return &keelsonv1.Reply{Status: keelsonv1.ReplyStatus_REPLY_STATUS_FAILED, Error: TruncateError(failure)}
}

// HasEarlierReply reports whether a reply in a transfer repeats one of the same transfer.
func HasEarlierReply(messages []*wire.StoredMessage, index int) bool {
	return slices.ContainsFunc(messages[:index], func(earlier *wire.StoredMessage) bool {
		return earlier.Reply.GetIdempotencyKey() == messages[index].Reply.IdempotencyKey &&
			bytes.Equal(earlier.RequestName, messages[index].RequestName)
	})
}

// TryReadRequestRecord names the row of ReadRequestRecord.
func (p *Partition) TryReadRequestRecord(requester Key, name string) (isLoaded bool) {
	return p.TryReadRow(append(p.MakeKey(requester, KindTimer), name...), nil)
}

// ReadRequestRecord returns nil if there is no such request record.
func (p *Partition) ReadRequestRecord(requester Key, name string) (request *wire.StoredMessage, isLoaded bool) {
	return p.ReadMessage(append(p.MakeKey(requester, KindTimer), name...), nil)
}

// HasResult reports whether a request record holds a result.
func HasResult(request *wire.StoredMessage) bool {
	return request.Reply.GetStatus() != keelsonv1.ReplyStatus_REPLY_STATUS_UNSPECIFIED
}

func validateReplyTarget(effect *keelsonv1.Effect, disposition keelsonv1.Disposition) error {
	switch target := effect.ReplyTarget; {
	case target == nil:
		return nil
	case target.TimeoutMs == 0 || target.TimeoutMs > uint64(MaxDelay.Milliseconds()):
		return fmt.Errorf("the request's timeout is %d ms; it must be between 1 and %d ms", target.TimeoutMs, MaxDelay.Milliseconds())
	case effect.DelayMs != 0:
		return errors.New("a request cannot have a delay")
	case disposition != keelsonv1.Disposition_DISPOSITION_CONTINUE:
		return errors.New("a step that completes or deletes its workflow cannot make a request; use an effect or a message")
	case target.Name == "":
		return ValidateName("reply method", target.Method)
	default:
		return errors.Join(ValidateName("reply method", target.Method), ValidateName("request name", target.Name))
	}
}

func validateTransferredRequest(message *wire.StoredMessage) error {
	if (IsRequest(message) || message.Reply != nil) && !IsRequestName(string(message.RequestName)) {
		return fmt.Errorf("a request or reply of the transfer has the invalid name %.32q", message.RequestName)
	}
	return nil
}
