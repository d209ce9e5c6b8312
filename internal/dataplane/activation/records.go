package activation

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Records under a workflow ID. Every suffix starts with the workflow type. A name is preceded by a 1-byte length, and
// an ID that is not last by a 2-byte length.
const (
	// kindState holds the step count and the activation number as varints, then the state.
	kindState keys.Kind = 'w'
	// kindControl holds a wire.WorkflowControl. It is absent if all fields have their initial values.
	kindControl keys.Kind = 'c'
	// kindInbox + sequence number holds a wire.StoredMessage.
	kindInbox keys.Kind = 'i'
	// kindTimer + timer name holds a wire.StoredMessage.
	kindTimer keys.Kind = 't'
	// kindOutbox + destination holds a wire.OutboxControl. It is absent if the outbox is empty.
	kindOutbox keys.Kind = 'o'
	// kindEffect + destination + sequence number holds a wire.StoredMessage.
	kindEffect keys.Kind = 'e'
	// kindReceipt + digest of a message holds the sender's configuration number and version epoch as varints. See receipt.go.
	kindReceipt keys.Kind = 'r'
	// kindSender + sender type + sender ID holds a senderRecord. It is never deleted.
	kindSender keys.Kind = 's'
	// kindDeadLetter + version + index holds a wire.StoredMessage. See deadletter.go.
	kindDeadLetter keys.Kind = 'x'
)

// Records of a partition.
const (
	// kindSchedule + queue + due time + subject has no value. See schedule.go.
	kindSchedule keys.Kind = 'd'
	// kindListing + type + ID holds a listingValue.
	kindListing keys.Kind = 'l'
	// kindNumberLimit holds the first activation counter that no primary has reserved.
	kindNumberLimit keys.Kind = 'a'
	// kindEffectCount holds the number of undelivered effects.
	kindEffectCount keys.Kind = 'n'
	// kindTimeOffset holds a timerSweep.
	kindTimeOffset keys.Kind = 'z'
	// kindCutMark holds a CutMark. See cut.go.
	kindCutMark keys.Kind = 'b'
)

const (
	statusRunning   = keelsonv1.WorkflowStatus_WORKFLOW_STATUS_RUNNING
	statusParked    = keelsonv1.WorkflowStatus_WORKFLOW_STATUS_PARKED
	statusCompleted = keelsonv1.WorkflowStatus_WORKFLOW_STATUS_COMPLETED
	statusCancelled = keelsonv1.WorkflowStatus_WORKFLOW_STATUS_CANCELLED
)

// instanceKey identifies a workflow in its table.
type instanceKey struct{ workflowType, workflowID string }

// control is a comparable wire.WorkflowControl, together with the existence of the state record.
type control struct {
	status                keelsonv1.WorkflowStatus
	failureCount          uint32
	timerCount            uint32
	resident, runFailed   bool
	hasState              bool
	mayBeResident         bool
	inboxHead, inboxTail  uint64
	wakeTime, runWakeTime id.Time
	lastError             string
	failedCause           string
	deadLetterState
	// The saved counts hold the failures of the kind that failureCount does not count.
	savedMessageFailureCount, savedRunFailureCount uint32
	// The failures of the message, or those of the Run function, are lost workers. See loss.go.
	hasMessageLoss, hasRunLoss bool
}

// initialControl describes a workflow that does not exist.
var initialControl = control{status: statusRunning}

func (c *control) isStored() bool { return *c != initialControl }

func (c *control) hasEnded() bool { return c.status == statusCompleted || c.status == statusCancelled }

// getWakeTimes returns the due time of each wake entry, or 0 in its place.
func (c *control) getWakeTimes() [2]id.Time { return [...]id.Time{c.wakeTime, c.runWakeTime} }

func (c *control) countMessages() uint64 { return c.inboxTail - c.inboxHead }

func appendName(key []byte, name string) []byte { return append(append(key, byte(len(name))), name...) }

func splitName(data []byte) (name string, rest []byte) {
	end := 1 + int(data[0])
	return string(data[1:end]), data[end:]
}

func appendID(key []byte, workflowID string) []byte {
	return append(binary.BigEndian.AppendUint16(key, uint16(len(workflowID))), workflowID...)
}

func splitID(data []byte) (workflowID string, rest []byte) {
	end := 2 + int(binary.BigEndian.Uint16(data))
	return string(data[2:end]), data[end:]
}

// makeKey returns the prefix of a workflow's records of a kind. The key and its extensions are valid until the next call.
func (s *Service) makeKey(primary *primaryState, workflow instanceKey, kind keys.Kind) []byte {
	const maxKeyBytes = 4 << 10
	s.keyBuffer = slices.Grow(s.keyBuffer[:0], maxKeyBytes)
	return appendName(keys.AppendKeyPrefix(s.keyBuffer, primary.GetID().GetTable(), workflow.workflowID, kind), workflow.workflowType)
}

func (s *Service) makeInboxKey(workflow *instance, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(s.makeKey(workflow.primary, workflow.key, kindInbox), workflow.control.inboxBase+sequence)
}

func (s *Service) makeTimerKey(workflow *instance, name string) []byte {
	return append(s.makeKey(workflow.primary, workflow.key, kindTimer), name...)
}

func makeListingKey(primary *primaryState, workflow instanceKey) []byte {
	key := keys.AppendPartitionPrefix(nil, primary.GetRange(), kindListing)
	return append(appendName(key, workflow.workflowType), workflow.workflowID...)
}

// scanRecords visits a workflow's records of a kind, from firstSuffix on, until visit returns false.
func (s *Service) scanRecords(workflow *instance, kind keys.Kind, firstSuffix string, summarize partition.Summarizer,
	visit func(suffix, value []byte) bool,
) (isLoaded bool) {
	prefix := slices.Clone(s.makeKey(workflow.primary, workflow.key, kind))
	query := partition.Query{Range: keys.Range{Start: append(slices.Clip(prefix), firstSuffix...), End: keys.MakePrefixEnd(prefix)}, Summarize: summarize}
	return workflow.primary.TryScan(query, func(key, value []byte) bool { return visit(key[len(prefix):], value) })
}

type protobufRecord interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// encodeRecord returns an encoding that is valid until the next call.
func (s *Service) encodeRecord(value protobufRecord) []byte {
	size := value.SizeVT()
	s.valueBuffer = slices.Grow(s.valueBuffer[:0], size)[:size]
	if _, err := value.MarshalToSizedBufferVT(s.valueBuffer); err != nil {
		panic(fmt.Errorf("encode %T: %w", value, err))
	}
	return s.valueBuffer
}

// decodeRecord panics on malformed data: storage has verified its checksum, so that is a bug.
func decodeRecord(data []byte, value protobufRecord) {
	if err := value.UnmarshalVT(data); err != nil {
		panic(fmt.Errorf("decode %T: %w", value, err))
	}
}

// readMessage returns the message under key, or nil if there is none. summarize is nil or summarizeMessage.
func readMessage(reader partition.Reader, key []byte, summarize partition.Summarizer) (message *wire.StoredMessage, isLoaded bool) {
	data, found, isLoaded := reader.TryGet(key, summarize)
	if found {
		message = &wire.StoredMessage{}
		decodeRecord(data, message)
	}
	return message, isLoaded
}

func writeCounter(primary *primaryState, batch *partition.Batch, kind keys.Kind, value uint64) {
	var key [32]byte
	var encoded [binary.MaxVarintLen64]byte
	batch.Put(keys.AppendPartitionPrefix(key[:0], primary.GetRange(), kind), binary.AppendUvarint(encoded[:0], value))
}

// maxCachedStateBytes bounds the state that an instance keeps in memory.
const maxCachedStateBytes = 256

// storedState is the content of a kindState record. data aliases the Reader's buffer or the instance's cache.
type storedState struct {
	stepCount, activationNumber uint64
	data                        []byte
}

// readState returns the zero value if the workflow has no state. tryReadState must have succeeded.
func (s *Service) readState(workflow *instance) storedState {
	if workflow.isStateCached {
		return workflow.cachedState
	}
	if !workflow.control.hasState {
		return storedState{}
	}
	data, _ := workflow.primary.Get(s.makeKey(workflow.primary, workflow.key, kindState))
	stepCount, countLength := binary.Uvarint(data)
	number, numberLength := binary.Uvarint(data[countLength:])
	return storedState{stepCount, number, data[countLength+numberLength:]}
}

func (s *Service) writeState(workflow *instance, batch *partition.Batch, state storedState) {
	var header [2 * binary.MaxVarintLen64]byte
	batch.Put(s.makeKey(workflow.primary, workflow.key, kindState),
		binary.AppendUvarint(binary.AppendUvarint(header[:0], state.stepCount), state.activationNumber), state.data)
	workflow.isStateCached = len(state.data) <= maxCachedStateBytes
	if workflow.isStateCached {
		state.data = append(workflow.cachedState.data[:0], state.data...)
		workflow.cachedState = state
	}
}

func (s *Service) deleteState(workflow *instance, batch *partition.Batch) {
	batch.Delete(s.makeKey(workflow.primary, workflow.key, kindState))
	workflow.isStateCached = false
}

// decodeControl takes a kindControl record, which is empty only if it is absent. It leaves hasState unset.
func decodeControl(data []byte) control {
	if len(data) == 0 {
		return initialControl
	}
	stored := &wire.WorkflowControl{}
	decodeRecord(data, stored)
	return control{
		status: stored.Status, resident: stored.Resident, inboxHead: stored.InboxHead, inboxTail: stored.InboxTail,
		timerCount: stored.TimerCount, wakeTime: id.Time(stored.WakeTime), runWakeTime: id.Time(stored.RunWakeTime),
		failureCount: stored.FailureCount, lastError: stored.LastError, runFailed: stored.RunFailed,
		failedCause: string(stored.FailedCause), mayBeResident: stored.MayBeResident,
		savedMessageFailureCount: stored.SavedMessageFailureCount, savedRunFailureCount: stored.SavedRunFailureCount,
		hasMessageLoss: stored.HasMessageLoss, hasRunLoss: stored.HasRunLoss,
		deadLetterState: deadLetterState{stored.InboxBase, stored.DeadLetterVersion, stored.DeadLetterCount},
	}
}

func (s *Service) readControl(workflow *instance) control {
	result := initialControl
	if data, found := workflow.primary.Get(s.makeKey(workflow.primary, workflow.key, kindControl)); found {
		result = decodeControl(data)
	}
	_, hasState, isLoaded := workflow.primary.TryGet(s.makeKey(workflow.primary, workflow.key, kindState), summarizeState)
	partition.AssertLoaded(isLoaded)
	result.hasState = hasState
	return result
}

// saveControl makes next the workflow's control record, and appends the changes to that record, the schedule and the
// listing. The caller must propose batch.
func (s *Service) saveControl(workflow *instance, batch *partition.Batch, next control) {
	previous := workflow.control
	primary := workflow.primary
	if next == previous {
		return
	}
	if next.inboxHead == next.inboxTail {
		next.inboxHead = 0
		next.inboxTail = 0
	}
	if next.deadLetterCount == 0 && next.inboxTail == 0 {
		next.deadLetterState = deadLetterState{}
	}
	// No batch both adds and removes inbox messages.
	workflow.removedMessageCount += previous.countMessages() - min(previous.countMessages(), next.countMessages())
	next.mayBeResident = next.mayBeResident && next.hasState && !next.resident && !next.hasEnded()
	switch needsWake := next.inboxTail != 0 || next.resident || next.mayBeResident || next.failureCount > 0; {
	case !needsWake || next.status != statusRunning:
		next.wakeTime = 0
	case next.wakeTime == 0:
		next.wakeTime = max(primary.GetAge(), 1)
	}
	if !next.resident || !next.hasFailures() {
		next.runWakeTime = 0
	}
	workflow.control = next
	replaceWakeEntries(workflow, batch, previous.getWakeTimes(), next.getWakeTimes())
	if previous.status == statusParked && next.status != statusParked {
		s.requestStuckScan(primary, StuckParked)
	}
	changesListing := next.getVisibleStatus() != previous.getVisibleStatus() || next.deadLetterCount > previous.deadLetterCount
	if !next.isStored() && previous.isStored() {
		batch.Delete(makeListingKey(primary, workflow.key))
	} else if next.isStored() && (!previous.isStored() || changesListing) {
		s.putListing(primary, batch, workflow.key, next)
	}
	s.writeControl(workflow, batch, previous)
}

// writeControl appends the change of the control record from previous to workflow.control.
func (s *Service) writeControl(workflow *instance, batch *partition.Batch, previous control) {
	next := workflow.control
	next.hasState = false
	previous.hasState = false
	if key := s.makeKey(workflow.primary, workflow.key, kindControl); !next.isStored() && previous.isStored() {
		batch.Delete(key)
	} else if next != previous {
		batch.Put(key, s.encodeRecord(&wire.WorkflowControl{
			Status: next.status, Resident: next.resident, InboxHead: next.inboxHead, InboxTail: next.inboxTail,
			TimerCount: next.timerCount, WakeTime: int64(next.wakeTime), RunWakeTime: int64(next.runWakeTime),
			FailureCount: next.failureCount, LastError: next.lastError, RunFailed: next.runFailed,
			FailedCause: []byte(next.failedCause), MayBeResident: next.mayBeResident,
			SavedMessageFailureCount: next.savedMessageFailureCount, SavedRunFailureCount: next.savedRunFailureCount,
			HasMessageLoss: next.hasMessageLoss, HasRunLoss: next.hasRunLoss,
			InboxBase: next.inboxBase, DeadLetterVersion: next.deadLetterVersion, DeadLetterCount: next.deadLetterCount,
		}))
	}
}

func replaceWakeEntries(workflow *instance, batch *partition.Batch, previousTimes, nextTimes [2]id.Time) {
	for _, wakeTime := range previousTimes {
		if wakeTime != 0 && !slices.Contains(nextTimes[:], wakeTime) {
			batch.Delete(makeWorkflowEntry(workflow, wakeTime, ""))
		}
	}
	for _, wakeTime := range nextTimes {
		if wakeTime != 0 && !slices.Contains(previousTimes[:], wakeTime) {
			batch.Put(makeWorkflowEntry(workflow, wakeTime, ""))
		}
	}
}
