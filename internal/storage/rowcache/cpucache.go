package rowcache

import (
	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/cpucache"
	"github.com/dilworth-freight/keelson/internal/base/keys"
)

// PrefetchSlots prepares the processor's cache for UpdateRow of key, which has the given xxh3 hash.
func (p *Partition) PrefetchSlots(key []byte, hash uint64) {
	if p.hasRows {
		p.cache.records.index.prefetchSlot(hash)
	}
	if !p.hasRanges {
		return
	}
	if prefix := keys.FindItemPrefix(key); prefix != nil {
		p.cache.records.index.prefetchSlot(xxh3.Hash(prefix))
	}
}

func (x *hashIndex) prefetchSlot(hash uint64) {
	if table := x.getTable(hash); table.usedCount > 0 {
		cpucache.PrefetchValue(&table.slots[hash&tagMask&table.getMask()])
	}
}

// PrefetchRow follows PrefetchSlots, and prepares the first byteCount bytes of the row.
func (p *Partition) PrefetchRow(hash uint64, byteCount int) {
	if !p.hasRows {
		return
	}
	records := &p.cache.records
	if at := records.index.findAddress(hash, func(address) bool { return true }); at != noAddress {
		cpucache.PrefetchBytes(records.getSegmentFrom(at), byteCount)
	}
}
