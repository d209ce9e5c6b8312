package replica

import (
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// droppedPartition is the compact form of the tombstone of a dropped table's partition, which is never removed. It
// becomes a replica again for a command, a message, damage or the rewrite of its state record.
type droppedPartition struct {
	// base holds only the table, and is shared by its partitions.
	base          *wire.LogBase
	id            id.Replica
	promised      id.ConfigurationNumber
	copyEpoch     uint64
	statePosition id.Position
}

// compactTombstone replaces r by a droppedPartition if its table is dropped and it has no pending work.
func (r *replica) compactTombstone() {
	h := r.host
	if !r.isTableDropped || r.isUnsynced || r.data.Damage.NeedsSave() || h.replicas[r.partition] != r {
		return
	}
	table := r.log.GetBase().Configuration.GetTable()
	base := h.droppedBases[table.GetId()]
	if base == nil {
		base = &wire.LogBase{}
		if table != nil {
			base.Configuration = &wire.Configuration{Table: table}
		}
		h.droppedBases[table.GetId()] = base
	}
	delete(h.replicas, r.partition)
	h.dropped[r.partition] = droppedPartition{base, r.id, r.promised, r.copyEpoch, r.statePosition}
}

func (h *Host) expandTombstone(partitionID id.Partition) *replica {
	dropped := h.dropped[partitionID]
	r := h.newReplica(partitionID, entrylog.MakeLog(dropped.base))
	r.setRole(roleTombstone)
	r.isTableDropped = true
	r.id, r.promised, r.copyEpoch, r.statePosition = dropped.id, dropped.promised, dropped.copyEpoch, dropped.statePosition
	return r
}

// findReplica returns the partition's replica or tombstone, or nil. It restores a compacted tombstone until the next
// checkpoint.
func (h *Host) findReplica(partitionID id.Partition) *replica {
	r := h.replicas[partitionID]
	if r == nil && h.dropped[partitionID].base != nil {
		r = h.expandTombstone(partitionID)
		h.replicas[partitionID] = r
		delete(h.dropped, partitionID)
	}
	return r
}

// restoreTombstonesBefore restores the compacted tombstones whose state record starts before position.
func (h *Host) restoreTombstonesBefore(position id.Position) {
	for partitionID, dropped := range h.dropped {
		if dropped.statePosition < position {
			h.findReplica(partitionID)
		}
	}
}

// listCompactedTombstones returns read-only copies in a deterministic order.
func (h *Host) listCompactedTombstones() (tombstones []*replica) {
	for _, partitionID := range slices.Sorted(maps.Keys(h.dropped)) {
		tombstones = append(tombstones, h.expandTombstone(partitionID))
	}
	return tombstones
}
