package record

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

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
// is copied to KindDeadLetter. The ID of a dead letter is its kind and its key suffix, in hexadecimal. The inbox's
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

// MaxDescribedInputBytes is the size of the inputs after which a description lists no more dead letters.
const MaxDescribedInputBytes = 1 << 20

// DeadLetterState is the part of a control record that outlives the workflow. wire.WorkflowControl describes it.
type DeadLetterState struct{ InboxBase, DeadLetterVersion, DeadLetterCount uint64 }

// GetFirstTimerName returns the lowest name of a live timer or delayed message.
func (d *DeadLetterState) GetFirstTimerName() string {
	if d.DeadLetterVersion == 0 {
		return ""
	}
	return MakeDelayedMessageName(d.DeadLetterVersion, 0)
}

// MaxDescribedEntries bounds each list in a description, and the dead letters of one deletion.
const MaxDescribedEntries = 100

// StoreDeadLetter stores a copy of message. index is unique in batch.
func (w *Workflow) StoreDeadLetter(batch *partition.Batch, next *Control, message *wire.StoredMessage, index int) {
	key := binary.BigEndian.AppendUint64(w.MakeKey(KindDeadLetter), w.Partition.GetNextVersion())
	batch.Put(binary.BigEndian.AppendUint32(key, uint32(index)), w.Partition.EncodeRecord(message))
	next.DeadLetterCount++
}

// AbandonMessages removes the timers, and turns the inbox and the delayed messages, except consumedTimer, into dead
// letters. TryReadTimers must have succeeded, and batch must not have changed any timer.
func (w *Workflow) AbandonMessages(batch *partition.Batch, next *Control, consumedTimer string) (messageCount uint64) {
	messageCount = next.CountMessages()
	timers, isLoaded := w.ListTimers()
	partition.AssertLoaded(isLoaded)
	for _, timer := range timers {
		if timer.Name == consumedTimer || !IsDelayedMessage(timer.Name) {
			w.RemoveTimer(batch, next, timer)
			continue
		}
		batch.Delete(w.MakeEntry(timer.Time, timer.Name))
		next.subtractTimer(timer.Name)
		next.DeadLetterVersion = w.Partition.GetNextVersion()
		messageCount++
	}
	next.InboxBase += next.InboxTail
	next.InboxHead, next.InboxTail = 0, 0
	next.DeadLetterCount += messageCount
	return messageCount
}

// deadLetterRange is the key range of a workflow's dead letters of one kind.
type deadLetterRange struct {
	keys.Range
	kind keys.Kind
	// prefix precedes the suffix of each key.
	prefix []byte
}

// listDeadLetterRanges returns the ranges in the order of their IDs.
func (w *Workflow) listDeadLetterRanges() []deadLetterRange {
	makeRange := func(kind keys.Kind, endSuffix []byte) deadLetterRange {
		prefix := slices.Clone(w.MakeKey(kind))
		return deadLetterRange{keys.Range{Start: prefix, End: slices.Concat(prefix, endSuffix)}, kind, prefix}
	}
	return []deadLetterRange{
		makeRange(KindInbox, binary.BigEndian.AppendUint64(nil, w.Control.InboxBase)),
		makeRange(KindTimer, []byte(w.Control.GetFirstTimerName())),
		makeRange(KindDeadLetter, []byte{0xff}),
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
func (w *Workflow) listRemainingRanges(afterID string) []deadLetterRange {
	if w.Control.DeadLetterCount == 0 {
		return nil
	}
	afterKind, afterSuffix, _ := decodeDeadLetterID(afterID)
	var remaining []deadLetterRange
	for _, candidate := range w.listDeadLetterRanges() {
		if candidate.kind == afterKind {
			candidate.Start = slices.Concat(candidate.prefix, afterSuffix, []byte{0})
		}
		if candidate.kind >= afterKind && bytes.Compare(candidate.Start, candidate.End) < 0 {
			remaining = append(remaining, candidate)
		}
	}
	return remaining
}

// ListDeadLetters returns one page of the dead letters after afterID.
func (w *Workflow) ListDeadLetters(afterID string) (letters []*keelsonv1.DeadLetter, isLoaded bool) {
	inputBytes := 0
	hasRoom := func() bool { return len(letters) < MaxDescribedEntries && inputBytes < MaxDescribedInputBytes }
	for _, remaining := range w.listRemainingRanges(afterID) {
		if !hasRoom() {
			break
		}
		query := partition.Query{Range: remaining.Range, RowLimit: MaxDescribedEntries, ByteLimit: MaxDescribedInputBytes}
		isLoaded = w.Partition.TryScan(query, func(key, value []byte) bool {
			message := &wire.StoredMessage{}
			DecodeRecord(value, message)
			letterID := hex.EncodeToString(append([]byte{byte(remaining.kind)}, key[len(remaining.prefix):]...))
			if remaining.kind == KindInbox {
				letterID = formatDeadLetterTime(message) + letterID
			}
			letters = append(letters, &keelsonv1.DeadLetter{
				Id: letterID, Method: message.Method, Input: message.Payload, Reply: message.Reply,
				Time: DescribeTime(message),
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

// ValidateDeadLetterIDs checks the number and the form of letterIDs.
func ValidateDeadLetterIDs(letterIDs []string) error {
	if len(letterIDs) == 0 || len(letterIDs) > MaxDescribedEntries {
		return fmt.Errorf("the request has %d dead letter IDs; it must have between 1 and %d", len(letterIDs),
			MaxDescribedEntries)
	}
	for _, letterID := range letterIDs {
		if _, _, err := decodeDeadLetterID(letterID); err != nil {
			return err
		}
	}
	return nil
}

// makeDeadLetterKey returns nil if letterID, which is valid, is outside the workflow's dead letter ranges.
func (w *Workflow) makeDeadLetterKey(letterID string) []byte {
	kind, suffix, _ := decodeDeadLetterID(letterID)
	for _, candidate := range w.listDeadLetterRanges() {
		if key := slices.Concat(candidate.prefix, suffix); candidate.kind == kind && bytes.Compare(key, candidate.End) < 0 {
			return key
		}
	}
	return nil
}

// DeleteDeadLetters deletes all of letterIDs, which are valid, or none.
func (w *Workflow) DeleteDeadLetters(batch *partition.Batch, letterIDs []string) error {
	var letterKeys [][]byte
	var unknownIDs []string
	areLoaded := true
	for _, letterID := range letterIDs {
		key := w.makeDeadLetterKey(letterID)
		exists := false
		isLoaded := true
		if key != nil {
			var message *wire.StoredMessage
			message, isLoaded = w.Partition.ReadMessage(key, SummarizeMessage)
			timePrefix, _ := splitDeadLetterID(letterID)
			exists = message != nil && (timePrefix == "" || timePrefix == formatDeadLetterTime(message))
		}
		if !exists {
			unknownIDs = append(unknownIDs, letterID)
		}
		areLoaded = areLoaded && isLoaded
		letterKeys = append(letterKeys, key)
	}
	listing, isListed, hasListing := w.Partition.TryGet(w.Partition.MakeListingKey(w.Key), nil)
	if !areLoaded || !hasListing {
		return ErrNotLoaded
	}
	if len(unknownIDs) > 0 {
		return fmt.Errorf("workflow %q has no dead letter with ID %q", w.Key.ID, unknownIDs[0])
	}
	slices.SortFunc(letterKeys, bytes.Compare)
	next := w.Control
	for _, key := range slices.CompactFunc(letterKeys, bytes.Equal) {
		batch.Delete(key)
		DecrementCount(&next.DeadLetterCount)
	}
	w.SaveControl(batch, next)
	if isListed && next.DeadLetterCount == 0 && w.Control.IsStored() {
		// The end time stays, so the retention does not start again.
		w.PutListingValue(batch, ListingValue{Status: next.Status, EndTime: DecodeListingValue(listing).EndTime})
	}
	return nil
}

// ListDeadLetterKeys returns the keys of the first maxCount dead letters.
func (w *Workflow) ListDeadLetterKeys(maxCount int) (letterKeys [][]byte, isLoaded bool) {
	isLoaded = true
	for _, remaining := range w.listRemainingRanges("") {
		if len(letterKeys) == maxCount {
			break
		}
		query := partition.Query{Range: remaining.Range, RowLimit: maxCount, Summarize: SummarizeMessage}
		isLoaded = w.Partition.TryScan(query, func(key, _ []byte) bool {
			letterKeys = append(letterKeys, bytes.Clone(key))
			return len(letterKeys) < maxCount
		}) && isLoaded
	}
	return letterKeys, isLoaded
}
