package view

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/state"
)

// HasZones reports whether any registered node has a zone.
func (ns *NodeSet) HasZones() bool {
	return slices.ContainsFunc(ns.All, func(n *Node) bool { return n.Zone != "" && n.IsRegistered() })
}

// OrderByPrimaryZone is placement.OrderByPrimaryZone for the table of p.
func (p *Partition) OrderByPrimaryZone(a, b *Node) int {
	return placement.OrderByPrimaryZone(p.Table.GetPrimaryZone(), p.ID, &a.Node, &b.Node)
}

// updateSpread recomputes the share of p in its table's counts about zones and racks.
func (ts *TableSet) updateSpread(p *Partition) {
	var buffer [2 * id.MaxInitialReplica]*placement.Node
	nodes := ts.nodes.ListLoads(buffer[:0], p.Voters)
	// After a manager rebuild, the zone and the rack of a silent node are unknown.
	setCountedFlag(&p.Table.RackDependentCount, &p.isRackDependent, dependsOnOneDomain(nodes,
		func(a, b *placement.Node) bool { return a.Rack != "" && placement.SharesRack(a, b) }))
	setCountedFlag(&p.Table.ZoneDependentCount, &p.isZoneDependent, dependsOnOneDomain(nodes,
		func(a, b *placement.Node) bool { return a.Zone != "" && a.Zone == b.Zone }))
	setCountedFlag(&p.Table.RemotePrimaryCount, &p.HasRemotePrimary,
		p.Table.GetPrimaryZone() != "" && p.CountedPrimary != nil && slices.ContainsFunc(p.Voters, func(m state.Member) bool {
			return ts.nodes.IsReachable(m) && p.OrderByPrimaryZone(ts.nodes.GetNode(m.Node), p.CountedPrimary) < 0
		}))
}

func setCountedFlag(count *int, flag *bool, value bool) {
	adjustCount(count, *flag, value)
	*flag = value
}

// dependsOnOneDomain reports whether a replicated partition has so many voters in one failure domain that the others
// are no quorum.
func dependsOnOneDomain(voters []*placement.Node, sharesDomain func(a, b *placement.Node) bool) bool {
	if len(voters) < DefaultReplicaCount {
		return false
	}
	for index, n := range voters {
		remainingCount := len(voters) - 1
		for _, other := range voters[index+1:] {
			if sharesDomain(n, other) {
				remainingCount--
			}
		}
		if remainingCount < quorum.CountMajority(len(voters)) {
			return true
		}
	}
	return false
}
