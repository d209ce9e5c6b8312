package replica

import (
	"github.com/dilworth-freight/keelson/internal/base/cpucache"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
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

// PrefetchReplicas prepares the processor's cache for HandleMessage of messages, one level of pointers at a time.
func (h *Host) PrefetchReplicas(messages []*wire.PeerMessage) {
	var replicas [prefetchedEntryCount]*replica
	messages = messages[:min(len(messages), len(replicas))]
	for index, message := range messages {
		r := h.replicas[id.Partition(message.Partition)]
		if replicas[index] = r; r == nil {
			continue
		}
		cpucache.PrefetchValue(&r.id)
		cpucache.PrefetchValue(&r.restart)
		cpucache.PrefetchValue(&r.role)
		if message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND || message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND_ACCEPTED {
			cpucache.PrefetchValue(&r.log)
			cpucache.PrefetchValue(&r.commit)
			cpucache.PrefetchValue(&r.secondary)
			cpucache.PrefetchValue(&r.deadline)
		}
	}
	for _, r := range replicas[:len(messages)] {
		if r != nil && r.primary != nil {
			cpucache.PrefetchValue(&r.primary.members)
			cpucache.PrefetchValue(&r.primary.confirmation)
		}
	}
	for _, r := range replicas[:len(messages)] {
		if r != nil && r.primary != nil {
			if followers := r.primary.members.followers; len(followers) > 0 {
				cpucache.PrefetchValue(&followers[0])
			}
			if reads := r.primary.confirmation.reads; len(reads) > 0 {
				cpucache.PrefetchValue(&reads[0])
			}
		}
	}
	for _, r := range replicas[:len(messages)] {
		if r != nil && r.primary != nil {
			for _, f := range r.primary.members.followers {
				cpucache.PrefetchValue(&f.Address)
				cpucache.PrefetchValue(&f.confirmedRound)
			}
		}
	}
}
