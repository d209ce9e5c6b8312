package manager

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	maxBlockerCount     = 10
	defaultBatchPercent = 5
)

func (l *Leader) listNodes() *keelsonv1.ListNodesResponse {
	response := &keelsonv1.ListNodesResponse{}
	for _, n := range l.nodes {
		if !n.isRegistered() && len(n.partitions) == 0 {
			continue
		}
		info := &keelsonv1.NodeInfo{
			Name: n.getName(), Rack: n.Rack, Address: n.record.Address, HttpAddress: n.record.HttpAddress, State: n.describeState(),
			Draining: n.record.Drain != wire.DrainMode_DRAIN_MODE_NONE, Drained: l.isDrainComplete(n, n.record.Drain), DiskFull: n.isFull,
			ReplicaCount: uint32(len(n.partitions)), PrimaryCount: uint32(l.countPrimaries(n)), PeerCount: uint32(n.CountPeers()),
			UsedBytes: n.usedBytes, SoftwareVersion: n.softwareVersion,
			StoreId: fmt.Sprintf("%016x", n.record.StoreId), Incarnation: fmt.Sprintf("%016x", n.record.Incarnation),
		}
		if !n.condition.isReachable {
			info.DownSeconds = (l.now - n.unreachableSince).Seconds()
		}
		response.Nodes = append(response.Nodes, info)
	}
	slices.SortFunc(response.Nodes, func(a, b *keelsonv1.NodeInfo) int { return cmp.Compare(a.Name, b.Name) })
	return response
}

// countPrimaries returns the number of current configurations whose primary is the node's running process.
func (l *Leader) countPrimaries(n *node) int {
	count := 0
	for _, p := range n.partitions {
		if p.primary == n.ID && l.hasPrimary(p) {
			count++
		}
	}
	return count
}

func (l *Leader) handleDrainNode(call *adminCall, request *keelsonv1.DrainNodeRequest) {
	n := call.requireNode(request.Node)
	if n == nil {
		return
	}
	mode := wire.DrainMode_DRAIN_MODE_REPLICAS
	if request.KeepReplicas {
		mode = wire.DrainMode_DRAIN_MODE_PRIMARIES
	}
	if request.PollOnly && n.isRegistered() && n.record.Drain != mode {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "another command or a manager rebuild has ended or changed the drain of node %q", request.Node)
		return
	}
	l.setDrainMode(n, mode)
	response := &keelsonv1.DrainNodeResponse{ReplicaCount: uint32(len(n.partitions)), PrimaryCount: uint32(l.countPrimaries(n))}
	for _, p := range n.partitions {
		if blocker := l.explainDrainBlocker(p, n); blocker != "" {
			response.Blockers = append(response.Blockers, blocker)
			if len(response.Blockers) == maxBlockerCount {
				break
			}
		}
	}
	response.Complete = l.isDrainComplete(n, mode)
	call.respondWithResult(response)
}

func (l *Leader) isDrainComplete(n *node, mode wire.DrainMode) bool {
	if mode == wire.DrainMode_DRAIN_MODE_PRIMARIES && n.PrimaryCount == 0 && l.countPrimaries(n) == 0 {
		return !slices.ContainsFunc(n.partitions, func(p *partitionState) bool {
			return p.table.info.ReplicaCount == 1 && n.condition.isReachable || l.explainDrainBlocker(p, n) != ""
		})
	}
	return mode != wire.DrainMode_DRAIN_MODE_NONE && len(n.partitions) == 0
}

func (l *Leader) setDrainMode(n *node, mode wire.DrainMode) {
	switch {
	case n.record.Drain == mode || !n.isRegistered():
		return
	case mode == wire.DrainMode_DRAIN_MODE_NONE:
		n.record.DrainRank = 0
	case n.record.Drain == wire.DrainMode_DRAIN_MODE_NONE:
		latest := slices.MaxFunc(l.nodes, func(a, b *node) int { return cmp.Compare(a.record.DrainRank, b.record.DrainRank) })
		n.record.DrainRank = latest.record.DrainRank + 1
	}
	n.record.Drain = mode
	l.writeNode(n)
}

// explainDrainBlocker returns why p keeps the drain of n from completing, or "" if only time is needed.
func (l *Leader) explainDrainBlocker(p *partitionState, n *node) string {
	if n.record.Drain == wire.DrainMode_DRAIN_MODE_PRIMARIES && (p.table.info.ReplicaCount > 1 || !n.condition.isReachable) {
		// A node whose drain began earlier may stop at any time. One whose drain began later waits for this one.
		isStaying := func(m replicaMember) bool {
			other := l.getNode(m.node)
			isLater := n.record.DrainRank != 0 && other.record.DrainRank > n.record.DrainRank
			return other != n && l.isComplete(p, m) && !other.isStopping && (!other.condition.isDraining || isLater)
		}
		if !n.condition.isReachable || p.hasQuorum(isStaying) {
			return ""
		}
		return fmt.Sprintf("partition %s needs %s for its quorum: %s", p.getName(), n.getName(), l.describeVoters(p))
	}
	if !p.hasQuorum(l.isReachable) {
		return fmt.Sprintf("partition %s has no quorum: %s", p.getName(), l.describeVoters(p))
	}
	if replaced, needsCopy := l.findDeficit(p); needsCopy && !p.hasLearner() && l.chooseRepairTarget(p, replaced, math.MaxInt) == nil {
		return fmt.Sprintf("partition %s has no node to move to: every other node holds one of its replicas, or is down, draining or full", p.getName())
	}
	return ""
}

// describeVoters lists the state of each voter, such as "node-1 is up, node-2 is down".
func (l *Leader) describeVoters(p *partitionState) string {
	var parts []string
	for _, m := range p.listMembers() {
		if m != p.learner {
			parts = append(parts, l.getNode(m.node).getName()+" is "+l.describeMember(p, m))
		}
	}
	return strings.Join(parts, ", ")
}

func (l *Leader) describeMember(p *partitionState, m replicaMember) string {
	n := l.getNode(m.node)
	switch state := n.describeState(); {
	case l.isLost(m):
		return "lost"
	case state == "up" && p.isMissing(m) && n.hasQuarantinedReplica(p):
		return "quarantined"
	case state == "up" && p.isMissing(m):
		return "missing"
	case state == "up" && p.isCopying(m):
		return "copying"
	case state == "up" && n.condition.isLeaving:
		return "draining"
	default:
		return state
	}
}

func (l *Leader) handleUndrainNode(call *adminCall, request *keelsonv1.UndrainNodeRequest) {
	if n := call.requireNode(request.Node); n != nil {
		l.setDrainMode(n, wire.DrainMode_DRAIN_MODE_NONE)
		call.respondWithResult(&keelsonv1.UndrainNodeResponse{})
	}
}

func (l *Leader) handleRemoveNode(call *adminCall, request *keelsonv1.RemoveNodeRequest) {
	n := call.requireNode(request.Node)
	if n == nil {
		return
	}
	if n.isRegistered() && !n.record.Down && !n.isStalled && len(n.partitions) > 0 {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "node %q is %s and holds %d replicas; drain it first",
			n.getName(), n.describeState(), len(n.partitions))
		return
	}
	if l.countRebuilding() > 0 && !request.Force {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "%d partitions have an unknown configuration and may need node %q", l.countRebuilding(), n.getName())
		return
	}
	for _, p := range n.partitions {
		isNeeded := slices.ContainsFunc(p.listMembers(), func(m replicaMember) bool { return m.node == n.ID && m != p.learner && l.mayReturn(m) })
		if !request.Force && isNeeded && !p.hasQuorum(func(m replicaMember) bool { return m.node != n.ID && l.canVote(p, m) }) {
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "partition %s has no quorum without node %q (%s); a removed node can never return its data",
				p.getName(), n.getName(), l.describeVoters(p))
			return
		}
	}
	n.record.Removed = true
	l.writeNode(n)
	call.respondWithResult(&keelsonv1.RemoveNodeResponse{})
}

// handlePlanUpgrade fills batches first-fit in rack order. Nodes of one rack rarely share a partition, so most batches
// are a part of one rack.
func (l *Leader) handlePlanUpgrade(call *adminCall, request *keelsonv1.PlanUpgradeRequest) {
	if request.BatchPercent > 100 {
		call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "batch_percent is %d; it must be at most 100", request.BatchPercent)
		return
	}
	nodes := slices.DeleteFunc(slices.Clone(l.nodes), func(n *node) bool { return !n.isRegistered() })
	// One node outside the batch takes the replicas of tables with one replica.
	sizeLimit := max(1, min(len(nodes)*int(cmp.Or(request.BatchPercent, defaultBatchPercent))/100, l.countEligibleNodes()-1))
	slices.SortFunc(nodes, func(a, b *node) int {
		return cmp.Or(cmp.Compare(a.Rack, b.Rack), cmp.Compare(a.getName(), b.getName()))
	})
	response := &keelsonv1.PlanUpgradeResponse{}
	batchIndexes := map[*node]int{}
	for _, n := range nodes {
		if request.TargetVersion != "" && n.softwareVersion == request.TargetVersion {
			continue
		}
		findBroken := func(batchIndex int) int {
			return slices.IndexFunc(n.partitions, func(p *partitionState) bool {
				if p.table.info.ReplicaCount == 1 {
					return n.condition.isReachable && !slices.ContainsFunc(nodes, func(other *node) bool { return other != n && other.Eligible })
				}
				return n.condition.isReachable && !p.hasQuorum(func(m replicaMember) bool {
					index, isPlanned := batchIndexes[l.getNode(m.node)]
					return m.node != n.ID && l.isComplete(p, m) && (!isPlanned || index != batchIndex)
				})
			})
		}
		if broken := findBroken(-1); broken >= 0 {
			p := n.partitions[broken]
			response.Blockers = append(response.Blockers, fmt.Sprintf("partition %s needs %s for its quorum: %s.%s",
				p.getName(), n.getName(), l.describeVoters(p), l.describeDrainedNodes()))
			continue
		}
		index := 0
		for index < len(response.Batches) && (len(response.Batches[index].Nodes) >= sizeLimit || findBroken(index) >= 0) {
			index++
		}
		if index == len(response.Batches) {
			response.Batches = append(response.Batches, &keelsonv1.UpgradeBatch{})
		}
		response.Batches[index].Nodes = append(response.Batches[index].Nodes, n.getName())
		batchIndexes[n] = index
	}
	call.respondWithResult(response)
}
