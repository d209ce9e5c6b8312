package view

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/state"
)

// That the manager reaches a voter does not show that it takes writes. This file decides which voters do, for the health,
// repairs, drains, upgrades and stops (journal/working-voters.md).

// firstReportTimeout bounds AwaitsFirstReports. A new leader asks every node for a heartbeat at once.
const firstReportTimeout = time.Second

// CutLink is one end's view of two reachable nodes that exchange no messages.
type CutLink struct {
	Peer id.Node
	// IsExpired is true if that has lasted for Options.ReplaceDelay.
	IsExpired bool
}

// Connectivity is what the other nodes' reports show about a reachable node.
type Connectivity struct {
	// CutLinks is sorted by peer.
	CutLinks []CutLink
	connectivityVerdict
}

type connectivityVerdict struct {
	// RefusesConnections is true if its watchers cannot dial its address. IsRefusalExpired is like CutLink.IsExpired.
	RefusesConnections, IsRefusalExpired bool
	// IsCutOff is true if it refuses connections, or has more cut links than most nodes at their other ends.
	IsCutOff bool
	// IsImpaired is true if it is cut off, or has a cut link whose other end has no more of them.
	IsImpaired bool
}

func (c *Connectivity) findCutLink(peer id.Node) *CutLink {
	if index, isFound := slices.BinarySearchFunc(c.CutLinks, peer,
		func(link CutLink, peer id.Node) int { return cmp.Compare(link.Peer, peer) }); isFound {
		return &c.CutLinks[index]
	}
	return nil
}

// IsCutFrom reports whether the link between n and peer is cut.
func (n *Node) IsCutFrom(peer id.Node) bool { return n.Connectivity.findCutLink(peer) != nil }

// HasExpiredFault reports whether n has been full or cut off for Options.ReplaceDelay.
func (n *Node) HasExpiredFault() bool {
	c := &n.Connectivity
	return n.Condition.IsFullExpired ||
		c.IsCutOff && (c.IsRefusalExpired || slices.ContainsFunc(c.CutLinks, func(link CutLink) bool { return link.IsExpired }))
}

// findDisconnection reports whether p has to do without the voter m because of the network, among the voters for which
// isIncluded is true. Of the two ends of a cut link, p keeps the one with fewer cut links, or else its primary, so the
// remaining voters all reach each other.
func (ns *NodeSet) findDisconnection(p *Partition, m state.Member, isIncluded func(state.Member) bool) (isDisconnected, isExpired bool) {
	c := &ns.GetNode(m.Node).Connectivity
	if !c.IsImpaired {
		return false, false
	}
	isDisconnected, isExpired = c.RefusesConnections, c.IsRefusalExpired
	for _, other := range p.Voters {
		link := c.findCutLink(other.Node)
		if link == nil || !isIncluded(other) || !ns.IsReachable(other) {
			continue
		}
		if peer := &ns.GetNode(other.Node).Connectivity; !peer.RefusesConnections &&
			cmp.Or(len(c.CutLinks)-len(peer.CutLinks), OrderTrueFirst(m.Node == p.Primary, other.Node == p.Primary),
				cmp.Compare(m.Node, other.Node)) > 0 {
			isDisconnected, isExpired = true, isExpired || link.IsExpired
		}
	}
	return isDisconnected, isExpired
}

func includeAll(state.Member) bool { return true }

// IsDisconnected reports whether the reachable voter m accepts no connection, or is cut from a voter that p keeps.
func (ns *NodeSet) IsDisconnected(p *Partition, m state.Member) bool {
	isDisconnected, _ := ns.findDisconnection(p, m, includeAll)
	return isDisconnected
}

// IsDisconnectionExpired reports whether the cause of IsDisconnected has lasted for Options.ReplaceDelay.
func (ns *NodeSet) IsDisconnectionExpired(p *Partition, m state.Member) bool {
	_, isExpired := ns.findDisconnection(p, m, includeAll)
	return isExpired
}

// IsWorking reports whether the voter m has all its data, has space, and reaches the other working voters of p.
func (ns *NodeSet) IsWorking(p *Partition, m state.Member) bool {
	return ns.IsComplete(p, m) && !ns.GetNode(m.Node).IsFull && !ns.IsDisconnected(p, m)
}

// IsKnownWorking is IsWorking, except that it is false until a new leader has the reports that could contradict it.
func (ns *NodeSet) IsKnownWorking(p *Partition, m state.Member) bool {
	return ns.IsWorking(p, m) && ns.IsKnownComplete(p, m) && ns.hasLinkReports(p)
}

func (ns *NodeSet) hasLinkReports(p *Partition) bool {
	return !slices.ContainsFunc(p.Voters, func(m state.Member) bool { return ns.IsReachable(m) && !ns.GetNode(m.Node).HasLinkReport })
}

// AwaitsFirstReports reports whether a new leader should not state a partition's health yet.
func (ns *NodeSet) AwaitsFirstReports() bool {
	return ns.term.Now < ns.term.LoadTime+firstReportTimeout &&
		slices.ContainsFunc(ns.All, func(n *Node) bool { return n.Condition.IsReachable && (!n.HasLinkReport || !n.Inventory.IsReceived) })
}

// CountWorking returns the number of working voters of p.
func (ns *NodeSet) CountWorking(p *Partition) int {
	return state.CountMembers(p.Voters, func(m state.Member) bool { return ns.IsWorking(p, m) })
}

// HasConnectedQuorum reports whether the voters that match include a quorum whose members all reach each other.
func (ns *NodeSet) HasConnectedQuorum(p *Partition, matches func(state.Member) bool) bool {
	return p.HasQuorum(func(m state.Member) bool {
		isDisconnected, _ := ns.findDisconnection(p, m, matches)
		return matches(m) && !isDisconnected
	})
}

// HasWorkingQuorum reports whether the voters that match could commit writes without the others.
func (ns *NodeSet) HasWorkingQuorum(p *Partition, matches func(state.Member) bool) bool {
	return ns.HasConnectedQuorum(p, func(m state.Member) bool { return matches(m) && ns.IsReachable(m) && !ns.GetNode(m.Node).IsFull })
}

// lacksSpace reports whether a full voter leaves p without a working quorum.
func (ns *NodeSet) lacksSpace(p *Partition) bool {
	return slices.ContainsFunc(p.Voters, func(m state.Member) bool { return ns.IsReachable(m) && ns.GetNode(m.Node).IsFull }) &&
		!ns.HasWorkingQuorum(p, func(m state.Member) bool { return ns.IsComplete(p, m) })
}

// KeepsQuorum reports whether p is known to serve as well as now with only the voters for which isStaying is true. A
// partition that refuses writes for lack of space only has to keep its reads.
func (ns *NodeSet) KeepsQuorum(p *Partition, isStaying func(state.Member) bool) bool {
	isUsable := func(m state.Member) bool { return isStaying(m) && ns.IsKnownComplete(p, m) }
	return ns.hasLinkReports(p) && ns.HasConnectedQuorum(p, isUsable) &&
		(ns.HasWorkingQuorum(p, isUsable) || !ns.HasWorkingQuorum(p, includeAll))
}

// IsCutFromKeptVoter reports whether n is cut from a voter of p that is neither replaced nor disconnected.
func (ns *NodeSet) IsCutFromKeptVoter(n *Node, p *Partition, replaced state.Member) bool {
	return slices.ContainsFunc(p.Voters, func(m state.Member) bool { return m != replaced && n.IsCutFrom(m.Node) && !ns.IsDisconnected(p, m) })
}

// ListDisconnectedNodes appends the eligible nodes with IsCutFromKeptVoter, and with includesImpaired also the impaired ones.
func (ns *NodeSet) ListDisconnectedNodes(nodes []*placement.Node, p *Partition, replaced state.Member, includesImpaired bool) []*placement.Node {
	for _, n := range ns.All {
		if c := &n.Connectivity; len(c.CutLinks) > 0 && n.Eligible && (includesImpaired && c.IsImpaired || ns.IsCutFromKeptVoter(n, p, replaced)) {
			nodes = append(nodes, &n.Node)
		}
	}
	return nodes
}

// ListCutPeers returns the sorted names of the nodes whose links to n are cut.
func (ns *NodeSet) ListCutPeers(n *Node) []string {
	names := make([]string, len(n.Connectivity.CutLinks))
	for index, link := range n.Connectivity.CutLinks {
		names[index] = ns.GetNode(link.Peer).GetName()
	}
	slices.Sort(names)
	return names
}

// ExplainCutOff returns a clause with the reason why n is cut off, or "".
func (ns *NodeSet) ExplainCutOff(n *Node) string {
	switch c := &n.Connectivity; {
	case c.RefusesConnections:
		return "other nodes cannot open a connection to its address " + n.Record.Address
	case c.IsCutOff:
		return "it exchanges no messages with " + FormatNames(ns.ListCutPeers(n))
	default:
		return ""
	}
}
