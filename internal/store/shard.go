package store

import (
	"bytes"
	"slices"

	"github.com/dilworth-freight/keelson/internal/id"
	"github.com/dilworth-freight/keelson/internal/keys"
	"github.com/dilworth-freight/keelson/internal/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxPointDeletes is the number of keys up to which a range deletion becomes point deletions. Each range tombstone
// in a memtable slows every read.
const maxPointDeletes = 128

// Shard implements partition.Store for a set of partitions. The caller serializes all calls, and uses the same Shard
// for a partition at all times.
//
// The current state of a key is its cached row if there is one, and otherwise its state in Pebble, with two
// exceptions: session records and range operations bypass the cache. A read of those first waits for their commit.
type Shard struct {
	db    *DB
	cache *rowCache
	// partitions holds each partition that has a write which is not known to be in Pebble.
	partitions map[id.Partition]*partitionState
	// dirtyQueue holds the dirty partitions, oldest first.
	dirtyQueue []*partitionState
	dirtyBytes int64

	jobs          chan *commitJob
	jobsInFlight  []*commitJob
	bytesInFlight int64
	lastSequence  uint64
	// bypassedRanges are the range operations in flight.
	bypassedRanges []bypassedRange
}

var _ partition.Store = (*Shard)(nil)

type bypassedRange struct {
	keys.Range
	jobSequence uint64
}

// partitionState holds the writes of a partition since its last write-back. They take effect in this order: log,
// chunk, dirtyRows, progress.
type partitionState struct {
	id id.Partition
	// log holds the mutations that bypass the cache, in order.
	log       partition.Batch
	chunk     partition.Batch
	dirtyRows []rowIndex
	// progress is the encoded latest progress. It is meaningless if dropped is set.
	progress       []byte
	dropped, dirty bool
	dirtyBytes     int64
	// deletedRanges are the range deletions of the current call.
	deletedRanges []keys.Range
	jobSequence   uint64

	// sessionRange covers the session records that bypassed the cache. It is empty if all of them are in Pebble.
	sessionRange keys.Range
	// cacheSessions is set by a read of a session record. It ends the bypass until the next WriteBack, so that a
	// series of reads waits only once.
	cacheSessions bool
}

func newShard(db *DB) *Shard {
	return &Shard{
		db:         db,
		cache:      newRowCache(),
		partitions: map[id.Partition]*partitionState{},
		jobs:       make(chan *commitJob, maxJobsInFlight),
	}
}

// Apply implements partition.Store.
func (s *Shard) Apply(partitionID id.Partition, batch partition.Batch, progress *wire.Progress) {
	state := s.beginWrite(partitionID)
	for mutation := range batch.IterateMutations() {
		if mutation.Operation == partition.OperationDeleteRange {
			s.deleteRange(state, keys.Range{Start: mutation.Key, End: mutation.Value})
		} else {
			s.writeKey(state, mutation.Key, mutation.Value, mutation.Operation == partition.OperationDelete)
		}
	}
	s.endWrite(state, progress)
}

// ReplaceRange implements partition.Store. The shard's committer does nearly all of the work.
func (s *Shard) ReplaceRange(partitionID id.Partition, keyRange keys.Range, batch partition.Batch, progress *wire.Progress) {
	state := s.beginWrite(partitionID)
	s.addRangeTombstone(state, keyRange)
	state.chunk = batch
	s.addDirtyBytes(state, int64(len(batch)))
	s.endWrite(state, progress)
}

// Drop implements partition.Store.
func (s *Shard) Drop(partitionID id.Partition, keyRange keys.Range) {
	s.ReplaceRange(partitionID, keyRange, nil, nil)
}

func (s *Shard) beginWrite(partitionID id.Partition) *partitionState {
	s.collectCompletedJobs()
	state := s.partitions[partitionID]
	if state == nil {
		state = &partitionState{id: partitionID}
		s.partitions[partitionID] = state
	}
	if !state.dirty {
		state.dirty = true
		s.dirtyQueue = append(s.dirtyQueue, state)
	}
	return state
}

// endWrite saves progress, or removes it if it is nil, and enforces the memory limits.
func (s *Shard) endWrite(state *partitionState, progress *wire.Progress) {
	size := progress.SizeVT()
	state.progress, state.dropped = slices.Grow(state.progress[:0], size)[:size], progress == nil
	_, err := progress.MarshalToSizedBufferVT(state.progress)
	s.db.failOnError("encode progress", err)
	if len(state.deletedRanges) > 0 || state.dirtyBytes > maxPartitionDirtyBytes {
		s.writeBackPartition(state)
	}
	s.enforceBudget()
}

func (s *Shard) addDirtyBytes(state *partitionState, size int64) {
	state.dirtyBytes += size
	s.dirtyBytes += size
}

func (s *Shard) writeKey(state *partitionState, key, value []byte, absent bool) {
	index := s.cache.findRow(key)
	switch {
	case index != noRow:
		target := s.cache.getRow(index)
		if target.dirty {
			s.addDirtyBytes(state, -target.getSize())
		}
		s.cache.updateRow(target, value, absent)
	case !absent && !state.cacheSessions && isSessionKey(key):
		state.log.Put(key, value)
		state.coverSessionKey(key)
		s.addDirtyBytes(state, int64(len(key)+len(value)))
		return
	default:
		index = s.cache.insertRow(key, value, absent)
	}
	target := s.cache.getRow(index)
	if !target.dirty {
		target.dirty = true
		state.dirtyRows = append(state.dirtyRows, index)
	}
	s.addDirtyBytes(state, target.getSize())
}

func (s *Shard) deleteRange(state *partitionState, keyRange keys.Range) {
	if bytes.Compare(keyRange.Start, keyRange.End) >= 0 {
		return
	}
	if isSessionRange(keyRange) {
		s.removeRows(state, keyRange)
		state.log.DeleteRange(keyRange.Start, keyRange.End)
		state.coverSessionKey(keyRange.Start)
		return
	}
	// Under these conditions the scan cannot cause a write-back, which would split the current batch.
	if len(state.deletedRanges) == 0 && !canContainSessions(keyRange) {
		var found [][]byte
		s.Scan(keyRange.Start, keyRange.End, false, func(key, _ []byte) bool {
			found = append(found, bytes.Clone(key))
			return len(found) <= maxPointDeletes
		})
		if len(found) <= maxPointDeletes {
			for _, key := range found {
				s.writeKey(state, key, nil, true)
			}
			return
		}
	}
	s.addRangeTombstone(state, keyRange)
}

func (s *Shard) addRangeTombstone(state *partitionState, keyRange keys.Range) {
	s.removeRows(state, keyRange)
	state.log.DeleteRange(keyRange.Start, keyRange.End)
	state.deletedRanges = append(state.deletedRanges, keys.Range{Start: bytes.Clone(keyRange.Start), End: bytes.Clone(keyRange.End)})
}

// removeRows removes the cached rows in keyRange, dirty ones included.
func (s *Shard) removeRows(state *partitionState, keyRange keys.Range) {
	var indexes []rowIndex
	s.cache.visitRange(keyRange, false, func(index rowIndex) bool {
		indexes = append(indexes, index)
		return true
	})
	for _, index := range indexes {
		if removed := s.cache.getRow(index); removed.dirty {
			s.addDirtyBytes(state, -removed.getSize())
		}
		s.cache.removeRow(index)
	}
	if len(indexes) > 0 {
		state.dirtyRows = slices.DeleteFunc(state.dirtyRows, func(index rowIndex) bool { return !s.cache.getRow(index).dirty })
	}
}
