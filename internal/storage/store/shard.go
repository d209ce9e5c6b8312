package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Shard implements partition.Store for a set of partitions. The caller serializes all calls, those of its caches
// included, and uses the same Shard for a partition at all times.
type Shard struct {
	db         *DB
	cache      recordCache
	partitions map[id.Partition]*partitionStore
	// dirtyQueue holds the dirty partitions, oldest first.
	dirtyQueue []*partitionStore
	dirtyBytes int64

	jobs jobQueue
	// jobsInFlight still have their rows pinned. uncommittedBytes is the size of those that Pebble does not have yet.
	jobsInFlight     []*commitJob
	uncommittedBytes atomic.Int64
	lastSequence     uint64
	// resumeTime is that of the latest completed job.
	resumeTime time.Time

	// Scratch space of the range records.
	mutations    []partition.Mutation
	encodedRange partition.Batch
}

var _ partition.Store = (*Shard)(nil)

func newShard(db *DB) *Shard {
	return &Shard{db: db, partitions: map[id.Partition]*partitionStore{}, jobs: jobQueue{signal: wait.NewSignal()}}
}

func (s *Shard) getPartition(partitionID id.Partition) *partitionStore {
	p := s.partitions[partitionID]
	if p == nil {
		p = &partitionStore{shard: s, id: partitionID, pinned: pinnedRows{cache: &s.cache}}
		s.partitions[partitionID] = p
		s.cache.setBudget(s.db.shardBudget.Load())
	}
	return p
}

// GetCache implements partition.Store.
func (s *Shard) GetCache(partitionID id.Partition) partition.Cache {
	return s.getPartition(partitionID)
}

// Apply implements partition.Store.
func (s *Shard) Apply(partitionID id.Partition, batch partition.Batch, progress *wire.Progress) {
	p := s.beginWrite(partitionID)
	for mutation := range batch.IterateMutations() {
		if mutation.Operation == partition.OperationDeleteRange {
			p.deleteRange(mutation.GetRange())
		} else {
			p.writeKey(mutation.Key, mutation.Value, mutation.Operation == partition.OperationDelete)
		}
	}
	s.endWrite(p, progress)
}

// ReplaceRange implements partition.Store. The shard's committer does nearly all of the work.
func (s *Shard) ReplaceRange(partitionID id.Partition, keyRange keys.Range, batch partition.Batch, progress *wire.Progress) {
	p := s.beginWrite(partitionID)
	p.addRangeTombstone(keyRange)
	p.chunk = batch
	p.addDirtyBytes(len(batch))
	s.endWrite(p, progress)
}

// Drop implements partition.Store.
func (s *Shard) Drop(partitionID id.Partition, keyRange keys.Range) {
	s.ReplaceRange(partitionID, keyRange, nil, nil)
}

func (s *Shard) beginWrite(partitionID id.Partition) *partitionStore {
	s.collectCompletedJobs()
	p := s.getPartition(partitionID)
	if !p.dirty {
		p.dirty = true
		p.dirtySince = s.cache.appendedBytes
		s.dirtyQueue = append(s.dirtyQueue, p)
	}
	return p
}

// endWrite saves progress, or removes it if it is nil, and enforces the memory limits.
func (s *Shard) endWrite(p *partitionStore, progress *wire.Progress) {
	size := progress.SizeVT()
	p.progress = slices.Grow(p.progress[:0], size)[:size]
	p.dropped = progress == nil
	p.isWritten = true
	_, err := progress.MarshalToSizedBufferVT(p.progress)
	s.db.failOnError("encode progress", err)
	if len(p.deletedRanges) > 0 || p.dirtyBytes > maxPartitionDirtyBytes {
		s.writeBackPartition(p)
	}
	s.enforceBudget()
}
