package manager

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A manager rebuild that finds no replica of a partition cannot tell whether it was never created or has been lost. The store
// list therefore names the tables whose creation is incomplete, and whose replicas can only be on its stores. If all those
// stores answer, a partition of such a table that has no replica was never created.

// isUnplaced reports whether p is known to have no replica yet.
func (p *partitionState) isUnplaced() bool {
	if len(p.voters) > 0 {
		return false
	}
	_, isUncreated := slices.BinarySearch(p.table.uncreatedIndexes, p.id.GetIndex())
	return !p.table.isDiscovered || isUncreated
}

// listIncompleteTables returns the incomplete_tables of list, whose stores are set.
func (l *Leader) listIncompleteTables(list *wire.StoreList) (tableIDs []uint64) {
	indexed := indexList(list)
	for _, t := range l.tables {
		if t.unavailableCount > 0 && t.isCreationResumable(indexed) {
			tableIDs = append(tableIDs, t.info.Id)
		}
	}
	slices.Sort(tableIDs)
	return tableIDs
}

func (t *table) isCreationResumable(list *indexedList) (isResumable bool) {
	isUnlisted := func(m replicaMember) bool { return !list.hasStore(m.store) }
	for index := range t.partitions {
		switch p := &t.partitions[index]; {
		case p.isUnplaced():
			isResumable = true
		case len(p.voters) == 0 || p.recoveryCount != 0 || slices.ContainsFunc(p.voters, isUnlisted):
			return false
		case p.number == id.InitialNumber:
			isResumable = true
		}
	}
	return isResumable
}

// resumeTableCreations belongs to the end of a rebuild's wait, after the tables of its list are discovered.
func (l *Leader) resumeTableCreations() {
	if !l.rebuildWait.hasReliableList() || len(l.listAwaitedNodes()) > 0 {
		return
	}
	for _, tableID := range l.rebuildWait.list.IncompleteTables {
		t := l.tablesByID[id.Table(tableID)]
		if t == nil {
			continue
		}
		for index := range t.partitions {
			p := &t.partitions[index]
			if (p.task == nil || len(p.task.inventoryResponses) == 0) && len(l.listQuarantineNodes(nil, p)) == 0 {
				t.uncreatedIndexes = append(t.uncreatedIndexes, uint32(index))
			}
		}
		l.writeTable(t)
	}
}

// listNextUnplaced returns up to maxCount unplaced partitions.
func (t *table) listNextUnplaced(maxCount int) (partitions []*partitionState) {
	if t.isDiscovered && len(t.uncreatedIndexes) == 0 {
		return nil
	}
	for t.placementIndex < len(t.partitions) && !t.partitions[t.placementIndex].isUnplaced() {
		t.placementIndex++
	}
	for index := t.placementIndex; index < len(t.partitions) && len(partitions) < maxCount; index++ {
		if p := &t.partitions[index]; p.isUnplaced() {
			partitions = append(partitions, p)
		}
	}
	return partitions
}
