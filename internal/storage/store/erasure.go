package store

import (
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// EraseFiles is the method of engine.Engine.
func (db *DB) EraseFiles() { db.engine.EraseFiles() }

// GetErasureStatus is the method of engine.Engine, except that a deletion is also pending until the engine counts it.
func (db *DB) GetErasureStatus() partition.ErasureStatus {
	// In this order, a concurrent commit shows in at least one of the two.
	isUncommitted := db.erasingLayerCount.Load() > 0
	status := db.engine.GetErasureStatus()
	status.IsPending = status.IsPending || isUncommitted
	return status
}

// recordErasure takes a range that the partition's next layer deletes.
func (p *partitionStore) recordErasure(keyRange keys.Range) {
	if !p.needsErasure && keyRange.NeedsErasure() {
		p.needsErasure = true
		p.shard.db.erasingLayerCount.Add(1)
	}
}
