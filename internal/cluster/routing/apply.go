package routing

import (
	"errors"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// ErrGap means that a delta starts after the table's version or in another generation. The caller requests the
// changes after Generation and Version again.
var ErrGap = errors.New("routing delta does not continue the local version")

// Apply applies a delta or a full update. It ignores an update that is nil or not newer than the table. After an
// error the table is unchanged.
func (t *Table) Apply(update *wire.RoutingUpdate) error {
	if update == nil || update.Generation < t.generation || update.Generation == t.generation && update.Version <= t.version {
		return nil
	}
	for _, table := range update.Tables {
		if table.PartitionCount == 0 || table.PartitionCount > 1<<id.PartitionIndexBits {
			return fmt.Errorf("routing update has table %q with invalid partition count %d", table.Name, table.PartitionCount)
		}
	}
	if update.BaseVersion == 0 {
		return t.applyFullUpdate(update)
	}
	if update.Generation != t.generation || update.BaseVersion > t.version {
		return fmt.Errorf("%w: delta base is %x.%d, local version is %x.%d",
			ErrGap, update.Generation, update.BaseVersion, t.generation, t.version)
	}
	t.applyChanges(update)
	t.changes.recordUpdate(update, t.partitionCount)
	return nil
}

func (t *Table) applyFullUpdate(update *wire.RoutingUpdate) error {
	replacement := New()
	for _, node := range update.PackedNodes {
		replacement.nodeReferences[id.Node(node)] = nodeReference(len(replacement.nodeIDs))
		replacement.nodeIDs = append(replacement.nodeIDs, id.Node(node))
	}
	replacement.applyChanges(update)
	if err := replacement.adoptPackedRoutes(update); err != nil {
		return err
	}
	replacement.changes.baseVersion = update.Version
	*t = *replacement
	return nil
}

func (t *Table) applyChanges(update *wire.RoutingUpdate) {
	t.generation = update.Generation
	t.version = update.Version
	t.fullUpdate = nil
	for _, node := range update.RemovedNodes {
		delete(t.nodes, id.Node(node))
	}
	for _, node := range update.Nodes {
		t.nodes[id.Node(node.Id)] = node
	}
	for _, table := range update.DroppedTables {
		t.dropTable(id.Table(table))
	}
	for _, table := range update.Tables {
		t.putTable(table)
	}
	for _, route := range update.Partitions {
		t.putRoute(route)
	}
}

func (t *Table) dropTable(table id.Table) {
	entry := t.tables[table]
	if entry == nil {
		return
	}
	delete(t.tables, table)
	t.partitionCount -= entry.leaves.Count()
	if t.tablesByName[entry.table.Name] == entry.table {
		delete(t.tablesByName, entry.table.Name)
	}
}

func (t *Table) putTable(table *wire.Table) {
	entry := t.tables[id.Table(table.Id)]
	t.dropTable(id.Table(table.Id))
	if entry == nil || entry.table.GetLayout() != table.GetLayout() {
		entry = newTableRoutes(table, layout.NewLeaves(table.GetLayout()))
	}
	t.tables[id.Table(table.Id)] = entry
	entry.table = table
	t.tablesByName[table.Name] = table
	t.partitionCount += entry.leaves.Count()
}

func (t *Table) putRoute(route *wire.PartitionRoute) {
	partition := id.Partition(route.Partition)
	entry := t.tables[partition.GetTable()]
	if entry == nil {
		return
	}
	if parent, exists := entry.table.GetLayout().GetParent(partition.GetIndex()); exists && entry.table.GetLayout().CanSplit(parent) {
		t.partitionCount -= entry.leaves.Count()
		entry.markSplit(parent, len(t.nodeIDs))
		t.partitionCount += entry.leaves.Count()
	}
	slot, isLeaf := entry.leaves.FindSlot(partition.GetIndex())
	if !isLeaf {
		return
	}
	stored := storedRoute{number: id.ConfigurationNumber(route.Number), primary: t.internNode(id.Node(route.Primary))}
	for index, voter := range route.Voters[:min(len(route.Voters), MaxVoters)] {
		stored.voters[index] = t.internNode(id.Node(voter))
	}
	entry.writeRoute(slot, len(t.nodeIDs), stored)
}
