package manager

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	placementBatchSize = minWindowCapacity / 2
)

// table is the Leader's view of a table.
type table struct {
	// info is shared with log entries and replica commands, so it is replaced and never modified.
	info         *wire.Table
	isDiscovered bool
	isDropped    bool
	partitions   []partitionState
	// earlierInfo is the latest revision before those that replaceTableInfo has in flight, or nil if it has none.
	earlierInfo *wire.Table
	// uncreatedIndexes is as in wire.TableRecord.
	uncreatedIndexes []uint32

	// voterlessCount is the number of partitions that are not placed yet, or whose configuration is unknown.
	voterlessCount       int
	unavailableCount     int
	underReplicatedCount int
	resizingCount        int
	updatingCount        int
	rackDependentCount   int
	// loadedCount is the number of records that a new Leader has copied from State.
	loadedCount int
	// No partition before placementIndex is unplaced.
	placementIndex int
	repairs        tableRepairs
}

func (l *Leader) addTable(encoded *wire.TableRecord) *table {
	count := int(encoded.Table.PartitionCount)
	t := &table{
		info: encoded.Table, isDiscovered: encoded.Discovered, partitions: make([]partitionState, count), voterlessCount: count,
		uncreatedIndexes: encoded.UncreatedIndexes,
	}
	for index := range t.partitions {
		p := &t.partitions[index]
		*p = partitionState{partitionRecord: partitionRecord{change: noChange}, id: id.MakePartition(id.Table(t.info.Id), uint32(index)), table: t}
		p.setHealth(health{state: keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_QUORUM, isUnderReplicated: true, isUpdating: p.hasOutdatedSettings()})
	}
	l.tablesByID[id.Table(t.info.Id)] = t
	l.tables = append(l.tables, t)
	l.tableRevision = max(l.tableRevision, t.info.Revision)
	return t
}

func (l *Leader) writeTable(t *table) {
	message := l.commands.getOpen().message
	message.Tables = append(message.Tables, &wire.TableRecord{
		Table: t.info, Discovered: t.isDiscovered, UncreatedIndexes: t.uncreatedIndexes,
	})
	l.tableRevision = max(l.tableRevision, t.info.Revision)
}

func (l *Leader) findTable(name string) *table {
	name = routing.ResolveTableName(name)
	if index := slices.IndexFunc(l.tables, func(t *table) bool { return t.info.Name == name }); index >= 0 {
		return l.tables[index]
	}
	return nil
}

func (l *Leader) findPartition(partition id.Partition) *partitionState {
	if t := l.tablesByID[partition.GetTable()]; t != nil && int(partition.GetIndex()) < len(t.partitions) {
		return &t.partitions[partition.GetIndex()]
	}
	return nil
}

// countEligibleNodes includes the nodes whose stores are about to be listed.
func (l *Leader) countEligibleNodes() int {
	count := 0
	for _, n := range l.nodes {
		if n.condition.acceptsReplicas() {
			count++
		}
	}
	return count
}

// bootstrapCluster creates the default table of a new cluster, or ends the start of a manager rebuild.
func (l *Leader) bootstrapCluster() {
	o := &l.options
	switch {
	case l.isBootstrapped:
		return
	case l.state.identity.Rebuilt:
		if !l.isRecoveryComplete() {
			return
		}
	case o.BootstrapPartitionCount == 0 || l.countEligibleNodes() < max(o.BootstrapNodeCount, o.BootstrapReplicaCount):
		return
	case l.findTable(routing.DefaultTableName) == nil && l.findDrop(routing.DefaultTableName) == nil:
		l.createTable(routing.DefaultTableName, uint32(o.BootstrapPartitionCount), uint32(o.BootstrapReplicaCount), nil)
	}
	l.isBootstrapped = true
	l.commands.getOpen().message.Bootstrapped = true
}

func (l *Leader) createTable(name string, partitionCount, replicaCount uint32, settings *keelsonv1.TableSettings) *table {
	// The highest ID is left out, because the end of a table's key range is the next ID.
	tableID := id.Table(0)
	for tableID == 0 || l.tablesByID[tableID] != nil || l.droppedTables[tableID] {
		tableID = id.Table(l.random.Uint64N(1<<id.TableBits - 1))
	}
	t := l.addTable(&wire.TableRecord{Table: &wire.Table{
		Id: uint64(tableID), Name: name, PartitionCount: partitionCount, ReplicaCount: replicaCount, Revision: l.makeRevision(),
		Settings: settings,
	}})
	l.options.Logger.Info("table created", "table", name, "partition_count", partitionCount, "replica_count", replicaCount)
	l.writeTable(t)
	return t
}

// makeRevision returns a table revision above those of this and all earlier generations.
func (l *Leader) makeRevision() uint64 {
	return max(l.tableRevision, uint64(id.MakeNumber(l.getGeneration(), 0))) + 1
}

// placePartitions gives some unplaced partitions their initial members and proposes their first primaries. It keeps
// few creations in flight, so that a failover never queues behind a large table. A new Leader continues the work.
func (l *Leader) placePartitions(t *table) {
	count := min(t.voterlessCount, placementBatchSize)
	if count == 0 || !l.isTableListed(t) || !l.hasSpareSlots(count) {
		return
	}
	unplaced := t.listNextUnplaced(count)
	if len(unplaced) == 0 {
		return
	}
	for index, nodes := range placement.PlaceTable(l.loads, id.Table(t.info.Id), len(unplaced), int(t.info.ReplicaCount), l.random) {
		l.createPartition(unplaced[index], nodes)
	}
}

// createPartition makes nodes the initial members of p, with the first one as the preferred primary.
func (l *Leader) createPartition(p *partitionState, nodes []*placement.Node) {
	r := p.partitionRecord
	r.number = id.InitialNumber
	r.primary = nodes[0].ID
	r.incarnation = 0
	r.voters = make([]replicaMember, len(nodes))
	for index, n := range nodes {
		r.voters[index] = replicaMember{n.ID, l.getNode(n.ID).condition.store, id.Replica(index + 1)}
	}
	l.proposeRecord(p, r, &attempt{reason: reasonCreate, preferred: r.primary})
}

// replaceTableInfo commits a later revision of a table.
func (l *Leader) replaceTableInfo(t *table, info *wire.Table) {
	t.earlierInfo = t.getCommittedInfo()
	t.info = info
	l.writeTable(t)
	for index := range t.partitions {
		l.updateHealth(&t.partitions[index])
	}
	l.commands.runAfterCommit(func() {
		t.earlierInfo = nil
		if info.Revision != t.info.Revision {
			t.earlierInfo = info
		}
		l.markTableDirty(t)
	})
}

// getCommittedInfo returns the revision for replica commands.
func (t *table) getCommittedInfo() *wire.Table { return cmp.Or(t.earlierInfo, t.info) }

func (l *Leader) markTableDirty(t *table) {
	for index := range t.partitions {
		l.markDirty(&t.partitions[index])
	}
}

// dropTable frees the name of a table whose partitions are fenced, or will be before a manager rebuild ends.
func (l *Leader) dropTable(tableID id.Table) {
	l.droppedTables[tableID] = true
	message := l.commands.getOpen().message
	message.DroppedTables = append(message.DroppedTables, uint64(tableID))
	if t := l.tablesByID[tableID]; t != nil {
		l.forgetTable(t)
	}
}

// forgetTable ends all work on a table. The inventories that it requests find the replicas that no record names.
func (l *Leader) forgetTable(t *table) {
	t.isDropped = true
	delete(l.tablesByID, id.Table(t.info.Id))
	l.tables = slices.DeleteFunc(l.tables, func(other *table) bool { return other == t })
	for _, n := range l.nodes {
		n.partitions = slices.DeleteFunc(n.partitions, func(p *partitionState) bool { return p.table == t })
		n.inventory = inventory{}
	}
	for index := range t.partitions {
		p := &t.partitions[index]
		l.adjustLoads(p, -1)
		p.setCountedPrimary(nil)
		l.releaseTask(p)
	}
}

func (t *table) describeTable() *keelsonv1.TableInfo {
	return &keelsonv1.TableInfo{
		Name: t.info.Name, Id: fmt.Sprintf("%010x", t.info.Id), PartitionCount: t.info.PartitionCount, ReplicaCount: t.info.ReplicaCount,
		PartitionsWithoutPrimary: uint32(t.unavailableCount), PartitionsUnderReplicated: uint32(t.underReplicatedCount),
		PartitionsResizing: uint32(t.resizingCount), Dropping: t.isDropped,
		Settings: getSettings(t.info), PartitionsUpdating: uint32(t.updatingCount),
	}
}
