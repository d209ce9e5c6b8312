package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The claims at a URL order only the restores from that URL. The store list therefore keeps the version epoch of the highest
// restore of each original. A table gets its partitions only once a confirmed list names it, and that list has its epoch.

// findLatestRestores returns the latest_restores of the list that follows previous, by the ID of the original.
func (pb *Publisher) findLatestRestores(previous *view.IndexedList) map[uint64]*wire.LatestRestore {
	recorded, latest := map[uint64]*wire.LatestRestore{}, map[uint64]*wire.LatestRestore{}
	for _, restore := range previous.GetList().GetLatestRestores() {
		recorded[restore.OriginalTableId] = restore
	}
	isReused := map[uint64]bool{}
	for _, t := range pb.tables.All {
		origin := t.Info.Settings.GetOrigin()
		originalID := origin.GetOriginalTableId()
		isRecorded := recorded[originalID] != nil && previous.HasTable(id.Table(t.Info.Id))
		if !isRecorded && origin.GetReusesVersions() {
			isReused[originalID] = true
		}
		if !isRecorded && origin.GetVersionEpoch() > latest[originalID].GetVersionEpoch() {
			latest[originalID] = &wire.LatestRestore{OriginalTableId: originalID, VersionEpoch: origin.VersionEpoch}
		}
	}
	for originalID, restore := range latest {
		if isReused[originalID] || restore.VersionEpoch > recorded[originalID].GetVersionEpoch() {
			recorded[originalID] = restore
		}
	}
	return recorded
}

func (pb *Publisher) listLatestRestores(previous *view.IndexedList) []*wire.LatestRestore {
	if pb.term.ProposedClusterVersion < id.ClusterVersion6 {
		return nil
	}
	return slices.SortedFunc(maps.Values(pb.findLatestRestores(previous)), func(a, b *wire.LatestRestore) int {
		return cmp.Compare(a.OriginalTableId, b.OriginalTableId)
	})
}

// GetLatestRestore has the version epoch 0 if there is none. Below cluster version 6 it omits the dropped tables.
func (pb *Publisher) GetLatestRestore(originalTableID uint64) *wire.LatestRestore {
	return cmp.Or(pb.findLatestRestores(pb.lists.Published)[originalTableID], &wire.LatestRestore{OriginalTableId: originalTableID})
}
