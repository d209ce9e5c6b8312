package agent

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// A peer that has not answered within peerCheckTimeout is unreachable. One that the manager lists as dead gets
	// deadPeerTimeout.
	peerCheckTimeout  = time.Second
	deadPeerTimeout   = 200 * time.Millisecond
	peerRetryInterval = 200 * time.Millisecond
)

// ErrStoreRetired means that the node must continue with a new, empty store.
var ErrStoreRetired = errors.New("store is retired")

type phase int

const (
	phaseRegistering phase = iota
	// phaseLoadingRouting waits for the table that names the node's peers.
	phaseLoadingRouting
	phaseCheckingPeers
	phaseActivating
	phaseActive
	phaseStopped
)

// admission takes a node to its activation. The manager compares the disk with a mark that is up to a second old; the
// node's peers have seen every position that it has acknowledged since.
type admission struct {
	phase phase
	// isNew is true if the disk had not joined a cluster when the process started.
	isNew bool
	// pendingPeers, in ID order, have not answered.
	pendingPeers []id.Node
	checkTime    time.Duration
	retryAt      time.Duration
}

// IsActive reports whether the node takes part in its partitions.
func (a *Agent) IsActive() bool { return a.admission.phase == phaseActive }

// HandleActivated reports the completion of Host.Activate.
func (a *Agent) HandleActivated(now time.Duration) {
	a.now = now
	if a.admission.phase == phaseActivating {
		a.admission.phase = phaseActive
		a.sendHeartbeat()
	}
}

func (a *Agent) stopNode(err error) {
	a.admission.phase = phaseStopped
	a.host.Stop(err)
}

// handleForeignMessage stops a starting node whose disk belongs to another cluster. A running node keeps serving.
func (a *Agent) handleForeignMessage(message *wire.ControlMessage) {
	if a.admission.phase == phaseRegistering && message.Manager.GetLeaderTerm() != 0 {
		a.stopNode(fmt.Errorf("the data directory belongs to cluster %016x, but the manager at %s to cluster %016x",
			a.identity.ClusterID, message.Manager.Address, message.ClusterId))
	}
}

func (a *Agent) handleAdmission(response *wire.HeartbeatResponse) {
	switch response.Admission {
	case wire.Admission_ADMISSION_PENDING:
	case wire.Admission_ADMISSION_REFUSED:
		a.stopNode(fmt.Errorf("the manager refused node %q: %s", a.identity.Name, response.Error))
	case wire.Admission_ADMISSION_STORE_RETIRED:
		a.stopNode(fmt.Errorf("%w: the manager refused store %016x: %s", ErrStoreRetired, uint64(a.identity.Store), response.Error))
	case wire.Admission_ADMISSION_ADMITTED:
		if a.admission.phase != phaseRegistering {
			return
		}
		if a.identity.ClusterID == 0 {
			a.saveCluster(response.ClusterId, id.Generation(response.Generation))
		}
		a.admission.phase, a.admission.checkTime = phaseLoadingRouting, a.now
		a.advancePeerCheck()
	}
}

func (a *Agent) advancePeerCheck() {
	check := &a.admission
	// A manager that is being rebuilt has no table yet. The relay has one unless it has restarted too.
	hasTable := a.routing.table.Version() != 0 || a.now >= check.checkTime+routingRetryInterval
	if check.phase == phaseLoadingRouting && hasTable && !a.isRoutingBehind() {
		check.phase, check.pendingPeers, check.checkTime, check.retryAt = phaseCheckingPeers, a.listPeers(), a.now, a.now
	}
	if check.phase != phaseCheckingPeers {
		return
	}
	check.pendingPeers = slices.DeleteFunc(check.pendingPeers, func(peer id.Node) bool {
		if a.routing.table.GetNode(peer).GetAlive() {
			return a.now >= check.checkTime+peerCheckTimeout
		}
		return a.now >= check.checkTime+deadPeerTimeout
	})
	if len(check.pendingPeers) == 0 {
		check.phase = phaseActivating
		a.host.Activate()
	} else if a.now >= check.retryAt {
		check.retryAt = a.now + peerRetryInterval
		request := &wire.MarkRequest{Id: uint64(a.identity.Store), Incarnation: a.incarnation}
		for _, peer := range check.pendingPeers {
			a.sendToNode(peer, &wire.ControlMessage{MarkRequest: request})
		}
	}
}

// listPeers returns the nodes that share a partition with this one. A manager that is being rebuilt lists no
// partition yet, and then every node is a possible peer.
func (a *Agent) listPeers() []id.Node {
	table := a.routing.table
	isPeer := map[id.Node]bool{}
	for _, described := range table.ListTables() {
		for index := range described.PartitionCount {
			route, _ := table.GetRoute(id.MakePartition(id.Table(described.Id), index))
			if slices.Contains(route.Voters(), a.node) {
				for _, voter := range route.Voters() {
					isPeer[voter] = true
				}
			}
		}
	}
	var peers []id.Node
	for _, node := range table.ListNodes() {
		if peer := id.Node(node.Id); peer != a.node && (isPeer[peer] || len(isPeer) == 0 && !a.admission.isNew) {
			peers = append(peers, peer)
		}
	}
	return peers
}

func (a *Agent) handlePeerMark(peer id.Node, response *wire.MarkResponse) {
	if a.admission.phase != phaseCheckingPeers || response.Incarnation != a.incarnation {
		return
	}
	if position := id.Position(response.Mark.GetPosition()); position > a.identity.RecoveredPosition {
		a.stopNode(fmt.Errorf("%w: the WAL of store %016x ends at position %d, but node %q has seen position %d", ErrStoreRetired,
			uint64(a.identity.Store), a.identity.RecoveredPosition, a.routing.table.GetNode(peer).GetName(), position))
		return
	}
	a.removePendingPeer(peer)
}

// handlePeerUnreachable gives up on a peer only if the manager also lists it as dead: a live one is dialled again.
func (a *Agent) handlePeerUnreachable(peer id.Node) {
	if a.admission.phase == phaseCheckingPeers && !a.routing.table.GetNode(peer).GetAlive() {
		a.removePendingPeer(peer)
	}
}

func (a *Agent) removePendingPeer(peer id.Node) {
	a.admission.pendingPeers = slices.DeleteFunc(a.admission.pendingPeers, func(pending id.Node) bool { return pending == peer })
	a.advancePeerCheck()
}
