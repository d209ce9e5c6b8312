package view

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxPlannedPause is the time after which a sealed partition counts as having no primary, although its reconfiguration is
// planned. Clients wait out a shorter pause, and the moves of a balancing pass should raise no alert.
const maxPlannedPause = time.Second

// RedundancyLifetime is the time for which a primary's status counts as evidence.
const RedundancyLifetime = 3 * time.Second

// Partition is the Leader's view of a partition. It must stay within 160 bytes, a size class of the allocator; see BenchmarkLeaves.
type Partition struct {
	state.PartitionRecord
	ID    id.Partition
	Table *Table
	// Sequence is the command that holds the latest record. The partition is not reconciled until it is applied.
	Sequence uint64
	// Task is nil while the partition needs nothing.
	Task *Task
	// CountedPrimary is the node whose PrimaryCount includes this partition: its primary, or the intended one.
	CountedPrimary *Node
	// RedundancyExpiry ends the validity of Redundancy. It is 0 without a status under the current configuration.
	RedundancyExpiry time.Duration
	Health           Health
	Redundancy       Redundancy
	IsDirty          bool
	isRackDependent  bool
	isZoneDependent  bool
	// isCopyStalled is true if the partition had a learner and no quorum at the last UpdateHealth.
	isCopyStalled bool
	// HasRemotePrimary is true if CountedPrimary is outside the primary zone, and a reachable voter is inside it.
	HasRemotePrimary bool
	// These are true while the partition is in the queue of reconfigure.Window and of its StallLimiter.
	IsWaiting, IsStallWaiting bool
	// RepairPriority is the partition's list in the RepairQueue, or 0.
	RepairPriority uint8
	// WeightClass is that of the last inspection during which the partition was in the RepairQueue.
	WeightClass uint8
	// measuredBytes is the size of one replica at the latest inspection, or 0.
	measuredBytes float32
}

type Health struct {
	State             keelsonv1.PartitionHealth
	IsUnderReplicated bool
	// IsReadOnly is true if the partition serves, but refuses writes for lack of space.
	IsReadOnly bool
	// IsSettled is true if the partition serves with the voters and settings of its table, and at most lacks space on some.
	IsSettled  bool
	isResizing bool
	isUpdating bool
}

func (h Health) IsUnavailable() bool {
	return h.State >= keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_PRIMARY
}

// IsSplit reports whether the children have replaced the partition. It then has an empty record and no task.
func (p *Partition) IsSplit() bool { return p.Table.Leaves.IsSplit(p.ID.GetIndex()) }

// GetForks returns those of the status that Redundancy describes. They tell which other copies hold writes that the
// partition has lost.
func (p *Partition) GetForks() []*wire.Fork { return p.Table.forks[p.ID] }

// SetForks sets the result of GetForks.
func (p *Partition) SetForks(forks []*wire.Fork) {
	if len(forks) == 0 {
		delete(p.Table.forks, p.ID)
	} else {
		p.Table.forks[p.ID] = forks
	}
}

// IsRemoved reports whether the partition is split or its table is dropped.
func (p *Partition) IsRemoved() bool { return p.IsSplit() || p.Table.IsDropped }

// IsCopying reports whether the voter m lacks data.
func (p *Partition) IsCopying(m state.Member) bool {
	return p.Task != nil && slices.Contains(p.Task.CopyingVoters, m)
}

// RecordConsistency records whether the replica m has all its data.
func (ts *TableSet) RecordConsistency(p *Partition, m state.Member, isConsistent bool) {
	if p.IsCopying(m) && isConsistent {
		p.Task.CopyingVoters = slices.DeleteFunc(p.Task.CopyingVoters,
			func(other state.Member) bool { return other == m })
	} else if !p.IsCopying(m) && !isConsistent && slices.Contains(p.Voters, m) {
		t := ts.work.GetTask(p)
		t.CopyingVoters = append(t.CopyingVoters, m)
		ts.work.MarkDirty(p)
	}
}

// HasQuorum reports whether the voters that match can elect a primary.
func (p *Partition) HasQuorum(matches func(state.Member) bool) bool {
	return state.HasMajority(p.Voters, matches) && (!p.IsJoint || state.HasMajority(p.PendingVoters, matches))
}

// GetJointVoters returns the second set of voters of which p needs a read quorum, or nil.
func (p *Partition) GetJointVoters() []state.Member {
	if p.IsJoint {
		return p.PendingVoters
	}
	return nil
}

func (p *Partition) GetPrimaryMember() state.Member {
	// A store that was quarantined and its successor on the same node are never voters together after a finalization.
	return p.Voters[slices.IndexFunc(p.Voters, func(m state.Member) bool { return m.Node == p.Primary })]
}

// WriteRecord changes the record of p and adds it to the open command.
func (ts *TableSet) WriteRecord(p *Partition, next state.PartitionRecord) {
	next.CompactMembers()
	ts.ReplaceRecord(p, next)
	open := ts.term.Commands.GetOpen()
	open.Message.Partitions = append(open.Message.Partitions, next.EncodeRecord(p.ID, &wire.PartitionRecord{}))
	open.Partitions = append(open.Partitions, p)
	p.Sequence = open.sequence
	ts.UpdateHealth(p)
}

// ReplaceRecord changes the record of p and everything that is derived from it.
func (ts *TableSet) ReplaceRecord(p *Partition, next state.PartitionRecord) {
	ts.lists.trackRecovery(p, &next)
	p.Redundancy, p.RedundancyExpiry = Redundancy{}, 0
	p.SetForks(nil)
	if slices.Equal(p.Voters, next.Voters) && slices.Equal(p.PendingVoters, next.PendingVoters) &&
		p.Learner == next.Learner && p.Replaced == next.Replaced {
		p.PartitionRecord = next
		return
	}
	before := p.ListMembers()
	after := next.ListMembers()
	for _, m := range before {
		if n := ts.nodes.GetNode(m.Node); !state.ContainsNode(after, m.Node) {
			if index := slices.Index(n.Partitions, p); index >= 0 {
				n.Partitions[index] = n.Partitions[len(n.Partitions)-1]
				n.Partitions = n.Partitions[:len(n.Partitions)-1]
			}
		}
	}
	for index, m := range after {
		if n := ts.nodes.GetNode(m.Node); !state.ContainsNode(before, m.Node) &&
			!state.ContainsNode(after[:index], m.Node) {
			n.Partitions = append(n.Partitions, p)
		}
	}
	if len(p.Voters) == 0 && len(next.Voters) > 0 {
		p.Table.VoterlessCount--
	}
	ts.adjustLoads(p, -1)
	p.PartitionRecord = next
	ts.adjustLoads(p, 1)
}

// adjustLoads adds (delta 1) or removes (delta -1) the load that p puts on nodes once its copy is complete.
func (ts *TableSet) adjustLoads(p *Partition, delta int) {
	var buffer [2 * id.MaxInitialReplica]*placement.Node
	nodes := buffer[:0]
	for _, m := range p.Voters {
		if m.Replica != p.Replaced {
			nodes = append(nodes, &ts.nodes.GetNode(m.Node).Node)
		} else {
			ts.nodes.GetNode(m.Node).OutgoingCount += delta
		}
	}
	if p.HasLearner() {
		target := &ts.nodes.GetNode(p.Learner.Node).Node
		nodes = append(nodes, target)
		target.CopyCount += delta
		p.Table.Repairs.LearnerCount += delta
		if p.isCopyStalled {
			target.StalledCopyCount += delta
		} else {
			for _, m := range p.Voters {
				ts.nodes.GetNode(m.Node).SourceCount += delta
			}
		}
		ts.work.IsRepairDue = true
	}
	if delta > 0 {
		placement.AddPartition(p.ID.GetTable(), nodes)
	} else {
		placement.RemovePartition(p.ID.GetTable(), nodes)
	}
}

func (p *Partition) setCountedPrimary(n *Node) {
	if p.CountedPrimary != nil {
		p.CountedPrimary.AddPrimaries(p.ID.GetTable(), -1)
	}
	p.CountedPrimary = n
	if n != nil {
		n.AddPrimaries(p.ID.GetTable(), 1)
	}
}

// UpdateHealth recomputes the partition's share of the status and of the primary counts.
func (ts *TableSet) UpdateHealth(p *Partition) {
	liveCount := ts.nodes.CountWorking(p)
	replicaCount := int(p.Table.Info.ReplicaCount)
	next := Health{IsUnderReplicated: liveCount < replicaCount, isResizing: len(p.Voters) != replicaCount}
	next.isUpdating = p.mayLackSettings()
	intended := id.Node(0)
	isServing := ts.nodes.HasPrimary(p)
	if isServing {
		intended = p.Primary
	}
	var current *Attempt
	if p.Task != nil {
		current = p.Task.Attempt
		intended = cmp.Or(p.Task.MoveTarget, intended)
	}
	if current != nil {
		intended = cmp.Or(current.Primary.Node, current.Preferred)
		isServing = ts.isBriefPause(p, current)
	}
	switch {
	case !p.HasQuorum(func(m state.Member) bool { return ts.nodes.CanVote(p, m) }):
		next.State = keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_QUORUM
	case !isServing || p.PendingNumber != 0 && current == nil:
		next.State = keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_PRIMARY
	case next.IsUnderReplicated:
		next.IsReadOnly = ts.nodes.lacksSpace(p)
		next.State = keelsonv1.PartitionHealth_PARTITION_HEALTH_UNDER_REPLICATED
	case current != nil || p.HasLearner():
		next.State = keelsonv1.PartitionHealth_PARTITION_HEALTH_MOVING
	default:
		next.State = keelsonv1.PartitionHealth_PARTITION_HEALTH_HEALTHY
	}
	next.IsSettled = !next.IsUnavailable() && current == nil && !p.HasLearner() && !next.isResizing && !next.isUpdating &&
		(!next.IsUnderReplicated || !slices.ContainsFunc(p.Voters,
			func(m state.Member) bool { return !ts.nodes.IsComplete(p, m) || ts.nodes.IsDisconnected(p, m) }))
	if p.Health.IsUnavailable() && !next.IsUnavailable() {
		ts.FailoverTime = ts.term.Now
	}
	if isStalled := p.HasLearner() && next.State == keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_QUORUM; isStalled != p.isCopyStalled {
		ts.adjustLoads(p, -1)
		p.isCopyStalled = isStalled
		ts.adjustLoads(p, 1)
	}
	p.setHealth(next)
	p.setCountedPrimary(ts.nodes.ByID[intended])
	ts.updateSpread(p)
}

// isBriefPause reports whether the attempt a of p is planned, and has not kept the partition sealed for maxPlannedPause.
// It then wakes p for the end of that time.
func (ts *TableSet) isBriefPause(p *Partition, a *Attempt) bool {
	switch deadline := a.SealTime + maxPlannedPause; {
	case !a.Reason.IsPlanned() || a.HasFailed:
		return false
	case a.SealTime == 0 || a.IsReady:
		return true
	case ts.term.Now < deadline:
		ts.work.WakeAt(p, deadline)
		return true
	default:
		return false
	}
}

func adjustCount(count *int, before, after bool) {
	if before && !after {
		*count--
	} else if after && !before {
		*count++
	}
}

// GetPublicHealth returns the health that the admin API shows.
func (ts *TableSet) GetPublicHealth(p *Partition) keelsonv1.PartitionHealth {
	if p.Health.IsReadOnly && ts.term.State.GetClusterVersion() >= id.ClusterVersion6 {
		return keelsonv1.PartitionHealth_PARTITION_HEALTH_READ_ONLY
	}
	return p.Health.State
}

func (p *Partition) setHealth(next Health) {
	adjustCount(&p.Table.ReadOnlyCount, p.Health.IsReadOnly, next.IsReadOnly)
	adjustCount(&p.Table.UnavailableCount, p.Health.IsUnavailable(), next.IsUnavailable())
	adjustCount(&p.Table.UnderReplicatedCount, p.Health.IsUnderReplicated, next.IsUnderReplicated)
	adjustCount(&p.Table.resizingCount, p.Health.isResizing, next.isResizing)
	adjustCount(&p.Table.updatingCount, p.Health.isUpdating, next.isUpdating)
	p.Health = next
}

func (p *Partition) GetName() string {
	return fmt.Sprintf("%s/%d", p.Table.Info.Name, p.ID.GetIndex())
}

// RecordPresence records whether the voter m exists and is not quarantined. A missing voter is also incomplete.
func (ts *TableSet) RecordPresence(p *Partition, m state.Member, isPresent bool) {
	if isPresent && p.IsMissing(m) {
		p.Task.MissingVoters = slices.DeleteFunc(p.Task.MissingVoters,
			func(other state.Member) bool { return other == m })
	} else if !isPresent && !p.IsMissing(m) && slices.Contains(p.Voters, m) {
		t := ts.work.GetTask(p)
		t.MissingVoters = append(t.MissingVoters, m)
		ts.RecordConsistency(p, m, false)
		ts.work.MarkDirty(p)
	}
}

// TrackPresence takes the presence of m from its own response. A forced recovery may have released it since.
func (ts *TableSet) TrackPresence(p *Partition, m state.Member, response *wire.ReplicaResponse) {
	if response.Tombstone || response.Quarantine != nil && response.Quarantine.RecoveryCount >= p.RecoveryCount {
		ts.RecordPresence(p, m, false)
	} else if response.Type == wire.ResponseType_RESPONSE_TYPE_SEALED {
		ts.RecordPresence(p, m, true)
	}
}

// IsMissing reports whether the node of the voter m has no usable replica with its ID.
func (p *Partition) IsMissing(m state.Member) bool {
	return p.Task != nil && slices.Contains(p.Task.MissingVoters, m)
}

func (p *Partition) HasVoter(nodeID id.Node, store id.Store) bool {
	return slices.ContainsFunc(p.Voters, func(m state.Member) bool { return m.Node == nodeID && m.Store == store })
}

func (p *Partition) HasMember(nodeID id.Node, store id.Store) bool {
	return slices.ContainsFunc(p.ListMembers(),
		func(m state.Member) bool { return m.Node == nodeID && m.Store == store })
}

// HasOutdatedSettings reports whether the current configuration of p has earlier settings than its table.
func (p *Partition) HasOutdatedSettings() bool {
	return p.SettingsRevision < p.Table.Info.SettingsRevision
}

// mayLackSettings includes a partition whose configuration, and so whose settings, a manager rebuild has not found.
func (p *Partition) mayLackSettings() bool {
	return p.HasOutdatedSettings() || len(p.Voters) == 0 && !p.IsUnplaced()
}

// Redundancy is what the latest status of a partition's primary showed.
type Redundancy struct {
	// IntactCount is the number of voters that were caught up with all their data.
	IntactCount uint8
	HasDamage   bool
	// UnresponsiveMask has the bit of each index in the voters whose replica did not answer the primary.
	UnresponsiveMask uint8
	// IdleMask likewise has those that had not acknowledged anything recently.
	IdleMask uint8
	// IsDataVerified is true if the primary had just read all its data, so that it has no undetected damage either.
	IsDataVerified bool
	// DescribedAncestorCount is that of the partition's origin. The records of those ancestors have all their forks.
	DescribedAncestorCount uint8
}
