package leader

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// SetAlive passes on the failure detector's verdict.
func (l *Leader) SetAlive(now time.Duration, nodeID id.Node, alive bool) {
	l.term.Now = now
	if !l.isLoaded {
		// A verdict is not repeated, so it is exempt from maxDeferredCount.
		l.deferred = append(l.deferred, func() { l.SetAlive(l.term.Now, nodeID, alive) })
		return
	}
	l.registry.RecordLiveness(nodeID, alive)
}

// HandleWitnessRequest calls respond once the marks of request are committed. It drops a request that sender has since replaced.
func (l *Leader) HandleWitnessRequest(now time.Duration, sender id.Node, request *wire.WitnessRequest, respond func(*wire.WitnessResponse)) {
	l.term.Now = now
	if !l.isLoaded {
		l.deferInput(func() { l.HandleWitnessRequest(l.term.Now, sender, request, respond) })
		return
	}
	l.witness.HandleRequest(sender, request, respond)
}

// HandleAdmin runs a method of AdminService, except the four that concern manager members.
func (l *Leader) HandleAdmin(now time.Duration, invocation *wire.Invocation, respond partition.Responder) {
	l.term.Now = now
	call := l.calls.StartCall(invocation, respond)
	if call == nil {
		return
	}
	dispatch := func() {
		l.reconcileDirty()
		l.dispatcher.DispatchInvocation(call, invocation)
	}
	if l.isLoaded {
		dispatch()
	} else {
		// The limit of the calls in progress bounds these entries.
		l.deferred = append(l.deferred, dispatch)
	}
}

// PrepareMemberChange precedes each attempt to add or remove the manager member at address. response is the result of a
// call that must not run, and is empty if it has succeeded. Otherwise the call may run once mayRun is true.
func (l *Leader) PrepareMemberChange(session *wire.Session, address string) (response *wire.Response, mayRun bool) {
	if !l.isLoaded {
		return nil, false
	}
	return l.calls.PrepareMemberChange(session, address)
}

// CompleteCall records the success of such a call, whose response is empty, and answers once the record is committed.
func (l *Leader) CompleteCall(now time.Duration, session *wire.Session, respond partition.Responder) {
	l.term.Now = now
	l.calls.CompleteMemberChange(session, respond)
}

// GetStatus returns the cluster's status, or nil before the Leader's first command is applied.
func (l *Leader) GetStatus(now time.Duration) *keelsonv1.GetStatusResponse {
	if !l.isLoaded {
		return nil
	}
	l.term.Now = now
	return l.reporter.MakeStatus()
}

// GetIncarnation is State.GetIncarnation, ahead of the commands in flight.
func (l *Leader) GetIncarnation(nodeID id.Node) uint64 { return l.registry.FindIncarnation(nodeID) }

// HasPrimaries reports whether the node is, or is to become, the primary of a partition.
func (l *Leader) HasPrimaries(nodeID id.Node) bool {
	n := l.nodes.ByID[nodeID]
	return n != nil && n.PrimaryCount > 0
}

// RaiseClusterVersion commits version, which the member's directory has stored, if it is higher than the last one.
func (l *Leader) RaiseClusterVersion(version id.ClusterVersion) {
	l.term.ProposeClusterVersion(version)
}

// ProposeFinalization commits version, which no directory has stored yet. Nothing uses it before RaiseClusterVersion.
func (l *Leader) ProposeFinalization(version id.ClusterVersion) {
	l.term.Commands.GetOpen().Message.ClusterVersion = uint32(version)
}

// SetMemberCertificates takes one element for each manager member, which is nil if its certificate is unknown.
func (l *Leader) SetMemberCertificates(certificates []*wire.ServerCertificate) {
	l.publisher.MemberCertificates = certificates
}

// ListNodesBelow returns the names of the running nodes that do not support version. isKnown is false until each
// running node has sent a heartbeat to this Leader.
func (l *Leader) ListNodesBelow(version id.ClusterVersion) (names []string, isKnown bool) {
	names, isKnown = l.registry.ListRunningNodesBelow(version)
	return names, isKnown && l.isLoaded
}

// ListNeededNodesBelow returns the names of the nodes that are not known to support version, and that are voters of a
// partition whose other voters cannot form a quorum now. A raise of the version would keep those partitions down.
func (l *Leader) ListNeededNodesBelow(version id.ClusterVersion) (names []string) {
	return l.registry.ListNeededVotersBelow(version)
}

// ListUnconfirmedNodes returns the names of the unreachable nodes without which a partition has no quorum that has reported cluster
// version 6 to this Leader. isKnown is false while the reports of reachable nodes can complete a partition's quorum.
func (l *Leader) ListUnconfirmedNodes() (names []string, isKnown bool) {
	names, isKnown = l.registry.ListUnconfirmedVoters()
	return names, isKnown && l.isLoaded
}

// CountAttempts returns the number of reconfigurations in flight at the last Flush.
func (l *Leader) CountAttempts() int { return l.window.CountUsedSlots() }
