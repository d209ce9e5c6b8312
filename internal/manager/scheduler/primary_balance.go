package scheduler

import (
	"iter"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// A partition is hot if it has hotFactor times the cost of the mean partition, and minHotShare of that of the mean
	// node. No move changes that. It moves by its cost only at hotMargin times as much, and by count only if it is not
	// hot, so neither kind of move undoes the other.
	hotFactor, minHotShare, hotMargin = 2, 0.1, 1.25
	// hotMoveInterval lets the reports of both nodes show the move of a hot partition before either takes part in another.
	hotMoveInterval = 6 * time.Second
	// A node below returnedShare of the mean primaries awaits more for at least minReturnDuration. Just after its start,
	// its partitions may not be movable yet.
	returnedShare, minReturnDuration = 0.75, 3 * time.Second
)

// balancePrimaries returns the number of moves that it has started.
func (bl *Balancer) balancePrimaries(nodes []*placement.Node) int {
	moveCount, totalCount, hotCost := 0, 0, bl.computeHotCost()
	var returning []*view.Node
	var previousCounts []int
	for _, load := range nodes {
		n := bl.nodes.GetNode(load.ID)
		totalCount += n.PrimaryCount
		if n.PrimaryWeight.HasSurplus {
			moveCount += bl.separateHotPartitions(n, hotMargin*hotCost)
		}
		if bl.isReturning(n) {
			returning, previousCounts = append(returning, n), append(previousCounts, n.PrimaryCount)
		}
	}
	moveLimit := int(bl.repairQueue.rateController.credit / computePrimaryMoveCost(len(bl.nodes.All)))
	balancedCount := placement.BalancePrimaries(nodes, coldMover{mover{bl}, hotCost}, moveLimit, bl.term.Random)
	for index, n := range returning {
		hasShare := n.PrimaryCount >= int(returnedShare*n.PrimaryWeight.GetValue()*float64(totalCount/len(nodes)))
		// The pass has had credit but no primary for n, and the earlier moves are complete.
		if balancedCount < moveLimit && n.PrimaryCount == previousCounts[index] && bl.nodes.CountPrimaries(n) == n.PrimaryCount &&
			(hasShare || bl.term.Now >= n.PrimaryReturnTime+minReturnDuration) {
			n.PrimaryReturnDeadline = 0
		}
	}
	return moveCount + balancedCount
}

// isReturning reports whether n awaits primaries and may get them now.
func (bl *Balancer) isReturning(n *view.Node) bool {
	return n.AwaitsPrimaries(bl.term.Now) && !n.IsInFlapBackoff(bl.term.Now)
}

// computeHotCost returns the cost from which a partition is hot.
func (bl *Balancer) computeHotCost() float64 {
	var totalCost float64
	var nodeCount, primaryCount int
	for _, n := range bl.nodes.All {
		if n.Condition.IsReachable && n.Signals.HasLoad {
			totalCost += n.Signals.Cost
			primaryCount += n.PrimaryCount
			nodeCount++
		}
	}
	return totalCost * max(hotFactor/float64(max(primaryCount, 1)), minHotShare/float64(max(nodeCount, 1)))
}

// separateHotPartitions moves the hot primaries of source to voters that stay clearly cheaper than source was. A
// single hot partition therefore stays, and the lower weight of its node moves the others.
func (bl *Balancer) separateHotPartitions(source *view.Node, minCost float64) (moveCount int) {
	now := bl.term.Now
	// A node that has taken part in this call has an estimate in its Signals, until its next heartbeat.
	isSettled := func(n *view.Node) bool { return n.HotMoveTime == now || now >= n.HotMoveTime+hotMoveInterval }
	if !isSettled(source) {
		return 0
	}
	for _, reported := range source.CostliestPartitions {
		p, cost := bl.tables.FindPartition(id.Partition(reported.Partition)), float64(reported.Cost)
		if cost < minCost || p == nil || p.Primary != source.ID || !isMovable(p) {
			continue
		}
		var target *view.Node
		for _, m := range p.Voters {
			n := bl.nodes.GetNode(m.Node)
			if n.Eligible && n.Signals.HasLoad && n.PrimaryWeight.GetValue() == 1 && !n.PrimaryWeight.IsSuspected() &&
				!n.IsInFlapBackoff(now) && isSettled(n) && p.OrderByPrimaryZone(n, source) <= 0 &&
				(target == nil || n.Signals.Cost < target.Signals.Cost) {
				target = n
			}
		}
		if target == nil || target.Signals.Cost+cost > source.Signals.Cost-cost/2 {
			continue
		}
		source.Signals.Cost -= cost
		target.Signals.Cost += cost
		source.HotMoveTime, target.HotMoveTime = now, now
		bl.term.Options.Logger.Info("moving a hot partition", "partition", p.GetName(), "from", source.GetName(),
			"to", target.GetName(), "cost", cost)
		mover{bl}.MovePrimary(p.ID, &target.Node)
		moveCount++
	}
	return moveCount
}

// coldMover omits hot partitions, whose move would change the load far more than the primary counts.
type coldMover struct {
	mover
	hotCost float64
}

func (m coldMover) ListMovable(load *placement.Node) iter.Seq2[id.Partition, []*placement.Node] {
	return func(yield func(id.Partition, []*placement.Node) bool) {
		matches := func(p *view.Partition) bool { return m.balancer.canMovePrimaryTo(p, load.ID) }
		for partition, replicas := range m.balancer.listPartitions(load, matches) {
			if !m.isHot(m.balancer.nodes.GetNode(replicas[0].ID), partition) && !yield(partition, replicas) {
				return
			}
		}
	}
}

// isHot includes the costliest partition of a node with a surplus, which could overload one node after the other.
func (m coldMover) isHot(primary *view.Node, partition id.Partition) bool {
	index := slices.IndexFunc(primary.CostliestPartitions,
		func(reported *wire.PartitionCost) bool { return id.Partition(reported.Partition) == partition })
	return index == 0 && primary.PrimaryWeight.HasSurplus ||
		index >= 0 && float64(primary.CostliestPartitions[index].Cost) >= m.hotCost
}
