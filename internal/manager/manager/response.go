package manager

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// HandleResponses takes ownership of responses.
func (l *Leader) HandleResponses(now time.Duration, replicaResponses *wire.ReplicaResponses) {
	l.now = now
	if !l.isLoaded {
		l.deferInput(func() { l.HandleResponses(l.now, replicaResponses) })
		return
	}
	n := l.nodesByID[id.Node(replicaResponses.NodeId)]
	if n == nil || !n.isRegistered() || !n.holdsStore(id.Store(replicaResponses.StoreId)) {
		return
	}
	// The mark rises first, so that a disk that later lacks one of these promises is quarantined.
	n.record.HighWaterMark = max(n.record.HighWaterMark, replicaResponses.DurablePosition)
	l.recordSuffixResponse(replicaResponses.SuffixResponse)
	l.handleDropEvidence(n, replicaResponses.ReplicaResponses)
	if replicaResponses.InventoryId != 0 {
		if replicaResponses.InventoryId == n.inventory.requestID {
			n.recordQuarantinedStores(replicaResponses.QuarantinedStores)
		}
		l.handleInventory(n, replicaResponses)
		return
	}
	for _, response := range replicaResponses.ReplicaResponses {
		if p := l.findPartition(id.Partition(response.Partition)); p != nil {
			l.handleResponse(n, p, response)
		}
	}
}

func (l *Leader) handleResponse(n *node, p *partitionState, response *wire.ReplicaResponse) {
	sender := replicaMember{n.ID, n.condition.store, id.Replica(response.ReplicaId)}
	number := id.ConfigurationNumber(response.Number)
	l.checkPromise(p, id.ConfigurationNumber(response.Promised))
	l.trackQuarantine(n, p, response)
	l.markDirty(p)
	switch {
	case number == inspectionNumber:
		l.handleInspection(p, sender, response)
	case number == p.pendingNumber:
		if p.task != nil && p.task.attempt != nil {
			l.handleAttemptResponse(p, sender, response)
		}
	case number != p.number:
	case response.Quarantine != nil && p.pendingNumber == 0 && p.incarnation != 0 && sender == p.getPrimaryMember():
		l.getTask(p).isDeposed = true
	case response.Type == wire.ResponseType_RESPONSE_TYPE_ABSENT:
		if p.task != nil {
			p.task.obsoleteReplicas = slices.DeleteFunc(p.task.obsoleteReplicas, func(m replicaMember) bool { return isReportedAbsent(m, sender, response) })
		}
	case p.pendingNumber == 0 && p.incarnation != 0 && sender == p.getPrimaryMember():
		l.handlePrimaryResponse(p, response)
	}
}

// checkPromise detects a promise that this manager cannot have asked for.
func (l *Leader) checkPromise(p *partitionState, promised id.ConfigurationNumber) {
	l.highestGeneration = max(l.highestGeneration, promised.GetGeneration())
	if promised.GetGeneration() == l.getGeneration() && promised.GetCounter() > p.counter && !l.isOutdated {
		l.isOutdated = true
		l.options.Logger.Warn("a replica has promised a number that this leader has not issued; it stops all reconfigurations",
			"partition", p.getName(), "promised", promised.String())
	}
}

// isReportedAbsent reports whether an ABSENT report from sender shows that m does not exist.
func isReportedAbsent(m, sender replicaMember, response *wire.ReplicaResponse) bool {
	return m.node == sender.node && m.store == sender.store && (response.Tombstone || response.Quarantine != nil || m.replica != sender.replica)
}

func (l *Leader) handleAttemptResponse(p *partitionState, sender replicaMember, response *wire.ReplicaResponse) {
	a := p.task.attempt
	if response.Type == wire.ResponseType_RESPONSE_TYPE_SEALED || response.Type == wire.ResponseType_RESPONSE_TYPE_READY {
		l.getNode(sender.node).readyTime = l.now
	}
	switch response.Type {
	case wire.ResponseType_RESPONSE_TYPE_READY:
		a.isReady = a.isReady || sender == a.primary
	case wire.ResponseType_RESPONSE_TYPE_SEALED, wire.ResponseType_RESPONSE_TYPE_REFUSED:
		s := findSlot(a.slots, sender)
		hasPrefetched := s.isSealed() && response.Type == wire.ResponseType_RESPONSE_TYPE_SEALED && compareLogs(response, s.response) > 0
		if s != nil && s.response == nil || hasPrefetched {
			s.response = response
			l.recordConsistency(p, sender, response.Consistent && !response.Damaged || !s.isSealed())
		} else if sender == a.primary && response.Type == wire.ResponseType_RESPONSE_TYPE_REFUSED && !a.isReady && !a.hasFailed {
			l.failPromotion(p, a, "the replica refused its promotion")
		}
	case wire.ResponseType_RESPONSE_TYPE_ABSENT:
		for index := range a.slots {
			if s := &a.slots[index]; s.response == nil && isReportedAbsent(s.replicaMember, sender, response) {
				s.response = response
				l.recordPresence(p, s.replicaMember, false)
			}
		}
		if sender == a.primary && response.Quarantine != nil && !a.isReady && !a.hasFailed {
			l.failAttempt(p, 0, "the promoted replica is quarantined")
		}
	}
}

// handlePrimaryResponse handles a response of the current configuration's primary.
func (l *Leader) handlePrimaryResponse(p *partitionState, response *wire.ReplicaResponse) {
	t := l.getTask(p)
	switch response.Type {
	case wire.ResponseType_RESPONSE_TYPE_READY:
		t.needsStatus = true
	case wire.ResponseType_RESPONSE_TYPE_REFUSED:
		t.isDeposed = true
	case wire.ResponseType_RESPONSE_TYPE_STALLED:
		l.recordStall(p)
	case wire.ResponseType_RESPONSE_TYPE_STATUS:
		if response.Primary && response.Finalized {
			t.status = response
		}
		// An inventory from before its promotion may have listed the primary as copying.
		l.recordConsistency(p, p.getPrimaryMember(), response.Consistent && !response.Damaged)
		for _, f := range response.Followers {
			voter := decodeMember(f.Member)
			if f.Missing || f.CaughtUp {
				l.recordPresence(p, voter, !f.Missing)
			}
			// The primary knows nothing of a follower that has acknowledged nothing.
			if f.MatchIndex != 0 && !p.isMissing(voter) {
				l.recordConsistency(p, voter, f.Consistent && !f.Damaged)
			}
		}
		if response.Primary && response.Finalized {
			l.recordRedundancy(p, response)
		}
	}
}
