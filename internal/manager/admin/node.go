package admin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dilworth-freight/keelson/internal/manager/promotion"
	"github.com/dilworth-freight/keelson/internal/manager/recovery"
	"github.com/dilworth-freight/keelson/internal/manager/scheduler"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const maxBlockerCount = 10

// NodeHandler answers the calls that list, drain, remove and upgrade nodes.
type NodeHandler struct {
	term      *view.Term
	nodes     *view.NodeSet
	tables    *view.TableSet
	repairer  *scheduler.Repairer
	publisher *recovery.Publisher
}

func NewNodeHandler(
	term *view.Term, nodeSet *view.NodeSet, tables *view.TableSet, repairer *scheduler.Repairer, publisher *recovery.Publisher,
) *NodeHandler {
	return &NodeHandler{term: term, nodes: nodeSet, tables: tables, repairer: repairer, publisher: publisher}
}

func (nh *NodeHandler) ListNodes() *keelsonv1.ListNodesResponse {
	response := &keelsonv1.ListNodesResponse{}
	for _, n := range nh.nodes.All {
		if !n.IsRegistered() && len(n.Partitions) == 0 {
			continue
		}
		info := &keelsonv1.NodeInfo{
			Name: n.GetName(), Zone: n.Zone, Rack: n.Rack, Address: n.Record.Address, HttpAddress: n.Record.HttpAddress,
			State:    string(n.GetState()),
			Draining: n.Record.Drain != wire.DrainMode_DRAIN_MODE_NONE, Drained: nh.isDrainComplete(n, n.Record.Drain),
			DiskFull:     n.IsFull,
			ReplicaCount: uint32(len(n.Partitions)), PrimaryCount: uint32(nh.countServingPrimaries(n)),
			PeerCount:      uint32(n.CountPeers()),
			DiskTotalBytes: n.DiskTotalBytes, DiskFreeBytes: n.DiskFreeBytes,
			UsedBytes: n.UsedBytes, SoftwareVersion: n.SoftwareVersion,
			StoreId: fmt.Sprintf("%016x", n.Record.StoreId), Incarnation: fmt.Sprintf("%016x", n.Record.Incarnation),
			PrimaryWeight: n.PrimaryWeight.GetValue(), WeightReason: string(n.PrimaryWeight.Reason),
			AwaitsPrimaries: n.AwaitsPrimaries(nh.term.Now),
			BusyShare:       n.Signals.BusyShare, QueueDelaySeconds: n.Signals.QueueDelay.Seconds(),
			SyncSeconds: n.Signals.SyncDuration.Seconds(), RetransmissionShare: n.Signals.RetransmissionShare,
			AcknowledgementDelaySeconds: n.PrimaryWeight.GetMeanDelay().Seconds(),
		}
		if !n.Condition.IsReachable {
			info.DownSeconds = (nh.term.Now - n.UnreachableSince).Seconds()
		}
		response.Nodes = append(response.Nodes, info)
	}
	slices.SortFunc(response.Nodes, func(a, b *keelsonv1.NodeInfo) int { return cmp.Compare(a.Name, b.Name) })
	return response
}

func (nh *NodeHandler) countServingPrimaries(n *view.Node) (count int) {
	for _, p := range n.Partitions {
		if p.Primary == n.ID && nh.nodes.HasPrimary(p) && !p.Health.IsUnavailable() {
			count++
		}
	}
	return count
}

func (nh *NodeHandler) handleDrainNode(call *Call, request *keelsonv1.DrainNodeRequest) {
	n := call.requireNode(request.Node)
	if n == nil {
		return
	}
	mode := wire.DrainMode_DRAIN_MODE_REPLICAS
	if request.KeepReplicas {
		mode = wire.DrainMode_DRAIN_MODE_PRIMARIES
	}
	if request.PollOnly && n.IsRegistered() && n.Record.Drain != mode {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
			"another command or a manager rebuild has ended or changed the drain of node %q", request.Node)
		return
	}
	nh.setDrainMode(n, mode)
	response := &keelsonv1.DrainNodeResponse{ReplicaCount: uint32(len(n.Partitions)), PrimaryCount: uint32(nh.nodes.CountPrimaries(n))}
	if blocker := nh.explainRebuildBlocker(); blocker != "" {
		response.Blockers = append(response.Blockers, blocker)
	}
	for _, p := range n.Partitions {
		if blocker := nh.explainDrainBlocker(p, n); blocker != "" {
			response.Blockers = append(response.Blockers, blocker)
			if len(response.Blockers) == maxBlockerCount {
				break
			}
		}
	}
	response.Complete = nh.isDrainComplete(n, mode)
	call.respondWithResult(response)
}

// explainRebuildBlocker returns "" unless a node can hold replicas that its Partitions omit.
func (nh *NodeHandler) explainRebuildBlocker() string {
	if count := nh.tables.CountRebuilding(); count > 0 {
		return fmt.Sprintf("a manager rebuild has not recovered the configuration of %d partitions, which may need any node", count)
	} else if nh.term.IsRebuildStarting() {
		return "a manager rebuild has not found all partitions yet"
	}
	return ""
}

func (nh *NodeHandler) isDrainComplete(n *view.Node, mode wire.DrainMode) bool {
	if mode == wire.DrainMode_DRAIN_MODE_NONE || nh.explainRebuildBlocker() != "" {
		return false
	}
	if mode == wire.DrainMode_DRAIN_MODE_PRIMARIES && n.PrimaryCount == 0 && nh.nodes.CountPrimaries(n) == 0 {
		return !slices.ContainsFunc(n.Partitions, func(p *view.Partition) bool {
			return p.Table.Info.ReplicaCount == 1 && n.Condition.IsReachable || nh.explainDrainBlocker(p, n) != ""
		})
	}
	return len(n.Partitions) == 0
}

func (nh *NodeHandler) setDrainMode(n *view.Node, mode wire.DrainMode) {
	switch {
	case n.Record.Drain == mode || !n.IsRegistered():
		return
	case mode == wire.DrainMode_DRAIN_MODE_NONE:
		n.Record.DrainRank = 0
	case n.Record.Drain == wire.DrainMode_DRAIN_MODE_NONE:
		latest := slices.MaxFunc(nh.nodes.All,
			func(a, b *view.Node) int { return cmp.Compare(a.Record.DrainRank, b.Record.DrainRank) })
		n.Record.DrainRank = latest.Record.DrainRank + 1
	}
	n.Record.Drain = mode
	nh.nodes.WriteNode(n)
}

// explainDrainBlocker returns why p keeps the drain of n from completing, or "" if only time is needed.
func (nh *NodeHandler) explainDrainBlocker(p *view.Partition, n *view.Node) string {
	if n.Record.Drain == wire.DrainMode_DRAIN_MODE_PRIMARIES &&
		(p.Table.Info.ReplicaCount > 1 || !n.Condition.IsReachable) {
		// A node whose drain began earlier may stop at any time. One whose drain began later waits for this one.
		isStaying := func(m state.Member) bool {
			other := nh.nodes.GetNode(m.Node)
			isLater := n.Record.DrainRank != 0 && other.Record.DrainRank > n.Record.DrainRank
			return other != n && !other.IsStopping && (!other.Condition.IsDraining || isLater)
		}
		if !n.Condition.IsReachable || nh.nodes.KeepsQuorum(p, isStaying) {
			return ""
		}
		return nh.nodes.ExplainNeededVoter(p, n)
	}
	if !p.HasQuorum(nh.nodes.IsReachable) {
		return fmt.Sprintf("partition %s has no quorum: %s", p.GetName(), nh.nodes.DescribeVoters(p))
	}
	return nh.repairer.ExplainCopy(p)
}

func (nh *NodeHandler) handleUndrainNode(call *Call, request *keelsonv1.UndrainNodeRequest) {
	if n := call.requireNode(request.Node); n != nil {
		nh.setDrainMode(n, wire.DrainMode_DRAIN_MODE_NONE)
		call.respondWithResult(&keelsonv1.UndrainNodeResponse{})
	}
}

func (nh *NodeHandler) handleRemoveNode(call *Call, request *keelsonv1.RemoveNodeRequest) {
	n := call.requireNode(request.Node)
	if n == nil {
		return
	}
	isRunning := n.IsRegistered() && !n.Record.Down && !n.IsStalled
	if isRunning && len(n.Partitions) > 0 {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "node %q is %s and holds %d replicas; drain it first",
			n.GetName(), n.GetState(), len(n.Partitions))
		return
	}
	if blocker := nh.explainRebuildBlocker(); blocker != "" && (isRunning || !request.Force) {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "node %q is %s, and %s", n.GetName(), n.GetState(), blocker)
		return
	}
	for _, p := range n.Partitions {
		isNeeded := slices.ContainsFunc(p.ListMembers(),
			func(m state.Member) bool { return m.Node == n.ID && m != p.Learner && nh.nodes.MayReturn(m) })
		if !request.Force && isNeeded &&
			!nh.nodes.HasConnectedQuorum(p, func(m state.Member) bool { return m.Node != n.ID && nh.nodes.CanVote(p, m) }) {
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"partition %s has no quorum without node %q (%s); a removed node can never return its data",
				p.GetName(), n.GetName(), nh.nodes.DescribeVoters(p))
			return
		}
		if !request.Force && isNeeded && !p.HasQuorum(func(m state.Member) bool {
			return m.Node != n.ID && nh.nodes.CanVote(p, m) && nh.nodes.GetNode(m.Node).Inventory.IsReceived
		}) {
			call.poll = func() { nh.handleRemoveNode(call, request) }
			if nh.term.Now >= call.startTime+inspectionTimeout {
				call.respondWithError(wire.Code_CODE_UNAVAILABLE, "the other voters of partition %s have not listed their replicas yet", p.GetName())
			}
			return
		}
		if !request.Force && promotion.IsAwaitingHolders(p) && p.Task.Attempt.IsWaitUnbounded &&
			state.ContainsNode(p.Task.Attempt.AwaitedVoters, n.ID) {
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"partition %s waits for node %q, which may hold the only copy of acknowledged writes; a removal with --force loses them",
				p.GetName(), n.GetName())
			return
		}
	}
	wasRemoved := n.Record.Removed
	n.Record.Removed = true
	nh.nodes.WriteNode(n)
	response := &keelsonv1.RemoveNodeResponse{}
	if !wasRemoved && nh.publisher.IsCertificateUnknown(n.ID) {
		response.Warning = fmt.Sprintf("The certificate of node %q stays valid, because that node has not run at cluster version 6. "+
			"To revoke it, replace the CA.", n.GetName())
	}
	call.respondWithResult(response)
}

// describeDrainedNodes returns a sentence, after a space, that names the nodes that only a drain keeps from taking
// replicas; or "".
func (nh *NodeHandler) describeDrainedNodes() string {
	var names []string
	for _, n := range nh.nodes.All {
		if c := &n.Condition; c.IsReachable && c.IsDraining && !c.IsFull {
			names = append(names, n.GetName())
		}
	}
	if len(names) == 0 {
		return ""
	}
	slices.Sort(names)
	return fmt.Sprintf(" These nodes take no replica until `keelson node undrain`: %s.", view.FormatNames(names))
}
