package activation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// HandleSend stores request.Send. It returns record.ErrNotLoaded, or the reason why the request is invalid.
func (t *LiveTable) HandleSend(request *wire.Request, respond partition.Responder) error {
	body, items := request.Send, t.engine.items
	delay := body.Delay.AsDuration()
	err := errors.Join(record.ValidateMessage(body.Type, body.Id, body.Method, body.Input), limits.ValidateKey("request ID", body.RequestId),
		limits.ValidateMetadata(body.Metadata))
	if err != nil {
		return err
	}
	if delay < 0 || delay > record.MaxDelay {
		return fmt.Errorf("delay is %v; it must be between 0 and %v", delay, record.MaxDelay)
	}
	operation := kv.Operation{
		PartitionKey: body.Id, RequestID: body.RequestId, Session: request.Session, Retry: request.Retry,
	}
	if body.RequestId != "" {
		setSendHash(&operation, body)
	}
	key := record.Key{Type: body.Type, ID: body.Id}
	if !t.TryReadRequest(key, &operation) {
		return record.ErrNotLoaded
	}
	if !items.AdmitOperation(t.records.Primary, &operation, respond) || t.refuseMessage(delay > 0, false, respond) {
		return nil
	}
	t.sweep.recordTimeOffset()
	workflow := t.LoadInstance(key)
	if !workflow.inbox.tryMakeRoom(1) {
		return record.ErrNotLoaded
	}
	batch, next := t.records.BeginBatch(), workflow.Control
	message := &wire.StoredMessage{Method: body.Method, Payload: body.Input, Cause: t.records.DrawCause()}
	message.Metadata = t.filterMetadata(body.Metadata)
	if t.records.GetHistoryRetention() != 0 {
		message.RequestId = body.RequestId
	}
	if next.HasEnded() {
		refusal := kv.MakeError(wire.Code_CODE_FAILED_PRECONDITION, workflow.makeEndedError().Error())
		items.RejectOperation(t.records.Primary, &operation, refusal, respond)
	} else if err := workflow.inbox.storeSentMessage(batch, &next, message, delay); err != nil {
		// Like a full disk, a full inbox is not logged, so the same request ID can be used again.
		t.records.AddBarrier(kv.RespondAfter(kv.MakeError(wire.Code_CODE_RESOURCE_EXHAUSTED, err.Error()), respond))
	} else {
		response := &wire.Response{}
		items.RecordResult(t.records.Primary, batch, &operation, response)
		workflow.inbox.commitMessages(batch, next, kv.RespondAfter(response, respond))
		return nil
	}
	workflow.Retain()
	return nil
}

// refuseMessage is RefuseWithoutTime for a message that needs the time. Release 0.4.0 does not read an arrival's age.
func (t *LiveTable) refuseMessage(isDelayed, hasReply bool, respond partition.Responder) (isRefused bool) {
	if isDelayed && t.records.ReadClock().SuspectsLongPause() {
		respond(kv.MakeError(kv.ErrPauseSuspected.Code, kv.ErrPauseSuspected.Message))
		return true
	}
	return (isDelayed || hasReply || t.records.GetClusterVersion() < id.ClusterVersion5) && t.RefuseWithoutTime(respond)
}

// setSendHash makes an omitted delay equal to a delay of 0. Releases up to 0.3.0 stored the hash of the encoding.
func setSendHash(operation *kv.Operation, body *keelsonv1.SendRequest) {
	computeHash := func(delay *durationpb.Duration) uint64 {
		return kv.HashBody(&wire.Request{
			Send: &keelsonv1.SendRequest{Type: body.Type, Method: body.Method, Input: body.Input, Delay: delay},
		})
	}
	operation.BodyHash = computeHash(body.Delay)
	operation.IsEquivalentHash = func(storedHash uint64) bool {
		return body.Delay.AsDuration() == 0 &&
			(storedHash == computeHash(nil) || storedHash == computeHash(&durationpb.Duration{}))
	}
}

// HandleTransfer stores the messages of a valid request that have not arrived before. A sender always starts at the first
// message that it has not seen accepted, so there is no gap.
func (t *LiveTable) HandleTransfer(request *wire.TransferRequest, respond partition.Responder) error {
	if code, message := t.records.CheckCapacity(); code != wire.Code_CODE_OK {
		respond(kv.MakeError(code, message))
		return nil
	}
	isDelayed := slices.ContainsFunc(request.Messages, func(message *wire.StoredMessage) bool { return message.DelayMs > 0 })
	hasReply := slices.ContainsFunc(request.Messages, func(message *wire.StoredMessage) bool { return message.Reply != nil })
	if t.refuseMessage(isDelayed, hasReply, respond) {
		return nil
	}
	key := record.Key{Type: request.Type, ID: request.Id}
	transfer, hasSender := t.records.ReadTransfer(request)
	if !t.TryReadInstance(key) || !hasSender || !t.tryReadRequests(request) {
		return record.ErrNotLoaded
	}
	t.records.EnterCutEpoch(request.CutEpoch)
	t.sweep.recordTimeOffset()
	workflow := t.LoadInstance(key)
	if !workflow.inbox.tryMakeRoom(len(request.Messages)) {
		return record.ErrNotLoaded
	}
	batch, next := t.records.BeginBatch(), workflow.Control
	result := &wire.TransferResponse{CutEpoch: t.records.Counters.CutMark.Epoch}
	var refusedRequests []*wire.StoredMessage
	for index, message := range request.Messages {
		arrival := transfer.ClassifyMessage(index)
		if arrival == record.ArrivalNew && record.IsRequest(message) && next.HasEnded() {
			refusedRequests = append(refusedRequests, workflow.inbox.makeReceivedMessage(request, message))
		} else if err := workflow.inbox.receiveMessage(batch, &next, request, index, arrival); err != nil {
			result.Error = err.Error()
			break
		}
		transfer.AcceptMessage(batch, index, arrival)
		result.AcceptedCount++
	}
	transfer.SaveSender(batch)
	done := kv.RespondAfter(record.MakeBodyResponse(result), respond)
	if refusedRequests != nil {
		done = workflow.inbox.refuseRequests(batch, refusedRequests, done)
	}
	workflow.inbox.commitMessages(batch, next, done)
	return nil
}

// tryReadRequests names the rows that the requests and replies of a transfer need. No miss may be pending.
func (t *LiveTable) tryReadRequests(request *wire.TransferRequest) (isLoaded bool) {
	key := record.Key{Type: request.Type, ID: request.Id}
	isLoaded = true
	for _, message := range request.Messages {
		if message.Reply != nil {
			isLoaded = t.TryReadRequester(key, string(message.RequestName)) && isLoaded
		}
	}
	if !slices.ContainsFunc(request.Messages, record.IsRequest) {
		return isLoaded
	}
	reply := &keelsonv1.Effect{WorkflowType: request.SenderType, WorkflowId: request.SenderId}
	return t.outboxes.TryReadOutboxes(key, []*keelsonv1.Effect{reply}, isLoaded) && isLoaded
}

// inbox stores the messages of a workflow, and selects the next one.
type inbox struct {
	workflow *Instance
	// removedCount counts the messages that have left the inbox since the instance was loaded.
	removedCount uint64
}

// tryMakeRoom removes the leading requests that have timed out, as far as messageCount further messages need their room.
// Without a worker, nothing else would. After a miss, it has ended the use of the instance.
func (i *inbox) tryMakeRoom(messageCount int) (isLoaded bool) {
	w := i.workflow
	for w.Control.CountMessagesWithoutReplies()+uint64(messageCount) > record.MaxInboxMessages && w.step == nil && w.Control.FailedCause == "" {
		first, isLoaded := w.Partition.ReadMessage(w.MakeInboxKey(w.Control.InboxHead), record.SummarizeMessage)
		if !isLoaded {
			w.EndInspection()
			return false
		}
		if !w.Partition.ReadClocks().HasTimedOut(first) {
			break
		}
		i.skipFirstMessage()
	}
	return true
}

// receiveMessage stores request.Messages[index] unless it is a repetition.
func (i *inbox) receiveMessage(batch *partition.Batch, next *record.Control, request *wire.TransferRequest, index int,
	arrival record.Arrival,
) error {
	message := request.Messages[index]
	if arrival == record.ArrivalRepeated || record.IsRequest(message) && i.workflow.Partition.ReadClocks().HasTimedOut(message) {
		return nil
	}
	if message.Reply != nil {
		if !record.HasEarlierReply(request.Messages, index) {
			i.workflow.storeResult(batch, next, string(message.RequestName), message.Reply, message.Payload)
		}
		return nil
	}
	received := i.makeReceivedMessage(request, message)
	if arrival == record.ArrivalUnknown || next.HasEnded() {
		i.storeDeadLetter(batch, next, received, index)
		return nil
	}
	return i.storeMessage(batch, next, received, time.Duration(message.DelayMs)*time.Millisecond, index)
}

// makeReceivedMessage returns the inbox record of a message of request.
func (i *inbox) makeReceivedMessage(request *wire.TransferRequest, message *wire.StoredMessage) *wire.StoredMessage {
	records := i.workflow.Partition
	received := &wire.StoredMessage{
		Method: message.Method, Payload: message.Payload, Time: int64(records.GetTimerTime()), Metadata: message.Metadata,
		Cause: records.FindTransferCause(record.Key{Type: request.SenderType, ID: request.SenderId}, message),
	}
	if record.IsRequest(message) || records.GetHistoryRetention() != 0 {
		received.RequestName, received.RequestDeadline = message.RequestName, message.RequestDeadline
		received.SenderType, received.SenderId = request.SenderType, request.SenderId
	}
	return received
}

// refuseRequests replies to the requests that have arrived at a workflow that has ended. It returns batch's completion.
func (i *inbox) refuseRequests(batch *partition.Batch, requests []*wire.StoredMessage, done partition.Completion) partition.Completion {
	w := i.workflow
	effects := make([]*keelsonv1.Effect, len(requests))
	for index, request := range requests {
		effects[index] = record.MakeReplyEffect(request, nil)
	}
	messages := w.MakeEffectRecords(requests[0].Cause, false, effects)
	for index, request := range requests {
		record.SetReply(&messages[index], request, w.makeEndedError().Error())
	}
	return w.table.outboxes.StoreEffects(batch, w.Key, effects, messages, done)
}

func (i *inbox) storeDeadLetter(batch *partition.Batch, next *record.Control, message *wire.StoredMessage, index int) {
	i.workflow.table.engine.Stats.DiscardedMessages++
	i.workflow.StoreDeadLetter(batch, next, message, index)
}

// storeSentMessage is storeMessage for a client, which can name any type.
func (i *inbox) storeSentMessage(
	batch *partition.Batch, next *record.Control, message *wire.StoredMessage, delay time.Duration,
) error {
	w := i.workflow
	if count, isPending := w.table.schedule.CountPools(w.pool.GetKey()); count >= record.MaxPendingTypes && !isPending && w.pool.LacksWorker() {
		w.pool.ReportWaiting()
		return fmt.Errorf("no worker has registered the workflow type %q, and its partition has pending work of %d other types "+
			"and sinks; the limit is %d", w.Key.Type, count, record.MaxPendingTypes)
	}
	return i.storeMessage(batch, next, message, delay, 0)
}

// storeMessage appends a message to the inbox, or stores it as a timer. index is unique in batch.
func (i *inbox) storeMessage(
	batch *partition.Batch, next *record.Control, message *wire.StoredMessage, delay time.Duration, index int,
) error {
	w, records := i.workflow, i.workflow.Partition
	if delay > 0 {
		if count := next.CountTimers(); count >= record.MaxTimers {
			return fmt.Errorf("the workflow has %d timers and delayed messages; the limit is %d", count, record.MaxTimers)
		}
		records.ReadClocks().SetDelay(records, message, clustertime.ConvertDuration(delay))
		w.timers.storeTimer(batch, next, record.MakeDelayedMessageName(records.GetNextVersion(), index), message)
		return nil
	}
	if count := next.CountMessagesWithoutReplies(); count >= record.MaxInboxMessages {
		return fmt.Errorf("the inbox has %d messages; the limit is %d", count, record.MaxInboxMessages)
	}
	i.appendMessage(batch, next, message)
	return nil
}

func (i *inbox) appendMessage(batch *partition.Batch, next *record.Control, message *wire.StoredMessage) {
	w := i.workflow
	w.Partition.ReadClocks().SetArrival(message)
	batch.Put(w.MakeInboxKey(next.InboxTail), w.Partition.EncodeRecord(message))
	next.InboxTail++
}

// commitMessages proposes stored messages. They start at once if the pool has room, and through the schedule if not.
func (i *inbox) commitMessages(batch *partition.Batch, next record.Control, done partition.Completion) {
	w := i.workflow
	hadWakeEntry := w.Control.WakeTime != 0
	w.SaveControl(batch, next)
	w.Partition.CommitBatch(batch, done)
	switch hasReplies := w.releaseReplies(); {
	case !hasReplies && (w.Control.InboxTail == 0 || w.isBlocked(false)):
		w.Retain()
	case w.run != nil:
		w.Advance() // It waits for no permit, so it must not keep one from the schedule.
	case w.pool.AcceptsNewWork():
		w.acquirePermit()
		w.Advance()
	default:
		// The queue's cursor may have passed an existing entry, and only a busy instance advances by itself.
		if !hadWakeEntry || !w.isBusy() {
			w.scheduleEntry(w.Control.WakeTime, "")
		}
		w.Retain()
	}
}

// selectMessage returns the oldest due timer or inbox message. The choice is deterministic, so a message that failed
// is retried before any other.
func (i *inbox) selectMessage() (next work, isLoaded bool) {
	w := i.workflow
	if w.Control.InboxTail == 0 && w.Control.TimerCount == 0 && w.Control.FailureCount == 0 {
		w.timers.due = nil
		return work{}, true
	}
	if w.isBlocked(false) {
		w.timers.due, w.timers.hasSkipped = nil, true
		return work{}, true
	}
	next, isLoaded = i.findOldestMessage()
	for isLoaded && record.IsRequest(next.message) && w.Partition.ReadClocks().HasTimedOut(next.message) {
		i.skipFirstMessage()
		next, isLoaded = i.findOldestMessage()
	}
	if isLoaded && w.Control.FailureCount > 0 {
		w.failures.clearObsoleteFailures(next)
	}
	return next, isLoaded
}

// findOldestMessage needs the cluster's time.
func (i *inbox) findOldestMessage() (next work, isLoaded bool) {
	w := i.workflow
	next, isLoaded = w.timers.selectTimer()
	if w.Control.InboxTail == 0 {
		return next, isLoaded
	}
	first, hasFirst := w.Partition.ReadMessage(w.MakeInboxKey(w.Control.InboxHead), nil)
	if !isLoaded || !hasFirst {
		return work{}, false
	}
	if first == nil {
		i.skipFirstMessage()
		return i.findOldestMessage()
	}
	if w.Partition.ReadClocks().ResolveArrival(first) {
		// A later outage must not move a timer before a message that has failed.
		var batch partition.Batch
		batch.Put(w.MakeInboxKey(w.Control.InboxHead), w.Partition.EncodeRecord(first))
		w.Partition.Propose(batch, nil)
	}
	if next.message == nil || w.Partition.ReadClocks().CompareWithArrival(next.message, id.Time(first.Time), id.Time(first.TimeWithoutSteps)) >= 0 {
		return work{message: first}, true
	}
	return next, true
}

// removeFirstMessage takes the record of that message, which may be nil unless it is a reply.
func (i *inbox) removeFirstMessage(batch *partition.Batch, next *record.Control, first *wire.StoredMessage) {
	batch.Delete(i.workflow.MakeInboxKey(next.InboxHead))
	if next.InboxHead++; first.GetReply() != nil {
		record.DecrementCount(&next.ReplyCount)
	}
}

// skipFirstMessage removes a request that has timed out, or a message whose record the operator has discarded.
func (i *inbox) skipFirstMessage() {
	w := i.workflow
	batch, next := w.Partition.BeginBatch(), w.Control
	i.removeFirstMessage(batch, &next, nil)
	next.ClearFailuresOfKind(false)
	w.failures.lossCount, w.failures.conflictCount = 0, 0
	w.SaveControl(batch, next)
	w.Partition.Propose(*batch, nil)
}
