package view

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// SplitRun is the volatile state of one try to split a partition, under one configuration.
type SplitRun struct {
	Number id.ConfigurationNumber
	// Voters are the nodes that the run keeps from other splits.
	Voters              []state.Member
	StartTime, SendTime time.Duration
	// Until SettingsDeadline, new settings of the table wait for the run, because they would end it.
	SettingsDeadline time.Duration
	IsPrepared       bool
	// Refusal is the primary's reason for not splitting.
	Refusal string
}

// DelaysSettings accepts nil.
func (r *SplitRun) DelaysSettings(now time.Duration) bool {
	return r != nil && now < r.SettingsDeadline
}

// Parent is a split partition.
type Parent struct {
	// Record is replaced and never modified.
	Record *wire.ParentRecord
	// Sequence is the command that holds Record.
	Sequence uint64
	// Replicas lists those that are known to exist on reachable nodes.
	Replicas []ParentReplica
	// Verified holds the leaves whose data has been read for the deletion of Replicas.
	Verified map[id.Partition]bool
	PollTime time.Duration
	// CommandNumber is that of the latest command to the replicas.
	CommandNumber uint64
}

// ParentReplica is a replica of a split partition.
type ParentReplica struct {
	state.Member
	RecoveryCount uint32
	OriginNumber  uint64
	// Response is that of its node's latest inventory. It is nil if only the record of the split has named the replica.
	Response *wire.ReplicaResponse
}

// LacksSplit reports whether an inventory has shown that the replica's log ends before the SPLIT entry, or in another history.
func (r *ParentReplica) LacksSplit() bool {
	return r.Response != nil && r.Response.Configuration.GetSplit() == nil
}

// GetParent returns the state of the split partition index, and adds an empty one if necessary.
func (t *Table) GetParent(index uint32) *Parent {
	if t.Parents[index] == nil {
		t.Parents[index] = &Parent{Record: &wire.ParentRecord{Partition: uint64(t.GetPartitionID(index))}, PollTime: Never}
	}
	return t.Parents[index]
}

// AddReplica replaces what is known about the node of replica.
func (p *Parent) AddReplica(replica ParentReplica) {
	p.Replicas = slices.DeleteFunc(p.Replicas, func(known ParentReplica) bool { return known.Node == replica.Node })
	p.Replicas = append(p.Replicas, replica)
}

// RemoveReplica takes a response without a live replica. That may be old, so it must name the known replica or answer a
// command for its deletion.
func (p *Parent) RemoveReplica(nodeID id.Node, response *wire.ReplicaResponse) {
	p.Replicas = slices.DeleteFunc(p.Replicas, func(known ParentReplica) bool {
		return known.Node == nodeID && (uint64(known.Replica) == response.ReplicaId || p.CommandNumber != 0 && response.Number == p.CommandNumber)
	})
}

// GetRecordedOrigin returns the split that has created the partition index, while its parent's record has it.
func (t *Table) GetRecordedOrigin(index uint32) *wire.Split {
	if parent, exists := t.Leaves.GetLayout().GetParent(index); exists && t.Parents[parent] != nil {
		return t.Parents[parent].Record.Split
	}
	return nil
}

// FindOrigin returns the origin of p from its parent's record, or else the latest one that its replicas have reported.
func (p *Partition) FindOrigin() *wire.Split {
	origin := p.Table.GetRecordedOrigin(p.ID.GetIndex())
	if origin != nil || p.Task == nil || p.IsRoot() {
		return origin
	}
	answers := p.Task.InventoryResponses
	if p.Task.Attempt != nil {
		answers = slices.Concat(answers, p.Task.Attempt.Answers)
	}
	for _, answer := range answers {
		reported := answer.Response.GetConfiguration().GetOrigin()
		if reported.GetNumber() > origin.GetNumber() && answer.Response.Quarantine == nil {
			origin = reported
		}
	}
	return origin
}

// IsRoot reports whether p has no parent.
func (p *Partition) IsRoot() bool { return p.ID.GetIndex() < p.Table.Info.PartitionCount }

// FindCreation tells how a SEAL creates m if its node has neither the replica nor a tombstone: at origin, or empty if that
// is nil. An empty replica of a child would be a vote without the parent's data, so it requires that p was created empty.
func (p *Partition) FindCreation(m state.Member) (origin *wire.Split, isCreatable bool) {
	if !m.Replica.IsInitial() || p.IsRoot() || p.IsRestartingEmpty {
		return nil, m.Replica.IsInitial()
	}
	if origin = p.FindOrigin(); origin != nil {
		return origin, slices.Contains(state.ListChildVoters(origin), m)
	}
	// A parent's record keeps the origin until both children have been finalized. No partition splits during a restore.
	return nil, p.Number == id.InitialNumber && !p.Table.IsDiscovered || p.Table.Info.Settings.GetRestoring()
}

// WriteParent adds the record of a split partition to the open command.
func (ts *TableSet) WriteParent(t *Table, record *wire.ParentRecord) {
	parent := t.GetParent(id.Partition(record.Partition).GetIndex())
	parent.Record, parent.Sequence = record, ts.writeParentRecord(record)
}

// RestoreAncestorForks takes the origin in the status that p.Redundancy describes. A manager rebuild loses the parents' records.
func (ts *TableSet) RestoreAncestorForks(p *Partition, origin *wire.Split) {
	p.Redundancy.DescribedAncestorCount = uint8(origin.GetDescribedAncestorCount())
	for _, ancestor := range origin.GetAncestorForks() {
		ts.RestoreParentForks(p.Table, id.Partition(ancestor.Partition), ancestor.Forks)
	}
}

// RestoreParentForks records the forks of the split partition of t, which a replica has reported, if its record lacks any.
func (ts *TableSet) RestoreParentForks(t *Table, partition id.Partition, forks []*wire.Fork) {
	if len(forks) == 0 || !t.Leaves.IsSplit(partition.GetIndex()) {
		return
	}
	record := t.GetParent(partition.GetIndex()).Record
	if len(record.Forks) == 0 || record.Forks[len(record.Forks)-1].Number < forks[len(forks)-1].Number {
		ts.WriteParent(t, &wire.ParentRecord{Partition: record.Partition, Split: record.Split, Forks: forks})
	}
}

func (ts *TableSet) writeParentRecord(record *wire.ParentRecord) (sequence uint64) {
	open := ts.term.Commands.GetOpen()
	open.Message.Parents = append(open.Message.Parents, record)
	return open.sequence
}

// ReplaceByDescendants ends the leaf p, and returns the leaves without voters that take its range. record describes p or a
// descendant of it.
func (ts *TableSet) ReplaceByDescendants(p *Partition, record *wire.ParentRecord) (leaves []*Partition) {
	t, counter, settingsRevision := p.Table, p.Counter, p.SettingsRevision
	if len(p.Voters) == 0 {
		t.VoterlessCount--
	}
	ts.ReplaceRecord(p, state.PartitionRecord{Change: state.NoChange})
	p.setHealth(Health{})
	p.setCountedPrimary(nil)
	ts.updateSpread(p)
	ts.work.ReleaseTask(p)
	p.RepairPriority = 0

	t.Leaves.MarkSplit(id.Partition(record.Partition).GetIndex())
	t.Partitions = append(t.Partitions, make([]*Partition, t.Leaves.Count()-len(t.Partitions))...)
	ts.WriteParent(t, record)
	for index, slot := range t.Leaves.IterateBelow(p.ID.GetIndex()) {
		leaf := t.addPartition(index, slot)
		// The numbers of a range rise across its splits.
		ts.WriteRecord(leaf, state.PartitionRecord{Counter: counter, SettingsRevision: settingsRevision, Change: state.NoChange})
		leaves = append(leaves, leaf)
	}
	return leaves
}

// KeepSplit records that a forced recovery of partition has not abandoned its split. A manager rebuild takes one with a
// number above the origin's as the proof that the split was lost.
func (sl *StoreLists) KeepSplit(partition id.Partition, split *wire.Split) {
	if listed := sl.Recoveries[partition]; listed.GetNumber() > split.Number {
		sl.Recoveries[partition] = &wire.ForcedRecovery{Partition: listed.Partition, RecoveryCount: listed.RecoveryCount, Number: split.Number}
		sl.RecoveryRevision++
	}
}

// GetInheritedRecoveryCount returns the highest count of the ancestors of p. A forced recovery that has kept a split may
// have abandoned later writes of the parent, whose versions the children must not use again.
func (sl *StoreLists) GetInheritedRecoveryCount(p *Partition) (count uint32) {
	tree := p.Table.Leaves.GetLayout()
	for index, exists := tree.GetParent(p.ID.GetIndex()); exists; index, exists = tree.GetParent(index) {
		count = max(count, sl.Recoveries[p.Table.GetPartitionID(index)].GetRecoveryCount())
	}
	return count
}

// MakeParentReplica describes the replica m from its response.
func MakeParentReplica(m state.Member, configuration *wire.Configuration) ParentReplica {
	return ParentReplica{Member: m, RecoveryCount: configuration.GetRecoveryCount(), OriginNumber: configuration.GetOrigin().GetNumber()}
}
