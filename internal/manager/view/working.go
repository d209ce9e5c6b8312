package view

import (
	"cmp"
	"fmt"
	"math/bits"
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
	// RefusesConnections is true if its watchers cannot dial its address. IsRefusalExpired is like CutLink.IsExpired.
	RefusesConnections, IsRefusalExpired bool
	// IsCutOff is true if it refuses connections, or is outside the quorums and cut from several nodes that are in them.
	IsCutOff bool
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

// UpdateCutOffNodes derives IsCutOff and IsImpaired of all nodes. It takes time for each partition of a node with a cut link.
// RefreshNode must follow.
func (ns *NodeSet) UpdateCutOffNodes() {
	isServing := map[id.Node]bool{}
	for _, n := range ns.All {
		if len(n.Connectivity.CutLinks) > 0 {
			isServing[n.ID] = ns.isInMostQuorums(n)
		}
	}
	for _, n := range ns.All {
		next, servingCount := n.Connectivity, 0
		for _, link := range next.CutLinks {
			if isServing[link.Peer] {
				servingCount++
			}
		}
		// One cut link does not show which end is at fault.
		next.IsCutOff = next.RefusesConnections || !isServing[n.ID] && servingCount > 1
		ns.SetConnectivity(n, next)
	}
	for _, n := range ns.All {
		c := &n.Connectivity
		n.IsImpaired = c.IsCutOff || slices.ContainsFunc(c.CutLinks, func(link CutLink) bool {
			peer := &ns.GetNode(link.Peer).Connectivity
			return !peer.IsCutOff && len(peer.CutLinks) <= len(c.CutLinks)
		})
	}
}

// isInMostQuorums reports whether n is in a connected quorum of at least one, and at least half, of its replicated partitions
// that have such a quorum.
func (ns *NodeSet) isInMostQuorums(n *Node) bool {
	insideCount, outsideCount := 0, 0
	for _, p := range n.Partitions {
		index := slices.IndexFunc(p.Voters, func(m state.Member) bool { return m.Node == n.ID && ns.IsReachable(m) })
		if index < 0 || len(p.Voters) == 1 {
			continue
		}
		var quorumMembers voterSet
		ns.visitConnectedSets(p, includeAll, func(set voterSet) {
			if 2*set.countVoters() > len(p.Voters) {
				quorumMembers |= set
			}
		})
		if quorumMembers.hasIndex(index) {
			insideCount++
		} else if quorumMembers != 0 {
			outsideCount++
		}
	}
	return insideCount >= max(outsideCount, 1)
}

// voterSet has a bit for each index of Partition.Voters.
type voterSet uint

func (s voterSet) hasIndex(index int) bool { return s>>index&1 != 0 }

func (s voterSet) countVoters() int { return bits.OnesCount(uint(s)) }

// visitConnectedSets calls visit for each nonempty set of included, reachable voters of p without a cut link among them.
func (ns *NodeSet) visitConnectedSets(p *Partition, isIncluded func(state.Member) bool, visit func(voterSet)) {
	var buffer [32]voterSet
	sets := buffer[:1]
	for index, m := range p.Voters {
		if !isIncluded(m) || !ns.IsReachable(m) {
			continue
		}
		var cutVoters voterSet
		for otherIndex, other := range p.Voters[:index] {
			if ns.GetNode(m.Node).IsCutFrom(other.Node) {
				cutVoters |= 1 << otherIndex
			}
		}
		for _, set := range sets {
			if set&cutVoters == 0 {
				sets = append(sets, set|1<<index)
				visit(set | 1<<index)
			}
		}
	}
}

// chooseKeptVoters returns a largest connected set of the included voters that accept connections. Ties go to the set with
// fewer nodes that are cut off, then with fewer cut links, and then with the primary.
func (ns *NodeSet) chooseKeptVoters(p *Partition, isIncluded func(state.Member) bool) (kept voterSet) {
	var bestRank [4]int
	isCandidate := func(m state.Member) bool { return isIncluded(m) && !ns.GetNode(m.Node).Connectivity.RefusesConnections }
	ns.visitConnectedSets(p, isCandidate, func(set voterSet) {
		cutOffCount, cutLinkCount, primaryCount := 0, 0, 0
		for index, m := range p.Voters {
			if !set.hasIndex(index) {
				continue
			}
			c := &ns.GetNode(m.Node).Connectivity
			cutLinkCount += len(c.CutLinks)
			if c.IsCutOff {
				cutOffCount++
			}
			if m.Node == p.Primary {
				primaryCount++
			}
		}
		if rank := [...]int{set.countVoters(), -cutOffCount, -cutLinkCount, primaryCount}; slices.Compare(rank[:], bestRank[:]) > 0 {
			kept, bestRank = set, rank
		}
	})
	return kept
}

// findDisconnection reports whether p has to do without the voter m because of the network, among the voters for which
// isIncluded is true.
func (ns *NodeSet) findDisconnection(p *Partition, m state.Member, isIncluded func(state.Member) bool) (isDisconnected, isExpired bool) {
	n := ns.GetNode(m.Node)
	c := &n.Connectivity
	isDisconnected, isExpired = c.RefusesConnections, c.IsRefusalExpired
	if len(c.CutLinks) == 0 || !slices.ContainsFunc(p.Voters, func(other state.Member) bool { return n.IsCutFrom(other.Node) }) {
		return isDisconnected, isExpired
	}
	kept := ns.chooseKeptVoters(p, isIncluded)
	for index, other := range p.Voters {
		if link := c.findCutLink(other.Node); link != nil && kept.hasIndex(index) {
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

// ExplainNeededVoter returns the reason why KeepsQuorum is false for p without n.
func (ns *NodeSet) ExplainNeededVoter(p *Partition, n *Node) string {
	text := fmt.Sprintf("partition %s needs %s for its quorum: %s", p.GetName(), n.GetName(), ns.DescribeVoters(p))
	uninspected := slices.DeleteFunc(slices.Clone(p.Voters), func(m state.Member) bool {
		other := ns.GetNode(m.Node)
		return !ns.IsReachable(m) || other.HasLinkReport && (other.Inventory.IsReceived || other == n)
	})
	if len(uninspected) > 0 {
		text += "; the manager awaits the first reports of " + FormatNames(ns.ListNames(uninspected))
	}
	return text
}

// IsCutFromKeptVoter reports whether n is cut from a voter of p that is neither replaced nor disconnected.
func (ns *NodeSet) IsCutFromKeptVoter(n *Node, p *Partition, replaced state.Member) bool {
	return slices.ContainsFunc(p.Voters, func(m state.Member) bool { return m != replaced && n.IsCutFrom(m.Node) && !ns.IsDisconnected(p, m) })
}

// ListDisconnectedNodes appends the eligible nodes with IsCutFromKeptVoter.
func (ns *NodeSet) ListDisconnectedNodes(nodes []*placement.Node, p *Partition, replaced state.Member) []*placement.Node {
	for _, n := range ns.All {
		if len(n.Connectivity.CutLinks) > 0 && n.Eligible && ns.IsCutFromKeptVoter(n, p, replaced) {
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
