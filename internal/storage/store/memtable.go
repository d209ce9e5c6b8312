package store

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/google/btree"
	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/offheap"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

const (
	// A memtable's chunks double from minChunkBytes to maxChunkBytes. A larger record has a chunk of its own.
	minChunkBytes, maxChunkBytes = 256, 1 << (chunkOffsetBits + 2)
	chunkOffsetBits              = 13
	minSlotCount                 = 8
	// The first chunk has the size of the partition's previous memtable over firstChunkDivisor, and the first tables have
	// an entry for each chunkBytesPerRow of that.
	firstChunkDivisor, chunkBytesPerRow = 16, 32
	// rowOverheadBytes is the memory of a row in a half-full hash table, and in the tree or the sorted rows.
	rowOverheadBytes = 48
	treeDegree       = 16
)

// rowAddress is the index of a chunk, above an offset in units of 4 bytes.
type rowAddress uint32

// rowRecord is a row in a chunk: a header of four little-endian 32-bit fields, the key, the value and unused capacity.
// The fields are the record's size, the key's length above the rowState, the value's length, and a checksum of the row.
//
// A row stays here for up to minutes, between the checksums of its entry and of its block. Without its own, a fault of the memory
// would reach the files as a valid row.
type rowRecord []byte

const rowHeaderBytes = 16

type rowState byte

const (
	rowPut rowState = iota
	rowDeleted
	// rowRemoved is a record that a larger one has replaced, or that a range deletion covers.
	// No checksum covers it, so it differs from the other states in many bits.
	rowRemoved rowState = 0xfe
)

func (r rowRecord) getState() rowState      { return rowState(r[4]) }
func (r rowRecord) setState(state rowState) { r[4] = byte(state) }
func (r rowRecord) getKeyEnd() int          { return rowHeaderBytes + int(binary.LittleEndian.Uint32(r[4:])>>8) }
func (r rowRecord) getKey() []byte          { return r[rowHeaderBytes:r.getKeyEnd():r.getKeyEnd()] }

// computeChecksum covers the state, both lengths, the key and the value, which ends at end.
func (r rowRecord) computeChecksum(end int) uint32 {
	return uint32(xxh3.Hash(r[rowHeaderBytes:end])) ^ binary.LittleEndian.Uint32(r[4:])
}

// getMutation panics if the record has changed since its write. The next process replays the row from the WAL.
func (r rowRecord) getMutation() partition.Mutation {
	keyEnd := r.getKeyEnd()
	end := keyEnd + int(binary.LittleEndian.Uint32(r[8:]))
	if r.getState() != rowRemoved && (end > len(r) || r.computeChecksum(end) != binary.LittleEndian.Uint32(r[12:])) {
		panic("a row of a write buffer fails its checksum, so the machine's memory is probably faulty")
	}
	if r.getState() != rowPut {
		return partition.Mutation{Operation: partition.OperationDelete, Key: r[rowHeaderBytes:keyEnd:keyEnd]}
	}
	return partition.Mutation{Operation: partition.OperationPut, Key: r[rowHeaderBytes:keyEnd:keyEnd], Value: r[keyEnd:end:end]}
}

// memtable holds the net effect of a partition's latest writes: range deletions, and then one put or delete for each key.
// A write overwrites the key's record, unless that is a session record. Only a scan puts the rows in order, so a
// secondary does not pay for that.
type memtable struct {
	// arena holds chunks, slots, sessions and sorted until referenceCount, which counts the partition or its job and the reads, falls to 0.
	arena          *offheap.Arena
	referenceCount atomic.Int32
	// firstChunkBytes is 0 or a power of two.
	firstChunkBytes int

	deleted keys.RangeSet
	chunks  [][]byte
	// openChunk is the index of the chunk that takes small records.
	openChunk   int
	recordCount int
	// A slot is 0, or holds 32 bits of a key's hash, the highest of them set, above a rowAddress.
	slots         []uint64
	usedSlotCount int
	// sessions holds the session records in the order of their writes, of which the last for each key counts. Only a retry
	// reads one, so they get slots only then: the first indexedSessionCount have them.
	sessions            []rowAddress
	indexedSessionCount int
	sessionBounds       sessionBounds
	// sorted is the memory of the result of sortRows.
	sorted []rowAddress
	// changes holds the change records that no trim has removed. A feed trims several times a second.
	changes []rowAddress
	// sizeBytes is the memory in use, and dataBytes the size of the keys and values.
	sizeBytes, dataBytes int64
	// deletesOlderRows is true if the first write of some key was a delete.
	deletesOlderRows bool

	// tree and unordered together hold the rows that are no session records.
	tree      *btree.BTreeG[orderedRow]
	unordered []unorderedRow
	// bounds holds the keys of startBound and endBound.
	bounds keys.Range
}

// newMemtable returns a memtable with one reference. previousBytes is the size of the keys and values in the partition's last one.
func newMemtable(arena *offheap.Arena, previousBytes int64) *memtable {
	m := &memtable{arena: arena, firstChunkBytes: roundChunkBytes(int(previousBytes / firstChunkDivisor)), sizeBytes: memtableOverheadBytes}
	m.referenceCount.Store(1)
	return m
}

func roundChunkBytes(size int) int {
	return min(1<<bits.Len(uint(max(size, minChunkBytes)-1)), maxChunkBytes)
}

// estimateRowCount returns a power of two.
func (m *memtable) estimateRowCount() int {
	return max(m.firstChunkBytes/chunkBytesPerRow, minSlotCount)
}

// getChunkFrom returns the record at an address, and the rest of its chunk.
func (m *memtable) getChunkFrom(at rowAddress) []byte {
	return m.chunks[at>>chunkOffsetBits][at&(1<<chunkOffsetBits-1)<<2:]
}

func (m *memtable) getRecord(at rowAddress) rowRecord {
	data := m.getChunkFrom(at)
	return data[:binary.LittleEndian.Uint32(data)]
}

func makeTag(hash uint64) uint64 { return hash>>32 | 1<<31 }

// findSlot returns the slot of key, which is empty if key has no record, and the tag that it has or needs.
func (m *memtable) findSlot(key []byte) (slot *uint64, tag uint64) {
	tag = makeTag(xxh3.Hash(key))
	for mask, index := uint64(len(m.slots)-1), tag; ; index++ {
		slot = &m.slots[index&mask]
		if *slot == 0 || *slot>>32 == tag && bytes.Equal(m.getRecord(rowAddress(*slot)).getKey(), key) {
			return slot, tag
		}
	}
}

// getRow returns false if the memtable says nothing about key.
func (m *memtable) getRow(key []byte) (row partition.Mutation, isKnown bool) {
	if m.indexedSessionCount < len(m.sessions) && isSessionKey(key) {
		m.indexSessions()
	}
	if m.usedSlotCount > 0 {
		if slot, _ := m.findSlot(key); *slot != 0 {
			return m.getRecord(rowAddress(*slot)).getMutation(), true
		}
	}
	return partition.Mutation{Operation: partition.OperationDelete}, len(m.deleted) > 0 && m.deleted.Contains(key)
}

func (m *memtable) writeRow(key, value []byte, state rowState) {
	var record rowRecord
	isFirstWrite := true
	if isSessionKey(key) {
		var at rowAddress
		at, record = m.appendRecord(key, len(value), 0)
		m.sessions = offheap.AppendWord(m.arena, m.sessions, at, m.estimateRowCount())
	} else {
		record, isFirstWrite = m.prepareRecord(key, len(value))
	}
	m.deletesOlderRows = m.deletesOlderRows || isFirstWrite && state == rowDeleted
	record.setState(state)
	binary.LittleEndian.PutUint32(record[8:], uint32(len(value)))
	keyEnd := record.getKeyEnd()
	end := keyEnd + copy(record[keyEnd:], value)
	binary.LittleEndian.PutUint32(record[12:], record.computeChecksum(end))
}

// prepareRecord returns the record of a key that is no session key, with room for a value of valueLength.
func (m *memtable) prepareRecord(key []byte, valueLength int) (_ rowRecord, isFirstWrite bool) {
	slot, tag := m.reserveSlot(key)
	spareBytes := 0
	if isFirstWrite = *slot == 0; !isFirstWrite {
		record := m.getRecord(rowAddress(*slot))
		if record.getState() != rowRemoved && len(record)-record.getKeyEnd() >= valueLength {
			return record, false
		}
		record.setState(rowRemoved)
		// A value that keeps growing is moved a logarithmic number of times.
		spareBytes = valueLength / 4
	}
	at, record := m.appendRecord(key, valueLength, spareBytes)
	*slot = tag<<32 | uint64(at)
	m.unordered = offheap.AppendWord(m.arena, m.unordered, unorderedRow(getHashTag(key))<<32|unorderedRow(at), m.estimateRowCount())
	if isChangeKey(key) {
		m.changes = append(m.changes, at)
	}
	return record, isFirstWrite
}

// indexSessions changes nothing that sortRows reads, so it may run on a frozen memtable.
func (m *memtable) indexSessions() {
	for _, at := range m.sessions[m.indexedSessionCount:] {
		slot, tag := m.reserveSlot(m.getRecord(at).getKey())
		*slot = tag<<32 | uint64(at)
	}
	m.indexedSessionCount = len(m.sessions)
}

// reserveSlot is findSlot for a caller that fills an empty slot.
func (m *memtable) reserveSlot(key []byte) (slot *uint64, tag uint64) {
	if m.usedSlotCount >= len(m.slots)/4*3 {
		m.growSlots()
	}
	if slot, tag = m.findSlot(key); *slot == 0 {
		m.usedSlotCount++
	}
	return slot, tag
}

func (m *memtable) growSlots() {
	previous := m.slots
	m.slots = offheap.AllocateWords[uint64](m.arena, max(m.estimateRowCount(), 2*len(previous)))
	defer offheap.FreeWords(m.arena, previous)
	mask := uint64(len(m.slots) - 1)
	for _, slot := range previous {
		index := slot >> 32
		for slot != 0 && m.slots[index&mask] != 0 {
			index++
		}
		if slot != 0 {
			m.slots[index&mask] = slot
		}
	}
}

func (m *memtable) appendRecord(key []byte, valueLength, spareBytes int) (rowAddress, rowRecord) {
	size := (rowHeaderBytes + len(key) + valueLength + spareBytes + 3) &^ 3
	index := m.openChunk
	if index >= len(m.chunks) || len(m.chunks[index])+size > cap(m.chunks[index]) {
		chunkBytes := roundChunkBytes(max(int(m.sizeBytes/4), size, m.firstChunkBytes))
		index = len(m.chunks)
		if size > maxChunkBytes/8 {
			chunkBytes = size
		} else {
			m.openChunk = index
		}
		m.chunks = append(m.chunks, m.arena.Allocate(chunkBytes)[:0])
		m.sizeBytes += int64(chunkBytes)
	}
	offset := len(m.chunks[index])
	m.chunks[index] = m.chunks[index][:offset+size]
	record := rowRecord(m.chunks[index][offset:])
	binary.LittleEndian.PutUint32(record, uint32(size))
	binary.LittleEndian.PutUint32(record[4:], uint32(len(key))<<8)
	copy(record[rowHeaderBytes:], key)
	m.sizeBytes += rowOverheadBytes
	m.dataBytes += int64(len(key) + valueLength)
	m.recordCount++
	return rowAddress(index<<chunkOffsetBits | offset>>2), record
}

// releaseReference ends the caller's use of the memtable, and of all keys and values that it has returned. It is safe for
// concurrent use.
func (m *memtable) releaseReference() {
	if m.referenceCount.Add(-1) > 0 {
		return
	}
	for _, chunk := range m.chunks {
		m.arena.Free(chunk)
	}
	offheap.FreeWords(m.arena, m.slots)
	offheap.FreeWords(m.arena, m.sessions)
	offheap.FreeWords(m.arena, m.sorted)
	m.chunks, m.slots, m.sessions, m.sorted = nil, nil, nil, nil
}

// iterateRecords yields the records that are not removed, in the order of their creation.
func (m *memtable) iterateRecords(yield func(rowAddress, rowRecord) bool) {
	for index, chunk := range m.chunks {
		for offset := 0; offset < len(chunk); {
			at := rowAddress(index<<chunkOffsetBits | offset>>2)
			record := m.getRecord(at)
			if record.getState() != rowRemoved && !yield(at, record) {
				return
			}
			offset += len(record)
		}
	}
}

// deleteRange takes a range that needs no erasure.
func (m *memtable) deleteRange(keyRange keys.Range) {
	if !isChangeKey(keyRange.Start) {
		(&pendingDeletions{ranges: keys.RangeSet{keyRange}}).applyTo(m)
		return
	}
	m.deleted = m.deleted.AddInPlace(keyRange)
	m.changes = slices.DeleteFunc(m.changes, func(at rowAddress) (isRemoved bool) {
		record := m.getRecord(at)
		if isRemoved = keyRange.Contains(record.getKey()); isRemoved {
			record.setState(rowRemoved)
		}
		return isRemoved
	})
}

// pendingDeletions gathers the range deletions of one entry. Their application visits all records of the memtable, and an
// entry of a restore has thousands.
type pendingDeletions struct {
	ranges keys.RangeSet
	// isSpared is true for the keys in ranges that have been written after their deletion.
	isSpared map[string]bool
}

func (d *pendingDeletions) addRange(m *memtable, keyRange keys.Range) {
	if len(d.isSpared) > 0 && len(d.ranges.ListOverlapping(keyRange)) > 0 {
		d.applyTo(m)
	}
	d.ranges = d.ranges.AddInPlace(keyRange)
}

func (d *pendingDeletions) spareKey(key []byte) {
	if len(d.ranges) == 0 || !d.ranges.Contains(key) {
		return
	}
	if d.isSpared == nil {
		d.isSpared = map[string]bool{}
	}
	d.isSpared[string(key)] = true
}

func (d *pendingDeletions) applyTo(m *memtable) {
	if len(d.ranges) == 0 {
		return
	}
	for _, keyRange := range d.ranges {
		m.deleted = m.deleted.AddInPlace(keyRange)
	}
	// For a single range, the span rejects the other records without a search.
	span := keys.Range{Start: d.ranges[0].Start, End: d.ranges[len(d.ranges)-1].End}
	for _, record := range m.iterateRecords {
		if key := record.getKey(); span.Contains(key) && d.ranges.Contains(key) && !d.isSpared[string(key)] {
			record.setState(rowRemoved)
		}
	}
	*d = pendingDeletions{}
}
