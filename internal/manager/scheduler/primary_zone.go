package scheduler

import (
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

// movePrimariesToZones starts moves of primaries into their tables' primary zones, and returns their number.
func (bl *Balancer) movePrimariesToZones() (moveCount int) {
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
			if target := bl.chooseLocalVoter(p); target != nil {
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
			(best == nil || placement.ComparePrimaryLoads(&n.Node, &best.Node) < 0) {
			best = n
		}
	}
	return best
}
