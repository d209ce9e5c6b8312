package store

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// maxPrefetchedRows bounds the work of one call of PrefetchRows.
const maxPrefetchedRows = 64

// PrefetchRows implements partition.Store. It reads the first slot of each key, and then the records of those slots.
// The cache misses within each loop overlap, whereas Apply would take them one after the other.
func (s *Shard) PrefetchRows(partitionID id.Partition, batches []partition.Batch) {
	table := s.getPartition(partitionID).active
	if table == nil || table.usedSlotCount == 0 {
		return
	}
	var tagBuffer, slots [maxPrefetchedRows]uint64
	tags := tagBuffer[:0]
	for _, rest := range batches {
		for len(rest) > 0 && len(tags) < maxPrefetchedRows {
			var mutation partition.Mutation
			if mutation, rest = rest.SplitFirst(); !isSessionKey(mutation.Key) {
				tags = append(tags, computeTag(mutation.Key))
			}
		}
	}
	for index, tag := range tags {
		slots[index] = table.slots[tag&uint64(len(table.slots)-1)]
	}
	var sum byte
	for index, tag := range tags {
		slot := slots[index]
		for next := tag + 1; slot != 0 && slot>>32 != tag; next++ {
			slot = table.slots[next&uint64(len(table.slots)-1)]
		}
		if slot != 0 {
			sum += partition.PrefetchBytes(table.getChunkFrom(rowAddress(slot)), 2)
		}
	}
	s.prefetchSum = sum
}
