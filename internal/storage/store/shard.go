package store

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/rowcache"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// memtableOverheadBytes is the memory of a memtable without rows, and of its job.
const memtableOverheadBytes = 512

// maxRangeDeletionRecords is the size from which a range deletion freezes its memtable.
const maxRangeDeletionRecords = 256

// minFlushedDeletionBytes is the size of the stored rows from which a routine range deletion schedules a flush. The sessions
// of a partition with few writes stay below it.
const minFlushedDeletionBytes = 256 << 10

// Shard implements partition.Store and partition.DamageLog for a set of partitions. The caller serializes all calls,
// those of its caches included, and uses the same Shard for a partition at all times.
type Shard struct {
	db         *DB
	cache      rowcache.Cache
	partitions map[id.Partition]*partitionStore

	// activeBytes is the size of the activeCount memtables. dirtyQueue holds them, and some that are frozen by now.
	activeBytes int64
	activeCount int
	dirtyQueue  []dirtyEntry
	// deletionQueue holds the memtables that delete older rows, in the order of their first such delete.
	deletionQueue []deletionEntry
	// writeBackQueue holds those that the running write-back has yet to freeze.
	writeBackQueue []dirtyEntry
	// uncommittedBytes is the size of the frozen memtables that the engine does not have yet.
	uncommittedBytes atomic.Int64
	// jobs is in order, and holds all that are not committed.
	jobs []*commitJob
	// filtered holds the partitions that have a key filter.
	filtered []*partitionStore

	acknowledgement damageAcknowledgement
	// prefetchedHashes is the scratch space of PrefetchRows.
	prefetchedHashes [maxPrefetchedRows]uint64
}

var (
	_ partition.Store     = (*Shard)(nil)
	_ partition.DamageLog = (*Shard)(nil)
)

func (s *Shard) getPartition(partitionID id.Partition) *partitionStore {
	p := s.partitions[partitionID]
	if p == nil {
		p = &partitionStore{Partition: s.cache.MakePartition(), shard: s, id: partitionID}
		s.partitions[partitionID] = p
	}
	return p
}

// GetCache implements partition.Store.
func (s *Shard) GetCache(partitionID id.Partition) partition.Cache {
	p := s.getPartition(partitionID)
	p.isShared = true
	return p
}

// Apply implements partition.Store.
func (s *Shard) Apply(partitionID id.Partition, batch partition.Batch, progress *wire.Progress) {
	s.removeCommittedJobs()
	p := s.getPartition(partitionID)
	if p.active == nil {
		s.activatePartition(p)
	}
	table := p.active
	previousBytes := table.sizeBytes
	needsFreeze, hadDeletes := false, table.deletesOlderRows
	var erased pendingDeletions
	for mutation := range batch.IterateMutations() {
		switch {
		case mutation.Operation != partition.OperationDeleteRange:
			erased.spareKey(mutation.Key)
			p.writeRow(mutation)
		case mutation.GetRange().IsEmpty():
		case !mutation.GetRange().NeedsErasure():
			table.deleteRange(mutation.GetRange())
			table.deletesOlderRows = table.deletesOlderRows || s.hidesManyBytes(p, mutation.GetRange())
		default:
			// Only a small memtable gathers the purges of several entries.
			needsFreeze = table.recordCount+len(table.deleted)+len(erased.ranges) > maxRangeDeletionRecords
			table.deletesOlderRows = true
			p.recordErasure(mutation.GetRange())
			erased.addRange(table, mutation.GetRange())
			p.Clear()
		}
	}
	erased.applyTo(table)
	s.activeBytes += table.sizeBytes - previousBytes
	// A merge frees expired items only once the engine has the horizon.
	table.deletesOlderRows = table.deletesOlderRows || !bytes.Equal(p.horizon, progress.GetExpiryHorizon())
	p.setProgress(progress)
	if table.deletesOlderRows && !hadDeletes {
		s.deletionQueue = append(s.deletionQueue, deletionEntry{dirtyEntry{p, p.memtableNumber}, s.db.options.GetTime()})
	}
	budget := s.db.shardBudget.Load()
	if needsFreeze || table.sizeBytes > min(maxMemtableBytes, budget*maxMemtablePercent/100) {
		s.freezePartition(p)
	}
	if s.activeBytes > budget*writeBufferPercent/100 {
		s.shrinkWriteBuffer(budget)
	}
	s.updateCacheBudget()
	s.cache.EnforceBudget()
}

// hidesManyBytes reports whether a routine deletion of keyRange is worth a flush. Frozen memtables may have any part of it.
func (s *Shard) hidesManyBytes(p *partitionStore, keyRange keys.Range) bool {
	return len(p.jobs) > 0 || s.db.engine.EstimateSize(p.id, keyRange) >= minFlushedDeletionBytes
}

func (p *partitionStore) writeRow(mutation partition.Mutation) {
	isAbsent := mutation.Operation == partition.OperationDelete
	state := rowPut
	if isAbsent {
		state = rowDeleted
	}
	p.active.writeRow(mutation.Key, mutation.Value, state)
	if !isUncachedKey(mutation.Key) {
		p.UpdateRow(mutation.Key, mutation.Value, isAbsent)
	}
}

// setProgress removes the progress if it is nil.
func (p *partitionStore) setProgress(progress *wire.Progress) {
	size := progress.SizeVT()
	p.progress = slices.Grow(p.progress[:0], size)[:size]
	p.isWritten, p.isDropped = true, progress == nil
	p.horizon = progress.GetExpiryHorizon()
	p.isRestoring = progress.GetRestoring()
	p.isCopying = p.isRestoring ||
		len(progress.GetCopyCursor()) > 0 && (len(progress.DamagedRanges) == 0 || len(progress.ActualCopyCursor) > 0)
	_, err := progress.MarshalToSizedBufferVT(p.progress)
	p.shard.db.failOnError("encode progress", err)
}

// ReplaceRange implements partition.Store. The flush does nearly all of the work.
func (s *Shard) ReplaceRange(partitionID id.Partition, keyRange keys.Range, batch partition.Batch, progress *wire.Progress) {
	s.submitChunk(partitionID, &layer{deleted: keys.RangeSet{}.Add(keyRange), chunk: batch}, progress)
}

// InstallExtent implements partition.Store.
func (s *Shard) InstallExtent(partitionID id.Partition, keyRange keys.Range, extent []byte, progress *wire.Progress) {
	s.submitChunk(partitionID, &layer{deleted: keys.RangeSet{}.Add(keyRange), extent: extent}, progress)
}

func (s *Shard) submitChunk(partitionID id.Partition, chunk *layer, progress *wire.Progress) {
	s.removeCommittedJobs()
	p := s.getPartition(partitionID)
	s.freezePartition(p)
	p.Clear()
	for _, keyRange := range chunk.deleted {
		p.recordErasure(keyRange)
	}
	p.setProgress(progress)
	size := int64(len(chunk.chunk) + len(chunk.extent))
	s.submitLayer(p, chunk, size+memtableOverheadBytes, size)
}

// Drop implements partition.Store.
func (s *Shard) Drop(partitionID id.Partition, keyRange keys.Range) {
	s.getPartition(partitionID).isShared = false
	s.ReplaceRange(partitionID, keyRange, nil, nil)
}

// LoadProgress implements partition.Store.
func (s *Shard) LoadProgress(partitionID id.Partition) *wire.Progress {
	var encoded []byte
	if p := s.partitions[partitionID]; p == nil || !p.isWritten {
		var err error
		encoded, err = s.db.engine.LoadProgress(partitionID)
		s.db.failOnError("load progress", err)
	} else if !p.isDropped {
		encoded = append([]byte{}, p.progress...)
	}
	if encoded == nil {
		return nil
	}
	progress := &wire.Progress{}
	if err := progress.UnmarshalVT(encoded); err != nil {
		s.db.failOnError("load progress", fmt.Errorf("%w: partition %v: %w", engine.ErrCorrupt, partitionID, err))
	}
	if len(progress.ExpiryHorizon) > 0 {
		s.getPartition(partitionID).horizon = progress.ExpiryHorizon
	}
	return progress
}

// EstimateSize implements partition.Store. It counts flushed data at its compressed size.
func (s *Shard) EstimateSize(partitionID id.Partition, keyRange keys.Range) uint64 {
	return s.db.engine.EstimateSize(partitionID, keyRange)
}
