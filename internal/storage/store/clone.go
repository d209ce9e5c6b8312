package store

import (
	"sync"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// rowPin is a partition.PinnedRows. Its job pins the engine's rows once that has all earlier layers of the partition. The job
// of a clone follows it in the queue.
type rowPin struct {
	mutex sync.Mutex
	// rows is nil before the job has run, and after Release.
	rows       partition.PinnedRows
	isReleased bool
}

// PinRows implements partition.Store.
func (s *Shard) PinRows(partitionID id.Partition, progress *wire.Progress) partition.PinnedRows {
	s.Apply(partitionID, nil, progress)
	p := s.getPartition(partitionID)
	s.freezePartition(p)
	p.Clear()
	pin := &rowPin{}
	s.db.pushJob(&commitJob{pin: pin, change: engine.Change{Partition: partitionID}})
	return pin
}

// InstallClone implements partition.Store.
func (s *Shard) InstallClone(
	partitionID id.Partition, keyRange keys.Range, source partition.PinnedRows, cloned keys.RangeSet, progress *wire.Progress,
) {
	s.withdrawRepair()
	s.submitChunk(partitionID, &layer{deleted: keys.RangeSet{keyRange}, source: source.(*rowPin), cloned: cloned}, progress)
}

func (p *rowPin) pinRows(source engine.Engine, partitionID id.Partition) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.rows == nil && !p.isReleased {
		p.rows = source.PinRows(partitionID)
	}
}

// isPending reports whether a clone may still need the job. p may be nil.
func (p *rowPin) isPending() bool {
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.rows == nil && !p.isReleased
}

// Release implements partition.PinnedRows.
func (p *rowPin) Release() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.rows != nil {
		p.rows.Release()
	}
	p.rows, p.isReleased = nil, true
}
