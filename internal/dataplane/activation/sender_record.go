package activation

import (
	"encoding/binary"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A sender's log can fork, and a recovery can return to an abandoned branch. Only the messages of one configuration
// number have a single order, so a receiver keeps a high-water mark for each number.
//
// A sender that has lost a suffix of its log runs its stored work again, and sends those messages under a higher number.
// The receiver recognizes them by a digest of their cause and payload.
//
// A kindSender record is the highest mark's senderSequence, which is all that releases up to 0.3.0 read and write. Then
// come a byte that is 1 unless isTruncated, and that mark's digests. Each further mark follows with its digests. A list
// of digests is a 1-byte count and 8 bytes for each. A restore overwrites everything from the first number on with zeros.

// Bounds on one kindSender record.
const maxSenderMarks, maxSenderDigests = 16, 64

// senderMark is the last message that has arrived under one configuration number.
type senderMark struct {
	senderSequence
	// digests belong to the latest messages of the number, oldest first.
	digests []uint64
}

// senderRecord is the content of a kindSender record. The zero value is a missing record.
type senderRecord struct {
	// marks is in descending order.
	marks []senderMark
	// isTruncated means that messages may have arrived under numbers below those of marks.
	isTruncated bool
}

// receiptStatus tells whether a message has arrived before.
type receiptStatus int

const (
	receiptNew receiptStatus = iota
	receiptDuplicate
	// receiptUnknown is the status of a message whose mark may have been dropped.
	receiptUnknown
)

// computeMessageDigest returns 0 for a message without a cause.
func (s *Service) computeMessageDigest(message *wire.StoredMessage) uint64 {
	if len(message.Cause) == 0 {
		return 0
	}
	sum := s.beginDigest("receipt").addBytes(message.Cause).addBytes(message.Payload).computeSum()
	return binary.BigEndian.Uint64(sum[:])
}

// findMarkIndex returns the index of the first mark that is not above number, or len(r.marks).
func (r *senderRecord) findMarkIndex(number id.ConfigurationNumber) (index int) {
	for index < len(r.marks) && r.marks[index].number > number {
		index++
	}
	return index
}

func (r *senderRecord) classifyMessage(sequence senderSequence, digest uint64) receiptStatus {
	for _, mark := range r.marks {
		if mark.number != sequence.number && slices.Contains(mark.digests, digest) {
			return receiptDuplicate
		}
	}
	switch index := r.findMarkIndex(sequence.number); {
	case len(r.marks) == 0 || sequence.isAfter(r.marks[0].senderSequence):
		return receiptNew
	case index < len(r.marks) && !sequence.isAfter(r.marks[index].senderSequence):
		return receiptDuplicate
	case index == len(r.marks) && r.isTruncated:
		return receiptUnknown
	default:
		return receiptNew
	}
}

// addMessage ignores a message that a mark covers, or may have covered before it was dropped. A digest of 0 is none.
func (r *senderRecord) addMessage(sequence senderSequence, digest uint64) {
	if sequence.number == 0 && len(r.marks) > 0 && sequence.isAfter(r.marks[0].senderSequence) {
		r.marks = nil // Without a number, the version orders the message after those of all numbers.
	}
	index := r.findMarkIndex(sequence.number)
	switch {
	case index < len(r.marks) && !sequence.isAfter(r.marks[index].senderSequence):
		return
	case index > 0 && index == len(r.marks) && r.isTruncated:
		return
	case index == len(r.marks) || r.marks[index].number != sequence.number:
		r.marks = slices.Insert(r.marks, index, senderMark{})
	}
	mark := &r.marks[index]
	mark.senderSequence = sequence
	if digest != 0 {
		mark.digests = append(mark.digests, digest)
	}
}

// encodeRecord omits the oldest marks and digests beyond the bounds. It returns nil for a missing record.
func (r *senderRecord) encodeRecord(clusterVersion id.ClusterVersion) (record []byte) {
	remainingCount := maxSenderDigests
	for index, mark := range r.marks[:min(len(r.marks), maxSenderMarks)] {
		record = append(record, mark.encodeRecord(clusterVersion)...)
		if clusterVersion < id.ClusterVersion2 {
			break
		}
		if index == 0 && (r.isTruncated || len(r.marks) > maxSenderMarks) {
			record = append(record, 0)
		} else if index == 0 {
			record = append(record, 1)
		}
		count := min(len(mark.digests), remainingCount)
		remainingCount -= count
		record = append(slices.Grow(record, 1+8*count), byte(count))
		for _, digest := range mark.digests[len(mark.digests)-count:] {
			record = binary.BigEndian.AppendUint64(record, digest)
		}
	}
	return record
}

func decodeSenderRecord(record []byte) senderRecord {
	if len(record) == 0 {
		return senderRecord{}
	}
	decoded := senderRecord{marks: []senderMark{{senderSequence: decodeSenderSequence(record)}}, isTruncated: true}
	if len(record) <= numberedSequenceBytes || decoded.marks[0].number == 0 {
		return decoded
	}
	decoded.isTruncated = record[numberedSequenceBytes] == 0
	for rest := record[numberedSequenceBytes+1:]; ; rest = rest[numberedSequenceBytes:] {
		digests := make([]uint64, rest[0], int(rest[0])+1)
		for index := range digests {
			digests[index] = binary.BigEndian.Uint64(rest[1+8*index:])
		}
		decoded.marks[len(decoded.marks)-1].digests = digests
		if rest = rest[1+8*len(digests):]; len(rest) == 0 {
			return decoded
		}
		decoded.marks = append(decoded.marks, senderMark{senderSequence: decodeSenderSequence(rest)})
	}
}
