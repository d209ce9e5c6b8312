package store

import (
	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// One call of PrefetchRows reads prefetchedLineCount cache lines of at most maxPrefetchedRows records.
const maxPrefetchedRows, prefetchedLineCount = 64, 2

// PrefetchRows implements partition.Store. It reads the first slot of each key, and then the keys' records. The cache
// misses within each loop overlap, whereas Apply would take them one after the other.
func (s *Shard) PrefetchRows(partitionID id.Partition, batches []partition.Batch) {
	p := s.partitions[partitionID]
	if p == nil || p.active == nil || p.active.usedSlotCount == 0 {
		return
	}
	hashes := make([]uint64, 0, maxPrefetchedRows)
	for _, rest := range batches {
		for len(rest) > 0 && len(hashes) < maxPrefetchedRows {
			var mutation partition.Mutation
			if mutation, rest = rest.SplitFirst(); !isSessionKey(mutation.Key) {
				hashes = append(hashes, xxh3.Hash(mutation.Key))
			}
		}
	}
	s.prefetchSum = p.active.prefetchRows(hashes) + p.PrefetchRows(hashes, prefetchedLineCount)
}

// prefetchRows requires a memtable that has slots.
func (m *memtable) prefetchRows(hashes []uint64) (sum byte) {
	mask := uint64(len(m.slots) - 1)
	for _, hash := range hashes {
		sum += byte(m.slots[makeTag(hash)&mask])
	}
	for _, hash := range hashes {
		tag := makeTag(hash)
		for index := tag; m.slots[index&mask] != 0; index++ {
			if slot := m.slots[index&mask]; slot>>32 == tag {
				sum += partition.PrefetchBytes(m.getChunkFrom(rowAddress(slot)), prefetchedLineCount)
				break
			}
		}
	}
	return sum
}
