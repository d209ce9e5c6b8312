package store

import (
	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/cpucache"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// One call of PrefetchRows covers prefetchedRowBytes of at most maxPrefetchedRows records, and maxAppendedBytes for new ones.
const maxPrefetchedRows, prefetchedRowBytes, maxAppendedBytes = 64, 2 * cpucache.LineBytes, 1024

// PrefetchRows implements partition.Store. It loads the first slot of each key, and then the keys' records. The cache
// misses of each step overlap, whereas Apply would take them one after the other.
func (s *Shard) PrefetchRows(partitionID id.Partition, batches []partition.Batch) {
	p := s.partitions[partitionID]
	if p == nil || p.active == nil || p.active.usedSlotCount == 0 || len(batches) == 0 {
		return
	}
	table := p.active
	cpucache.PrefetchBytes(p.progress, len(p.progress))
	cpucache.PrefetchAppend(table.unordered, 1)
	cpucache.PrefetchAppend(table.sessions, 1)
	mask := uint64(len(table.slots) - 1)
	hashes := s.prefetchedHashes[:0]
	for _, rest := range batches {
		for len(rest) > 0 && len(hashes) < maxPrefetchedRows {
			var mutation partition.Mutation
			if mutation, rest = rest.SplitFirst(); !isSessionKey(mutation.Key) {
				hash := xxh3.Hash(mutation.Key)
				cpucache.PrefetchValue(&table.slots[makeTag(hash)&mask])
				p.PrefetchSlots(mutation.Key, hash)
				hashes = append(hashes, hash)
			}
		}
	}
	cpucache.PrefetchAppend(table.chunks[table.openChunk], min(len(batches[0]), maxAppendedBytes))
	for _, hash := range hashes {
		tag := makeTag(hash)
		for index := tag; table.slots[index&mask] != 0; index++ {
			if slot := table.slots[index&mask]; slot>>32 == tag {
				cpucache.PrefetchBytes(table.getChunkFrom(rowAddress(slot)), prefetchedRowBytes)
				break
			}
		}
		p.PrefetchRow(hash, prefetchedRowBytes)
	}
}
