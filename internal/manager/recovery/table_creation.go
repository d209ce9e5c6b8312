package recovery

import (
	"cmp"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A manager rebuild that finds no replica of a partition cannot tell whether it was never created or has been lost. The
// store list therefore names the tables whose creation is incomplete, and whose replicas can only be on its stores. If
// all those stores answer, a partition of such a table that has no replica was never created.

// listIncompleteTables returns the incomplete_tables and incomplete_split_tables of list, whose stores are set.
func (pb *Publisher) listIncompleteTables(list *wire.StoreList) (tableIDs []uint64, shapes []*wire.TableShape) {
	indexed := view.IndexList(list)
	for _, t := range pb.tables.All {
		switch {
		case t.UnavailableCount == 0 || !isCreationResumable(t, indexed):
		case t.Leaves.CountSplits() == 0:
			tableIDs = append(tableIDs, t.Info.Id)
		case t.Info.Settings.GetRestoring() && pb.term.ProposedClusterVersion >= id.ClusterVersion6:
			// No partition splits during a restore, so each leaf is created empty.
			shapes = append(shapes, &wire.TableShape{TableId: t.Info.Id, Shape: t.Leaves.EncodeShape()})
		}
	}
	slices.Sort(tableIDs)
	slices.SortFunc(shapes, func(a, b *wire.TableShape) int { return cmp.Compare(a.TableId, b.TableId) })
	return tableIDs, shapes
}

func isCreationResumable(t *view.Table, list *view.IndexedList) (isResumable bool) {
	isUnlisted := func(m state.Member) bool { return !list.HasStore(m.Store) }
	for _, p := range t.Partitions {
		switch {
		case p.IsUnplaced():
			isResumable = true
		case len(p.Voters) == 0 || p.RecoveryCount != 0 || slices.ContainsFunc(p.Voters, isUnlisted):
			return false
		case p.Number == id.InitialNumber:
			isResumable = true
		}
	}
	return isResumable
}

// resumeTableCreations belongs to the end of a rebuild's wait, after the tables of its list are discovered.
func (rb *Rebuilder) resumeTableCreations() {
	if !rb.hasReliableList() || len(rb.listAwaitedNodes()) > 0 {
		return
	}
	for _, tableID := range rb.list.IncompleteTables {
		if t := rb.tables.ByID[id.Table(tableID)]; t != nil && t.Leaves.CountSplits() == 0 {
			rb.recordUncreatedPartitions(t)
		}
	}
	for _, listed := range rb.list.IncompleteSplitTables {
		t := rb.tables.ByID[id.Table(listed.TableId)]
		if t == nil || !t.Info.Settings.GetRestoring() {
			continue
		}
		if leaves, err := layout.DecodeShape(t.Leaves.GetLayout(), listed.Shape); err == nil {
			rb.adoptLeaves(t, leaves)
			rb.recordUncreatedPartitions(t)
		}
	}
}

// adoptLeaves records the splits of leaves that no replica has proved.
func (rb *Rebuilder) adoptLeaves(t *view.Table, leaves layout.Leaves) {
	for index := range leaves.Iterate() {
		if p := findCover(t, index); p != nil && p.ID.GetIndex() != index {
			parent, _ := leaves.GetLayout().GetParent(index)
			for _, leaf := range rb.tables.ReplaceByDescendants(p, &wire.ParentRecord{Partition: uint64(t.GetPartitionID(parent))}) {
				rb.work.GetTask(leaf)
			}
		}
	}
}

func (rb *Rebuilder) recordUncreatedPartitions(t *view.Table) {
	for _, p := range t.Partitions {
		if (p.Task == nil || len(p.Task.InventoryResponses) == 0) && len(rb.nodes.ListQuarantineNodes(nil, p)) == 0 {
			t.UncreatedIndexes = append(t.UncreatedIndexes, p.ID.GetIndex())
		}
	}
	slices.Sort(t.UncreatedIndexes)
	rb.tables.WriteTable(t)
}
