package recovery

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A manager rebuild that finds no replica of a partition cannot tell whether it was never created or has been lost. The
// store list therefore names the tables whose creation is incomplete, and whose replicas can only be on its stores. If
// all those stores answer, a partition of such a table that has no replica was never created.

// listIncompleteTables returns the incomplete_tables of list, whose stores are set.
func (pb *Publisher) listIncompleteTables(list *wire.StoreList) (tableIDs []uint64) {
	indexed := view.IndexList(list)
	for _, t := range pb.tables.All {
		if t.UnavailableCount > 0 && t.Leaves.CountSplits() == 0 && isCreationResumable(t, indexed) {
			tableIDs = append(tableIDs, t.Info.Id)
		}
	}
	slices.Sort(tableIDs)
	return tableIDs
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
		t := rb.tables.ByID[id.Table(tableID)]
		if t == nil || t.Leaves.CountSplits() > 0 {
			continue
		}
		for _, p := range t.Partitions {
			if (p.Task == nil || len(p.Task.InventoryResponses) == 0) &&
				len(rb.nodes.ListQuarantineNodes(nil, p)) == 0 {
				t.UncreatedIndexes = append(t.UncreatedIndexes, p.ID.GetIndex())
			}
		}
		rb.tables.WriteTable(t)
	}
}
