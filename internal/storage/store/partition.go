package store

import (
	"bytes"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// partitionStore is the part of a Shard that holds one partition. It implements partition.Cache.
//
// The current state of a key is its cached row if there is one, and otherwise its state in Pebble, with two
// exceptions: session records and range operations bypass the cache. A load of those first waits for their commit.
type partitionStore struct {
	shard *Shard
	id    id.Partition
	// epoch is that of the partition's valid records. A range tombstone invalidates the others without finding them.
	epoch uint32
	// hasRanges is false if the partition has no valid range record.
	hasRanges bool
	pinned    pinnedRows

	// The writes since the last write-back take effect in this order: log, chunk, dirty rows, progress.
	log   bypassLog
	chunk partition.Batch
	// progress is the encoded latest progress. It is meaningful if isWritten is set and dropped is not.
	progress                  []byte
	isWritten, dropped, dirty bool
	// dirtySince is the cache's appendedBytes at the first of those writes.
	dirtyBytes, dirtySince int64
	// deletedRanges are the range tombstones of the current call, and bypassedRanges those of the jobs in flight.
	deletedRanges  []keys.Range
	bypassedRanges []bypassedRange
	// committed is closed when Pebble has the partition's latest job, and sessionsCommitted when it has the latest one
	// with session mutations that bypassed the cache. Each is nil before the first.
	committed, sessionsCommitted <-chan struct{}

	// hasLoggedSessions is true if log has session mutations.
	hasLoggedSessions bool
	// cacheSessions is set by a read of a session record. It ends the bypass until the next WriteBack, so that a
	// series of reads waits only once.
	cacheSessions bool
}

type bypassedRange struct {
	keys.Range
	jobSequence uint64
}

// findRecord returns the valid row or range record of key, or nil.
func (p *partitionStore) findRecord(key []byte, isRange bool) (address, cacheRecord) {
	cache := &p.shard.cache
	at := cache.findRecord(key, isRange)
	if at == noAddress {
		return noAddress, nil
	}
	if found := cache.getRecord(at); found.getEpoch() == p.epoch {
		return at, found
	}
	cache.removeRecord(at)
	return noAddress, nil
}

// Get implements partition.Cache.
func (p *partitionStore) Get(key []byte) (value []byte, found, isCached bool) {
	_, row := p.findRecord(key, false)
	if row == nil {
		return nil, false, false
	}
	row.setFlag(flagReferenced, true)
	if row.hasFlag(flagAbsent) {
		return nil, false, true
	}
	return row.getValue(), true, true
}

// AddRow implements partition.Cache.
func (p *partitionStore) AddRow(key, value []byte, found bool) {
	if isSessionKey(key) || !p.shard.makeRoom() {
		return
	}
	if _, row := p.findRecord(key, false); row == nil {
		_, row = p.shard.cache.appendRecord(key, len(value), p.epoch, 0)
		row.setFlag(flagAbsent, !found)
		row.setValue(value)
	}
}

func (p *partitionStore) addDirtyBytes(size int) {
	p.dirtyBytes += int64(size)
	p.shard.dirtyBytes += int64(size)
}

func (p *partitionStore) writeKey(key, value []byte, absent bool) {
	if p.hasRanges {
		p.updateRange(key, value, absent)
	}
	// A session record is cached only while it is pinned.
	isBypassed := !absent && !p.cacheSessions && isSessionKey(key)
	at := noAddress
	row := cacheRecord(nil)
	if !isBypassed || p.pinned.sessionCount > 0 {
		at, row = p.findRecord(key, false)
	}
	if row == nil && isBypassed {
		p.log.addPut(key, value)
		p.hasLoggedSessions = true
		p.addDirtyBytes(len(key) + len(value))
		return
	}
	if row == nil || !row.hasFlag(flagDirty) || len(value) > row.getValueCapacity() {
		capacity := len(value)
		if row != nil {
			p.shard.cache.removeRecord(at)
			if row.hasFlag(flagDirty) {
				// A value that keeps growing is then moved a logarithmic number of times.
				capacity += capacity / 4
			}
		}
		at, row = p.shard.cache.appendRecord(key, capacity, p.epoch, flagDirty)
		p.pinned.pinRow(at, isSessionKey(key))
		p.addDirtyBytes(len(row) + pinnedRowBytes)
	}
	row.setFlag(flagAbsent, absent)
	row.setValue(value)
}

func (p *partitionStore) deleteRange(keyRange keys.Range) {
	if keyRange.IsEmpty() {
		return
	}
	if isSessionRange(keyRange) {
		if p.pinned.sessionCount > 0 {
			p.removePinnedRows(keyRange)
		}
		p.log.addRangeDeletion(keyRange.Start, keyRange.End)
		p.hasLoggedSessions = true
		return
	}
	p.addRangeTombstone(keyRange)
}

func (p *partitionStore) addRangeTombstone(keyRange keys.Range) {
	p.epoch++
	p.hasRanges = false
	p.removePinnedRows(keyRange)
	p.log.addRangeDeletion(keyRange.Start, keyRange.End)
	p.deletedRanges = append(p.deletedRanges, keys.Range{Start: bytes.Clone(keyRange.Start), End: bytes.Clone(keyRange.End)})
}

// removePinnedRows removes the pinned rows in keyRange, and keeps the others valid in the current epoch.
func (p *partitionStore) removePinnedRows(keyRange keys.Range) {
	cache := &p.shard.cache
	for _, at := range p.pinned.addresses {
		if row := cache.getRecord(at); keyRange.Contains(row.getKey()) {
			cache.removeRecord(at)
		} else {
			row.setEpoch(p.epoch)
		}
	}
}
