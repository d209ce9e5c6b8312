package scheduler

import (
	"math"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/reconfigure"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

// sourceLimitFactor times the limit of a node's learners bounds its partitions that have a learner. A copy reads from
// only one of the voters.
const sourceLimitFactor = 4

// Repairer finds the partitions that lack a replica, and starts and cancels their copies.
type Repairer struct {
	term         *view.Term
	work         *view.WorkQueue
	nodes        *view.NodeSet
	tables       *view.TableSet
	sender       *view.Sender
	repairQueue  *RepairQueue
	reconfigurer *reconfigure.Reconfigurer

	// topology has the zones and racks over which partitions should spread.
	topology placement.Topology
	failures targetFailures
}

func NewRepairer(
	term *view.Term, work *view.WorkQueue, nodeSet *view.NodeSet, tables *view.TableSet, sender *view.Sender,
	repairQueue *RepairQueue, reconfigurer *reconfigure.Reconfigurer,
) *Repairer {
	return &Repairer{
		term: term, work: work, nodes: nodeSet, tables: tables, sender: sender, repairQueue: repairQueue,
		reconfigurer: reconfigurer,
	}
}

// FindDeficit reports whether p needs a new replica, and which voter that replaces. It replaces none if the partition
// has too few voters.
func (rp *Repairer) FindDeficit(p *view.Partition) (replaced state.Member, needsCopy bool) {
	replicaCount := int(p.Table.Info.ReplicaCount)
	if len(p.Voters) > replicaCount {
		return state.Member{}, false
	}
	if index := slices.IndexFunc(p.Voters, rp.nodes.IsAbandoned); index >= 0 {
		return p.Voters[index], true
	}
	if len(p.Voters) < replicaCount {
		return state.Member{}, true
	}
	var buffer [id.MaxInitialReplica]*placement.Node
	nodes := buffer[:0]
	for _, m := range p.Voters {
		n := rp.nodes.GetNode(m.Node)
		if n.Condition.EvacuatesReplica(p) {
			return m, true
		}
		nodes = append(nodes, &n.Node)
	}
	if index := slices.IndexFunc(p.Voters, func(m state.Member) bool { return rp.isUnusable(p, m) }); index >= 0 {
		return p.Voters[index], true
	}
	if index := rp.topology.FindCrowded(nodes); index >= 0 {
		return p.Voters[index], true
	}
	return state.Member{}, false
}

// canStartCopy reports whether p is serving, has no change in progress, and has sources that are not too busy.
func (rp *Repairer) canStartCopy(p *view.Partition, copyLimit int) bool {
	if p.Change != state.NoChange || p.Sequence > rp.term.Commands.AppliedSequence || p.Health.IsUnavailable() {
		return false
	}
	return !slices.ContainsFunc(p.Voters, func(m state.Member) bool {
		n := rp.nodes.GetNode(m.Node)
		return n.Condition.IsReachable && n.Condition.Store == m.Store && !n.Condition.EvacuatesReplica(p) &&
			n.SourceCount >= sourceLimitFactor*copyLimit
	})
}

// ChooseRepairTarget returns the node for a replica of p that replaces the voter replaced, or nil.
func (rp *Repairer) ChooseRepairTarget(p *view.Partition, replaced state.Member, copyLimit int) *placement.Node {
	var kept, excluded []*placement.Node
	for _, m := range p.Voters {
		if n := rp.nodes.GetNode(m.Node); m != replaced && !rp.nodes.IsLost(m) {
			kept = append(kept, &n.Node)
		} else if n.HoldsStore(m.Store) {
			excluded = append(excluded, &n.Node)
		}
	}
	if p.Task != nil {
		excluded = rp.nodes.ListLoads(excluded, p.Task.ObsoleteReplicas)
	}
	excluded = rp.nodes.ListQuarantineNodes(excluded, p)
	replicaBytes := rp.nodes.EstimateReplicaBytes(p)
	hasTarget := func(excluded []*placement.Node) bool {
		return placement.ChooseTarget(rp.nodes.Loads, kept, excluded, replicaBytes, math.MaxInt) != nil
	}
	// A node that is cut from a voter that stays is only better than no replica.
	if others := rp.nodes.ListDisconnectedNodes(slices.Clip(excluded), p, replaced); len(others) > len(excluded) &&
		(!rp.isLeaving(p, replaced) || hasTarget(others)) {
		excluded = others
	}
	// A node on which a copy has stalled gets a repair only if no other can ever take it. A move for spread tests it again.
	if others := rp.failures.listStalled(slices.Clip(excluded), p, rp.term.Now); len(others) > len(excluded) &&
		!rp.isSpreadMove(p, replaced) && hasTarget(others) {
		excluded = others
	}
	if copyLimit != math.MaxInt {
		excluded = rp.failures.listDelayed(excluded, rp.term.Now)
	}
	if replaced.Replica == 0 {
		// No node has left the cell, so no later replacement would take a stray back.
		return placement.ChooseTargetInCell(rp.nodes.Loads, kept, excluded, replicaBytes, copyLimit)
	}
	return placement.ChooseTarget(rp.nodes.Loads, kept, excluded, replicaBytes, copyLimit)
}

func (rp *Repairer) startRepair(p *view.Partition, copyLimit int) bool {
	replaced, needsCopy := rp.FindDeficit(p)
	if !needsCopy {
		p.RepairPriority = 0
		return true
	}
	target := rp.ChooseRepairTarget(p, replaced, copyLimit)
	if target == nil {
		return false
	}
	if index := slices.IndexFunc(p.Voters, func(m state.Member) bool { return m.Node == target.ID }); index >= 0 {
		replaced = p.Voters[index]
	} else if rp.isSpreadMove(p, replaced) && !rp.improvesSpread(p, replaced, target) {
		return false // The move is for spread, and the better zone or rack has no eligible node now.
	}
	rp.addLearner(p, target.ID, replaced.Replica, false)
	return true
}

// isLeaving reports whether p loses the replica replaced even without a copy, or replaced is the zero value.
func (rp *Repairer) isLeaving(p *view.Partition, replaced state.Member) bool {
	return replaced.Replica == 0 || rp.nodes.IsAbandoned(replaced) || rp.nodes.GetNode(replaced.Node).Condition.EvacuatesReplica(p)
}

// isUnusable reports whether the reachable voter m will not work again by itself: it has long been disconnected or full, or its copy in place
// cannot continue. Beside such a copy, a voter that is down goes first, because there may be only one target.
func (rp *Repairer) isUnusable(p *view.Partition, m state.Member) bool {
	n := rp.nodes.GetNode(m.Node)
	return rp.nodes.IsDisconnectionExpired(p, m) || n.Condition.IsFullExpired ||
		p.IsCopying(m) && !p.IsMissing(m) && rp.nodes.IsReachable(m) && (n.IsFull || rp.hasVoterCopyFailed(p, m))
}

// isSpreadMove takes a result of FindDeficit.
func (rp *Repairer) isSpreadMove(p *view.Partition, replaced state.Member) bool {
	return !rp.isLeaving(p, replaced) && !rp.isUnusable(p, replaced)
}

func (rp *Repairer) improvesSpread(p *view.Partition, replaced state.Member, target *placement.Node) bool {
	nodes, source := rp.nodes.ListLoads(nil, p.Voters), &rp.nodes.GetNode(replaced.Node).Node
	return placement.MeasureCrowding(nodes, target, source) < placement.MeasureCrowding(nodes, source, source)
}

func (rp *Repairer) addLearner(p *view.Partition, target id.Node, replaced id.Replica, isBalancing bool) {
	rp.repairQueue.rateController.spendCredit(rp.term.Now, 1)
	next := p.PartitionRecord
	learner := state.Member{Node: target, Store: rp.nodes.GetNode(target).Condition.Store, Replica: id.Replica(rp.term.TakeNumber(&next))}
	c := next.EditChange()
	c.Learner = learner
	c.Replaced = replaced
	c.IsBalancing = isBalancing
	t := rp.work.GetTask(p)
	t.Copy = view.CopyProgress{StartTime: rp.term.Now, ReservedBytes: rp.nodes.EstimateReplicaBytes(p)}
	rp.nodes.GetNode(target).IncomingBytes += t.Copy.ReservedBytes
	t.PollTime = view.Never
	p.RepairPriority = 0
	rp.tables.WriteRecord(p, next)
}

// isLearnerUseful is false if the learner cannot finish, or if the reason for its copy has gone.
func (rp *Repairer) isLearnerUseful(p *view.Partition) bool {
	target := rp.nodes.GetNode(p.Learner.Node)
	if rp.nodes.IsAbandoned(p.Learner) || target.Condition.EvacuatesReplica(p) || target.HasQuarantinedReplica(p) ||
		p.Task != nil && (p.Task.Copy.IsLost || rp.mustAbandonCopy(p)) {
		return false
	}
	_, needsCopy := rp.FindDeficit(p)
	if p.IsBalancing && needsCopy {
		// A balancing copy must not delay a repair while its own node is down.
		return rp.nodes.IsReachable(p.Learner)
	}
	if p.IsBalancing {
		return len(p.Voters) == int(p.Table.Info.ReplicaCount)
	}
	// A new leader may not know that the replaced voter had expired: before cluster version 6, if its node is not
	// registered, or until the heartbeats have reported its links.
	return needsCopy || len(p.Voters) == int(p.Table.Info.ReplicaCount) &&
		slices.ContainsFunc(p.Voters, func(m state.Member) bool { return m.Replica == p.Replaced && !rp.nodes.IsKnownWorking(p, m) })
}

func (rp *Repairer) cancelLearner(p *view.Partition) {
	t := rp.work.GetTask(p)
	next := p.PartitionRecord
	rp.recordCancellation(p)
	t.ObsoleteReplicas = append(t.ObsoleteReplicas, p.Learner)
	t.Copy = view.CopyProgress{}
	t.NeedsStatus = true
	t.PollTime = view.Never
	t.Status = nil
	t.CancelledLearner = p.Learner
	next.ClearLearner()
	rp.tables.WriteRecord(p, next)
}

// UpdateTopology finds the partitions that a new or returned zone or rack can spread further. No replica moves for the
// sake of zones until all nodes that hold replicas have one: the first node of a zone would get a copy of everything.
func (rp *Repairer) UpdateTopology() {
	// A new leader has not loaded the nodes' partitions yet.
	isLoading := rp.term.Now == rp.term.LoadTime
	usesZones := rp.nodes.HasZones() && !slices.ContainsFunc(rp.nodes.All, func(n *view.Node) bool {
		return n.Zone == "" && n.IsRegistered() && !n.Condition.IsExpired && (isLoading || len(n.Partitions) > 0)
	})
	previous := rp.topology
	rp.topology = placement.MeasureTopology(rp.nodes.Loads, usesZones)
	for _, t := range rp.tables.All {
		if !previous.IsEquivalent(rp.topology, int(t.Info.ReplicaCount)) {
			rp.work.MarkTableDirty(t)
		}
	}
}

// IsRepairBlockedBy reports whether p lacks a replica that only a quarantined one keeps n from taking.
func (rp *Repairer) IsRepairBlockedBy(p *view.Partition, n *view.Node) bool {
	if p.Health.IsUnavailable() || len(p.Voters) == 0 || !n.Eligible || !n.HasQuarantinedReplica(p) || p.HasLearner() {
		return false
	}
	replaced, needsCopy := rp.FindDeficit(p)
	return needsCopy && rp.ChooseRepairTarget(p, replaced, math.MaxInt) == nil
}
