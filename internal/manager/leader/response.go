package leader

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/recovery"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// HandleResponses takes ownership of responses.
func (l *Leader) HandleResponses(now time.Duration, replicaResponses *wire.ReplicaResponses) {
	l.term.Now = now
	if !l.isLoaded {
		l.deferInput(func() { l.HandleResponses(l.term.Now, replicaResponses) })
		return
	}
	n := l.nodes.ByID[id.Node(replicaResponses.NodeId)]
	if n == nil || !n.IsRegistered() || !n.HoldsStore(id.Store(replicaResponses.StoreId)) {
		return
	}
	// The mark rises first, so that a disk that later lacks one of these promises is quarantined.
	n.Record.HighWaterMark = max(n.Record.HighWaterMark, replicaResponses.DurablePosition)
	l.calls.RecordSuffixResponse(replicaResponses.SuffixResponse)
	l.dropper.HandleDropEvidence(n, replicaResponses.ReplicaResponses)
	if replicaResponses.InventoryId != 0 {
		if replicaResponses.InventoryId == n.Inventory.RequestID {
			recovery.RecordQuarantinedStores(n, replicaResponses.QuarantinedStores)
		}
		l.inventories.HandleInventory(n, replicaResponses)
		return
	}
	for _, response := range replicaResponses.ReplicaResponses {
		if p := l.tables.FindPartition(id.Partition(response.Partition)); p != nil {
			l.handleResponse(n, p, response)
		}
		if response.Type == wire.ResponseType_RESPONSE_TYPE_ABSENT {
			l.resolver.AddResponse(n, response)
			l.resolver.ResolveNewEvidence()
		}
	}
}

func (l *Leader) handleResponse(n *view.Node, p *view.Partition, response *wire.ReplicaResponse) {
	sender := state.Member{Node: n.ID, Store: n.Condition.Store, Replica: id.Replica(response.ReplicaId)}
	number := id.ConfigurationNumber(response.Number)
	l.reconfigurer.CheckResponse(p, response)
	l.inventories.TrackQuarantine(n, p, response)
	l.work.MarkDirty(p)
	switch {
	case number == view.InspectionNumber:
		l.handleInspection(p, sender, response)
	case response.Type == wire.ResponseType_RESPONSE_TYPE_SPLIT_COMMITTED:
		l.splitter.HandleCommit(p, response)
	case number == p.PendingNumber:
		if p.Task != nil && p.Task.Attempt != nil {
			l.reconfigurer.HandleAttemptResponse(p, sender, response)
		}
	case number != p.Number:
	case response.Quarantine != nil && p.PendingNumber == 0 && p.Incarnation != 0 && sender == p.GetPrimaryMember():
		l.work.GetTask(p).IsDeposed = true
	case response.Type == wire.ResponseType_RESPONSE_TYPE_ABSENT:
		if p.Task != nil {
			p.Task.ObsoleteReplicas = slices.DeleteFunc(p.Task.ObsoleteReplicas,
				func(m state.Member) bool { return view.IsReportedAbsent(m, sender, response) })
		}
	case p.PendingNumber == 0 && p.Incarnation != 0 && sender == p.GetPrimaryMember():
		l.maintainer.HandlePrimaryResponse(p, response)
		l.splitter.HandlePrimaryResponse(p, response)
	}
}

func (l *Leader) handleInspection(p *view.Partition, sender state.Member, response *wire.ReplicaResponse) {
	l.repairer.HandleInspection(p, sender, response)
	l.calls.RecordInspection(p, sender, response)
}
