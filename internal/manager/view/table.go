package view

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// MaxPartitionCount bounds the partitions of all tables together.
	MaxPartitionCount = 1 << 20
	// MaxNodeReplicaCount bounds the mean number of replicas on a node after the creation of a table or a split.
	MaxNodeReplicaCount = 50_000
)

// RepairListCount is the number of repair priorities.
const RepairListCount = (int(id.MaxInitialReplica) + 1) * WeightClassCount

// WeightClassCount is the number of weight classes within one count of live voters.
const WeightClassCount = 10

// TableSet holds the tables and their partitions. It commits their records, and updates what is derived from those.
type TableSet struct {
	term  *Term
	work  *WorkQueue
	lists *StoreLists
	nodes *NodeSet

	// FailoverTime is the last time at which an unavailable partition became available.
	FailoverTime time.Duration
	ByID         map[id.Table]*Table
	All          []*Table
	Dropped      map[id.Table]bool
	// Revision is the highest revision of any table.
	Revision uint64
}

func NewTableSet(term *Term, work *WorkQueue, lists *StoreLists, nodeSet *NodeSet) *TableSet {
	return &TableSet{term: term, work: work, lists: lists, nodes: nodeSet, ByID: map[id.Table]*Table{}}
}

// Table is the Leader's view of a table.
type Table struct {
	// Info is shared with log entries and replica commands, so it is replaced and never modified.
	Info         *wire.Table
	IsDiscovered bool
	IsDropped    bool
	Leaves       layout.Leaves
	// Partitions has an element for each slot of Leaves.
	Partitions []*Partition
	// Parents holds, by index, the split partitions that still have a record or known replicas.
	Parents map[uint32]*Parent
	// forks is sparse, since few partitions have any.
	forks map[id.Partition][]*wire.Fork
	// HasSplitEvidence is true while a known replica descends from a leaf, or is not classified yet.
	HasSplitEvidence bool
	// earlierInfo is the latest revision before those that ReplaceTableInfo has in flight, or nil if it has none.
	earlierInfo *wire.Table
	// UncreatedIndexes is as in wire.TableRecord.
	UncreatedIndexes []uint32

	// VoterlessCount is the number of partitions that are not placed yet, or whose configuration is unknown.
	VoterlessCount       int
	UnavailableCount     int
	UnderReplicatedCount int
	ReadOnlyCount        int
	resizingCount        int
	updatingCount        int
	RackDependentCount   int
	ZoneDependentCount   int
	// RemotePrimaryCount is the number of partitions with HasRemotePrimary.
	RemotePrimaryCount int
	// LoadedCount is the number of records that a new Leader has copied from State.
	LoadedCount int
	// No partition before PlacementIndex is unplaced.
	PlacementIndex int
	Repairs        TableRepairs
}

// AddTable adds a table whose partitions have no records yet. It takes ownership of leaves.
func (ts *TableSet) AddTable(encoded *wire.TableRecord, leaves layout.Leaves) *Table {
	t := &Table{
		Info: encoded.Table, IsDiscovered: encoded.Discovered, UncreatedIndexes: encoded.UncreatedIndexes,
		Leaves: leaves, Partitions: make([]*Partition, leaves.Count()), Parents: map[uint32]*Parent{},
		forks: map[id.Partition][]*wire.Fork{},
	}
	for index, slot := range leaves.IterateSlots() {
		t.addPartition(index, slot)
	}
	ts.ByID[id.Table(t.Info.Id)] = t
	ts.All = append(ts.All, t)
	ts.Revision = max(ts.Revision, t.Info.Revision)
	return t
}

func (t *Table) addPartition(index uint32, slot int) *Partition {
	p := &Partition{PartitionRecord: state.PartitionRecord{Change: state.NoChange}, ID: t.GetPartitionID(index), Table: t}
	p.setHealth(Health{State: keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_QUORUM, IsUnderReplicated: true, isUpdating: p.mayLackSettings()})
	t.Partitions[slot] = p
	t.VoterlessCount++
	return p
}

func (t *Table) GetPartitionID(index uint32) id.Partition {
	return id.MakePartition(id.Table(t.Info.Id), index)
}

// FindLeaf returns nil unless index is a leaf.
func (t *Table) FindLeaf(index uint32) *Partition {
	if slot, isLeaf := t.Leaves.FindSlot(index); isLeaf {
		return t.Partitions[slot]
	}
	return nil
}

// ListLeavesBelow returns the leaves that are index or descend from it.
func (t *Table) ListLeavesBelow(index uint32) (leaves []*Partition) {
	for _, slot := range t.Leaves.IterateBelow(index) {
		leaves = append(leaves, t.Partitions[slot])
	}
	return leaves
}

func (ts *TableSet) WriteTable(t *Table) {
	message := ts.term.Commands.GetOpen().Message
	message.Tables = append(message.Tables, &wire.TableRecord{
		Table: t.Info, Discovered: t.IsDiscovered, UncreatedIndexes: t.UncreatedIndexes,
	})
	ts.Revision = max(ts.Revision, t.Info.Revision)
}

func (ts *TableSet) FindTable(name string) *Table {
	name = routing.ResolveTableName(name)
	if index := slices.IndexFunc(ts.All, func(t *Table) bool { return t.Info.Name == name }); index >= 0 {
		return ts.All[index]
	}
	return nil
}

// FindPartition returns nil unless partition is a leaf.
func (ts *TableSet) FindPartition(partition id.Partition) *Partition {
	if t := ts.ByID[partition.GetTable()]; t != nil {
		return t.FindLeaf(partition.GetIndex())
	}
	return nil
}

// CountPartitions returns the leaves of all tables, and their replicas.
func (ts *TableSet) CountPartitions() (partitionCount, replicaCount int) {
	for _, t := range ts.All {
		partitionCount += len(t.Partitions)
		replicaCount += len(t.Partitions) * int(t.Info.ReplicaCount)
	}
	return partitionCount, replicaCount
}

// CreateTable takes ownership of leaves.
func (ts *TableSet) CreateTable(name string, leaves layout.Leaves, replicaCount uint32, settings *keelsonv1.TableSettings) *Table {
	// The highest ID is left out, because the end of a table's key range is the next ID.
	tableID := id.Table(0)
	for tableID == 0 || ts.ByID[tableID] != nil || ts.Dropped[tableID] {
		tableID = id.Table(ts.term.Random.Uint64N(1<<id.TableBits - 1))
	}
	t := ts.AddTable(&wire.TableRecord{Table: &wire.Table{
		Id: uint64(tableID), Name: name, PartitionCount: leaves.GetLayout().CountRoots(), ReplicaCount: replicaCount,
		Revision: ts.MakeRevision(),
		Settings: settings,
	}}, leaves)
	ts.term.Options.Logger.Info("table created", "table", name, "partition_count", leaves.Count(), "replica_count",
		replicaCount)
	ts.WriteTable(t)
	for index := range leaves.Iterate() {
		if parent, exists := leaves.GetLayout().GetParent(index); exists && leaves.GetLayout().GetChildren(parent)[0] == index {
			ts.writeParentRecord(&wire.ParentRecord{Partition: uint64(t.GetPartitionID(parent))})
		}
	}
	return t
}

// MakeRevision returns a table revision above those of this and all earlier generations.
func (ts *TableSet) MakeRevision() uint64 {
	return max(ts.Revision, uint64(id.MakeNumber(ts.term.GetGeneration(), 0))) + 1
}

// ReplaceTableInfo commits a later revision of a table.
func (ts *TableSet) ReplaceTableInfo(t *Table, info *wire.Table) {
	t.earlierInfo = t.GetCommittedInfo()
	t.Info = info
	ts.WriteTable(t)
	for _, p := range t.Partitions {
		ts.UpdateHealth(p)
	}
	ts.term.Commands.RunAfterCommit(func() {
		t.earlierInfo = nil
		if info.Revision != t.Info.Revision {
			t.earlierInfo = info
		}
		ts.work.MarkTableDirty(t)
	})
}

// FailSubscriptions gives a gap to the subscriptions that t shares with affected, a revision under which a partition has
// committed entries that it has lost.
func (ts *TableSet) FailSubscriptions(t *Table, affected *wire.Table) {
	failedID := t.Info.FailedSubscriptionId
	for _, subscription := range affected.GetSettings().GetSubscriptions() {
		if routing.FindSubscription(t.Info.Settings, subscription.Name).GetId() == subscription.Id {
			failedID = max(failedID, subscription.Id)
		}
	}
	if failedID == t.Info.FailedSubscriptionId || t.IsDropped || ts.term.State.GetClusterVersion() < id.ClusterVersion6 {
		return
	}
	info := proto.CloneOf(t.Info)
	info.FailedSubscriptionId, info.Revision = failedID, ts.MakeRevision()
	info.SettingsRevision = info.Revision
	ts.ReplaceTableInfo(t, info)
	ts.term.Options.Logger.Warn("the table's subscriptions have a gap, because a partition has lost writes", "table", info.Name)
}

// GetPrimaryZone returns the zone that the primaries prefer, or "".
func (t *Table) GetPrimaryZone() string { return t.Info.Settings.GetPrimaryZone() }

// GetCommittedInfo returns the revision for replica commands.
func (t *Table) GetCommittedInfo() *wire.Table { return cmp.Or(t.earlierInfo, t.Info) }

// DropTable frees the name of a table whose partitions are fenced, or will be before a manager rebuild ends.
func (ts *TableSet) DropTable(tableID id.Table) {
	ts.Dropped[tableID] = true
	message := ts.term.Commands.GetOpen().Message
	message.DroppedTables = append(message.DroppedTables, uint64(tableID))
	if t := ts.ByID[tableID]; t != nil {
		ts.ForgetTable(t)
	}
}

// ForgetTable ends all work on a table. The inventories that it requests find the replicas that no record names.
func (ts *TableSet) ForgetTable(t *Table) {
	t.IsDropped = true
	delete(ts.ByID, id.Table(t.Info.Id))
	ts.All = slices.DeleteFunc(ts.All, func(other *Table) bool { return other == t })
	for _, n := range ts.nodes.All {
		n.Partitions = slices.DeleteFunc(n.Partitions, func(p *Partition) bool { return p.Table == t })
		n.Inventory = Inventory{}
	}
	for _, p := range t.Partitions {
		ts.adjustLoads(p, -1)
		p.setCountedPrimary(nil)
		ts.work.ReleaseTask(p)
	}
}

func (t *Table) DescribeTable() *keelsonv1.TableInfo {
	return &keelsonv1.TableInfo{
		Name: t.Info.Name, Id: fmt.Sprintf("%010x", t.Info.Id), PartitionCount: uint32(len(t.Partitions)),
		InitialPartitionCount: t.Info.PartitionCount, ReplicaCount: t.Info.ReplicaCount,
		PartitionsWithoutPrimary: uint32(t.UnavailableCount), PartitionsUnderReplicated: uint32(t.UnderReplicatedCount),
		PartitionsResizing: uint32(t.resizingCount), Dropping: t.IsDropped,
		Settings: GetSettings(t.Info), PartitionsUpdating: uint32(t.updatingCount),
	}
}

// CountRebuilding returns the number of partitions whose configuration is unknown.
func (ts *TableSet) CountRebuilding() int {
	count := 0
	for _, t := range ts.All {
		if t.IsDiscovered {
			count += t.VoterlessCount
		}
	}
	return count
}

// AdoptTableRevision takes the replica count and the settings of a reported table if it is the later revision.
func (ts *TableSet) AdoptTableRevision(t *Table, reported *wire.Table) {
	if reported.GetRevision() > t.Info.Revision {
		info := proto.CloneOf(reported)
		info.Name = t.Info.Name
		ts.ReplaceTableInfo(t, info)
		// Replicas already have this revision, so no command may carry the committed one.
		sequence := ts.term.Commands.GetOpen().sequence
		for _, p := range t.Partitions {
			p.Sequence = sequence
		}
	}
}

func GetSettings(info *wire.Table) *keelsonv1.TableSettings {
	if info.Settings == nil {
		return &keelsonv1.TableSettings{}
	}
	return info.Settings
}

// TableRepairs is a table's part of the RepairQueue.
type TableRepairs struct {
	// Lists is ordered by the count of live voters, and then by descending weight class. An entry of lists[i] counts
	// only if its RepairPriority is i.
	Lists        [RepairListCount][]*Partition
	LearnerCount int
	// MeanDuration is 0 until a copy has ended since the table was queued.
	MeanDuration time.Duration
}

func (t *TableRepairs) IsEmpty() bool {
	return !slices.ContainsFunc(t.Lists[:], func(list []*Partition) bool { return len(list) > 0 })
}

// IsUnplaced reports whether p is known to have no replica yet.
func (p *Partition) IsUnplaced() bool {
	if len(p.Voters) > 0 {
		return false
	}
	_, isUncreated := slices.BinarySearch(p.Table.UncreatedIndexes, p.ID.GetIndex())
	return !p.Table.IsDiscovered || isUncreated
}
