package rowcache

import (
	"math/bits"

	"github.com/zeebo/xxh3"
)

// missTable is a direct-mapped table of the hashes of keys that have missed.
type missTable []uint16

// recordMiss reports whether key is among about the last missCount keys of earlier calls.
func (t *missTable) recordMiss(key []byte, missCount int64) (isRecent bool) {
	// The budget varies with the write buffers, and a new table forgets all keys.
	if slotCount := int64(len(*t)); slotCount <= missCount/2 || slotCount > 4*missCount+1 {
		*t = make(missTable, 1<<bits.Len64(uint64(missCount)))
	}
	hash := xxh3.Hash(key)
	slot, tag := &(*t)[hash&uint64(len(*t)-1)], uint16(hash>>48)|1
	isRecent, *slot = *slot == tag, tag
	return isRecent
}
