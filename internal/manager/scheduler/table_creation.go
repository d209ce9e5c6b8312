package scheduler

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/reconfigure"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

const (
	PlacementBatchSize = reconfigure.MinWindowCapacity / 2
)

// PlacePartitions gives some unplaced partitions their initial members and proposes their first primaries. It keeps
// few creations in flight, so that a failover never queues behind a large table. A new Leader continues the work.
func (bl *Balancer) PlacePartitions(t *view.Table) {
	count := min(t.VoterlessCount, PlacementBatchSize)
	if count == 0 || !bl.lists.IsTableListed(t) || !bl.window.HasSpareSlots(count) {
		return
	}
	unplaced := listNextUnplaced(t, count)
	if len(unplaced) == 0 {
		return
	}
	for index, nodes := range placement.PlaceTable(bl.nodes.Loads, id.Table(t.Info.Id), len(unplaced),
		int(t.Info.ReplicaCount), bl.term.Random) {
		bl.createPartition(unplaced[index], nodes)
	}
}

// createPartition makes nodes the initial members of p, with the first one in the primary zone, or else the first one,
// as the preferred primary.
func (bl *Balancer) createPartition(p *view.Partition, nodes []*placement.Node) {
	r := p.PartitionRecord
	r.Number = id.InitialNumber
	r.Primary = slices.MinFunc(nodes,
		func(a, b *placement.Node) int {
			return placement.OrderByPrimaryZone(p.Table.GetPrimaryZone(), p.ID, a, b)
		}).ID
	r.Incarnation = 0
	r.Voters = make([]state.Member, len(nodes))
	for index, n := range nodes {
		r.Voters[index] = state.Member{Node: n.ID, Store: bl.nodes.GetNode(n.ID).Condition.Store, Replica: id.Replica(index + 1)}
	}
	bl.reconfigurer.ProposeRecord(p, r, &view.Attempt{Reason: view.ReasonCreate, Preferred: r.Primary})
}

// listNextUnplaced returns up to maxCount unplaced partitions.
func listNextUnplaced(t *view.Table, maxCount int) (partitions []*view.Partition) {
	if t.IsDiscovered && len(t.UncreatedIndexes) == 0 {
		return nil
	}
	for t.PlacementIndex < len(t.Partitions) && !t.Partitions[t.PlacementIndex].IsUnplaced() {
		t.PlacementIndex++
	}
	for index := t.PlacementIndex; index < len(t.Partitions) && len(partitions) < maxCount; index++ {
		if p := t.Partitions[index]; p.IsUnplaced() {
			partitions = append(partitions, p)
		}
	}
	return partitions
}
