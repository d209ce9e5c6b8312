package record

import (
	"cmp"
	"encoding/binary"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The sizes of an encoded senderSequence without and with a configuration number.
const unnumberedSequenceBytes, numberedSequenceBytes = 12, 20

// senderSequence orders the messages from one workflow to another. The zero value precedes every message.
type senderSequence struct {
	// number is 0 in format 1. A sender that has lost a suffix of its log uses versions again, but only under
	// a higher number, so its new messages are not taken for repetitions.
	number      id.ConfigurationNumber
	version     uint64
	effectIndex uint32
	// isRestored means that number is not 0, and belongs to a table from which this one was restored.
	isRestored bool
}

func makeSenderSequence(message *wire.StoredMessage) senderSequence {
	number := id.ConfigurationNumber(cmp.Or(message.RestoredNumber, message.ConfigurationNumber))
	return senderSequence{
		number: number, version: message.Version, effectIndex: message.EffectIndex, isRestored: message.RestoredNumber != 0,
	}
}

// getEpoch rises with each forced recovery and each restore.
func (s senderSequence) getEpoch() uint64 { return s.version >> partition.VersionIndexBits }

// compareTerms returns 0 if one primary has sent both messages, or neither has a number. The numbers of two tables have no
// order, so the epoch separates those of earlier tables.
func (s senderSequence) compareTerms(other senderSequence) int {
	switch {
	case s.isRestored && other.isRestored:
		return cmp.Or(cmp.Compare(s.getEpoch(), other.getEpoch()), cmp.Compare(s.number, other.number))
	case s.isRestored && other.number != 0:
		return -1
	case other.isRestored && s.number != 0:
		return 1
	default:
		return cmp.Compare(s.number, other.number)
	}
}

func (s senderSequence) isAfter(other senderSequence) bool {
	if order := s.compareTerms(other); s.number != 0 && other.number != 0 && order != 0 {
		return order > 0
	}
	return cmp.Or(cmp.Compare(s.version, other.version), cmp.Compare(s.effectIndex, other.effectIndex)) > 0
}

func (s senderSequence) encodeRecord() []byte {
	record := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, s.version), s.effectIndex)
	return binary.BigEndian.AppendUint64(record, uint64(s.number))
}

// decodeSenderSequence returns the zero value for a missing record.
func decodeSenderSequence(record []byte) (s senderSequence) {
	if len(record) >= unnumberedSequenceBytes {
		s.version = binary.BigEndian.Uint64(record)
		s.effectIndex = binary.BigEndian.Uint32(record[8:])
	}
	if len(record) > unnumberedSequenceBytes {
		s.number = id.ConfigurationNumber(binary.BigEndian.Uint64(record[unnumberedSequenceBytes:]))
	}
	return s
}
