package record

import (
	"encoding/binary"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// CountExcess explains a count of effects that exceeds the sum of the partition's outboxes. Unless it is ExcessUnexplained,
// it follows the count in the KindEffectCount record. Releases up to 0.4.0 ignore it.
type CountExcess byte

// The explanations.
const (
	// ExcessUnexplained may be effects that are in no outbox.
	ExcessUnexplained CountExcess = iota
	// ExcessOfSplit is the effects of the partition's sibling.
	ExcessOfSplit
	// ExcessOfDiscard is ExcessUnexplained, and stays so in the partition's children.
	ExcessOfDiscard
)

func decodeEffectCount(stored []byte) (count uint64, excess CountExcess) {
	count, length := binary.Uvarint(stored)
	if length > 0 && length < len(stored) {
		excess = CountExcess(stored[length])
	}
	return count, excess
}

func appendEffectCount(stored []byte, count uint64, excess CountExcess) []byte {
	if stored = binary.AppendUvarint(stored, count); excess != ExcessUnexplained && count > 0 {
		return append(stored, byte(excess))
	}
	return stored
}

// MakeChildEffectCount returns the KindEffectCount record of both children of a partition that has stored.
func MakeChildEffectCount(stored []byte) []byte {
	count, excess := decodeEffectCount(stored)
	return appendEffectCount(nil, count, max(excess, ExcessOfSplit))
}

// SaveEffectCount appends Counters.EffectCount and Counters.EffectExcess to batch.
func (p *Partition) SaveEffectCount(batch *partition.Batch) {
	var key [32]byte
	var encoded [binary.MaxVarintLen64 + 1]byte
	if p.Counters.EffectCount == 0 {
		p.Counters.EffectExcess = ExcessUnexplained
	}
	batch.Put(keys.AppendPartitionPrefix(key[:0], p.GetOwnArea(), KindEffectCount),
		appendEffectCount(encoded[:0], p.Counters.EffectCount, p.Counters.EffectExcess))
}
