package manager

import (
	"slices"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The replicas that a forced recovery abandons can be a quorum with a primary. They serve until they get their command, so
// the call is answered only after each reachable one has confirmed it.

// abandonCallTimeout bounds that wait. A repeated call waits again.
const abandonCallTimeout = 5 * time.Second

// respondAfterAbandonment sends body, the encoding of recovery, once no reachable replica serves the abandoned history of p.
func (l *Leader) respondAfterAbandonment(call *adminCall, p *partitionState, recovery *keelsonv1.ForceRecoverResponse, body []byte) {
	deadline := l.now + abandonCallTimeout
	call.poll = func() {
		switch names := l.listUnconfirmedNodes(p, recovery.AbandonedNodes); {
		case len(names) == 0 || p.table.isDropped:
			call.finishCall(&wire.Response{Body: body})
		case l.now >= deadline:
			call.respondWithError(wire.Code_CODE_UNAVAILABLE, "the recovery of partition %s has started, but the abandoned replicas on %s "+
				"have not confirmed their quarantine within %s and may still serve; stop those nodes", p.getName(), formatNames(names), abandonCallTimeout)
		}
	}
}

// listUnconfirmedNodes returns those of abandonedNames whose replica of p may serve although the manager can reach it. A new
// Leader learns of abandoned replicas from the inventories.
func (l *Leader) listUnconfirmedNodes(p *partitionState, abandonedNames []string) []string {
	return slices.DeleteFunc(slices.Clone(abandonedNames), func(name string) bool {
		n := l.findNode(name)
		if n == nil || !n.condition.isReachable {
			return true
		}
		isOnNode := func(s slot) bool { return s.node == n.ID }
		return n.inventory.isReceived && (p.task == nil || !slices.ContainsFunc(p.task.abandonedReplicas, isOnNode))
	})
}

// repeatForceRecover answers a further attempt of a call whose recorded result is body.
func (l *Leader) repeatForceRecover(call *adminCall, request *keelsonv1.ForceRecoverRequest, body []byte) {
	var recovery keelsonv1.ForceRecoverResponse
	t := l.findTable(request.Table)
	if recovery.UnmarshalVT(body) != nil || !recovery.Started || t == nil || int(request.Partition) >= len(t.partitions) {
		call.finishCall(&wire.Response{Body: body})
		return
	}
	l.respondAfterAbandonment(call, &t.partitions[request.Partition], &recovery, body)
}
