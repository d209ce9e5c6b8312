package manager

import (
	"iter"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// idleBalanceInterval is the time between two balancing passes that find nothing to do.
const idleBalanceInterval = time.Second

type balancer struct {
	// nextTime is the earliest time of the next pass.
	nextTime time.Duration
	// rackCount is the number of racks over which partitions should spread.
	rackCount int
}

// balanceCluster starts moves of replicas and primaries towards even counts. It uses at most half of each node's copies,
// which leaves the rest for repairs.
func (l *Leader) balanceCluster() {
	// Repairs take each credit at once, so credit accumulates only while none waits for it.
	if l.now < l.balancer.nextTime || l.isRebuildStarting() || l.rateController.credit < l.rateController.getBurstCredit()/2 {
		return
	}
	l.updateRackCount()
	var nodes []*placement.Node
	isCopying := false
	for _, n := range l.nodes {
		if n.Eligible && !n.isInFlapBackoff(l.now) {
			nodes = append(nodes, &n.Node)
			isCopying = isCopying || n.CopyCount > 0
		}
	}
	moveCount := placement.BalanceReplicas(nodes, mover{l}, (l.options.CopiesPerNode+1)/2, int(l.rateController.credit), l.random)
	moveCount += placement.BalancePrimaries(nodes, mover{l}, int(l.rateController.credit*primaryMovesPerCredit), l.random)
	if moveCount == 0 && !isCopying {
		l.balancer.nextTime = l.now + idleBalanceInterval
	}
}

// updateRackCount finds the partitions that a new or returned rack can spread further.
func (l *Leader) updateRackCount() {
	previous := l.balancer.rackCount
	l.countRacks()
	for _, t := range l.tables {
		if replicaCount := int(t.info.ReplicaCount); min(previous, replicaCount) != min(l.balancer.rackCount, replicaCount) {
			l.markTableDirty(t)
		}
	}
}

// mover implements placement.Mover.
type mover struct{ leader *Leader }

func (m mover) ListMovable(load *placement.Node) iter.Seq2[id.Partition, []*placement.Node] {
	l := m.leader
	return func(yield func(id.Partition, []*placement.Node) bool) {
		partitions := l.getNode(load.ID).partitions
		var nodes []*placement.Node
		start := l.random.IntN(max(len(partitions), 1))
		for offset := range partitions {
			p := partitions[(start+offset)%len(partitions)]
			if p.task != nil || p.repairPriority != 0 || p.health != (health{state: keelsonv1.PartitionHealth_PARTITION_HEALTH_HEALTHY}) {
				continue
			}
			nodes = l.listLoads(nodes[:0], p.voters)
			index := slices.IndexFunc(nodes, func(n *placement.Node) bool { return n.ID == p.primary })
			nodes[0], nodes[index] = nodes[index], nodes[0]
			if !yield(p.id, nodes) {
				return
			}
		}
	}
}

func (m mover) MoveReplica(partition id.Partition, from, to *placement.Node) {
	p := m.leader.findPartition(partition)
	// A node that has not listed its replicas may hold an obsolete one, which the learner would overwrite.
	if to.IsUninspected || m.leader.getNode(to.ID).hasQuarantinedReplica(p) {
		return
	}
	replaced := p.voters[slices.IndexFunc(p.voters, func(voter replicaMember) bool { return voter.node == from.ID })]
	m.leader.addLearner(p, to.ID, replaced.replica, true)
}

func (m mover) MovePrimary(partition id.Partition, to *placement.Node) {
	m.leader.rateController.spendCredit(m.leader.now, 1.0/primaryMovesPerCredit)
	m.leader.requestPrimaryMove(m.leader.findPartition(partition), to.ID)
}

func (l *Leader) requestPrimaryMove(p *partitionState, target id.Node) {
	t := l.getTask(p)
	t.moveTarget = target
	t.moveDeadline = l.now + moveTimeout
	t.pollTime = never
	l.updateHealth(p)
	l.markDirty(p)
}

// countRacks sets the number of racks over which partitions should spread.
func (l *Leader) countRacks() { l.balancer.rackCount = placement.CountEligibleRacks(l.loads) }
