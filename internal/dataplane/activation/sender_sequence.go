package activation

import (
	"cmp"
	"encoding/binary"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// The sizes of an encoded senderSequence without and with a configuration number.
const unnumberedSequenceBytes, numberedSequenceBytes = 12, 20

// senderSequence orders the messages from one workflow to another. The zero value precedes every message.
type senderSequence struct {
	// number is 0 at cluster version 1. A sender that has lost a suffix of its log uses versions again, but only under
	// a higher number, so its new messages are not taken for repetitions.
	number      id.ConfigurationNumber
	version     uint64
	effectIndex uint32
}

func (s senderSequence) isAfter(other senderSequence) bool {
	if s.number != 0 && other.number != 0 && s.number != other.number {
		return s.number > other.number
	}
	return cmp.Or(cmp.Compare(s.version, other.version), cmp.Compare(s.effectIndex, other.effectIndex)) > 0
}

func (s senderSequence) encodeRecord(clusterVersion id.ClusterVersion) []byte {
	record := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, s.version), s.effectIndex)
	if clusterVersion < id.ClusterVersion2 {
		return record
	}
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
