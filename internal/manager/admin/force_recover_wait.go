package admin

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The replicas that a forced recovery abandons can be a quorum with a primary. They serve until they get their command,
// so the call is answered only after each reachable one has confirmed it.

// abandonCallTimeout bounds that wait. A repeated call waits again.
const abandonCallTimeout = 5 * time.Second

// respondAfterAbandonment sends body, the encoding of recovery, once no reachable replica serves the abandoned history
// of p.
func (rh *RecoveryHandler) respondAfterAbandonment(
	call *Call, p *view.Partition, recovery *keelsonv1.ForceRecoverResponse, body []byte,
) {
	deadline := rh.term.Now + abandonCallTimeout
	call.poll = func() {
		switch names := rh.listUnconfirmedNodes(p, recovery.AbandonedNodes); {
		case len(names) == 0 || p.IsRemoved():
			call.finishCall(&wire.Response{Body: body})
		case rh.term.Now >= deadline:
			call.respondWithError(wire.Code_CODE_UNAVAILABLE,
				"the recovery of partition %s has started, but the abandoned replicas on %s "+
					"have not confirmed their quarantine within %s and may still serve; stop those nodes", p.GetName(), view.FormatNames(names), abandonCallTimeout)
		}
	}
}

// listUnconfirmedNodes returns those of abandonedNames whose replica of p may serve although the manager can reach it.
// A new Leader learns of abandoned replicas from the inventories.
func (rh *RecoveryHandler) listUnconfirmedNodes(p *view.Partition, abandonedNames []string) []string {
	return slices.DeleteFunc(slices.Clone(abandonedNames), func(name string) bool {
		n := rh.nodes.FindNode(name)
		if n == nil || !n.Condition.IsReachable {
			return true
		}
		isOnNode := func(s view.Answer) bool { return s.Node == n.ID }
		return n.Inventory.IsReceived && (p.Task == nil || !slices.ContainsFunc(p.Task.AbandonedReplicas, isOnNode))
	})
}

// repeatForceRecover answers a further attempt of a call whose recorded result is body.
func (rh *RecoveryHandler) repeatForceRecover(call *Call, request *keelsonv1.ForceRecoverRequest, body []byte) {
	var recovery keelsonv1.ForceRecoverResponse
	t := rh.tables.FindTable(request.Table)
	if recovery.UnmarshalVT(body) != nil || !recovery.Started || t == nil || t.DescribeTable().Id != recovery.TableId ||
		t.FindLeaf(request.Partition) == nil {
		call.finishCall(&wire.Response{Body: body})
		return
	}
	rh.respondAfterAbandonment(call, t.FindLeaf(request.Partition), &recovery, body)
}
