package view

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const nodeCacheSize = 8192

// NodeSet holds the nodes, and answers which replicas can vote, lead or return.
type NodeSet struct {
	term  *Term
	work  *WorkQueue
	lists *StoreLists

	ByID map[id.Node]*Node
	All  []*Node
	// Loads[i] is &All[i].Node.
	Loads []*placement.Node
	// cache is a direct-mapped cache of ByID, whose lookups took 6% of a failover (journal/manager-packages.md).
	cache [nodeCacheSize]*Node
}

func NewNodeSet(term *Term, work *WorkQueue, lists *StoreLists) *NodeSet {
	return &NodeSet{term: term, work: work, lists: lists, ByID: map[id.Node]*Node{}}
}

// GetNode returns the node with an ID, and adds an unregistered one if necessary.
func (ns *NodeSet) GetNode(nodeID id.Node) *Node {
	cached := &ns.cache[nodeID%nodeCacheSize]
	if *cached == nil || (*cached).ID != nodeID {
		*cached = ns.ensureNode(nodeID)
	}
	return *cached
}

func (ns *NodeSet) ensureNode(nodeID id.Node) *Node {
	n := ns.ByID[nodeID]
	if n == nil {
		n = &Node{
			Node: placement.Node{ID: nodeID}, Record: &wire.NodeRecord{Id: uint64(nodeID)},
			HeartbeatTime: ns.term.Now, UnreachableSince: ns.term.Now, ReadyTime: Never,
		}
		ns.ByID[nodeID] = n
		ns.All = append(ns.All, n)
		ns.Loads = append(ns.Loads, &n.Node)
	}
	return n
}

// PenalizeNode records that n failed as a primary. Failures during a penalty have the same cause and do not extend it.
func (ns *NodeSet) PenalizeNode(n *Node) {
	if ns.term.Now >= n.stalls.end {
		n.stalls.addPenalty(ns.term.Now, stallPenalty)
		ns.expectPrimaryReturn(n)
	}
}

// PenalizeLateTarget records that n has missed the short wait of a planned move. One pause of its process explains that,
// so it counts like a crash, and not like a failure as a primary.
func (ns *NodeSet) PenalizeLateTarget(n *Node) {
	if ns.term.Now >= n.Flaps.end {
		n.Flaps.addPenalty(ns.term.Now, ns.term.Options.BalanceDelay)
		ns.expectPrimaryReturn(n)
	}
}

func (ns *NodeSet) WriteNode(n *Node) {
	message := ns.term.Commands.GetOpen().Message
	message.Nodes = append(message.Nodes, proto.CloneOf(n.Record))
	n.CommittedHighWaterMark = n.Record.HighWaterMark
	ns.RefreshNode(n)
}

// RefreshNode recomputes the node's condition, and marks its partitions if that has changed.
func (ns *NodeSet) RefreshNode(n *Node) {
	n.Zone, n.Rack = n.Record.Zone, n.Record.Rack
	next := Condition{
		Store: id.Store(n.Record.StoreId), Incarnation: n.Record.Incarnation, IsRemoved: n.Record.Removed,
		IsFull: n.IsFull, IsCutOff: n.Connectivity.IsCutOff, IsSlow: n.PrimaryWeight.IsZero(), primaryWeight: n.PrimaryWeight.GetValue(), zone: n.Zone,
		IsReachable: n.IsRegistered() && !n.Record.Down && n.IsActive && !n.IsStalled && !n.HasStopped() &&
			(n.HasHeartbeat || n.Record.UnreachableDuration == 0),
		IsLeaving:    n.IsStopping || n.Record.Drain != wire.DrainMode_DRAIN_MODE_NONE,
		IsDraining:   n.Record.Drain != wire.DrainMode_DRAIN_MODE_NONE,
		isEvacuating: n.Record.Drain == wire.DrainMode_DRAIN_MODE_REPLICAS,
	}
	previous := n.Condition
	switch {
	case next.IsReachable && (!previous.IsReachable || next.Incarnation != previous.Incarnation):
		isPlanned := previous.IsLeaving || !previous.IsReachable && n.HasLeftAsPlanned
		if n.ReachableSince != 0 && !isPlanned {
			n.Flaps.addPenalty(ns.term.Now, ns.term.Options.BalanceDelay)
		}
		n.ReachableSince = max(ns.term.Now, 1)
		n.Inventory = Inventory{}
	case !next.IsReachable && previous.IsReachable:
		n.UnreachableSince = ns.term.Now
		if !previous.IsLeaving && !n.IsInFlapBackoff(ns.term.Now) {
			ns.work.postponeBalancing()
		}
	}
	if previous.IsFull && !next.IsFull {
		ns.PenalizeNode(n)
	}
	next.IsExpired = !next.IsReachable && ns.term.Now-n.UnreachableSince >= ns.term.Options.ReplaceDelay
	next.IsFullExpired = next.IsReachable && n.IsFull && n.FullDuration >= ns.term.Options.ReplaceDelay
	n.Eligible = next.acceptsReplicas() && ns.lists.IsStoreListed(next.Store)
	ns.work.IsRepairDue = ns.work.IsRepairDue || n.IsUninspected && n.Inventory.IsReceived
	n.IsUninspected = !n.Inventory.IsReceived
	if next == previous {
		return
	}
	n.Condition = next
	ns.trackPrimaryReturn(n, previous)
	ns.work.IsRepairDue = true
	if ns.term.Now > ns.term.LoadTime {
		ns.term.Options.Logger.Info("node changed", "node", n.GetName(), "state", n.GetState(), "draining",
			next.IsLeaving,
			"expired", next.IsExpired, "slow", next.IsSlow, "partition_count", len(n.Partitions))
	}
	for _, p := range n.Partitions {
		ns.work.MarkDirty(p)
	}
}

// SetConnectivity marks the partitions of n if next differs from its Connectivity. RefreshNode must follow.
func (ns *NodeSet) SetConnectivity(n *Node, next Connectivity) (hasChanged bool) {
	previous := n.Connectivity
	if next.RefusesConnections == previous.RefusesConnections && next.IsRefusalExpired == previous.IsRefusalExpired &&
		next.IsCutOff == previous.IsCutOff && slices.Equal(next.CutLinks, previous.CutLinks) {
		return false
	}
	n.Connectivity = next
	ns.work.IsRepairDue = true
	ns.term.Options.Logger.Info("node connectivity changed", "node", n.GetName(), "cut_link_count", len(next.CutLinks),
		"refuses_connections", next.RefusesConnections, "cut_off", next.IsCutOff)
	for _, p := range n.Partitions {
		ns.work.MarkDirty(p)
	}
	return true
}

// trackPrimaryReturn follows a change of the condition of n.
func (ns *NodeSet) trackPrimaryReturn(n *Node, previous Condition) {
	switch {
	case n.CanLead() && n.Condition.IsSlow:
		n.PrimaryReturnDeadline = 0
	case !n.CanLead():
		n.HasLeftAsPlanned = n.Condition.IsLeaving || n.HasLeftAsPlanned && (!previous.IsReachable || previous.IsLeaving)
		n.PrimaryReturnDeadline = 0
	case !previous.IsReachable || previous.IsLeaving || previous.Incarnation != n.Condition.Incarnation:
		ns.expectPrimaryReturn(n)
	}
}

func (ns *NodeSet) expectPrimaryReturn(n *Node) {
	n.PrimaryReturnDeadline = 0
	if startTime := max(ns.term.Now, n.Flaps.end, n.stalls.end, ns.work.BalanceTime); n.CanLead() &&
		!n.PrimaryWeight.IsZero() && startTime <= ns.term.Now+maxPrimaryReturnDelay {
		n.PrimaryReturnTime, n.PrimaryReturnDeadline = startTime, startTime+primaryReturnTimeout
	}
}

// IsReachable reports whether the replica m executes commands.
func (ns *NodeSet) IsReachable(m state.Member) bool {
	c := &ns.GetNode(m.Node).Condition
	return c.IsReachable && c.Store == m.Store
}

// IsLost reports whether the node of the replica m is removed or runs on another store. See also MayReturn.
func (ns *NodeSet) IsLost(m state.Member) bool {
	c := &ns.GetNode(m.Node).Condition
	return c.IsRemoved || c.Store != 0 && c.Store != m.Store
}

// IsAbandoned reports whether the replica m is lost, or has been unreachable for Options.ReplaceDelay.
func (ns *NodeSet) IsAbandoned(m state.Member) bool {
	return ns.IsLost(m) || ns.GetNode(m.Node).Condition.IsExpired
}

func (ns *NodeSet) FindNode(name string) *Node {
	if n := ns.ByID[id.HashNodeName(name)]; n != nil && (n.IsRegistered() || len(n.Partitions) > 0) {
		return n
	}
	// The status shows an unregistered node under a name that is derived from its ID.
	if index := slices.IndexFunc(ns.All, func(n *Node) bool { return n.Record.Name == "" && n.GetName() == name }); index >= 0 {
		return ns.All[index]
	}
	return nil
}

func (ns *NodeSet) ListNames(members []state.Member) []string {
	names := make([]string, len(members))
	for index, m := range members {
		names[index] = ns.GetNode(m.Node).GetName()
	}
	return names
}

// HasPrimary reports whether the process that was promoted for the current configuration is still reachable.
func (ns *NodeSet) HasPrimary(p *Partition) bool {
	if p.Incarnation == 0 || p.Task != nil && p.Task.IsDeposed {
		return false
	}
	c := &ns.GetNode(p.Primary).Condition
	return c.IsReachable && c.Incarnation == p.Incarnation
}

// HasServingPrimary is HasPrimary, except while a reconfiguration leaves the partition unavailable.
func (ns *NodeSet) HasServingPrimary(p *Partition) bool {
	return ns.HasPrimary(p) && (p.PendingNumber == 0 || !p.Health.IsUnavailable())
}

// IsComplete reports whether the replica m is reachable and has all its data.
func (ns *NodeSet) IsComplete(p *Partition, m state.Member) bool {
	return ns.IsReachable(m) && !p.IsCopying(m)
}

// IsKnownComplete is IsComplete for a decision that gives up another replica. Only the inventory of the node of m tells a
// new leader that m is copying or missing.
func (ns *NodeSet) IsKnownComplete(p *Partition, m state.Member) bool {
	return ns.IsComplete(p, m) && ns.GetNode(m.Node).Inventory.IsReceived
}

func (ns *NodeSet) CountComplete(p *Partition) int {
	return state.CountMembers(p.Voters, func(m state.Member) bool { return ns.IsComplete(p, m) })
}

// CountEligibleNodes includes the nodes whose stores are about to be listed.
func (ns *NodeSet) CountEligibleNodes() int {
	count := 0
	for _, n := range ns.All {
		if n.Condition.acceptsReplicas() {
			count++
		}
	}
	return count
}

// CountPrimaries returns the number of current configurations whose primary is the node's running process.
func (ns *NodeSet) CountPrimaries(n *Node) int {
	count := 0
	for _, p := range n.Partitions {
		if p.Primary == n.ID && ns.HasPrimary(p) {
			count++
		}
	}
	return count
}

// DescribeVoters lists the state of each voter, such as "node-1 is up, node-2 is down".
func (ns *NodeSet) DescribeVoters(p *Partition) string {
	var parts []string
	for _, m := range p.ListMembers() {
		if m != p.Learner {
			parts = append(parts, ns.GetNode(m.Node).GetName()+" is "+ns.DescribeMember(p, m))
		}
	}
	return strings.Join(parts, ", ")
}

func (ns *NodeSet) DescribeMember(p *Partition, m state.Member) string {
	n := ns.GetNode(m.Node)
	switch {
	case ns.IsLost(m):
		return "lost"
	case n.GetState() != NodeUp:
		return string(n.GetState())
	case p.IsMissing(m) && n.HasQuarantinedReplica(p):
		return "quarantined"
	case p.IsMissing(m):
		return "missing"
	case p.IsCopying(m):
		return "copying"
	case n.Connectivity.RefusesConnections:
		return "refusing connections"
	case ns.IsDisconnected(p, m):
		return "cut from " + strings.Join(ns.ListNames(slices.DeleteFunc(slices.Clone(p.Voters),
			func(other state.Member) bool { return !n.IsCutFrom(other.Node) })), " and ")
	case n.IsFull:
		return "full"
	case n.Condition.IsLeaving:
		return "draining"
	default:
		return string(NodeUp)
	}
}

// CanVote reports whether the voter m can be part of a quorum now.
func (ns *NodeSet) CanVote(p *Partition, m state.Member) bool {
	return ns.IsReachable(m) && !p.IsMissing(m)
}

// IsAwaiting reports whether a reachable replica has not answered.
func (ns *NodeSet) IsAwaiting(slots []Answer) bool {
	return slices.ContainsFunc(slots, func(s Answer) bool { return s.Response == nil && ns.IsReachable(s.Member) })
}

// ListLoads appends the nodes of members to nodes.
func (ns *NodeSet) ListLoads(nodes []*placement.Node, members []state.Member) []*placement.Node {
	for _, m := range members {
		nodes = append(nodes, &ns.GetNode(m.Node).Node)
	}
	return nodes
}

// MayReturn reports whether the replica m votes again if a directory with the whole history of its store is started.
func (ns *NodeSet) MayReturn(m state.Member) bool {
	n := ns.GetNode(m.Node)
	isPrevious := slices.Contains(n.Record.PreviousStores, uint64(m.Store))
	return !n.Record.Removed && (!isPrevious || n.FindHistory(uint64(m.Store)).GetFormer())
}

// ListQuarantineNodes appends the nodes that cannot take a replica of p because they hold a quarantined one.
func (ns *NodeSet) ListQuarantineNodes(nodes []*placement.Node, p *Partition) []*placement.Node {
	for _, n := range ns.All {
		if len(n.Quarantine.Replicas) > 0 && n.HasQuarantinedReplica(p) {
			nodes = append(nodes, &n.Node)
		}
	}
	return nodes
}

// AwaitsConnectedVoters reports whether the node of m is stopping and needs evidence that the other voters answer their
// primary.
func (ns *NodeSet) AwaitsConnectedVoters(m state.Member) bool {
	n := ns.GetNode(m.Node)
	return n.IsStopping && n.AwaitsDownVoters && !n.Record.Down
}

func (ns *NodeSet) RecordNodeNames(stores []*wire.ListedStore) {
	for _, listed := range stores {
		ns.GetNode(id.HashNodeName(listed.NodeName)).StoreList.NodeName = listed.NodeName
	}
}

// NeedsSlowVoter reports whether each reachable quorum of p includes a slow node other than primary. That node explains a lack
// of progress, and another primary would wait for it too.
func (ns *NodeSet) NeedsSlowVoter(p *Partition, primary id.Node) bool {
	return !p.HasQuorum(func(m state.Member) bool {
		return ns.IsReachable(m) && (m.Node == primary || !ns.GetNode(m.Node).Condition.IsSlow)
	})
}

// CanMovePrimary reports whether p has a quorum, and a possible primary on another node than from.
func (ns *NodeSet) CanMovePrimary(p *Partition, from id.Node) bool {
	return p.HasQuorum(ns.IsReachable) && slices.ContainsFunc(p.Voters, func(m state.Member) bool {
		return m.Node != from && ns.IsComplete(p, m) && ns.GetNode(m.Node).CanLead()
	})
}
