package admin

import (
	"cmp"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const defaultBatchPercent = 5

// handlePlanUpgrade fills batches first-fit, with the unsettled nodes last. A batch can take only one node of a cell, so the
// cells with the most pending nodes come first. Otherwise the order is that of the racks, whose nodes rarely share a partition.
func (nh *NodeHandler) handlePlanUpgrade(call *Call, request *keelsonv1.PlanUpgradeRequest) {
	if request.BatchPercent > 100 {
		call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "batch_percent is %d; it must be at most 100",
			request.BatchPercent)
		return
	}
	if blocker := nh.explainRebuildBlocker(); blocker != "" {
		call.respondWithResult(&keelsonv1.PlanUpgradeResponse{Blockers: []string{blocker}})
		return
	}
	nodes := slices.DeleteFunc(slices.Clone(nh.nodes.All), func(n *view.Node) bool { return !n.IsRegistered() })
	// One node outside the batch takes the replicas of tables with one replica.
	sizeLimit := max(1, min(len(nodes)*int(cmp.Or(request.BatchPercent, defaultBatchPercent))/100,
		nh.nodes.CountEligibleNodes()-1))
	isPending, isUnsettled := map[string]bool{}, nh.findUnsettledNodes()
	for _, name := range request.PendingNodes {
		isPending[name] = true
	}
	isNextOnly := len(isPending) > 0
	nodes = slices.DeleteFunc(nodes, func(n *view.Node) bool {
		return isNextOnly && (!isPending[n.GetName()] || n.Record.Down) ||
			request.TargetVersion != "" && n.SoftwareVersion == request.TargetVersion
	})
	peerCounts := countCellPeers(nodes)
	slices.SortFunc(nodes, func(a, b *view.Node) int {
		return cmp.Or(view.OrderTrueFirst(!isUnsettled[a.ID], !isUnsettled[b.ID]), peerCounts[b.ID]-peerCounts[a.ID],
			cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Rack, b.Rack), cmp.Compare(a.GetName(), b.GetName()))
	})
	response := &keelsonv1.PlanUpgradeResponse{}
	var batches []map[id.Node]bool
	for _, n := range nodes {
		if isNextOnly && len(batches) > 0 && len(batches[0]) == sizeLimit {
			break
		}
		if p := nh.findRestartBlocker(n, nil); p != nil {
			response.Blockers = append(response.Blockers, nh.nodes.ExplainNeededVoter(p, n)+"."+nh.describeDrainedNodes())
			continue
		}
		index := slices.IndexFunc(batches,
			func(batch map[id.Node]bool) bool {
				return len(batch) < sizeLimit && nh.findRestartBlocker(n, batch) == nil
			})
		if index < 0 && isNextOnly && len(batches) > 0 {
			continue
		} else if index < 0 {
			index, batches = len(batches), append(batches, map[id.Node]bool{})
			response.Batches = append(response.Batches, &keelsonv1.UpgradeBatch{})
		}
		batches[index][n.ID] = true
		batch := response.Batches[index]
		batch.Nodes = append(batch.Nodes, n.GetName())
		if isUnsettled[n.ID] {
			batch.UnsettledNodes = append(batch.UnsettledNodes, n.GetName())
		}
	}
	call.respondWithResult(response)
}

// countCellPeers returns for each node how many of nodes are in its cell.
func countCellPeers(nodes []*view.Node) map[id.Node]int {
	counts := map[id.Node]int{}
	for _, n := range nodes {
		for _, peer := range placement.ListCell(&n.Node) {
			counts[peer.ID]++
		}
	}
	return counts
}

// findUnsettledNodes returns the set of nodes that await primaries or are in the cell of one that does. A distant
// peer takes too few of them to count.
func (nh *NodeHandler) findUnsettledNodes() map[id.Node]bool {
	isUnsettled := map[id.Node]bool{}
	for _, n := range nh.nodes.All {
		if n.AwaitsPrimaries(nh.term.Now) {
			isUnsettled[n.ID] = true
			for _, peer := range placement.ListCell(&n.Node) {
				isUnsettled[peer.ID] = true
			}
		}
	}
	return isUnsettled
}

// findRestartBlocker returns a partition that would lose its quorum if n restarted together with batch, or nil.
func (nh *NodeHandler) findRestartBlocker(n *view.Node, batch map[id.Node]bool) *view.Partition {
	if !n.Condition.IsReachable {
		return nil
	}
	for _, p := range n.Partitions {
		if p.Table.Info.ReplicaCount == 1 {
			if !slices.ContainsFunc(nh.nodes.All, func(other *view.Node) bool { return other != n && other.Eligible }) {
				return p
			}
		} else if !nh.nodes.KeepsQuorum(p, func(m state.Member) bool { return m.Node != n.ID && !batch[m.Node] }) {
			return p
		}
	}
	return nil
}
