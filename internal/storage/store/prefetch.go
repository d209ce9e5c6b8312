package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/dilworth-freight/keelson/internal/base/keys"
)

// maxPrefetchBytes limits what one prefetch reads, so that it is still in memory when the request needs it.
const maxPrefetchBytes = 1 << 20

// IsCached reports whether a Get of key probably needs no disk read.
func (s *Shard) IsCached(key []byte) bool { return s.cache.findRecord(key, false) != noAddress }

// IsRangeCached reports whether a Scan of the items in keyRange probably needs no disk read.
func (s *Shard) IsRangeCached(keyRange keys.Range) bool {
	return s.cache.findRecord(keys.FindItemPrefix(keyRange.Start), true) != noAddress
}

// PrefetchKey loads the blocks that a Get of key needs into Pebble's cache. It needs no shard's lock.
func (db *DB) PrefetchKey(key []byte) { db.readPebble(key, func([]byte) {}) }

// PrefetchRange is PrefetchKey for a Scan that visits up to keyCount keys.
func (db *DB) PrefetchRange(keyRange keys.Range, reverse bool, keyCount int) {
	iterator, err := db.pebble.NewIter(&pebble.IterOptions{LowerBound: keyRange.Start, UpperBound: keyRange.End})
	db.failOnError("prefetch", err)
	seek, step := iterator.First, iterator.Next
	if reverse {
		seek, step = iterator.Last, iterator.Prev
	}
	for isValid, byteCount := seek(), 0; isValid && keyCount > 1 && byteCount < maxPrefetchBytes; isValid = step() {
		value := iterator.LazyValue()
		keyCount, byteCount = keyCount-1, byteCount+value.Len()
	}
	db.failOnError("prefetch", iterator.Close())
}
