package replica

import (
	"github.com/dilworth-freight/keelson/internal/base/cpucache"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// An entry has left the processor's cache by its commit, or is in that of another core. Reading a group of entries in one
// short loop overlaps their cache misses (journal/regressions-of-the-run-engine.md).
const (
	prefetchedEntryCount      = 16
	maxPrefetchedPayloadBytes = 1024
)

// entryGroup is the scratch space of a Host.
type entryGroup struct {
	batches [prefetchedEntryCount]partition.Batch
}

// prefetchEntries reads the cached entries from first to at most limit, and their rows. It returns the last index read.
func (r *replica) prefetchEntries(first, limit id.Index) (last id.Index) {
	last = min(first+prefetchedEntryCount-1, limit)
	group := &r.host.entryGroup
	batches := group.batches[:0]
	for index := first; index <= last; index++ {
		if batch := entrylog.GetBatch(r.log.GetCachedEntry(index)); batch != nil {
			cpucache.PrefetchBytes(batch, maxPrefetchedPayloadBytes)
			batches = append(batches, batch)
		}
	}
	r.host.config.Store.PrefetchRows(r.partition, batches)
	clear(batches)
	return last
}
