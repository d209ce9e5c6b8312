package admin

import (
	"fmt"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/split"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A voter that was replaced before a split keeps a replica of an ancestor. A recovery from it quarantines that replica, and
// continues as one from quarantined data. The node's name also selects it afterwards, for the other leaves.

// findAncestorReplica returns the inventory's response for the nearest ancestor of p on n, unless n is a member of p. n may be nil.
func findAncestorReplica(p *view.Partition, n *view.Node) *wire.ReplicaResponse {
	if n == nil || !n.Condition.IsReachable || slices.ContainsFunc(listKnownReplicas(p),
		func(m state.Member) bool { return m.Node == n.ID && n.HoldsStore(m.Store) }) {
		return nil
	}
	tree := p.Table.Leaves.GetLayout()
	for index, exists := tree.GetParent(p.ID.GetIndex()); exists; index, exists = tree.GetParent(index) {
		if response := n.ListQuarantinedReplicas()[p.Table.GetPartitionID(index)]; response != nil {
			return response
		}
		if parent := p.Table.Parents[index]; parent != nil {
			for _, replica := range parent.Replicas {
				if replica.Node == n.ID && replica.Response != nil {
					return replica.Response
				}
			}
		}
	}
	return nil
}

// recoverFromAncestor is recoverFromObsoleteReplica for a result of findAncestorReplica.
func (rh *RecoveryHandler) recoverFromAncestor(call *Call, p *view.Partition, request *keelsonv1.ForceRecoverRequest) {
	n := rh.nodes.FindNode(request.Source)
	ancestor := findAncestorReplica(p, n)
	rh.calls.inspectReplicas(call, p, func() {
		if !rh.requireLoss(call, p, call.answers) {
			return
		}
		entry := rh.quarantineHandler.makeQuarantineEntry(n, kindReplica, fmt.Sprintf("%016x", ancestor.Partition), ancestor)
		if request.Confirm && ancestor.Quarantine == nil && entry.Consistent {
			command := split.MakeAbandonCommand(p)
			command.Partition, command.ReplicaId = ancestor.Partition, ancestor.ReplicaId
			command.Number = max(command.Number, ancestor.Promised, uint64(id.MakeNumber(rh.term.GetGeneration(), 0)))
			rh.sender.QueueCommand(n, command)
		}
		rh.recoverFromQuarantine(call, p, request, []QuarantineEntry{entry})
	})
}
