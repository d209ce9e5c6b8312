package view

import (
	"cmp"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// StoreLists tells what a manager rebuild would learn from the nodes' store lists. recovery.Publisher advances it.
type StoreLists struct {
	term *Term

	// Published is nil in a new cluster without nodes, and while a rebuild waits for nodes.
	Published *IndexedList
	Confirmed *IndexedList
	// Recorded is the latest list that is confirmed or on every reachable store. That suffices for a forced recovery
	// and a drop, which an operator needs when no majority is left.
	Recorded *IndexedList
	// Recoveries runs ahead of published.
	Recoveries map[id.Partition]*wire.ForcedRecovery
	// RecoveryRevision counts the forced recoveries that this Leader has added.
	RecoveryRevision uint64
}

func NewStoreLists(term *Term) *StoreLists {
	return &StoreLists{term: term}
}

// IndexedList is a list with its lookup tables. Neither is modified. The methods accept nil.
type IndexedList struct {
	*wire.StoreList
	stores map[id.Store]bool
	tables map[id.Table]bool
}

func IndexList(list *wire.StoreList) *IndexedList {
	if list == nil {
		return nil
	}
	indexed := &IndexedList{StoreList: list, stores: map[id.Store]bool{}, tables: map[id.Table]bool{}}
	for _, listed := range list.Stores {
		indexed.stores[id.Store(listed.StoreId)] = true
	}
	for _, info := range list.Tables {
		indexed.tables[id.Table(info.Id)] = true
	}
	return indexed
}

func (x *IndexedList) GetList() *wire.StoreList {
	if x == nil {
		return nil
	}
	return x.StoreList
}

func (x *IndexedList) HasStore(store id.Store) bool { return x != nil && x.stores[store] }

func (x *IndexedList) HasTable(table id.Table) bool { return x != nil && x.tables[table] }

func (x *IndexedList) getRecoveryCount(partition id.Partition) uint32 {
	recoveries := x.GetList().GetRecoveries()
	index, found := slices.BinarySearchFunc(recoveries, partition,
		func(recovery *wire.ForcedRecovery, target id.Partition) int {
			return cmp.Compare(id.Partition(recovery.Partition), target)
		})
	if !found {
		return 0
	}
	return recoveries[index].RecoveryCount
}

// IsStoreListed reports whether store may get new replicas.
func (sl *StoreLists) IsStoreListed(store id.Store) bool {
	return sl.Confirmed.HasStore(store) && sl.Published.HasStore(store)
}

// IsTableListed reports whether every later rebuild finds t, whichever nodes answer it.
func (sl *StoreLists) IsTableListed(t *Table) bool {
	return sl.Confirmed.HasTable(id.Table(t.Info.Id))
}

// IsDropListed reports whether a later rebuild learns of the drop of a table without any of its tombstones.
func (sl *StoreLists) IsDropListed(tableID id.Table) bool {
	_, found := slices.BinarySearch(sl.Recorded.GetList().GetDroppedTables(), uint64(tableID))
	return found
}

// trackRecovery adds the forced recovery in next, the new record of p, to the next list.
func (sl *StoreLists) trackRecovery(p *Partition, next *state.PartitionRecord) {
	if next.RecoveryCount == 0 || sl.Recoveries[p.ID].GetRecoveryCount() == next.RecoveryCount {
		return
	}
	sl.Recoveries[p.ID] = &wire.ForcedRecovery{
		Partition: uint64(p.ID), RecoveryCount: next.RecoveryCount,
		Number: uint64(max(next.Number, next.PendingNumber)),
	}
	sl.RecoveryRevision++
}

// IsBlockedByStoreList reports whether p must not be reconfigured yet: a rebuild still waits for nodes, or the
// partition's forced recovery has had no primary and is not on the nodes.
func (sl *StoreLists) IsBlockedByStoreList(p *Partition) bool {
	if len(p.Voters) == 0 {
		return sl.IsRebuildWaiting()
	}
	return p.RecoveryCount != 0 && p.Incarnation == 0 && sl.Recorded.getRecoveryCount(p.ID) != p.RecoveryCount
}

func (sl *StoreLists) IsRebuildWaiting() bool {
	return sl.term.IsRebuildStarting() && sl.Published == nil
}

// FindLatestHistory returns the recovery count of the highest configuration of p that the store list or any response
// shows. A forced recovery needs no quorum of the configuration that it abandons, so that quorum can answer a rebuild
// without knowing of it. Tombstones count here: they hold the configuration that removed them.
func (sl *StoreLists) FindLatestHistory(p *Partition) *wire.ForcedRecovery {
	listed := sl.Recoveries[p.ID]
	latest := &wire.ForcedRecovery{Partition: uint64(p.ID), RecoveryCount: listed.GetRecoveryCount(), Number: listed.GetNumber()}
	if p.Task == nil {
		return latest
	}
	responses := p.Task.InventoryResponses
	if a := p.Task.Attempt; a != nil {
		responses = slices.Concat(responses, a.Answers)
	}
	for _, s := range responses {
		if configuration := s.Response.GetConfiguration(); configuration.GetNumber() > latest.Number {
			latest.RecoveryCount = configuration.RecoveryCount
			latest.Number = configuration.Number
		}
	}
	return latest
}

// IsInHistory reports whether response describes a live replica whose configuration no forced recovery has abandoned.
func IsInHistory(response *wire.ReplicaResponse, history *wire.ForcedRecovery) bool {
	return !response.Tombstone && response.Quarantine == nil &&
		response.Configuration.GetRecoveryCount() == history.RecoveryCount
}

// ListAbandonedResponses returns the inventories' replicas of p whose configuration a forced recovery has abandoned.
func (sl *StoreLists) ListAbandonedResponses(p *Partition) []Answer {
	if len(p.Voters) > 0 || p.Task == nil {
		return nil
	}
	var abandoned []Answer
	history := sl.FindLatestHistory(p)
	for _, s := range p.Task.InventoryResponses {
		if !s.Response.Tombstone && s.Response.Configuration.GetRecoveryCount() != history.RecoveryCount {
			abandoned = append(abandoned, s)
		}
	}
	return abandoned
}
