package split

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/manager/scheduler"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// parentPollInterval is the time between two checks of a parent's children, and between two commands to its replicas.
const parentPollInterval = 300 * time.Millisecond

// ParentCollector deletes the replicas of split partitions, and then their records.
type ParentCollector struct {
	term       *view.Term
	nodes      *view.NodeSet
	tables     *view.TableSet
	sender     *view.Sender
	redundancy *scheduler.RedundancyTracker
	repairer   *scheduler.Repairer
}

func NewParentCollector(
	term *view.Term, nodeSet *view.NodeSet, tables *view.TableSet, sender *view.Sender, redundancy *scheduler.RedundancyTracker,
	repairer *scheduler.Repairer,
) *ParentCollector {
	return &ParentCollector{term: term, nodes: nodeSet, tables: tables, sender: sender, redundancy: redundancy, repairer: repairer}
}

// CollectParents runs at each tick.
func (pc *ParentCollector) CollectParents() {
	if pc.term.IsOutdated {
		return
	}
	for _, t := range pc.tables.All {
		if len(t.Parents) == 0 {
			continue
		}
		for _, index := range slices.Sorted(maps.Keys(t.Parents)) {
			parent := t.Parents[index]
			// The next inventory of an unreachable node finds its replica again.
			parent.Replicas = slices.DeleteFunc(parent.Replicas, func(r view.ParentReplica) bool { return !pc.nodes.IsReachable(r.Member) })
			switch {
			case parent.Sequence > pc.term.Commands.AppliedSequence || pc.term.Now < parent.PollTime+parentPollInterval:
			case len(parent.Replicas) > 0 || parent.Record.Split != nil:
				parent.PollTime = pc.term.Now
				leaves := t.ListLeavesBelow(index)
				pc.sealReplicas(parent, leaves)
				if !pc.term.IsRebuildStarting() {
					pc.collectParent(t, parent, leaves)
				}
			case len(parent.Record.Forks) == 0:
				delete(t.Parents, index)
			default:
				parent.Verified = nil
			}
		}
	}
}

func (pc *ParentCollector) collectParent(t *view.Table, parent *view.Parent, leaves []*view.Partition) {
	for _, replica := range parent.Replicas {
		areRedundant := pc.hasIntactLeaves(leaves, func(p *view.Partition) int { return pc.countRequiredVoters(p, replica) })
		isOfOtherHistory := func(p *view.Partition) bool { return p.Incarnation != 0 && p.RecoveryCount != replica.RecoveryCount }
		mayContinueReplica := func(p *view.Partition) bool { return !isOfOtherHistory(p) }
		switch {
		case !slices.ContainsFunc(leaves, mayContinueReplica),
			areRedundant && (slices.ContainsFunc(leaves, isOfOtherHistory) || pc.mayPrecedeLostFork(parent, replica, leaves)):
			// It may still serve, or hold the only copy of what a forced recovery of a leaf has lost.
			pc.sendCommand(parent, replica, MakeAbandonCommand(leaves[0]))
		case areRedundant && pc.verifyLeaves(parent, replica, leaves):
			pc.sendCommand(parent, replica, makeDeleteCommand(parent, replica, leaves[0]))
		}
	}
	if len(parent.Replicas) == 0 && pc.hasIntactLeaves(leaves, scheduler.CountFullRedundancy) {
		pc.tables.WriteParent(t, &wire.ParentRecord{Partition: parent.Record.Partition, Forks: parent.Record.Forks})
	}
}

// hasIntactLeaves also requests the statuses that keep or make its result true.
func (pc *ParentCollector) hasIntactLeaves(leaves []*view.Partition, countVoters func(*view.Partition) int) bool {
	areIntact := true
	for _, p := range leaves {
		count := countVoters(p)
		pc.redundancy.RequestIntactVoters(p, count)
		areIntact = areIntact && pc.redundancy.HasIntactVoters(p, count)
	}
	return areIntact
}

// countRequiredVoters returns how many voters of leaf must be intact before replica is deleted. A majority suffices if its node
// lacks room for another replica of leaf, and either has the whole leaf or is the only one that can restore its redundancy.
func (pc *ParentCollector) countRequiredVoters(leaf *view.Partition, replica view.ParentReplica) int {
	n, fullCount := pc.nodes.GetNode(replica.Node), scheduler.CountFullRedundancy(leaf)
	if pc.nodes.LacksRoom(n, leaf) && (pc.hasCompleteLeaf(leaf, replica) || pc.repairer.IsOnlyTarget(leaf, n)) {
		return quorum.CountMajority(fullCount)
	}
	return fullCount
}

func (pc *ParentCollector) hasCompleteLeaf(leaf *view.Partition, replica view.ParentReplica) bool {
	return slices.ContainsFunc(leaf.Voters, func(m state.Member) bool {
		return m.Node == replica.Node && m.Store == replica.Store && pc.nodes.IsKnownComplete(leaf, m)
	})
}

// mayPrecedeLostFork reports whether replica may have missed a fork that only an earlier generation has recorded, because the
// split preceded cluster version 6.
func (pc *ParentCollector) mayPrecedeLostFork(parent *view.Parent, replica view.ParentReplica, leaves []*view.Partition) bool {
	if !replica.LacksSplit() || parent.Record.Split != nil || len(parent.Record.Forks) > 0 || !leaves[0].Table.IsDiscovered ||
		id.ConfigurationNumber(replica.Response.LastNumber).GetGeneration() == pc.term.GetGeneration() {
		return false
	}
	return !slices.ContainsFunc(leaves, func(p *view.Partition) bool {
		index := p.ID.GetIndex()
		for range p.Redundancy.DescribedAncestorCount {
			if index, _ = p.Table.Leaves.GetLayout().GetParent(index); p.Table.Parents[index] == parent {
				return true
			}
		}
		return false
	})
}

// sealReplicas deposes an abandoned quorum of parent while no leaf can show that it is abandoned.
func (pc *ParentCollector) sealReplicas(parent *view.Parent, leaves []*view.Partition) {
	if !slices.ContainsFunc(leaves, func(p *view.Partition) bool { return p.Incarnation == 0 }) {
		return
	}
	// This number is above those of abandoned configurations, and at most that of a later command for the replicas.
	number := max(uint64(id.MakeNumber(pc.term.GetGeneration(), 0)), parent.Record.Split.GetNumber(), uint64(leaves[0].Number))
	for _, replica := range parent.Replicas {
		if replica.LacksSplit() && replica.Response.Promised < number {
			pc.sender.QueueCommand(pc.nodes.GetNode(replica.Node), &wire.ReplicaCommand{
				Type: wire.CommandType_COMMAND_TYPE_SEAL, Partition: parent.Record.Partition, ReplicaId: uint64(replica.Replica), Number: number,
			})
		}
	}
}

// verifyLeaves reports whether the leaves have no undetected damage that replica could repair, and otherwise requests the
// reads that show it. A leaf on the same node shares the replica's files, or has just been copied.
func (pc *ParentCollector) verifyLeaves(parent *view.Parent, replica view.ParentReplica, leaves []*view.Partition) (areVerified bool) {
	areVerified = true
	for _, p := range leaves {
		switch {
		case pc.hasCompleteLeaf(p, replica) || parent.Verified[p.ID]:
		case pc.redundancy.IsDataVerified(p):
			if parent.Verified == nil {
				parent.Verified = map[id.Partition]bool{}
			}
			parent.Verified[p.ID] = true
		default:
			pc.redundancy.RequestVerification(p)
			areVerified = false
		}
	}
	return areVerified
}

func (pc *ParentCollector) sendCommand(parent *view.Parent, replica view.ParentReplica, command *wire.ReplicaCommand) {
	command.Partition, command.ReplicaId = parent.Record.Partition, uint64(replica.Replica)
	parent.CommandNumber = command.Number
	pc.sender.QueueCommand(pc.nodes.GetNode(replica.Node), command)
}

// MakeAbandonCommand returns the command that quarantines a replica of an ancestor or of a descendant of leaf.
func MakeAbandonCommand(leaf *view.Partition) *wire.ReplicaCommand {
	return &wire.ReplicaCommand{
		Type: wire.CommandType_COMMAND_TYPE_SEAL, Number: uint64(leaf.Number), Abandon: true, RecoveryCount: leaf.RecoveryCount,
	}
}

// makeDeleteCommand uses the number of a finalized leaf, which is above all those of its ancestors.
func makeDeleteCommand(parent *view.Parent, replica view.ParentReplica, leaf *view.Partition) *wire.ReplicaCommand {
	return &wire.ReplicaCommand{
		Type: wire.CommandType_COMMAND_TYPE_DELETE, Number: uint64(leaf.Number),
		Lineage: &wire.Lineage{RecoveryCount: replica.RecoveryCount, Forks: parent.Record.Forks, OriginNumber: replica.OriginNumber},
		Configuration: &wire.Configuration{
			Number: uint64(leaf.Number), Table: leaf.Table.GetCommittedInfo(), RecoveryCount: replica.RecoveryCount,
			Split: cmp.Or(parent.Record.Split, &wire.Split{}),
		},
	}
}
