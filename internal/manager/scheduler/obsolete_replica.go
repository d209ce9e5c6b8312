package scheduler

import (
	"math"
	"slices"

	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// countRequiredVoters returns how many voters must be intact before the obsolete replica m is deleted. A majority
// suffices for a learner that never voted, and for a replica that blocks the repair of p.
func (mt *Maintainer) countRequiredVoters(p *view.Partition, m state.Member) int {
	if m == p.Task.CancelledLearner || mt.isRepairBlockedByReplica(p, m) {
		return len(p.Voters)/2 + 1
	}
	return CountFullRedundancy(p)
}

// isRepairBlockedByReplica reports whether p needs a repair that no node can take, now or after its return, unless an
// obsolete replica is deleted. It is true for only one such replica m.
func (mt *Maintainer) isRepairBlockedByReplica(p *view.Partition, m state.Member) bool {
	replaced, needsCopy := mt.repairer.FindDeficit(p)
	replicaBytes := mt.nodes.EstimateReplicaBytes(p)
	index := slices.IndexFunc(p.Task.ObsoleteReplicas, func(obsolete state.Member) bool {
		n := mt.nodes.GetNode(obsolete.Node)
		return n.Eligible && n.CanHoldAfterDeletion(replicaBytes, replicaBytes)
	})
	return needsCopy && !p.HasLearner() && index >= 0 && p.Task.ObsoleteReplicas[index] == m &&
		mt.repairer.ChooseRepairTarget(p, replaced, math.MaxInt) == nil &&
		!slices.ContainsFunc(mt.nodes.All, func(n *view.Node) bool { return !n.Eligible && mt.repairer.mayBecomeTarget(n, p) })
}

// mayBecomeTarget reports whether n can take a replica of p without an operator, although it may be restarting or
// unlisted.
func (rp *Repairer) mayBecomeTarget(n *view.Node, p *view.Partition) bool {
	return !rp.nodes.LacksRoom(n, p) && !n.HasExpiredFault() && mayTakeReplica(n, p)
}

// mayTakeReplica is mayBecomeTarget without regard to disk space.
func mayTakeReplica(n *view.Node, p *view.Partition) bool {
	c := &n.Condition
	return n.IsRegistered() && !c.IsExpired && !c.IsDraining && !p.HasVoter(n.ID, c.Store) && !n.HasQuarantinedReplica(p)
}

// deleteObsoleteReplicas requires a finalized primary. It forgets the replicas of unreachable nodes, which the next
// inventory finds again.
func (mt *Maintainer) deleteObsoleteReplicas(p *view.Partition) {
	t := p.Task
	t.ObsoleteReplicas = slices.DeleteFunc(t.ObsoleteReplicas,
		func(m state.Member) bool { return !mt.nodes.IsReachable(m) || slices.Contains(p.ListMembers(), m) })
	if len(t.ObsoleteReplicas) == 0 {
		return
	}
	if deadline := t.DeleteTime + PollInterval; mt.term.Now < deadline {
		mt.work.WakeAt(p, deadline)
		return
	}
	mt.work.WakeAt(p, mt.term.Now+PollInterval)
	for _, m := range t.ObsoleteReplicas {
		switch count := mt.countRequiredVoters(p, m); {
		case mt.redundancy.HasIntactVoters(p, count) && (m == t.CancelledLearner || mt.redundancy.IsDataVerified(p)):
			t.DeleteTime = mt.term.Now
			mt.sendDeleteCommand(p, m)
		case mt.redundancy.MayHaveIntactVoters(p, count):
			t.NeedsVerification = mt.redundancy.HasIntactVoters(p, count)
			mt.pollPrimary(p, PollInterval)
		}
	}
}

func (mt *Maintainer) sendDeleteCommand(p *view.Partition, m state.Member) {
	mt.sender.SendCommand(p, m, &wire.ReplicaCommand{
		Type: wire.CommandType_COMMAND_TYPE_DELETE, Number: uint64(p.Number),
		Lineage: &wire.Lineage{RecoveryCount: p.RecoveryCount, Forks: p.GetForks(), OriginNumber: p.Task.OriginNumber},
		Configuration: &wire.Configuration{
			Number: uint64(p.Number), NewVoters: state.EncodeMembers(p.Voters), PrimaryNodeId: uint64(p.Primary),
			Table: p.Table.GetCommittedInfo(), RecoveryCount: p.RecoveryCount,
		},
	})
}

// IsOnlyTarget reports whether p needs a copy that n could complete if it had space, and no other node can, now or after
// its return.
func (rp *Repairer) IsOnlyTarget(p *view.Partition, n *view.Node) bool {
	replaced, needsCopy := rp.FindDeficit(p)
	isCopyingInPlace := replaced.Node == n.ID && p.IsCopying(replaced) && rp.nodes.IsReachable(replaced)
	return needsCopy && n.Condition.IsReachable && (mayTakeReplica(n, p) || isCopyingInPlace) &&
		!slices.ContainsFunc(rp.nodes.All, func(other *view.Node) bool { return other != n && rp.mayBecomeTarget(other, p) })
}

// IsBlockedByStores reports whether n lacks room for a replica of p, and would have it without its quarantined stores. Their
// deletion gains nothing on a disk that other files have filled.
func (rp *Repairer) IsBlockedByStores(p *view.Partition, n *view.Node) bool {
	return rp.nodes.LacksRoom(n, p) && rp.HasRoomWithoutStores(p, n)
}

// HasRoomWithoutStores is the second condition of IsBlockedByStores.
func (rp *Repairer) HasRoomWithoutStores(p *view.Partition, n *view.Node) bool {
	storeBytes := uint64(0)
	for _, store := range n.QuarantinedStores {
		storeBytes += store.SizeBytes
	}
	return n.CanHoldAfterDeletion(rp.nodes.EstimateReplicaBytes(p), float64(storeBytes))
}

// IsRepairBlockedByVoter reports whether the voter m is in a quarantined store that takes the space for the repair of p, which only
// its node can take. m never votes again, and its store can be deleted only after it has left the configuration.
func (rp *Repairer) IsRepairBlockedByVoter(p *view.Partition, m state.Member) bool {
	n := rp.nodes.GetNode(m.Node)
	return rp.nodes.IsLost(m) && slices.Contains(n.QuarantinedStoreIDs, uint64(m.Store)) && rp.IsBlockedByStores(p, n) && rp.IsOnlyTarget(p, n)
}
