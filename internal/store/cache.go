package store

import (
	"bytes"
	"encoding/binary"

	"github.com/google/btree"
	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/keys"
)

const (
	rowsPerSlab = 256
	// rowOverhead is the memory of a row apart from its data: the slab slot and the entries in both indexes.
	rowOverhead = 128
	treeDegree  = 16
	// maxEvictionSteps limits the rows that one call examines, and so its latency.
	maxEvictionSteps = 256
)

// rowIndex is the slot of a row in the slabs. Indexes instead of pointers keep the garbage collector out of the hash
// table and the tree.
type rowIndex uint32

// The first two slots hold the bounds of a range query, so they never identify a row.
const (
	noRow         rowIndex = 0
	startBoundRow rowIndex = 0
	endBoundRow   rowIndex = 1
	firstRow      rowIndex = 2
)

// row is the latest state of one key.
type row struct {
	// data is the key followed by the value. It is nil in a free slot.
	data []byte
	// jobSequence identifies the last commitJob that included the row. Until that job is complete, data is shared
	// with it and Pebble may have an older value.
	jobSequence uint64
	keyLength   uint32
	// next links the rows with the same hash, or the free slots.
	next                      rowIndex
	absent, dirty, referenced bool
}

func (r *row) getKey() []byte   { return r.data[:r.keyLength:r.keyLength] }
func (r *row) getValue() []byte { return r.data[r.keyLength:len(r.data):len(r.data)] }
func (r *row) getSize() int64   { return int64(cap(r.data)) + rowOverhead }

// treeItem orders a row. Its first 16 key bytes, the table and the hash, decide most comparisons.
type treeItem struct {
	high, low uint64
	index     rowIndex
}

func makeTreeItem(key []byte, index rowIndex) treeItem {
	var prefix [16]byte
	copy(prefix[:], key)
	return treeItem{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), index}
}

// rowCache indexes rows by hash and by order, and evicts with the CLOCK algorithm.
type rowCache struct {
	slabs     []*[rowsPerSlab]row
	slotCount rowIndex
	freeList  rowIndex
	clockHand rowIndex
	byHash    map[uint64]rowIndex
	byOrder   *btree.BTreeG[treeItem]
	size      int64
	// completedSequence is the sequence of the latest job that is known to be in Pebble.
	completedSequence uint64
}

func newRowCache() *rowCache {
	cache := &rowCache{slabs: []*[rowsPerSlab]row{{}}, slotCount: firstRow, clockHand: firstRow, byHash: map[uint64]rowIndex{}}
	cache.byOrder = btree.NewG(treeDegree, func(a, b treeItem) bool {
		if a.high != b.high {
			return a.high < b.high
		}
		if a.low != b.low {
			return a.low < b.low
		}
		return a.index != b.index && bytes.Compare(cache.getRow(a.index).getKey(), cache.getRow(b.index).getKey()) < 0
	})
	return cache
}

func (c *rowCache) getRow(index rowIndex) *row { return &c.slabs[index/rowsPerSlab][index%rowsPerSlab] }

// findRow returns noRow if key is not cached.
func (c *rowCache) findRow(key []byte) rowIndex {
	index := c.byHash[xxh3.Hash(key)]
	for index != noRow && !bytes.Equal(c.getRow(index).getKey(), key) {
		index = c.getRow(index).next
	}
	return index
}

// joinRowData returns a copy of key and value whose capacity is that of its allocation.
func joinRowData(key, value []byte) []byte {
	data := append([]byte{}, make([]byte, len(key)+len(value))...)
	copy(data[copy(data, key):], value)
	return data
}

// insertRow adds a key that is not cached.
func (c *rowCache) insertRow(key, value []byte, absent bool) rowIndex {
	index := c.freeList
	if index != noRow {
		c.freeList = c.getRow(index).next
	} else {
		index = c.slotCount
		if c.slotCount++; index%rowsPerSlab == 0 {
			c.slabs = append(c.slabs, new([rowsPerSlab]row))
		}
	}
	hash := xxh3.Hash(key)
	inserted := c.getRow(index)
	*inserted = row{data: joinRowData(key, value), keyLength: uint32(len(key)), next: c.byHash[hash], absent: absent}
	c.byHash[hash] = index
	c.byOrder.ReplaceOrInsert(makeTreeItem(key, index))
	c.size += inserted.getSize()
	return index
}

// updateRow replaces the value, in place if the allocation fits and no job reads it.
func (c *rowCache) updateRow(target *row, value []byte, absent bool) {
	target.absent, target.referenced = absent, true
	length := int(target.keyLength) + len(value)
	if target.jobSequence <= c.completedSequence && length <= cap(target.data) && length >= cap(target.data)/2 {
		target.data = append(target.data[:target.keyLength], value...)
		return
	}
	c.size -= target.getSize()
	target.data, target.jobSequence = joinRowData(target.getKey(), value), 0
	c.size += target.getSize()
}

func (c *rowCache) removeRow(index rowIndex) {
	removed := c.getRow(index)
	c.byOrder.Delete(makeTreeItem(removed.getKey(), index))
	hash := xxh3.Hash(removed.getKey())
	switch previous := c.byHash[hash]; {
	case previous != index:
		for c.getRow(previous).next != index {
			previous = c.getRow(previous).next
		}
		c.getRow(previous).next = removed.next
	case removed.next != noRow:
		c.byHash[hash] = removed.next
	default:
		delete(c.byHash, hash)
	}
	c.size -= removed.getSize()
	*removed = row{next: c.freeList}
	c.freeList = index
}

// evictRows removes rows whose state is in Pebble until the cache fits in budget.
func (c *rowCache) evictRows(budget int64) {
	for steps := 0; c.size > budget && steps < maxEvictionSteps; {
		if c.clockHand++; c.clockHand >= c.slotCount {
			c.clockHand = firstRow
		}
		candidate := c.getRow(c.clockHand)
		if candidate.data == nil || candidate.dirty || candidate.referenced || candidate.jobSequence > c.completedSequence {
			candidate.referenced = false
			steps++
			continue
		}
		c.removeRow(c.clockHand)
	}
}

// visitRange visits the rows in keyRange until visit returns false. visit must not add or remove rows.
func (c *rowCache) visitRange(keyRange keys.Range, reverse bool, visit func(rowIndex) bool) {
	*c.getRow(startBoundRow) = row{data: keyRange.Start, keyLength: uint32(len(keyRange.Start))}
	*c.getRow(endBoundRow) = row{data: keyRange.End, keyLength: uint32(len(keyRange.End))}
	start, end := makeTreeItem(keyRange.Start, startBoundRow), makeTreeItem(keyRange.End, endBoundRow)
	if !reverse {
		c.byOrder.AscendRange(start, end, func(item treeItem) bool { return visit(item.index) })
		return
	}
	c.byOrder.DescendLessOrEqual(end, func(item treeItem) bool {
		key := c.getRow(item.index).getKey()
		return bytes.Equal(key, keyRange.End) || bytes.Compare(key, keyRange.Start) >= 0 && visit(item.index)
	})
}
