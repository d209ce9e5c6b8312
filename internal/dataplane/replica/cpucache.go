package replica

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// An entry has left the processor's cache by its commit, or is in that of another core. Reading a group of entries in one
// short loop overlaps their cache misses (journal/regressions-of-the-run-engine.md).
const (
	prefetchedEntryCount = 16
	// prefetchedLineCount applies to each payload.
	prefetchedLineCount = 3
)

// entryGroup is the scratch space of a Host.
type entryGroup struct {
	batches [prefetchedEntryCount]partition.Batch
	// sum keeps the compiler from removing the reads.
	sum byte
}

// prefetchEntries reads the cached entries from first to at most limit, and their rows. It returns the last index read.
func (r *replica) prefetchEntries(first, limit id.Index) (last id.Index) {
	if last = min(first+prefetchedEntryCount-1, limit); last == first {
		return last
	}
	group := &r.host.entryGroup
	batches := group.batches[:0]
	for index := first; index <= last; index++ {
		if entry := r.log.getCachedEntry(index); entry.Kind == wire.EntryKind_ENTRY_KIND_WRITE {
			batches = append(batches, entry.Payload)
		}
	}
	for _, batch := range batches {
		group.sum += partition.PrefetchBytes(batch, prefetchedLineCount)
	}
	r.host.config.Store.PrefetchRows(r.partition, batches)
	clear(batches)
	return last
}

// prefetchFreeEntries writes to released entries, which takes their cache lines from the core that released them.
func prefetchFreeEntries(entries []*wire.Entry) {
	for _, entry := range entries {
		entry.Number, entry.Kind = 0, 0
	}
	for _, entry := range entries {
		if payload := entry.Payload; len(payload) > 0 {
			payload[0], payload[len(payload)/2], payload[len(payload)-1] = 0, 0, 0
		}
	}
}
