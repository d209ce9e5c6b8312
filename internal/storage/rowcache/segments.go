package rowcache

import (
	"bytes"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/base/offheap"
)

const (
	addressBits, offsetBits = 40, 15
	maxSegmentSize          = recordAlignment << offsetBits
	// minSegmentCount is the number of segments into which a small budget is divided.
	minSegmentCount = 64
	// probationQueue is evicted first while it has more than the cache's size over probationDivisor.
	probationDivisor = 16
	// An eviction keeps a row for one read, and a range, which has the size of tens of rows, for rangeReadCount.
	rangeReadCount = 8
	// A hit saves one disk read whatever the row's size, so from largeRowBytes on it takes a further read for each bytesPerRead.
	largeRowBytes, bytesPerRead = 1 << 10, 512
	// A large row whose key has missed recently starts in probationQueue too, with recentMissReadCount reads.
	recentMissReadCount = 2
)

// address locates a record: the index of its segment, above its offset in units of recordAlignment.
type address uint64

// No record is in segment 0, so its addresses are free for other uses.
const noAddress address = 0

// A key that has not missed recently starts in probationQueue, so the many keys that are read once pass through a small part of
// the memory. This is S3-FIFO (Yang et al., 2023).
const (
	probationQueue = iota
	protectedQueue
	queueCount
)

// segmentQueue holds the indexes of segments, oldest first. Records are appended to openIndex, unless it is 0.
type segmentQueue struct {
	indexes   []int
	openIndex int
	size      int64
}

// recordCache appends records to queues of segments and evicts the oldest segment of one as a whole. A record that was read
// often enough is appended to protectedQueue again.
type recordCache struct {
	arena       *offheap.Arena
	segments    [][]byte
	queues      [queueCount]segmentQueue
	freeIndexes []int
	segmentSize int
	index       hashIndex
	size        int64
}

func (c *recordCache) setBudget(budget int64) {
	// A power of two rarely changes with the budget, so an evicted segment fits the next one.
	c.segmentSize = 1 << bits.Len64(uint64(min(budget/minSegmentCount, maxSegmentSize))) >> 1
}

func (c *recordCache) getRecord(at address) cacheRecord { return makeRecord(c.getSegmentFrom(at)) }

// getSegmentFrom returns the record at an address, and the rest of its segment.
func (c *recordCache) getSegmentFrom(at address) []byte {
	return c.segments[at>>offsetBits][at&(1<<offsetBits-1)*recordAlignment:]
}

// findRecord returns noAddress if key has no row or, with isRange, no range record.
func (c *recordCache) findRecord(key []byte, isRange bool) address {
	return c.index.findAddress(xxh3.Hash(key), func(at address) bool {
		candidate := c.getRecord(at)
		return candidate.hasFlag(flagRange) == isRange && bytes.Equal(candidate.getKey(), key)
	})
}

// appendRecord adds a record with an empty value, for a key that has none. It moves no other record.
func (c *recordCache) appendRecord(key []byte, valueCapacity int, epoch uint32, flags recordFlags) (address, cacheRecord) {
	size := (recordHeaderSize + len(key) + valueCapacity + recordAlignment - 1) &^ (recordAlignment - 1)
	queue := &c.queues[probationQueue]
	if flags&flagProtected != 0 {
		queue = &c.queues[protectedQueue]
	}
	index := queue.openIndex
	switch {
	case size > c.segmentSize/4:
		index = c.addSegment(queue, size)
	case index == 0 || len(c.segments[index])+size > cap(c.segments[index]):
		index = c.addSegment(queue, c.segmentSize)
		queue.openIndex = index
	}
	offset := len(c.segments[index])
	c.segments[index] = c.segments[index][:offset+size]
	at := address(index<<offsetBits | offset/recordAlignment)
	c.index.insertAddress(c.arena, xxh3.Hash(key), at)
	c.size += indexBytesPerRecord
	return at, initializeRecord(c.segments[index][offset:offset+size:offset+size], key, epoch, flags)
}

func (c *recordCache) addSegment(queue *segmentQueue, size int) (index int) {
	if last := len(c.freeIndexes) - 1; last >= 0 {
		index = c.freeIndexes[last]
		c.freeIndexes = c.freeIndexes[:last]
	} else {
		index = max(len(c.segments), 1)
		c.segments = append(c.segments, make([][]byte, index+1-len(c.segments))...)
	}
	c.segments[index] = c.arena.Allocate(size)[:0]
	queue.indexes = append(queue.indexes, index)
	queue.size += int64(size)
	c.size += int64(size)
	return index
}

// removeRecord makes a record unreachable. Its bytes remain until its segment is evicted.
func (c *recordCache) removeRecord(at address) {
	if removed := c.getRecord(at); !removed.hasFlag(flagRemoved) {
		removed.setFlag(flagRemoved, true)
		c.index.removeAddress(xxh3.Hash(removed.getKey()), at)
		c.size -= indexBytesPerRecord
	}
}

// evictOldest frees the oldest segment of a queue.
func (c *recordCache) evictOldest(keepsReferenced bool) {
	queue := &c.queues[protectedQueue]
	if probation := &c.queues[probationQueue]; probation.size > c.size/probationDivisor || len(queue.indexes) == 0 {
		queue = probation
	}
	index := queue.indexes[0]
	queue.indexes = fifo.DropPrefix(queue.indexes, 1)
	if index == queue.openIndex {
		queue.openIndex = 0
	}
	data := c.segments[index]
	for offset := 0; offset < len(data); {
		evicted := makeRecord(data[offset:])
		readCount := 1
		if evicted.hasFlag(flagRange) {
			readCount = rangeReadCount
		} else if len(evicted) >= largeRowBytes {
			readCount = min(1+len(evicted)/bytesPerRead, rangeReadCount)
		}
		isKept := keepsReferenced && evicted.getReadCount() >= readCount && !evicted.hasFlag(flagRemoved)
		c.removeRecord(address(index<<offsetBits | offset/recordAlignment))
		if isKept {
			flags, value := evicted.getFlags()-recordFlags(readCount)*readCountUnit|flagProtected, evicted.getValue()
			_, kept := c.appendRecord(evicted.getKey(), min(evicted.getValueCapacity(), len(value)+len(value)/4), evicted.getEpoch(), flags)
			kept.setValue(value)
		}
		offset += len(evicted)
	}
	c.segments[index] = nil
	c.arena.Free(data)
	c.freeIndexes = append(c.freeIndexes, index)
	queue.size -= int64(cap(data))
	c.size -= int64(cap(data))
}
