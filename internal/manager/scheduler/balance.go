package scheduler

import (
	"iter"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/reconfigure"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

// idleBalanceInterval is the time between two balancing passes that find nothing to do.
const idleBalanceInterval = time.Second

// Balancer places new partitions, and evens out the nodes' replicas and primaries.
type Balancer struct {
	term         *view.Term
	work         *view.WorkQueue
	lists        *view.StoreLists
	nodes        *view.NodeSet
	tables       *view.TableSet
	window       *reconfigure.Window
	repairQueue  *RepairQueue
	reconfigurer *reconfigure.Reconfigurer
	repairer     *Repairer

	// idleEnd is idleBalanceInterval after the latest pass that found nothing to do.
	idleEnd time.Duration
}

func NewBalancer(
	term *view.Term, work *view.WorkQueue, lists *view.StoreLists, nodeSet *view.NodeSet, tables *view.TableSet,
	window *reconfigure.Window, repairQueue *RepairQueue, reconfigurer *reconfigure.Reconfigurer, repairer *Repairer,
) *Balancer {
	return &Balancer{
		term: term, work: work, lists: lists, nodes: nodeSet, tables: tables, window: window, repairQueue: repairQueue,
		reconfigurer: reconfigurer, repairer: repairer,
	}
}

// BalanceCluster starts moves of replicas and primaries towards their shares. It uses at most half of each node's
// copies, which leaves the rest for repairs.
func (bl *Balancer) BalanceCluster() {
	// Repairs take each credit at once, so credit accumulates only while none waits for it.
	if bl.term.Now < bl.work.BalanceTime || bl.term.IsRebuildStarting() ||
		bl.repairQueue.rateController.credit < bl.repairQueue.rateController.getBurstCredit()/2 {
		return
	}
	// An idle interval would delay each batch of a rolling restart.
	if bl.term.Now < bl.idleEnd && !slices.ContainsFunc(bl.nodes.All, bl.isReturning) {
		return
	}
	bl.repairer.UpdateTopology()
	var nodes, reachable, overloaded []*placement.Node
	isCopying := false
	for _, n := range bl.nodes.All {
		if n.Condition.IsReachable {
			reachable = append(reachable, &n.Node)
		}
		// A new leader knows no capacity before the node's first heartbeat.
		if n.Eligible && n.HasHeartbeat && !n.IsInFlapBackoff(bl.term.Now) {
			nodes = append(nodes, &n.Node)
			isCopying = isCopying || n.CountActiveCopies() > 0
		} else if n.Eligible && n.PrimaryWeight.GetReplicaShare() < 1 {
			overloaded = append(overloaded, &n.Node)
		}
	}
	delayed := bl.repairer.failures.listDelayed(nil, bl.term.Now)
	isDelayed := func(n *placement.Node) bool { return n.Eligible && slices.Contains(delayed, n) }
	receivers := slices.DeleteFunc(slices.Clone(nodes), isDelayed)
	copyLimit := (bl.term.Options.CopiesPerNode + 1) / 2
	moveCount := placement.EvictReplicas(bl.term.Now, slices.DeleteFunc(reachable, isDelayed), evictionMover{mover{bl}}, copyLimit,
		int(bl.repairQueue.rateController.credit))
	moveCount += placement.AdoptStrays(receivers, mover{bl}, copyLimit, int(bl.repairQueue.rateController.credit))
	moveCount += placement.BalanceReplicas(slices.Concat(receivers, overloaded), mover{bl}, copyLimit,
		int(bl.repairQueue.rateController.credit), bl.term.Random)
	moveCount += bl.movePrimariesToZones()
	moveCount += bl.balancePrimaries(nodes)
	if moveCount == 0 && !isCopying {
		bl.idleEnd = bl.term.Now + idleBalanceInterval
	}
}

func isMovable(p *view.Partition) bool {
	return p.Task == nil && p.RepairPriority == 0 && p.Health.IsSettled
}

// mover implements placement.Mover.
type mover struct{ balancer *Balancer }

func (m mover) ListMovable(load *placement.Node) iter.Seq2[id.Partition, []*placement.Node] {
	return m.balancer.listPartitions(load, isMovable)
}

// evictionMover includes the partitions that wait for a better spread, which can last for ever.
type evictionMover struct{ mover }

func (m evictionMover) ListMovable(load *placement.Node) iter.Seq2[id.Partition, []*placement.Node] {
	return m.balancer.listPartitions(load, func(p *view.Partition) bool { return p.Task == nil && p.Health.IsSettled })
}

// canMovePrimaryTo includes the partitions that wait for a copy. It omits those with a voter that may just be restarting.
func (bl *Balancer) canMovePrimaryTo(p *view.Partition, target id.Node) bool {
	return isMovable(p) || p.Task == nil && p.RepairPriority != 0 && !p.Health.IsUnavailable() &&
		slices.ContainsFunc(p.Voters, func(m state.Member) bool { return m.Node == target && bl.nodes.IsWorking(p, m) })
}

func (bl *Balancer) listPartitions(load *placement.Node, matches func(*view.Partition) bool) iter.Seq2[id.Partition, []*placement.Node] {
	return func(yield func(id.Partition, []*placement.Node) bool) {
		partitions := bl.nodes.GetNode(load.ID).Partitions
		var nodes []*placement.Node
		start := bl.term.Random.IntN(max(len(partitions), 1))
		for offset := range partitions {
			p := partitions[(start+offset)%len(partitions)]
			if !matches(p) {
				continue
			}
			nodes = bl.nodes.ListLoads(nodes[:0], p.Voters)
			index := slices.IndexFunc(nodes, func(n *placement.Node) bool { return n.ID == p.Primary })
			nodes[0], nodes[index] = nodes[index], nodes[0]
			if !yield(p.ID, nodes) {
				return
			}
		}
	}
}

func (m mover) GetPrimaryZone(partition id.Partition) string {
	return m.balancer.tables.ByID[partition.GetTable()].GetPrimaryZone()
}

func (m mover) GetReplicaBytes(partition id.Partition) float64 {
	return m.balancer.nodes.EstimateReplicaBytes(m.balancer.tables.FindPartition(partition))
}

func (m mover) MoveReplica(partition id.Partition, from, to *placement.Node) {
	p := m.balancer.tables.FindPartition(partition)
	// A node that has not listed its replicas may hold an obsolete one, which the learner would overwrite.
	if to.IsUninspected || m.balancer.nodes.GetNode(to.ID).HasQuarantinedReplica(p) {
		return
	}
	replaced := p.Voters[slices.IndexFunc(p.Voters, func(voter state.Member) bool { return voter.Node == from.ID })]
	m.balancer.repairer.addLearner(p, to.ID, replaced.Replica, true)
}

func (m mover) MovePrimary(partition id.Partition, to *placement.Node) {
	m.balancer.repairQueue.rateController.spendCredit(m.balancer.term.Now, computePrimaryMoveCost(len(m.balancer.nodes.All)))
	m.balancer.RequestPrimaryMove(m.balancer.tables.FindPartition(partition), to.ID)
}

func (bl *Balancer) RequestPrimaryMove(p *view.Partition, target id.Node) {
	bl.repairer.requestPrimaryMove(p, target)
}
