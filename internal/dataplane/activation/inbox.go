package activation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (s *Service) handleSend(primary *primaryState, request *wire.Request, respond partition.Responder) error {
	body := request.Send
	delay := body.Delay.AsDuration()
	err := errors.Join(validateMessage(body.Type, body.Id, body.Method, body.Input), limits.ValidateKey("request ID", body.RequestId))
	if err != nil {
		return err
	}
	if delay < 0 || delay > MaxDelay {
		return fmt.Errorf("delay is %v; it must be between 0 and %v", delay, MaxDelay)
	}
	operation := kv.Operation{PartitionKey: body.Id, RequestID: body.RequestId, Session: request.Session, Retry: request.Retry}
	if body.RequestId != "" {
		setSendHash(&operation, body)
	}
	if !s.tryReadRequest(primary, instanceKey{body.Type, body.Id}, &operation) {
		return errNotLoaded
	}
	if !s.config.Items.AdmitOperation(primary.Primary, &operation, respond) || delay > 0 && refuseWithoutTime(primary, respond) {
		return nil
	}
	recordTimeOffset(primary)
	workflow := s.loadInstance(primary, instanceKey{body.Type, body.Id})
	batch := s.beginBatch()
	next := workflow.control
	message := &wire.StoredMessage{Method: body.Method, Payload: body.Input, Cause: s.drawRandomCause()}
	if next.hasEnded() {
		s.config.Items.RejectOperation(primary.Primary, &operation, kv.MakeError(wire.Code_CODE_FAILED_PRECONDITION, makeEndedError(workflow).Error()), respond)
	} else if err := s.storeSentMessage(workflow, batch, &next, message, delay); err != nil {
		// Like a full disk, a full inbox is not logged, so the same request ID can be used again.
		primary.AddBarrier(kv.RespondAfter(kv.MakeError(wire.Code_CODE_RESOURCE_EXHAUSTED, err.Error()), respond))
	} else {
		response := &wire.Response{}
		s.config.Items.RecordResult(primary.Primary, batch, &operation, response)
		s.commitMessages(workflow, batch, next, kv.RespondAfter(response, respond))
		return nil
	}
	s.retainInstance(workflow)
	return nil
}

// storeSentMessage is storeMessage for a client, which can name any type.
func (s *Service) storeSentMessage(workflow *instance, batch *partition.Batch, next *control, message *wire.StoredMessage, delay time.Duration) error {
	queues := workflow.primary.queues
	if len(queues) >= MaxPendingTypes && workflow.pool.lacksWorker() && queues[workflow.pool.key] == (queueSet{}) {
		s.reportWaiting(workflow.pool)
		return fmt.Errorf("no worker has registered the workflow type %q, and its partition has pending work of %d other types and sinks; the limit is %d",
			workflow.key.workflowType, len(queues), MaxPendingTypes)
	}
	return s.storeMessage(workflow, batch, next, message, delay, 0)
}

// storeMessage appends a message to the inbox, or stores it as a timer. index is unique in batch.
func (s *Service) storeMessage(workflow *instance, batch *partition.Batch, next *control, message *wire.StoredMessage, delay time.Duration, index int) error {
	message.Time = int64(workflow.primary.ReadClock().Time)
	if delay > 0 {
		if next.timerCount >= MaxTimers {
			return fmt.Errorf("the workflow has %d timers and delayed messages; the limit is %d", next.timerCount, MaxTimers)
		}
		readClocks(workflow.primary).setDelay(workflow.primary, message, convertDuration(delay))
		s.storeTimer(workflow, batch, next, makeDelayedMessageName(workflow.primary.GetNextVersion(), index), message)
		return nil
	}
	if count := next.inboxTail - next.inboxHead; count >= MaxInboxMessages {
		return fmt.Errorf("the inbox has %d messages; the limit is %d", count, MaxInboxMessages)
	}
	batch.Put(s.makeInboxKey(workflow, next.inboxTail), s.encodeRecord(message))
	next.inboxTail++
	return nil
}

// commitMessages proposes stored messages. They start at once if the pool has room, and through the schedule if not.
func (s *Service) commitMessages(workflow *instance, batch *partition.Batch, next control, done partition.Completion) {
	hadWakeEntry := workflow.control.wakeTime != 0
	s.saveControl(workflow, batch, next)
	commitBatch(workflow.primary, batch, done)
	switch {
	case workflow.control.inboxTail == 0 || workflow.isBlocked(false):
		s.retainInstance(workflow)
	case workflow.run != nil || workflow.pool.acceptsNewWork(s.config.Now()):
		workflow.acquireSlot()
		s.advanceWorkflow(workflow)
	default:
		// The queue's cursor may have passed an existing entry, and only a busy instance advances by itself.
		if !hadWakeEntry || !workflow.isBusy() {
			s.scheduleEntry(workflow.primary, workflow.pool.key, makeWorkflowEntry(workflow, workflow.control.wakeTime, ""))
		}
		s.retainInstance(workflow)
	}
}

// handleTransfer stores the messages that have not arrived before. A sender always starts at the
// first message that it has not seen accepted, so there is no gap.
func (s *Service) handleTransfer(primary *primaryState, request *wire.TransferRequest, respond partition.Responder) error {
	key := instanceKey{request.Type, request.Id}
	if err := validateTransfer(primary, request); err != nil {
		return err
	}
	if request.IsErasure {
		return s.eraseDeliveredMessages(primary, request, respond)
	}
	if code, message := primary.CheckCapacity(); code != wire.Code_CODE_OK {
		respond(kv.MakeError(code, message))
		return nil
	}
	hasDelay := slices.ContainsFunc(request.Messages, func(message *wire.StoredMessage) bool { return message.DelayMs > 0 })
	if hasDelay && refuseWithoutTime(primary, respond) {
		return nil
	}
	senderKey := bytes.Clone(append(appendName(s.makeKey(primary, key, kindSender), request.SenderType), request.SenderId...))
	stored, _, hasSender := primary.TryGet(senderKey, nil)
	stored = bytes.Clone(stored)
	sender := decodeSenderRecord(stored)
	receipts, hasReceipts := s.readReceipts(primary, &sender, request)
	if !s.tryReadInstance(primary, key) || !hasSender || !hasReceipts {
		return errNotLoaded
	}
	enterCutEpoch(primary, request.CutEpoch)
	recordTimeOffset(primary)
	workflow := s.loadInstance(primary, key)
	batch := s.beginBatch()
	next := workflow.control
	result := &wire.TransferResponse{CutEpoch: primary.cutMark.Epoch}
	for index := range request.Messages {
		if err := s.receiveMessage(workflow, batch, &next, &sender, receipts[index], request, index); err != nil {
			result.Error = err.Error()
			break
		}
		result.AcceptedCount++
	}
	if record := sender.encodeRecord(); !bytes.Equal(record, stored) {
		batch.Put(senderKey, record)
	}
	s.commitMessages(workflow, batch, next, kv.RespondAfter(makeBodyResponse(result), respond))
	return nil
}

// receiveMessage stores request.Messages[index] unless it is a duplicate, and adds it to sender.
func (s *Service) receiveMessage(workflow *instance, batch *partition.Batch, next *control, sender *senderRecord,
	messageReceipt receipt, request *wire.TransferRequest, index int,
) error {
	message := request.Messages[index]
	sequence := makeSenderSequence(message)
	received := &wire.StoredMessage{
		Method: message.Method, Payload: message.Payload, Time: int64(workflow.primary.ReadClock().Time),
		Cause: s.findTransferCause(workflow.primary, instanceKey{request.SenderType, request.SenderId}, message),
	}
	switch status := sender.classifyMessage(sequence); {
	case messageReceipt.isRepeated || status == receiptDuplicate || status == receiptUnknown && !sender.mayBeRecovered(request, index):
		sender.addMessage(sequence)
		return nil
	case status == receiptUnknown || next.hasEnded():
		s.storeDeadLetter(workflow, batch, next, received, index)
	default:
		delay := time.Duration(message.DelayMs) * time.Millisecond
		if err := s.storeMessage(workflow, batch, next, received, delay, index); err != nil {
			return err
		}
	}
	sender.addMessage(sequence)
	messageReceipt.writeRecord(batch, sequence)
	return nil
}

// selectMessage returns the oldest due timer or inbox message. The choice is deterministic, so a message that failed
// is retried before any other.
func (s *Service) selectMessage(workflow *instance) (next work, isLoaded bool) {
	current := &workflow.control
	if current.inboxTail == 0 && current.timerCount == 0 && current.failureCount == 0 {
		workflow.dueTimers = nil
		return work{}, true
	}
	if workflow.isBlocked(false) {
		workflow.dueTimers = nil
		workflow.timersSkipped = true
		return work{}, true
	}
	next, isLoaded = s.findOldestMessage(workflow)
	if isLoaded && current.failureCount > 0 {
		s.clearObsoleteFailures(workflow, next)
	}
	return next, isLoaded
}

func (s *Service) findOldestMessage(workflow *instance) (next work, isLoaded bool) {
	next, isLoaded = s.selectTimer(workflow)
	if workflow.control.inboxTail == 0 {
		return next, isLoaded
	}
	first, hasFirst := readMessage(workflow.primary, s.makeInboxKey(workflow, workflow.control.inboxHead), nil)
	if !isLoaded || !hasFirst {
		return work{}, false
	}
	if first == nil {
		s.skipDiscardedMessage(workflow)
		return s.findOldestMessage(workflow)
	}
	if next.message == nil || first.Time <= next.message.Time {
		return work{message: first}, true
	}
	return next, true
}

func (s *Service) removeFirstMessage(workflow *instance, batch *partition.Batch, next *control) {
	batch.Delete(s.makeInboxKey(workflow, next.inboxHead))
	next.inboxHead++
}
