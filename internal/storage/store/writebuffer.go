package store

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/base/id"
)

const (
	// maxMemtableBytes bounds the work of a range deletion under the shard's lock, and the size of one commit.
	maxMemtableBytes = 8 << 20
	// Parts of a shard's budget. The active memtables may fill writeBufferPercent, and the row cache gets the rest, less
	// what the uncommitted layers take beyond uncommittedPercent.
	writeBufferPercent, uncommittedPercent, maxMemtablePercent = 50, 5, 20
	// The shard is congested while the uncommitted layers exceed congestedPercent, and overloaded while they exceed
	// the whole budget and minOverloadBytes.
	congestedPercent = 45
	minOverloadBytes = 4 << 20
	// During recovery on a full disk, those of all shards may take recoveryPercent of the store's memory. That is at most three
	// quarters of the node's, and a checkpoint starts after at most half.
	recoveryPercent = 150
	// Commits no longer wait for Options.AwaitCore while those layers exceed urgentPercent.
	urgentPercent = 15
	// Copies pause while the uncommitted chunks of all shards exceed chunkBacklogPercent of the store's memory.
	chunkBacklogPercent = 5
	// Small memtables are frozen in groups of groupBytes, so that they share pages and system calls.
	groupBytes = 256 << 10
	// writeBackPauseFactor is the ratio of a checkpoint's pauses to its work, on a node that is short of CPU time.
	writeBackPauseFactor = 8
	maxWriteBackPause    = 50 * time.Millisecond
)

// dirtyEntry is current while its partition's active memtable has that number.
type dirtyEntry struct {
	partition *partitionStore
	number    uint64
}

func (e dirtyEntry) isCurrent() bool {
	return e.partition.active != nil && e.partition.memtableNumber == e.number
}

func (s *Shard) activatePartition(p *partitionStore) {
	p.active = newMemtable(s.db.options.Arena, p.frozenBytes)
	p.memtableNumber++
	s.activeBytes += memtableOverheadBytes
	s.activeCount++
	if len(s.dirtyQueue) > 2*s.activeCount+16 {
		s.dirtyQueue = slices.DeleteFunc(s.dirtyQueue, func(entry dirtyEntry) bool { return !entry.isCurrent() })
	}
	s.dirtyQueue = append(s.dirtyQueue, dirtyEntry{p, p.memtableNumber})
}

// freezePartition hands the active memtable, if there is one, to the engine.
func (s *Shard) freezePartition(p *partitionStore) {
	table := p.active
	if table == nil {
		return
	}
	p.active, p.frozenBytes = nil, table.dataBytes
	s.activeBytes -= table.sizeBytes
	s.activeCount--
	table.releaseOrder()
	s.submitLayer(p, &layer{deleted: table.deleted, table: table}, table.sizeBytes, table.dataBytes)
}

// shrinkWriteBuffer freezes the oldest memtables that are not small. Under an even load those are the largest, so each
// is about twice the mean.
func (s *Shard) shrinkWriteBuffer(budget int64) {
	target := budget*writeBufferPercent/100 - min(groupBytes, budget/32)
	for s.activeBytes > target {
		entry := s.dirtyQueue[0]
		s.dirtyQueue = fifo.DropPrefix(s.dirtyQueue, 1)
		switch {
		case !entry.isCurrent():
		case entry.partition.active.sizeBytes*int64(s.activeCount) < s.activeBytes:
			s.dirtyQueue = append(s.dirtyQueue, entry)
		default:
			s.freezePartition(entry.partition)
		}
	}
}

func (s *Shard) updateCacheBudget() {
	budget := s.db.shardBudget.Load()
	uncommittedBytes := max(s.uncommittedBytes.Load(), budget*uncommittedPercent/100)
	s.cache.SetBudget(max(budget*(100-writeBufferPercent)/100-uncommittedBytes, budget/8))
}

// WriteBack hands every earlier write to the engine, so that the next DB.Flush makes it durable.
func (s *Shard) WriteBack() {
	s.BeginWriteBack()
	for s.ContinueWriteBack() != nil {
	}
}

// WriteBackPartition implements partition.Store.
func (s *Shard) WriteBackPartition(partitionID id.Partition) {
	s.freezePartition(s.getPartition(partitionID))
}

// BeginWriteBack is WriteBack in steps. It is complete when ContinueWriteBack returns nil.
func (s *Shard) BeginWriteBack() { s.writeBackQueue = slices.Clone(s.dirtyQueue) }

// ContinueWriteBack freezes a bounded amount of data. It returns a function, to be called without the shard's lock, that
// commits the data and leaves time to requests.
func (s *Shard) ContinueWriteBack() (wait func()) {
	s.removeCommittedJobs()
	previousBytes := s.activeBytes
	for ; len(s.writeBackQueue) > 0 && previousBytes-s.activeBytes < groupBytes; s.writeBackQueue = s.writeBackQueue[1:] {
		if entry := s.writeBackQueue[0]; entry.isCurrent() {
			s.freezePartition(entry.partition)
		}
	}
	if s.activeBytes == previousBytes {
		s.writeBackQueue = nil
		return nil
	}
	db := s.db
	return func() {
		start := db.options.GetTime()
		db.commitQueuedJobs()
		if db.options.GetBackgroundCores() != 0 {
			db.options.Sleep(min(writeBackPauseFactor*(db.options.GetTime()-start), maxWriteBackPause))
		}
	}
}

// IsCongested reports whether the engine is behind. The caller should then refuse new client writes.
func (s *Shard) IsCongested() bool {
	return s.uncommittedBytes.Load() > s.db.shardBudget.Load()*congestedPercent/100 || s.db.engine.IsCongested()
}

// IsOverloaded reports whether the engine is so far behind that the caller must accept no further entries. Writes never
// wait, so only this bounds the memory.
func (s *Shard) IsOverloaded() bool {
	return s.uncommittedBytes.Load() > max(s.db.shardBudget.Load(), minOverloadBytes)
}

// HasChunkBacklog implements partition.Store.
func (s *Shard) HasChunkBacklog() bool {
	return s.db.chunkBytes.Load() > s.db.options.MemoryBytes*chunkBacklogPercent/100
}

// GetMergeBacklog implements partition.Store.
func (s *Shard) GetMergeBacklog(partitionID id.Partition) int {
	return s.db.engine.GetMergeBacklog(partitionID)
}

// WaitForCapacity implements partition.Store. On a full disk, the shards share the store's memory, because the writes since the
// last checkpoint may all belong to one, and the row caches are still empty.
func (s *Shard) WaitForCapacity() {
	db := s.db
	for s.uncommittedBytes.Load() > db.shardBudget.Load()*congestedPercent/100 && !db.commitQueuedJobs() && s.IsOverloaded() &&
		db.sumUncommittedBytes() > db.options.MemoryBytes*recoveryPercent/100 {
		db.options.Sleep(diskFullRetryDelay)
	}
}

func (db *DB) sumUncommittedBytes() (sizeBytes int64) {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	for _, shard := range db.shards {
		sizeBytes += shard.uncommittedBytes.Load()
	}
	return sizeBytes
}
