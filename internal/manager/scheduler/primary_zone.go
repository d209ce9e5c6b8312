package scheduler

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/manager/weight"
)

// movePrimariesToZones starts moves of primaries into their tables' primary zones, and returns their number.
func (bl *Balancer) movePrimariesToZones() (moveCount int) {
	hotCost := bl.computeHotCost()
	for _, t := range bl.tables.All {
		remainingCount := t.RemotePrimaryCount
		for index := 0; index < len(t.Partitions) && remainingCount > 0; index++ {
			p := t.Partitions[index]
			if !p.HasRemotePrimary {
				continue
			}
			if !bl.repairQueue.rateController.hasCredit() {
				return moveCount
			}
			remainingCount--
			if target := bl.chooseLocalVoter(p); target != nil && !wouldHotPartitionSaturate(p, target, hotCost) {
				mover{bl}.MovePrimary(p.ID, &target.Node)
				moveCount++
			}
		}
	}
	return moveCount
}

// chooseLocalVoter returns the healthy voter in the primary zone with the lowest primary load. It returns nil if there
// is none, or if p has another change in progress.
func (bl *Balancer) chooseLocalVoter(p *view.Partition) (best *view.Node) {
	if p.Task != nil || p.Health.IsUnavailable() {
		return nil
	}
	for _, m := range p.Voters {
		n := bl.nodes.GetNode(m.Node)
		if p.OrderByPrimaryZone(n, p.CountedPrimary) < 0 && bl.nodes.IsComplete(p, m) && n.Eligible &&
			!n.IsInFlapBackoff(bl.term.Now) && !n.PrimaryWeight.IsSuspected() &&
			!n.PrimaryWeight.WouldRelapseAt(bl.term.Now, n.EstimateNextBusyShare()) &&
			(best == nil || placement.ComparePrimaryLoads(&n.Node, &best.Node) < 0) {
			best = n
		}
	}
	return best
}

// wouldHotPartitionSaturate reports whether p costs at least hotCost, and would saturate target. The weight of target would
// then fall, p would leave the zone, and it would return with that weight. A cost is in cores, so the estimate takes p's
// part of its primary's busy share.
func wouldHotPartitionSaturate(p *view.Partition, target *view.Node, hotCost float64) bool {
	source := p.CountedPrimary
	for _, reported := range source.CostliestPartitions {
		if cost := float64(reported.Cost); id.Partition(reported.Partition) == p.ID && cost >= hotCost && cost > 0 {
			return target.Signals.BusyShare+source.Signals.BusyShare*cost/max(source.Signals.Cost, cost) >= weight.SaturatedShare
		}
	}
	return false
}
