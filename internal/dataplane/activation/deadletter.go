package activation

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A dead letter is an acknowledged message that no handler will receive. Only an operator or the table's retention
// deletes one.
//
// An inbox can hold 10 GB, which no log entry can copy. When a workflow ends, its inbox records and delayed messages
// therefore stay under their keys, and the control record moves the start of the live keys past them. A single message
// is copied to kindDeadLetter. The ID of a dead letter is its kind and its key suffix, in hexadecimal. The inbox's
// suffixes start again when the control record is deleted, so their IDs begin with the message's time.

const deadLetterTimeSeparator = "-"

func formatDeadLetterTime(message *wire.StoredMessage) string {
	return strconv.FormatUint(uint64(message.Time), 16) + deadLetterTimeSeparator
}

// splitDeadLetterID returns an empty timePrefix for an ID without a time.
func splitDeadLetterID(letterID string) (timePrefix, encodedKey string) {
	end := strings.Index(letterID, deadLetterTimeSeparator) + 1
	return letterID[:end], letterID[end:]
}

// maxDescribedInputBytes is the size of the inputs after which a description lists no more dead letters.
const maxDescribedInputBytes = 1 << 20

// deadLetterState is the part of a control record that outlives the workflow. wire.WorkflowControl describes it.
type deadLetterState struct{ inboxBase, deadLetterVersion, deadLetterCount uint64 }

// getFirstTimerName returns the lowest name of a live timer or delayed message.
func (d *deadLetterState) getFirstTimerName() string {
	if d.deadLetterVersion == 0 {
		return ""
	}
	return makeDelayedMessageName(d.deadLetterVersion, 0)
}

// storeDeadLetter stores a copy of message. index is unique in batch.
func (s *Service) storeDeadLetter(workflow *instance, batch *partition.Batch, next *control, message *wire.StoredMessage, index int) {
	s.stats.DiscardedMessages++
	key := binary.BigEndian.AppendUint64(s.makeKey(workflow.primary, workflow.key, kindDeadLetter), workflow.primary.GetNextVersion())
	batch.Put(binary.BigEndian.AppendUint32(key, uint32(index)), s.encodeRecord(message))
	next.deadLetterCount++
}

// abandonMessages removes the timers, and turns the inbox and the delayed messages, except consumedTimer, into dead
// letters. batch must not have changed any timer, and tryReadTimers must have succeeded.
func (s *Service) abandonMessages(workflow *instance, batch *partition.Batch, next *control, consumedTimer string) {
	messageCount := next.inboxTail - next.inboxHead
	timers, isLoaded := s.listTimers(workflow)
	partition.AssertLoaded(isLoaded)
	for _, timer := range timers {
		if timer.name == consumedTimer || !isDelayedMessage(timer.name) {
			s.removeTimer(workflow, batch, next, timer)
			continue
		}
		batch.Delete(makeWorkflowEntry(workflow, timer.time, timer.name))
		decrementCount(&next.timerCount)
		next.deadLetterVersion = workflow.primary.GetNextVersion()
		messageCount++
	}
	next.inboxBase += next.inboxTail
	next.inboxHead = 0
	next.inboxTail = 0
	next.deadLetterCount += messageCount
	s.stats.DiscardedMessages += messageCount
}

// deadLetterRange is the key range of a workflow's dead letters of one kind.
type deadLetterRange struct {
	keys.Range
	kind keys.Kind
	// prefix precedes the suffix of each key.
	prefix []byte
}

// listDeadLetterRanges returns the ranges in the order of their IDs.
func (s *Service) listDeadLetterRanges(workflow *instance) []deadLetterRange {
	makeRange := func(kind keys.Kind, endSuffix []byte) deadLetterRange {
		prefix := slices.Clone(s.makeKey(workflow.primary, workflow.key, kind))
		return deadLetterRange{keys.Range{Start: prefix, End: slices.Concat(prefix, endSuffix)}, kind, prefix}
	}
	return []deadLetterRange{
		makeRange(kindInbox, binary.BigEndian.AppendUint64(nil, workflow.control.inboxBase)),
		makeRange(kindTimer, []byte(workflow.control.getFirstTimerName())),
		makeRange(kindDeadLetter, []byte{0xff}),
	}
}

func decodeDeadLetterID(letterID string) (kind keys.Kind, suffix []byte, err error) {
	const maxIDBytes = 64
	_, encodedKey := splitDeadLetterID(letterID)
	decoded, err := hex.DecodeString(encodedKey)
	if err != nil || len(decoded) == 0 || len(letterID) > hex.EncodedLen(maxIDBytes) {
		return 0, nil, fmt.Errorf("dead letter ID %.64q did not come from a description", letterID)
	}
	return keys.Kind(decoded[0]), decoded[1:], nil
}

// listRemainingRanges returns the non-empty ranges that follow the dead letter afterID, which may be empty.
func (s *Service) listRemainingRanges(workflow *instance, afterID string) []deadLetterRange {
	if workflow.control.deadLetterCount == 0 {
		return nil
	}
	afterKind, afterSuffix, _ := decodeDeadLetterID(afterID)
	var remaining []deadLetterRange
	for _, candidate := range s.listDeadLetterRanges(workflow) {
		if candidate.kind == afterKind {
			candidate.Start = slices.Concat(candidate.prefix, afterSuffix, []byte{0})
		}
		if candidate.kind >= afterKind && bytes.Compare(candidate.Start, candidate.End) < 0 {
			remaining = append(remaining, candidate)
		}
	}
	return remaining
}

// listDeadLetters returns one page of the dead letters after afterID.
func (s *Service) listDeadLetters(workflow *instance, afterID string) (letters []*keelsonv1.DeadLetter, isLoaded bool) {
	inputBytes := 0
	hasRoom := func() bool { return len(letters) < maxDescribedEntries && inputBytes < maxDescribedInputBytes }
	for _, remaining := range s.listRemainingRanges(workflow, afterID) {
		if !hasRoom() {
			break
		}
		query := partition.Query{Range: remaining.Range, RowLimit: maxDescribedEntries, ByteLimit: maxDescribedInputBytes}
		isLoaded = workflow.primary.TryScan(query, func(key, value []byte) bool {
			message := &wire.StoredMessage{}
			decodeRecord(value, message)
			letterID := hex.EncodeToString(append([]byte{byte(remaining.kind)}, key[len(remaining.prefix):]...))
			if remaining.kind == kindInbox {
				letterID = formatDeadLetterTime(message) + letterID
			}
			letters = append(letters, &keelsonv1.DeadLetter{
				Id: letterID, Method: message.Method, Input: message.Payload, Time: timestamppb.New(time.UnixMicro(message.Time)),
			})
			inputBytes += len(message.Payload)
			return hasRoom()
		})
		if !isLoaded {
			return nil, false
		}
	}
	return letters, true
}

func validateDeadLetterIDs(letterIDs []string) error {
	if len(letterIDs) == 0 || len(letterIDs) > maxDescribedEntries {
		return fmt.Errorf("the request has %d dead letter IDs; it must have between 1 and %d", len(letterIDs), maxDescribedEntries)
	}
	for _, letterID := range letterIDs {
		if _, _, err := decodeDeadLetterID(letterID); err != nil {
			return err
		}
	}
	return nil
}

// makeDeadLetterKey returns nil if letterID, which is valid, is outside the workflow's dead letter ranges.
func (s *Service) makeDeadLetterKey(workflow *instance, letterID string) []byte {
	kind, suffix, _ := decodeDeadLetterID(letterID)
	for _, candidate := range s.listDeadLetterRanges(workflow) {
		if key := slices.Concat(candidate.prefix, suffix); candidate.kind == kind && bytes.Compare(key, candidate.End) < 0 {
			return key
		}
	}
	return nil
}

// deleteDeadLetters deletes all of letterIDs, which are valid, or none.
func (s *Service) deleteDeadLetters(workflow *instance, batch *partition.Batch, letterIDs []string) error {
	var letterKeys [][]byte
	var unknownIDs []string
	areLoaded := true
	for _, letterID := range letterIDs {
		key := s.makeDeadLetterKey(workflow, letterID)
		exists := false
		isLoaded := true
		if key != nil {
			var message *wire.StoredMessage
			message, isLoaded = readMessage(workflow.primary, key, summarizeMessage)
			timePrefix, _ := splitDeadLetterID(letterID)
			exists = message != nil && (timePrefix == "" || timePrefix == formatDeadLetterTime(message))
		}
		if !exists {
			unknownIDs = append(unknownIDs, letterID)
		}
		areLoaded = areLoaded && isLoaded
		letterKeys = append(letterKeys, key)
	}
	listing, isListed, hasListing := workflow.primary.TryGet(makeListingKey(workflow.primary, workflow.key), nil)
	if !areLoaded || !hasListing {
		return errNotLoaded
	}
	if len(unknownIDs) > 0 {
		return fmt.Errorf("workflow %q has no dead letter with ID %q", workflow.key.workflowID, unknownIDs[0])
	}
	slices.SortFunc(letterKeys, bytes.Compare)
	next := workflow.control
	for _, key := range slices.CompactFunc(letterKeys, bytes.Equal) {
		batch.Delete(key)
		decrementCount(&next.deadLetterCount)
	}
	s.saveControl(workflow, batch, next)
	if isListed && next.deadLetterCount == 0 && workflow.control.isStored() {
		// The end time stays, so the retention does not start again.
		s.putListingValue(workflow.primary, batch, workflow.key, listingValue{status: next.status, endTime: decodeListingValue(listing).endTime})
	}
	return nil
}
