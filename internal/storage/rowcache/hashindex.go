package rowcache

import "github.com/dilworth-freight/keelson/internal/base/offheap"

const (
	// The index consists of 1<<tableBits tables, so that the growth of one is a short pause.
	tableBits    = 6
	minSlotCount = 8
	tagMask      = 1<<(64-addressBits) - 1
	// indexBytesPerRecord is the size of the slots for one record directly after a table has grown.
	indexBytesPerRecord = 24
)

// hashIndex maps hashes to addresses, with linear probing. A lookup costs one cache miss, where a Go map costs three.
type hashIndex [1 << tableBits]hashTable

type hashTable struct {
	// A slot is 0 or holds the low bits of a hash, its tag, above an address. The tag determines the first slot to probe.
	slots     []uint64
	usedCount int
}

func (x *hashIndex) getTable(hash uint64) *hashTable { return &x[hash>>(64-tableBits)] }

func (t *hashTable) getMask() uint64 { return uint64(len(t.slots) - 1) }

// findAddress returns the first address of hash that isMatch accepts, or noAddress.
func (x *hashIndex) findAddress(hash uint64, isMatch func(address) bool) address {
	t := x.getTable(hash)
	if t.usedCount == 0 {
		return noAddress
	}
	for mask, index := t.getMask(), hash&tagMask; t.slots[index&mask] != 0; index++ {
		slot := t.slots[index&mask]
		if candidate := address(slot & (1<<addressBits - 1)); slot>>addressBits == hash&tagMask && isMatch(candidate) {
			return candidate
		}
	}
	return noAddress
}

func (x *hashIndex) insertAddress(arena *offheap.Arena, hash uint64, inserted address) {
	t := x.getTable(hash)
	t.usedCount++
	if t.usedCount > len(t.slots)/4*3 {
		previous := t.slots
		t.slots = offheap.AllocateWords[uint64](arena, max(minSlotCount, 2*len(previous)))
		for _, slot := range previous {
			if slot != 0 {
				t.slots[t.findSlot(slot, 0)] = slot
			}
		}
		offheap.FreeWords(arena, previous)
	}
	slot := hash<<addressBits | uint64(inserted)
	t.slots[t.findSlot(slot, 0)] = slot
}

// findSlot returns the first index in the probe sequence of slot that holds expected.
func (t *hashTable) findSlot(slot, expected uint64) uint64 {
	index := slot >> addressBits & t.getMask()
	for t.slots[index] != expected {
		index = (index + 1) & t.getMask()
	}
	return index
}

// removeAddress removes an address that is in the index, and moves later slots back so that no probe ends early.
func (x *hashIndex) removeAddress(hash uint64, removed address) {
	t := x.getTable(hash)
	slot := hash<<addressBits | uint64(removed)
	mask := t.getMask()
	gap := t.findSlot(slot, slot)
	for index := (gap + 1) & mask; t.slots[index] != 0; index = (index + 1) & mask {
		if probeLength := (index - t.slots[index]>>addressBits) & mask; probeLength >= (index-gap)&mask {
			t.slots[gap] = t.slots[index]
			gap = index
		}
	}
	t.slots[gap] = 0
	t.usedCount--
}
