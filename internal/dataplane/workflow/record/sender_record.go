package record

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A sender's log can fork, and a recovery can return to an abandoned branch. Only the messages of one configuration
// number have a single order, so a receiver keeps a high-water mark for each number.
//
// A KindSender record starts with the highest mark, without a restored number. That is all that releases up to 0.3.0 read
// and write. Then come a byte that is completeMarks or truncatedMarks, and all marks, each followed by a byte that is 1
// if it is restored. A restore by release 0.3.0 overwrites everything from the first number on with zeros.

const MaxSenderMarks = 16

const completeMarks, truncatedMarks = 2, 3

const markBytes = numberedSequenceBytes + 1

// senderRecord is the content of a KindSender record. The zero value is a missing record.
type senderRecord struct {
	// marks holds the last message that has arrived under each configuration number, in descending order.
	marks []senderSequence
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

// findMarkIndex returns the index of the first mark whose term is not above that of sequence, or len(r.marks).
func (r *senderRecord) findMarkIndex(sequence senderSequence) (index int) {
	for index < len(r.marks) && r.marks[index].compareTerms(sequence) > 0 {
		index++
	}
	return index
}

// hasOtherTerm reports whether a message may have arrived from another term than that of sequence.
func (r *senderRecord) hasOtherTerm(sequence senderSequence) bool {
	return r.isTruncated || slices.ContainsFunc(r.marks, func(mark senderSequence) bool { return mark.compareTerms(sequence) != 0 })
}

func (r *senderRecord) classifyMessage(sequence senderSequence) receiptStatus {
	switch index := r.findMarkIndex(sequence); {
	case len(r.marks) == 0 || sequence.isAfter(r.marks[0]):
		return receiptNew
	case sequence.number == 0:
		return receiptDuplicate // Only its version orders it. A restore by release 0.3.0 clears the number.
	case index < len(r.marks) && r.marks[index].number == 0 && r.marks[index].getEpoch() > sequence.getEpoch():
		return receiptUnknown // The mark has lost its number, and may belong to an abandoned branch.
	case index < len(r.marks) && !sequence.isAfter(r.marks[index]):
		return receiptDuplicate
	case index == len(r.marks) && r.isTruncated:
		return receiptUnknown
	default:
		return receiptNew
	}
}

// mayBeRecovered reports whether request.Messages[index] may not have arrived although it is below the marks. Only a forced
// recovery revives a message that later ones have overtaken, and then none of those follows it in the outbox.
func (r *senderRecord) mayBeRecovered(request *wire.TransferRequest, index int) bool {
	sequence := makeSenderSequence(request.Messages[index])
	hasArrived := func(later *wire.StoredMessage) bool { return slices.Contains(r.marks, makeSenderSequence(later)) }
	return sequence.number != 0 && request.NextVersion>>partition.VersionIndexBits > sequence.getEpoch() &&
		!slices.ContainsFunc(request.Messages[index+1:], hasArrived)
}

// addMessage ignores a message that a mark covers, or may have covered before it was dropped.
func (r *senderRecord) addMessage(sequence senderSequence) {
	if sequence.number == 0 && len(r.marks) > 0 {
		if !sequence.isAfter(r.marks[0]) {
			return
		}
		r.marks = nil // Without a number, the version orders the message after those of all numbers.
	}
	switch index := r.findMarkIndex(sequence); {
	case index < len(r.marks) && !sequence.isAfter(r.marks[index]):
	case index > 0 && index == len(r.marks) && r.isTruncated:
	case index == len(r.marks) || r.marks[index].compareTerms(sequence) != 0:
		r.marks = slices.Insert(r.marks, index, sequence)
	default:
		r.marks[index] = sequence
	}
}

// encodeRecord omits the oldest marks beyond MaxSenderMarks. It returns nil for a missing record.
func (r *senderRecord) encodeRecord() []byte {
	if len(r.marks) == 0 {
		return nil
	}
	highest := r.marks[0]
	if highest.isRestored {
		highest.number = 0
	}
	record := highest.encodeRecord()
	if r.isTruncated || len(r.marks) > MaxSenderMarks {
		record = append(record, truncatedMarks)
	} else {
		record = append(record, completeMarks)
	}
	for _, mark := range r.marks[:min(len(r.marks), MaxSenderMarks)] {
		record = append(append(record, mark.encodeRecord()...), 0)
		if mark.isRestored {
			record[len(record)-1] = 1
		}
	}
	return record
}

// findEncodedMarks returns the marks of an encoded record, or nil if it has only the highest.
func findEncodedMarks(record []byte) []byte {
	if len(record) <= markBytes || len(record)%markBytes != 0 || record[numberedSequenceBytes] < completeMarks {
		return nil
	}
	return record[markBytes:]
}

func decodeSenderRecord(record []byte) (decoded senderRecord) {
	if len(record) == 0 {
		return senderRecord{}
	}
	for encoded := range slices.Chunk(findEncodedMarks(record), markBytes) {
		mark := decodeSenderSequence(encoded)
		mark.isRestored = encoded[numberedSequenceBytes] == 1
		decoded.marks = append(decoded.marks, mark)
	}
	if decoded.marks == nil {
		return senderRecord{marks: []senderSequence{decodeSenderSequence(record)}, isTruncated: true}
	}
	decoded.isTruncated = record[numberedSequenceBytes] == truncatedMarks || decoded.marks[0].number == 0
	return decoded
}

// restoreSenderRecord returns an encoded record in which all marks with a number are restored ones.
func restoreSenderRecord(record []byte) []byte {
	if len(record) < numberedSequenceBytes {
		return record
	}
	restored := decodeSenderRecord(record)
	for index, mark := range restored.marks {
		restored.marks[index].isRestored = mark.number != 0
	}
	slices.SortFunc(restored.marks, func(a, b senderSequence) int { return b.compareTerms(a) })
	return restored.encodeRecord()
}
