package view

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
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
	Partitions   []Partition
	// earlierInfo is the latest revision before those that ReplaceTableInfo has in flight, or nil if it has none.
	earlierInfo *wire.Table
	// UncreatedIndexes is as in wire.TableRecord.
	UncreatedIndexes []uint32

	// VoterlessCount is the number of partitions that are not placed yet, or whose configuration is unknown.
	VoterlessCount       int
	UnavailableCount     int
	UnderReplicatedCount int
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

func (ts *TableSet) AddTable(encoded *wire.TableRecord) *Table {
	count := encoded.Table.GetLayout().GetIndexLimit()
	t := &Table{
		Info: encoded.Table, IsDiscovered: encoded.Discovered, Partitions: make([]Partition, count),
		VoterlessCount:   encoded.Table.GetLayout().CountLeaves(),
		UncreatedIndexes: encoded.UncreatedIndexes,
	}
	for index := range t.Partitions {
		p := &t.Partitions[index]
		*p = Partition{PartitionRecord: state.PartitionRecord{Change: state.NoChange}, ID: id.MakePartition(id.Table(t.Info.Id), uint32(index)), Table: t}
		p.setHealth(Health{State: keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_QUORUM, IsUnderReplicated: true, isUpdating: p.HasOutdatedSettings()})
	}
	ts.ByID[id.Table(t.Info.Id)] = t
	ts.All = append(ts.All, t)
	ts.Revision = max(ts.Revision, t.Info.Revision)
	return t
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

func (ts *TableSet) FindPartition(partition id.Partition) *Partition {
	if t := ts.ByID[partition.GetTable()]; t != nil && int(partition.GetIndex()) < len(t.Partitions) {
		return &t.Partitions[partition.GetIndex()]
	}
	return nil
}

func (ts *TableSet) CreateTable(
	name string, partitionCount, replicaCount uint32, settings *keelsonv1.TableSettings,
) *Table {
	// The highest ID is left out, because the end of a table's key range is the next ID.
	tableID := id.Table(0)
	for tableID == 0 || ts.ByID[tableID] != nil || ts.Dropped[tableID] {
		tableID = id.Table(ts.term.Random.Uint64N(1<<id.TableBits - 1))
	}
	t := ts.AddTable(&wire.TableRecord{Table: &wire.Table{
		Id: uint64(tableID), Name: name, PartitionCount: partitionCount, ReplicaCount: replicaCount,
		Revision: ts.MakeRevision(),
		Settings: settings,
	}})
	ts.term.Options.Logger.Info("table created", "table", name, "partition_count", partitionCount, "replica_count",
		replicaCount)
	ts.WriteTable(t)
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
	for index := range t.Partitions {
		ts.UpdateHealth(&t.Partitions[index])
	}
	ts.term.Commands.RunAfterCommit(func() {
		t.earlierInfo = nil
		if info.Revision != t.Info.Revision {
			t.earlierInfo = info
		}
		ts.work.MarkTableDirty(t)
	})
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
	for index := range t.Partitions {
		p := &t.Partitions[index]
		ts.adjustLoads(p, -1)
		p.setCountedPrimary(nil)
		ts.work.ReleaseTask(p)
	}
}

func (t *Table) DescribeTable() *keelsonv1.TableInfo {
	return &keelsonv1.TableInfo{
		Name: t.Info.Name, Id: fmt.Sprintf("%010x", t.Info.Id), PartitionCount: t.Info.PartitionCount,
		ReplicaCount:             t.Info.ReplicaCount,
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
		for index := range t.Partitions {
			t.Partitions[index].Sequence = sequence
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
