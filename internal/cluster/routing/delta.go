package routing

import (
	"cmp"
	"slices"
	"sort"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The change log holds at most max(minChangeLogLength, partition count / changeLogDivisor) records. A route in a delta
// costs its receiver about twenty times the CPU time of a packed one, so a longer delta would cost more than the full update.
const (
	minChangeLogLength = 4096
	changeLogDivisor   = 16
)

type changeKind uint8

const (
	nodeChange changeKind = iota
	tableChange
	partitionChange
)

// change records that the object with a key changed at or before a version.
type change struct {
	version uint64
	key     uint64
	kind    changeKind
}

// changeLog lists every change after baseVersion, in version order.
type changeLog struct {
	baseVersion uint64
	records     []change
}

func (l *changeLog) recordUpdate(update *wire.RoutingUpdate, partitionCount int) {
	limit := max(minChangeLogLength, partitionCount/changeLogDivisor)
	if len(update.Partitions) > limit {
		*l = changeLog{baseVersion: update.Version}
		return
	}
	appendChange := func(kind changeKind, key uint64) { l.records = append(l.records, change{update.Version, key, kind}) }
	for _, node := range update.Nodes {
		appendChange(nodeChange, node.Id)
	}
	for _, node := range update.RemovedNodes {
		appendChange(nodeChange, node)
	}
	for _, table := range update.Tables {
		appendChange(tableChange, table.Id)
	}
	for _, table := range update.DroppedTables {
		appendChange(tableChange, table)
	}
	for _, route := range update.Partitions {
		appendChange(partitionChange, route.Partition)
	}
	if len(l.records) > limit {
		l.baseVersion = l.records[len(l.records)-limit*3/4].version
		l.records = l.copyChangesAfter(l.baseVersion)
	}
}

func (l *changeLog) copyChangesAfter(version uint64) []change {
	first := sort.Search(len(l.records), func(index int) bool { return l.records[index].version > version })
	return slices.Clone(l.records[first:])
}

// MakeUpdate returns the update for a receiver at the given generation and version: a delta if the change log reaches
// back to that version, otherwise a full update. If t is not newer, it returns an update that Apply ignores.
func (t *Table) MakeUpdate(generation, version uint64) *wire.RoutingUpdate {
	if !t.IsNewerThan(generation, version) {
		return &wire.RoutingUpdate{Generation: t.generation, BaseVersion: t.version, Version: t.version}
	}
	if generation != t.generation || version == 0 || version < t.changes.baseVersion {
		if t.fullUpdate == nil {
			t.fullUpdate = t.makeFullUpdate()
		}
		return t.fullUpdate
	}
	changes := t.changes.copyChangesAfter(version)
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.key, b.key)) })
	changes = slices.CompactFunc(changes, func(a, b change) bool { return a.kind == b.kind && a.key == b.key })
	update := &wire.RoutingUpdate{Generation: t.generation, BaseVersion: version, Version: t.version}
	for _, record := range changes {
		t.appendCurrentValue(update, record)
	}
	return update
}

func (t *Table) appendCurrentValue(update *wire.RoutingUpdate, record change) {
	switch record.kind {
	case nodeChange:
		if node := t.nodes[id.Node(record.key)]; node != nil {
			update.Nodes = append(update.Nodes, node)
		} else {
			update.RemovedNodes = append(update.RemovedNodes, record.key)
		}
	case tableChange:
		if table := t.GetTable(id.Table(record.key)); table != nil {
			update.Tables = append(update.Tables, table)
		} else {
			update.DroppedTables = append(update.DroppedTables, record.key)
		}
	case partitionChange:
		route, found := t.GetRoute(id.Partition(record.key))
		if !found {
			return
		}
		voters := make([]uint64, route.voterCount)
		for index, voter := range route.ListVoters() {
			voters[index] = uint64(voter)
		}
		update.Partitions = append(update.Partitions, &wire.PartitionRoute{
			Partition: record.key, Number: uint64(route.Number), Primary: uint64(route.Primary), Voters: voters,
		})
	}
}
