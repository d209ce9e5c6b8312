package recovery

import (
	"cmp"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/forks"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The nodes' disks are the only record of quarantined replicas. Each inventory replaces the Leader's list for its node,
// and a response that contradicts the list requests a new inventory. journal/quarantine.md has the reasoning.

func (sc *InventoryScanner) recordQuarantinedReplicas(n *view.Node, inventory []*wire.ReplicaResponse) {
	previous := n.ListQuarantinedReplicas()
	n.Quarantine.Store = n.Condition.Store
	n.Quarantine.Replicas = nil
	n.Quarantine.InventoryCount++
	for _, response := range inventory {
		if response.Quarantine == nil {
			continue
		}
		recordQuarantinedReplica(n, response)
		partition := id.Partition(response.Partition)
		// A table that is being rebuilt may lack its latest revision. The inventory is repeated soon then.
		if t := sc.tables.ByID[partition.GetTable()]; t != nil && response.Quarantine.HasEvidence && (!t.IsDiscovered || t.VoterlessCount == 0) {
			sc.tables.FailSubscriptions(t, response.Configuration.GetTable())
		}
		if p := sc.tables.FindPartition(partition); p != nil && previous[partition] == nil {
			sc.term.Options.Logger.Warn("a replica is quarantined", "node", n.GetName(), "partition", p.GetName(),
				"reason", ExplainQuarantine(response))
			sc.work.MarkDirty(p)
		}
	}
}

func recordQuarantinedReplica(n *view.Node, response *wire.ReplicaResponse) {
	if n.Quarantine.Replicas == nil {
		n.Quarantine.Replicas = map[id.Partition]*wire.ReplicaResponse{}
	}
	n.Quarantine.Replicas[id.Partition(response.Partition)] = response
}

// TrackQuarantine handles the parts of a response that concern quarantine.
func (sc *InventoryScanner) TrackQuarantine(n *view.Node, p *view.Partition, response *wire.ReplicaResponse) {
	if n.HasQuarantinedReplica(p) != (response.Quarantine != nil) {
		// The answer to an outstanding request may be older than this response.
		n.Inventory = view.Inventory{IsReceived: n.Inventory.IsReceived}
	}
	sender := state.Member{Node: n.ID, Store: n.Condition.Store, Replica: id.Replica(response.ReplicaId)}
	sc.tables.TrackPresence(p, sender, response)
	if p.Task != nil && response.Type == wire.ResponseType_RESPONSE_TYPE_ABSENT {
		p.Task.AbandonedReplicas = slices.DeleteFunc(p.Task.AbandonedReplicas, func(s view.Answer) bool {
			return view.IsReportedAbsent(s.Member, sender, response)
		})
	}
}

// isBeyondFork reports whether the log of response may hold committed entries that the winning history lacks.
func isBeyondFork(response *wire.ReplicaResponse, list []*wire.Fork) bool {
	if forks.MayOmitForkAfter(list, response.LastNumber) || forks.LacksAny(response.Configuration.GetForks(), list, response.LastNumber) {
		return true
	}
	return slices.ContainsFunc(list, func(fork *wire.Fork) bool {
		return response.LastNumber < fork.Number &&
			cmp.Or(cmp.Compare(response.LastNumber, fork.LastNumber),
				cmp.Compare(response.LastIndex, fork.LastIndex)) > 0
	})
}

func ExplainQuarantine(response *wire.ReplicaResponse) string {
	switch response.Quarantine.GetReason() {
	case wire.QuarantineReason_QUARANTINE_REASON_ABANDONED:
		return "a forced recovery or a manager rebuild abandoned it"
	case wire.QuarantineReason_QUARANTINE_REASON_IMPORTED:
		return "it was read from a quarantined store for a forced recovery"
	default:
		return "it may hold acknowledged writes that the partition has lost"
	}
}
