// Package rowcache holds rows and scanned ranges that a primary has read. It is the only cache of a node.
//
// Every write updates the records that it affects and adds none, so the cache is never stale, holds nothing that the
// store needs, and stays empty on a secondary.
package rowcache

import (
	"github.com/dilworth-freight/keelson/internal/base/offheap"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// maxRetainingEvictions limits the segments whose referenced records one call appends again, and so its latency.
const maxRetainingEvictions = 8

// bytesPerRowMiss is the budget for each row whose miss the cache remembers.
const bytesPerRowMiss = 512

// Cache is the memory that the partitions of one shard share. It is not safe for concurrent use.
type Cache struct {
	records recordCache
	budget  int64
	// lastEpoch is the latest of any partition, so that a partition that is made again finds no earlier record.
	lastEpoch              uint32
	rowMisses, rangeMisses missTable
	// lastLargeRead makes the repeated reads of one event count once.
	lastLargeRead address

	// Scratch space of the range records.
	mutations    []partition.Mutation
	encodedRange partition.Batch
}

// MakeCache returns an empty Cache whose records are in arena.
func MakeCache(arena *offheap.Arena) Cache { return Cache{records: recordCache{arena: arena}} }

// SetBudget sets the size in bytes above which the next addition or EnforceBudget evicts.
func (c *Cache) SetBudget(budget int64) {
	c.budget = budget
	c.records.setBudget(budget)
}

// GetSize returns the bytes in use.
func (c *Cache) GetSize() int64 { return c.records.size }

// EnforceBudget evicts, which invalidates all values that the cache has returned.
func (c *Cache) EnforceBudget() {
	for evictionCount := 0; c.records.size > c.budget; evictionCount++ {
		c.records.evictOldest(evictionCount < maxRetainingEvictions)
	}
}

// Partition is one partition's part of a Cache.
type Partition struct {
	cache *Cache
	// epoch is that of the partition's valid records. Clear invalidates the others without finding them.
	epoch uint32
	// These are false if the partition has no valid record of that type.
	hasRows, hasRanges bool
}

// MakePartition returns an empty Partition. No two that are in use may have a key in common.
func (c *Cache) MakePartition() Partition {
	c.lastEpoch++
	return Partition{cache: c, epoch: c.lastEpoch}
}

// findRecord returns the valid row or range record of key, or nil.
func (p *Partition) findRecord(key []byte, isRange bool) (address, cacheRecord) {
	records := &p.cache.records
	at := records.findRecord(key, isRange)
	if at == noAddress {
		return noAddress, nil
	}
	if found := records.getRecord(at); found.getEpoch() == p.epoch {
		return at, found
	}
	records.removeRecord(at)
	return noAddress, nil
}

// Get is the method of partition.Cache.
func (p *Partition) Get(key []byte) (value []byte, found, isCached bool) {
	if !p.hasRows {
		return nil, false, false
	}
	at, row := p.findRecord(key, false)
	if row == nil {
		return nil, false, false
	}
	if len(row) < largeRowBytes {
		row.countRead()
	} else if at != p.cache.lastLargeRead {
		row.countRead()
		p.cache.lastLargeRead = at
	}
	if row.hasFlag(flagAbsent) {
		return nil, false, true
	}
	return row.getValue(), true, true
}

// AddRow is the method of partition.Cache.
func (p *Partition) AddRow(key, value []byte, found bool) {
	p.cache.EnforceBudget()
	if _, row := p.findRecord(key, false); row == nil {
		var flags recordFlags
		if p.cache.rowMisses.recordMiss(key, p.cache.budget/bytesPerRowMiss) {
			if flags = flagProtected; len(value) >= largeRowBytes {
				flags = recentMissReadCount * readCountUnit
			}
		}
		p.appendRow(key, value, len(value), flags, !found)
	}
}

func (p *Partition) appendRow(key, value []byte, capacity int, flags recordFlags, isAbsent bool) {
	_, row := p.cache.records.appendRecord(key, capacity, p.epoch, flags)
	row.setFlag(flagAbsent, isAbsent)
	row.setValue(value)
	p.hasRows = true
}

// UpdateRow follows a put or a delete. EnforceBudget must follow.
func (p *Partition) UpdateRow(key, value []byte, isAbsent bool) {
	if p.hasRanges {
		p.updateRange(key, value, isAbsent)
	}
	if !p.hasRows {
		return
	}
	switch at, row := p.findRecord(key, false); {
	case row == nil:
	case len(value) <= row.getValueCapacity():
		row.setFlag(flagAbsent, isAbsent)
		row.setValue(value)
	default:
		// A value that keeps growing is moved a logarithmic number of times.
		p.cache.records.removeRecord(at)
		p.appendRow(key, value, len(value)+len(value)/4, row.getFlags(), isAbsent)
	}
}

// Clear removes the partition's records.
func (p *Partition) Clear() { *p = p.cache.MakePartition() }
