package sim

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/shard"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
)

// nodeDatabase is a node's memoryStore as a nodecore.Database. As in package store, a flush covers only the calls that
// their shard has written back.
type nodeDatabase struct {
	node       *node
	shardCount int
	damage     damageEvents
	// writtenBack holds, for each partition, the sequence up to which its calls are written back.
	writtenBack map[id.Partition]int
	// writeBackCount is the number of partitions that the running write-back has left.
	writeBackCount int
}

func (d *nodeDatabase) NewShardStore() nodecore.ShardStore {
	d.shardCount++
	return shardStore{memoryStore: d.node.data, database: d, index: d.shardCount - 1}
}

func (d *nodeDatabase) Flush() error {
	data := d.node.data
	data.unflushed = slices.DeleteFunc(data.unflushed, func(call unflushedCall) bool { return call.sequence <= d.writtenBack[call.partition] })
	return nil
}

func (d *nodeDatabase) RebalanceMemory() (diskBytes uint64) { return 0 }

// shardStore is one shard's part of a nodeDatabase.
type shardStore struct {
	*memoryStore
	database *nodeDatabase
	index    int
}

// IsOverloaded is true while the disk is stalled and the store has a backlog.
func (s shardStore) IsOverloaded() bool {
	const maxUnflushedCallCount = 64
	n := s.database.node
	return n.world.now < n.device.stalledUntil && len(s.unflushed) > maxUnflushedCallCount
}

func (s shardStore) IsCongested() bool     { return false }
func (s shardStore) HasChunkBacklog() bool { return false }
func (s shardStore) WaitForCapacity()      {}

func (s shardStore) WriteBackPartition(partitionID id.Partition) {
	s.database.writtenBack[partitionID] = s.lastSequence
}

// listDirtyPartitions returns the partition that has been dirty for the longest time first.
func (s shardStore) listDirtyPartitions() (dirty []id.Partition) {
	for _, call := range s.unflushed {
		if !slices.Contains(dirty, call.partition) && call.sequence > s.database.writtenBack[call.partition] &&
			shard.FindIndex(call.partition, s.database.shardCount) == s.index {
			dirty = append(dirty, call.partition)
		}
	}
	return dirty
}

func (s shardStore) BeginWriteBack() { s.database.writeBackCount = len(s.listDirtyPartitions()) }

func (s shardStore) ContinueWriteBack() (wait func()) {
	dirty := s.listDirtyPartitions()
	if len(dirty) == 0 || s.database.writeBackCount == 0 {
		return nil
	}
	s.database.writeBackCount--
	s.database.writtenBack[dirty[0]] = s.lastSequence
	return func() {}
}
