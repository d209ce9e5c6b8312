package agent

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// urgentHeartbeatInterval applies while the node waits for its admission or for a handover.
	urgentHeartbeatInterval = 100 * time.Millisecond
	// searchInterval applies without a leader, when every member gets the heartbeats, and without the cluster's time.
	searchInterval = 200 * time.Millisecond
	// searchIntervalPerNode lengthens it in a large cluster, whose leader may be silent because it is overloaded.
	searchIntervalPerNode = time.Millisecond
	// leaderTimeout without a message from the leader starts the search.
	leaderTimeout = liveness.HeartbeatInterval + 600*time.Millisecond
	// At least every maxBroadcastPeriod-th heartbeat goes to all members, so that a new leader needs no handshakes.
	maxBroadcastPeriod = 30
	// minBroadcastCount is the mean number of nodes that broadcast in one heartbeat interval. A follower can succeed a slow or
	// distant leader only within liveness.IsolationTimeout of a node's message.
	minBroadcastCount = 4
	maxManagerCount   = 32
)

type managerList struct {
	addresses []string
	// leader is the address of the last known leader, or "" after a disconnect.
	leader       string
	generation   id.Generation
	term         uint64
	contactUntil time.Duration
	// contactDuration is the time for which the process has been in contact with any member, last at contactTime.
	contactDuration, contactTime time.Duration
}

// getContactDuration returns 0 before the first contact.
func (m *managerList) getContactDuration(now time.Duration) time.Duration {
	if m.contactDuration == 0 {
		return 0
	}
	return m.contactDuration + min(now-m.contactTime, liveness.MaxContactGap)
}

func (m *managerList) recordContact(now time.Duration) {
	m.contactDuration = max(1, m.getContactDuration(now))
	m.contactTime = now
}

type heartbeatState struct {
	sendAt time.Duration
	count  int
	// health is that of the last heartbeat.
	health   Health
	stopping bool
	// fullTime is that of the first of the consecutive heartbeats with a full disk.
	fullTime time.Duration
	// requestedMarks are those of the latest response.
	requestedMarks []*wire.PeerMark
}

func mergeAddresses(known, added []string) []string {
	known = slices.Clip(known)
	for _, address := range added {
		if !slices.Contains(known, address) && len(known) < maxManagerCount {
			known = append(known, address)
		}
	}
	return known
}

// HandleManagerDisconnect reports a broken connection or a failed dial to a manager member.
func (a *Agent) HandleManagerDisconnect(now time.Duration, address string) {
	a.now = now
	a.recordManagerDisconnect(address)
	if address == a.managers.leader && a.getProxy() == "" {
		a.setLeader("")
	}
}

// acceptLeader reports whether the sender is the leader. It is also the fence: once the node has seen a generation, no
// leader of a lower one is accepted.
func (a *Agent) acceptLeader(header *wire.ManagerHeader, assignment *wire.Assignment) bool {
	generation := id.Generation(header.Generation)
	if header.LeaderTerm == 0 || generation < a.identity.Generation {
		if header.Address == a.managers.leader {
			a.setLeader("")
		}
		if !a.HasLeader() {
			a.managers.addresses = mergeAddresses(a.managers.addresses, assignment.GetManagerAddresses())
		}
		return false
	}
	if generation == a.managers.generation && header.LeaderTerm < a.managers.term && a.HasLeader() {
		return false
	}
	if a.identity.ClusterID != 0 && generation > a.identity.Generation {
		a.saveCluster(a.identity.ClusterID, generation)
	}
	if header.Address != a.managers.leader || header.LeaderTerm != a.managers.term {
		a.setLeader(header.Address)
	}
	a.managers.generation = generation
	a.managers.term = header.LeaderTerm
	a.managers.contactUntil = a.now + leaderTimeout
	return true
}

func (a *Agent) setLeader(address string) {
	a.managers.leader = address
	a.routing.subscribed = false
	a.admin.interruptAdminCalls()
	a.Witness.resetBackoff()
	if address == "" {
		a.heartbeat.sendAt = min(a.heartbeat.sendAt, a.now+liveness.PeerHeartbeatInterval)
	}
}

func (a *Agent) saveCluster(clusterID uint64, generation id.Generation) {
	a.identity.ClusterID = clusterID
	a.identity.Generation = generation
	a.host.SaveCluster(clusterID, generation)
}

func (a *Agent) handleAssignment(assignment *wire.Assignment) {
	if len(assignment.ManagerAddresses) > 0 {
		a.managers.addresses = assignment.ManagerAddresses
	}
	if assignment.HeartbeatRequested {
		a.sendHeartbeat()
	}
	a.routing.assignRelay(assignment)
}

// BeginHandover asks the manager to move the node's primaries.
func (a *Agent) BeginHandover(now time.Duration) {
	a.now = now
	a.heartbeat.stopping = true
	a.sendHeartbeat()
}

func (a *Agent) isHeartbeatUrgent() bool {
	return a.admission.phase == phaseRegistering || a.admission.awaitsActivation || a.heartbeat.stopping
}

func (a *Agent) maybeSendHeartbeat() {
	health := a.host.GetHealth()
	last := a.heartbeat.health
	if a.now >= a.heartbeat.sendAt || health.Stalled != last.Stalled || health.Full != last.Full || health.HasSuffixes != last.HasSuffixes ||
		hasSyncDurationChanged(last.SyncDuration, health.SyncDuration) {
		a.sendHeartbeat()
	}
}

// isBroadcastDue offsets the count by the node's ID, so that nodes that have started together broadcast at different times.
func (h *heartbeatState) isBroadcastDue(node id.Node, nodeCount int) bool {
	period := min(max(1, nodeCount/minBroadcastCount), maxBroadcastPeriod)
	return (uint64(h.count)+uint64(node))%uint64(period) == 0
}

// hasSyncDurationChanged reports whether the manager's comparison of disks may depend on the change.
func hasSyncDurationChanged(last, current time.Duration) bool {
	const minRelevantDuration = 30 * time.Millisecond
	return max(last, current) > max(minRelevantDuration, 2*min(last, current))
}

func (a *Agent) sendHeartbeat() {
	health, diagnostics := a.host.GetHealth(), a.host.GetDiagnostics()
	heartbeat := &wire.Heartbeat{
		ClusterId: a.identity.ClusterID, NodeId: uint64(a.node), StoreId: uint64(a.identity.Store), Incarnation: a.incarnation,
		Name: a.identity.Name, Zone: a.identity.Zone, Rack: a.identity.Rack, Address: a.identity.Address, HttpAddress: a.identity.HTTPAddress,
		Generation: uint64(a.identity.Generation), SoftwareVersion: a.identity.SoftwareVersion,
		MaxClusterVersion: uint32(id.NewestClusterVersion), StoreListVersion: a.storeList.saved,
		RecoveredPosition: uint64(a.identity.RecoveredPosition), DurablePosition: uint64(health.DurablePosition),
		Active: a.IsActive(), Stopping: a.heartbeat.stopping,
		DiskStalled: health.Stalled, DiskFull: health.Full, UsedBytes: health.UsedBytes, Traffic: diagnostics.Traffic,
		DiskTotalBytes: health.TotalBytes, DiskFreeBytes: health.FreeBytes, SplitCandidates: diagnostics.SplitCandidates,
	}
	for _, reported := range diagnostics.Problems {
		heartbeat.Warnings = append(heartbeat.Warnings, reported.Message)
		heartbeat.WarningKinds = append(heartbeat.WarningKinds, reported.Kind)
	}
	heartbeat.ManagerContactDuration = int64(a.managers.getContactDuration(a.now))
	heartbeat.AdmissionNumber, heartbeat.AwaitsActivation = a.admission.number, a.admission.awaitsActivation
	heartbeat.AwaitsCompleteAdmission = a.admission.awaitsCompleteAdmission
	if !a.IsActive() {
		heartbeat.MarkedIncarnations, heartbeat.Suspected = a.admission.markedIncarnations, a.identity.IsSuspected
	}
	heartbeat.PeerMarks, heartbeat.LinkFaults = a.listPeerMarks(), a.links.ListFaults(a.now)
	heartbeat.CleanStop = a.cleanStop.message
	heartbeat.Sequence = uint64(a.heartbeat.count) + 1
	heartbeat.ActivatedIncarnations = a.identity.Incarnations
	heartbeat.Quarantined, heartbeat.Certificate = diagnostics.Quarantined, diagnostics.Certificate
	heartbeat.SyncDuration, heartbeat.Load, heartbeat.FollowerDelays = int64(health.SyncDuration), diagnostics.Load, diagnostics.FollowerDelays
	if !health.Full || !a.heartbeat.health.Full {
		a.heartbeat.fullTime = a.now
	}
	heartbeat.HasSuffixes, heartbeat.DiskFullDuration = health.HasSuffixes, int64(a.now-a.heartbeat.fullTime)
	heartbeat.NeedsWitness = health.NeedsWitness
	heartbeat.Clock = a.clock.MakeSample(a.now, a.host.GetWallTime())
	a.host.SetClusterClock(a.clock.GetClock())
	heartbeat.Moved = a.identity.ActiveAddress != "" && a.identity.ActiveAddress != a.identity.Address
	heartbeat.LacksLeader = !a.HasLeader()
	heartbeat.AwaitsReadiness = !a.readiness.isRestored
	heartbeat.AwaitsDownVoters = a.identity.AwaitsDownVoters
	for _, store := range a.identity.QuarantinedStoreIDs {
		heartbeat.QuarantinedStoreIds = append(heartbeat.QuarantinedStoreIds, uint64(store))
	}
	// The intervals end between two peer heartbeats, so that a heartbeat needs no wake-up of its own.
	interval := liveness.HeartbeatInterval - liveness.PeerHeartbeatInterval/2
	if a.isHeartbeatUrgent() {
		interval = urgentHeartbeatInterval
	} else if !a.HasLeader() || a.clock.AwaitsTime() {
		interval = min(interval, max(searchInterval, time.Duration(a.routing.table.CountNodes())*searchIntervalPerNode)-liveness.PeerHeartbeatInterval/2)
	}
	a.heartbeat.health = health
	a.heartbeat.sendAt = a.now + interval
	a.heartbeat.count++
	a.deliverHeartbeat(heartbeat)
}

func (a *Agent) handleHeartbeatResponse(response *wire.HeartbeatResponse, assignment *wire.Assignment) {
	if response.Incarnation != a.incarnation {
		return
	}
	a.heartbeat.requestedMarks = response.RequestedMarks
	a.host.SetRepairRate(response.RepairRate)
	a.handleAdmission(response, assignment)
	a.advanceCleanStop(response)
	a.updateReadiness(response)
	a.deleteObsoleteStores(response)
}
