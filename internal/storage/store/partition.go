package store

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/rowcache"
)

// partitionStore is the part of a Shard that holds one partition. It implements partition.Cache.
//
// The state of a key is the first that these have: the active memtable, the layers of jobs from the newest on, and the
// engine. The row cache repeats it.
type partitionStore struct {
	rowcache.Partition
	shard *Shard
	id    id.Partition

	// active is nil unless the partition has been written since its last job.
	active         *memtable
	memtableNumber uint64
	// frozenBytes is the size of the keys and values in the last frozen memtable.
	frozenBytes int64
	// jobs is in order. A prefix of it may be committed.
	jobs []*commitJob
	// progress is the encoded latest progress. It is meaningful if isWritten is set and isDropped is not.
	progress                        []byte
	isWritten, isDropped, isCopying bool
	// isRestoring is true while chunks arrive through the log.
	isRestoring bool
	// horizon is that of the progress.
	horizon partition.Horizon
	// isShared is true if GetCache has returned the partition since its last drop.
	isShared bool
	// needsErasure is true if DB.erasingLayerCount includes the next layer.
	needsErasure bool
	// keyFilter is nil unless the partition is in Shard.filtered.
	keyFilter engine.KeyFilter
}

// Get implements partition.Cache.
func (p *partitionStore) Get(key []byte) (value []byte, found, isCached bool) {
	if value, found, isCached = p.Partition.Get(key); isCached {
		return value, found, true
	}
	var row partition.Mutation
	if p.active != nil {
		row, isCached = p.active.getRow(key)
	}
	for index := len(p.jobs) - 1; index >= 0 && !isCached; index-- {
		if job := p.jobs[index]; job.table != nil {
			row, isCached = job.table.getRow(key)
		} else if job.replaced.Contains(key) {
			return nil, false, false
		}
	}
	return row.Value, row.Operation == partition.OperationPut, isCached || p.lacksKey(key)
}

// AddRow implements partition.Cache.
func (p *partitionStore) AddRow(key, value []byte, found bool) {
	p.shard.removeCommittedJobs()
	if !isUncachedKey(key) {
		p.shard.updateCacheBudget()
		p.Partition.AddRow(key, value, found)
	}
}

// AddRange implements partition.Cache.
func (p *partitionStore) AddRange(keyRange keys.Range, rows []partition.Mutation) {
	p.shard.updateCacheBudget()
	p.Partition.AddRange(keyRange, rows)
}

// appendLayers appends the layers that the engine may lack, newest first. Jobs are committed in order, so the engine has
// all those before the first committed one. The caller must release the references of their memtables.
func (p *partitionStore) appendLayers(layers []*layer, includesMemtables bool) []*layer {
	for index := len(p.jobs) - 1; index >= 0; index-- {
		pending := p.jobs[index].layer.Load()
		if pending == nil {
			break
		}
		if includesMemtables || pending.table == nil {
			p.jobs[index].isRead = true
			if pending.table != nil {
				pending.table.referenceCount.Add(1)
			}
			layers = append(layers, pending)
		}
	}
	return layers
}
