package agent

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// A peer that has not answered within peerCheckTimeout is unreachable. One that the manager lists as dead gets
	// deadPeerTimeout.
	peerCheckTimeout       = time.Second
	deadPeerTimeout        = 200 * time.Millisecond
	peerRetryInterval      = 200 * time.Millisecond
	lostRoutingSourceCount = 5
	// maxIncarnationCount exceeds the number of consecutive activations that a manager can miss.
	maxIncarnationCount = 16
)

// ErrStoreQuarantined means that the node must continue with a new, empty store.
var ErrStoreQuarantined = errors.New("store is quarantined")

// ErrRestartRequired means that the node must start again on the same store.
var ErrRestartRequired = errors.New("the manager requires a restart")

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
	// registeredNodes is set if a rebuilt manager had no routing table.
	registeredNodes []*wire.NodeRoute
	// markedIncarnations is as in wire.Heartbeat.
	markedIncarnations []uint64
	// replicas and number are those of the latest admission.
	replicas *wire.ReplicaAdmission
	number   uint64
	// awaitsActivation is as in wire.Heartbeat.
	awaitsActivation bool
	// awaitsCompleteAdmission is as in wire.Heartbeat.
	awaitsCompleteAdmission bool
	// pendingPeers have not answered.
	pendingPeers []*wire.NodeRoute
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
func (a *Agent) handleForeignMessage(clusterID uint64, message *wire.ControlMessage) {
	if a.admission.phase == phaseRegistering && message.Manager.GetLeaderTerm() != 0 {
		a.stopNode(fmt.Errorf("the data directory belongs to cluster %016x, but the manager at %s to cluster %016x",
			clusterID, message.Manager.Address, message.ClusterId))
	}
}

func (a *Agent) handleAdmission(response *wire.HeartbeatResponse, assignment *wire.Assignment) {
	switch response.Admission {
	case wire.Admission_ADMISSION_PENDING:
	case wire.Admission_ADMISSION_REFUSED:
		a.stopNode(fmt.Errorf("the manager refused node %q: %s", a.identity.Name, response.Error))
	case wire.Admission_ADMISSION_STORE_QUARANTINED:
		a.stopNode(fmt.Errorf("%w: the manager refused store %016x: %s", ErrStoreQuarantined, uint64(a.identity.Store), response.Error))
	case wire.Admission_ADMISSION_RESTART_REQUIRED:
		a.stopNode(fmt.Errorf("%w: %s", ErrRestartRequired, response.Error))
	case wire.Admission_ADMISSION_ADMITTED:
		a.adoptAdmission(response)
		// The manager can be lost and rebuilt while the node waits for its table.
		// A longer node list can name a holder that has registered since.
		isListLonger := len(assignment.GetNodes()) > len(a.admission.registeredNodes)
		if a.admission.phase == phaseRegistering || a.admission.phase == phaseLoadingRouting && (a.admission.registeredNodes == nil || isListLonger) {
			a.beginPeerCheck(response, assignment)
		} else if a.admission.awaitsActivation {
			a.advancePeerCheck()
		}
	}
}

// adoptAdmission never takes a number without the ReplicaAdmission that belongs to it. The answer to an active node has
// none, and a higher number after a manager rebuild.
func (a *Agent) adoptAdmission(response *wire.HeartbeatResponse) {
	check := &a.admission
	if check.awaitsCompleteAdmission && response.CompleteAdmission != nil {
		check.awaitsCompleteAdmission = false
		a.host.CompleteAdmission(response.CompleteAdmission)
	}
	switch {
	case check.phase < phaseActivating && response.AdmissionNumber >= check.number:
		check.replicas, check.number = response.ReplicaAdmission, response.AdmissionNumber
	case response.ReplicaAdmission == nil && response.AdmissionNumber > check.number:
		check.number = response.AdmissionNumber
		a.host.SetAdmissionNumber(check.number)
	}
}

// activateNode raises the doubt first, because the manager takes an activated incarnation as proof of that.
func (a *Agent) activateNode() {
	check := &a.admission
	// The original of a copy must not vote on the manager's word that nobody has acknowledged entries in its place. Only a
	// leader that issues admission numbers records that.
	if a.identity.IsSuspected && check.number != 0 && !check.replicas.GetSuspected() {
		if !check.awaitsActivation {
			check.awaitsActivation = true
			a.sendHeartbeat()
		}
		return
	}
	check.phase, check.awaitsActivation = phaseActivating, false
	check.awaitsCompleteAdmission = check.replicas.GetIsIncomplete()
	if check.replicas.GetSuspected() {
		a.host.RaiseDoubtLevel(wire.DoubtLevel_DOUBT_LEVEL_SUSPECTED)
	} else if !check.replicas.GetMarkIsCurrent() {
		a.host.RaiseDoubtLevel(wire.DoubtLevel_DOUBT_LEVEL_UNPROVEN)
	}
	a.host.SetAdmissionNumber(check.number)
	a.saveIncarnation()
	a.host.Activate(check.replicas, a.incarnation)
}

// beginPeerCheck needs a routing table or a node list. Without either, the node repeats its heartbeat.
func (a *Agent) beginPeerCheck(response *wire.HeartbeatResponse, assignment *wire.Assignment) {
	if a.identity.ClusterID == 0 {
		a.saveCluster(response.ClusterId, id.Generation(response.Generation))
	}
	if assignment.GetRoutingVersion() != 0 && assignment.RelayId != 0 {
		a.admission.phase = phaseLoadingRouting
	} else if len(assignment.GetNodes()) > 0 {
		for _, node := range assignment.Nodes {
			a.host.SetNodeAddress(id.Node(node.Id), node.Address)
		}
		a.admission.phase = phaseLoadingRouting
		a.admission.registeredNodes = assignment.Nodes
		a.admission.checkTime = a.now
		a.requestLostRouting()
	}
	a.advancePeerCheck()
}

// requestLostRouting asks a few nodes for the table of the lost manager. It names the nodes that have not reached the
// rebuilt one.
func (a *Agent) requestLostRouting() {
	nodes := a.admission.registeredNodes
	for _, node := range nodes[:min(len(nodes), lostRoutingSourceCount)] {
		if a.routing.table.GetVersion() == 0 && id.Node(node.Id) != a.node {
			a.sendToNode(id.Node(node.Id), &wire.ControlMessage{RoutingRequest: &wire.RoutingRequest{}})
		}
	}
}

func (a *Agent) askPeers(peers []*wire.NodeRoute) {
	check := &a.admission
	check.phase = phaseCheckingPeers
	check.pendingPeers = peers
	check.checkTime = a.now
	check.retryAt = a.now
}

func (a *Agent) advancePeerCheck() {
	check := &a.admission
	switch hasTable := a.routing.table.GetVersion() != 0; {
	case check.phase != phaseLoadingRouting:
	case check.registeredNodes == nil:
		if hasTable && !a.routing.isRoutingBehind() {
			a.askPeers(a.listPeers())
		}
	case hasTable || a.now >= check.checkTime+routingRetryInterval:
		// A node in both lists gets two requests, and its first answer removes both entries.
		a.askPeers(slices.Concat(check.registeredNodes, a.routing.table.ListNodes()))
	}
	if check.phase != phaseCheckingPeers {
		return
	}
	check.pendingPeers = slices.DeleteFunc(check.pendingPeers, func(peer *wire.NodeRoute) bool {
		return id.Node(peer.Id) == a.node || a.now >= check.checkTime+peerCheckTimeout || !peer.Alive && a.now >= check.checkTime+deadPeerTimeout
	})
	if len(check.pendingPeers) == 0 {
		a.activateNode()
	} else if a.now >= check.retryAt {
		check.retryAt = a.now + peerRetryInterval
		request := &wire.HighWaterMarkRequest{Id: uint64(a.identity.Store), Incarnation: a.incarnation}
		for _, peer := range check.pendingPeers {
			a.sendToNode(id.Node(peer.Id), &wire.ControlMessage{HighWaterMarkRequest: request})
		}
	}
}

// saveIncarnation precedes the first write of this process. A copy of the directory that lacks it has another history,
// however long its WAL is.
func (a *Agent) saveIncarnation() {
	earlier := a.identity.Incarnations
	a.identity.Incarnations = append(slices.Clip(earlier[max(0, len(earlier)+1-maxIncarnationCount):]), a.incarnation)
	a.host.SaveIncarnations(a.identity.Incarnations)
}

// listPeers returns the nodes that share a partition with this one. While a manager rebuild has not recovered the
// partitions, every node is a possible peer.
func (a *Agent) listPeers() []*wire.NodeRoute {
	table := a.routing.table
	isPeer := map[id.Node]bool{}
	isIncomplete := false
	for _, described := range table.ListTables() {
		for index := range table.GetLeaves(id.Table(described.Id)).Iterate() {
			route, _ := table.GetRoute(id.MakePartition(id.Table(described.Id), index))
			isIncomplete = isIncomplete || len(route.ListVoters()) == 0
			if slices.Contains(route.ListVoters(), a.node) {
				for _, voter := range route.ListVoters() {
					isPeer[voter] = true
				}
			}
		}
	}
	if (isIncomplete || len(isPeer) == 0) && !a.admission.isNew {
		return table.ListNodes()
	}
	return slices.DeleteFunc(table.ListNodes(), func(node *wire.NodeRoute) bool { return !isPeer[id.Node(node.Id)] })
}

func (a *Agent) handlePeerHighWaterMark(peer id.Node, response *wire.HighWaterMarkResponse) {
	if a.admission.phase != phaseCheckingPeers || response.Incarnation != a.incarnation {
		return
	}
	if position := id.Position(response.HighWaterMark.GetPosition()); position > a.identity.RecoveredPosition {
		a.stopNode(fmt.Errorf("%w: the WAL of store %016x ends at position %d, but node %016x has seen position %d", ErrStoreQuarantined,
			uint64(a.identity.Store), a.identity.RecoveredPosition, uint64(peer), position))
		return
	}
	a.removePendingPeer(func(pending *wire.NodeRoute) bool { return id.Node(pending.Id) == peer })
}

// handlePeerUnreachable gives up on a peer only if the manager also lists it as dead: a live one is dialled again.
func (a *Agent) handlePeerUnreachable(peer id.Node) {
	a.removePendingPeer(func(pending *wire.NodeRoute) bool { return id.Node(pending.Id) == peer && !pending.Alive })
}

func (a *Agent) removePendingPeer(isMatch func(*wire.NodeRoute) bool) {
	a.admission.pendingPeers = slices.DeleteFunc(a.admission.pendingPeers, isMatch)
	a.advancePeerCheck()
}
