package admin

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/recovery"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// After a manager rebuild, only the inventories show the replicas of a partition without voters, and each Leader
// collects them again. A store that has sent none to this Leader may hold the latest replica.

// recoveryInventoryTimeout is how long after a node's or the Leader's start a forced recovery waits for the node's
// inventory.
const recoveryInventoryTimeout = 2 * recovery.InventoryTimeout

func isConfigurationUnknown(p *view.Partition) bool {
	return len(p.Voters) == 0 && p.Table.IsDiscovered
}

// isAwaitingInventories reports whether a reachable node is about to report replicas that a recovery of p must know.
func (rh *RecoveryHandler) isAwaitingInventories(p *view.Partition) bool {
	return isConfigurationUnknown(p) && slices.ContainsFunc(rh.nodes.All, func(n *view.Node) bool {
		return n.Condition.IsReachable && !n.Inventory.IsReceived &&
			rh.term.Now < max(rh.term.LoadTime, n.ReachableSince)+recoveryInventoryTimeout
	})
}

// listUnreportedHolders returns the sorted names of the nodes outside plan that have a store without an inventory. A
// survivor's configuration excludes none of them, since it can be obsolete.
func (rh *RecoveryHandler) listUnreportedHolders(
	p *view.Partition, plan *keelsonv1.ForceRecoverResponse,
) (names []string) {
	if !isConfigurationUnknown(p) {
		return nil
	}
	for _, n := range rh.nodes.All {
		if n.IsRegistered() && (!n.Inventory.IsReceived || len(rh.publisher.ListReturnableStores(n)) > 0) {
			names = append(names, n.GetName())
		}
	}
	for _, missing := range rh.publisher.MissingStores {
		if n := rh.nodes.GetNode(id.HashNodeName(missing.NodeName)); !recovery.RunsMissingStore(n, missing) &&
			!n.Record.Removed {
			names = append(names, n.GetName())
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		return slices.Contains(plan.SurvivingNodes, name) || slices.Contains(plan.AbandonedNodes, name)
	})
}
