// Package agent is a node's side of the control plane: leader discovery, heartbeats, admission with the check for an
// old disk, the generation fence, peer heartbeats, the routing relay and the forwarding of admin calls. It is pure: time is
// passed in, effects leave through Host, and the caller serializes all calls.
package agent

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/cluster/highwater"
	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Identity describes the node and its disk when the process starts.
type Identity struct {
	Name, Zone, Rack     string
	Address, HTTPAddress string
	SoftwareVersion      string
	// ManagerAddresses lists addresses of manager members. The node learns the current list from any of them.
	ManagerAddresses []string
	// AwaitsDownVoters makes a stopping node on which a quorum depends wait for voters that are down.
	AwaitsDownVoters bool
	// ExpectedClusterID, if not 0, is the only cluster that an empty directory joins.
	ExpectedClusterID uint64

	// ClusterID and Generation are the values of the last SaveCluster, or 0.
	ClusterID  uint64
	Generation id.Generation
	// ClusterVersion is the value of the last SaveClusterVersion.
	ClusterVersion id.ClusterVersion
	Store          id.Store
	// RecoveredPosition is the end of the WAL when this process opened it.
	RecoveredPosition id.Position
	// StoreList is the value of the last SaveStoreList. It is nil if there was none, or if IsStoreListDamaged is true.
	StoreList           *wire.StoreList
	IsStoreListDamaged  bool
	QuarantinedStoreIDs []id.Store
	// Incarnations is the argument of the last SaveIncarnations on this store.
	Incarnations []uint64
	// ActiveAddress is the Address of the last of them, or "".
	ActiveAddress string
	// IsSuspected is true if the local evidence is wire.DoubtLevel_DOUBT_LEVEL_SUSPECTED.
	IsSuspected bool
	// StoredTime is the last reading of the cluster's time in the WAL, or nil.
	StoredTime *wire.ClusterTime
	// Boot measures the time since StoredTime, unless the machine has restarted.
	Boot clustertime.Boot
}

// Health describes the node's disk.
type Health struct {
	DurablePosition id.Position
	Stalled, Full   bool
	UsedBytes       uint64
	// TotalBytes and FreeBytes describe the file system.
	TotalBytes, FreeBytes uint64
	// SyncDuration is as in wire.Heartbeat.
	SyncDuration time.Duration
	// HasSuffixes is true if the directory may hold saved suffixes.
	HasSuffixes bool
	// NeedsWitness is as in wire.Heartbeat.
	NeedsWitness bool
}

// Diagnostics is collected only for a heartbeat, whereas Health is read at every tick.
type Diagnostics struct {
	// Problems are shown in the cluster's status.
	Problems problem.List
	// Traffic, Load and FollowerDelays are not modified later. They may be nil.
	Traffic        *wire.TrafficReport
	Load           *wire.LoadReport
	FollowerDelays []*wire.FollowerDelay
	// Quarantined lists the files that the store has set aside.
	Quarantined     []*wire.QuarantinedData
	SplitCandidates []*wire.SplitCandidate
	// Certificate is nil without TLS.
	Certificate *wire.ServerCertificate
}

// Host performs an Agent's effects. No method calls the Agent before it returns. Messages are not modified later.
type Host interface {
	SendToNode(node id.Node, message *wire.ControlMessage)
	SendToManager(address string, message *wire.ControlMessage)
	// SetNodeAddress precedes the first message to a node that has not connected itself.
	SetNodeAddress(node id.Node, address string)
	GetLinkState(node id.Node) liveness.LinkState
	// StartDial opens and closes a connection to the address of node, and then calls Agent.HandleDialResult.
	StartDial(node id.Node, address string)
	GetHealth() Health
	GetDiagnostics() Diagnostics
	GetWallTime() id.Time
	// SetClusterClock takes effect at once. clock is nil if the cluster's time is unknown.
	SetClusterClock(clock *clustertime.Clock)
	// SetRepairRate takes HeartbeatResponse.RepairRate.
	SetRepairRate(bytesPerSecond uint64)
	// GetPeerHighWaterMark returns the highest durable position that store has acknowledged.
	GetPeerHighWaterMark(store id.Store) id.Position
	DeleteQuarantinedStore(store id.Store)
	// Stop ends the node. err wraps ErrStoreQuarantined if it must continue with a new store.
	Stop(err error)

	// The following calls take effect in order, each after the previous one is complete.

	// SaveCluster durably records the cluster and the highest generation.
	SaveCluster(clusterID uint64, generation id.Generation)
	// SaveClusterVersion durably records a higher cluster version. The data plane may use it from then on.
	SaveClusterVersion(version id.ClusterVersion)
	// RaiseDoubtLevel adds the manager's evidence to the local one, for this process and the next.
	RaiseDoubtLevel(level wire.DoubtLevel)
	// SetAdmissionNumber sets the number that the replicas send to their primaries.
	SetAdmissionNumber(number uint64)
	// SaveIncarnations durably records the latest processes that were activated on the store.
	SaveIncarnations(incarnations []uint64)
	// SaveStoreList durably records list, and then calls Agent.HandleStoreListSaved. It may fail silently.
	SaveStoreList(list *wire.StoreList)
	// Activate starts the data plane, and then calls Agent.HandleActivated.
	Activate(admission *wire.ReplicaAdmission, incarnation uint64)
	// CompleteAdmission follows an Activate whose admission was incomplete.
	CompleteAdmission(admission *wire.ReplicaAdmission)
	// StopReplicas ends all work of the data plane for good, and then calls Agent.HandleReplicasStopped.
	StopReplicas()
	// HandleCommands executes commands.ReplicaCommands. If commands.InventoryId is not 0, it then calls Agent.SendResponses with all replicas.
	HandleCommands(replicaCommands *wire.ReplicaCommands)
}

// Agent is the control plane of one node process.
type Agent struct {
	controlChannel

	heartbeat heartbeatState
	admission admission
	cleanStop cleanStop
	clock     *clustertime.Follower
	readiness readiness
	watcher   *liveness.Watcher
	links     *liveness.LinkMonitor
	routing   routingFollower
	admin     adminForwarder
	lookups   tableLookups
	stalls    stallBatch
	storeList storeListState
	Witness   WitnessCall
	// memberHighWaterMarks makes the node a holder of the manager members' high-water marks.
	memberHighWaterMarks highwater.Set
	// isInformed is true once a leader has addressed this process. Any other message can be older than the marks that the
	// previous process held.
	isInformed bool
	// quarantinedStores describes those of Identity.QuarantinedStoreIDs that have been scanned.
	quarantinedStores []*wire.QuarantinedStore
}

// New returns an Agent whose first Tick is due. Of host, it calls only SetClusterClock.
func New(now time.Duration, identity Identity, host Host, random *rand.Rand, logger *slog.Logger) *Agent {
	identity.QuarantinedStoreIDs = slices.Clone(identity.QuarantinedStoreIDs)
	a := &Agent{
		controlChannel: controlChannel{
			identity: identity, node: id.HashNodeName(identity.Name), incarnation: random.Uint64() | 1, host: host,
			logger: cmp.Or(logger, slog.New(slog.DiscardHandler)), now: now,
			managers: managerList{addresses: identity.ManagerAddresses},
			proxy:    leaderProxy{directUntil: now + proxyDelay},
		},
		heartbeat: heartbeatState{sendAt: now},
		clock:     clustertime.NewFollower(now, identity.Boot, identity.StoredTime),
		admission: admission{isNew: identity.ClusterID == 0},
		storeList: newStoreListState(&identity),
	}
	a.admin = adminForwarder{controlChannel: &a.controlChannel, lastID: random.Uint64()}
	a.lookups.admin = &a.admin
	a.Witness.controlChannel = &a.controlChannel
	host.SetClusterClock(a.clock.GetClock())
	a.watcher = liveness.NewWatcher(now, liveness.Candidate{ID: a.node, Zone: identity.Zone, Rack: identity.Rack}, watcherOutput{a})
	a.links = liveness.NewLinkMonitor(now, a.watcher, linkOutput{watcherOutput{a}})
	a.routing = routingFollower{
		controlChannel: &a.controlChannel, watcher: a.watcher, onChange: a.advancePeerCheck, table: routing.New(),
	}
	return a
}

// RecordIncarnation precedes the first Tick. addToMark is restart.Evidence.AddIncarnation.
func (a *Agent) RecordIncarnation(addToMark func(incarnation uint64) (marked []uint64)) {
	a.admission.markedIncarnations = addToMark(a.incarnation)
}

// GetDeadline returns the time of the next Tick. An active node does all its periodic work when it sends its peer heartbeats.
func (a *Agent) GetDeadline() time.Duration {
	if a.isHeartbeatUrgent() {
		return min(a.watcher.GetDeadline(), a.heartbeat.sendAt)
	}
	return a.watcher.GetDeadline()
}

// Tick performs the work that is due.
func (a *Agent) Tick(now time.Duration) {
	a.now = now
	a.watcher.Tick(now)
	a.links.Tick(now, a.HasLeader())
	a.maybeSendHeartbeat()
	a.Witness.maybeSendRequest()
	a.flushStallResponses()
	a.routing.retryRouting()
	a.advancePeerCheck()
	a.admin.expireAdminCalls()
	a.lookups.startTableLookups()
}

// HandleMessage handles a message from a node or a manager member. It retains message.
func (a *Agent) HandleMessage(now time.Duration, message *wire.ControlMessage) {
	a.now = now
	clusterID := cmp.Or(a.identity.ClusterID, a.identity.ExpectedClusterID)
	if a.admission.phase == phaseStopped || message.ClusterId != 0 && clusterID != 0 && message.ClusterId != clusterID {
		a.handleForeignMessage(clusterID, message)
		return
	}
	a.adoptClusterVersion(message)
	if message.Manager != nil {
		a.handleManagerMessage(message)
	} else {
		a.handleNodeMessage(id.Node(message.NodeId), message)
	}
}

func (a *Agent) handleNodeMessage(from id.Node, message *wire.ControlMessage) {
	switch {
	case message.PeerHeartbeat != nil:
		a.watcher.HandlePeerHeartbeat(a.now, from, message.PeerHeartbeat)
		a.takePeerTime(from, message.PeerHeartbeat.ClusterTime)
	case message.Probe:
		a.sendToNode(from, &wire.ControlMessage{ProbeResponse: true})
	case message.RoutingRequest != nil:
		a.routing.subscribers.Add(from, message.RoutingRequest)
		a.routing.serveSubscribers()
	case message.RoutingUpdate != nil:
		a.routing.applyRouting(message.RoutingUpdate)
	case message.HighWaterMarkRequest != nil:
		response := newHighWaterMarkResponse(message.HighWaterMarkRequest, a.host.GetPeerHighWaterMark(id.Store(message.HighWaterMarkRequest.Id)))
		a.sendToNode(from, &wire.ControlMessage{HighWaterMarkResponse: response})
	case message.HighWaterMarkResponse != nil:
		a.handlePeerHighWaterMark(from, message.HighWaterMarkResponse)
	}
}

func (a *Agent) handleManagerMessage(message *wire.ControlMessage) {
	header := message.Manager
	a.managers.recordContact(a.now)
	a.memberHighWaterMarks.Merge(header.HighWaterMarks...)
	switch {
	case message.Probe:
		a.sendToManager(header.Address, &wire.ControlMessage{ProbeResponse: true})
	case message.HighWaterMarkRequest != nil:
		response := &wire.HighWaterMarkResponse{
			HighWaterMark: a.memberHighWaterMarks.GetHighWaterMark(message.HighWaterMarkRequest.Id), Incarnation: message.HighWaterMarkRequest.Incarnation, Uninformed: !a.isInformed,
		}
		a.sendToManager(header.Address, &wire.ControlMessage{HighWaterMarkResponse: response})
		return
	case message.AdminResponse != nil:
		a.admin.handleAdminResponse(message.AdminResponse)
	}
	isNewTerm := header.LeaderTerm != a.managers.term
	if a.isFromUnknownManager(message) || !a.acceptLeader(header, message.Assignment) {
		return
	}
	a.recordLeaderPath(message, isNewTerm)
	if message.Incarnation != 0 && message.Incarnation != a.incarnation {
		// The message is for another process of this name. It still tells an unknown process who the leader is.
		if message.Assignment.GetHeartbeatRequested() {
			a.handleAssignment(&wire.Assignment{ManagerAddresses: message.Assignment.ManagerAddresses, HeartbeatRequested: true})
		}
		return
	}
	a.isInformed = a.isInformed || message.Incarnation == a.incarnation
	a.updateClock(message)
	if message.Assignment != nil {
		a.handleAssignment(message.Assignment)
	}
	switch {
	case message.HeartbeatResponse != nil:
		a.handleHeartbeatResponse(message.HeartbeatResponse, message.Assignment)
	case message.WitnessResponse != nil:
		a.Witness.handleResponse(message.Incarnation, message.WitnessResponse)
	case message.RoutingUpdate != nil:
		a.routing.applyRouting(message.RoutingUpdate)
	case message.ReplicaCommands != nil:
		if replicaCommands := message.ReplicaCommands; a.IsActive() && id.Store(replicaCommands.StoreId) == a.identity.Store &&
			id.Generation(replicaCommands.Generation) == a.identity.Generation {
			a.handleStoreListCommands(replicaCommands)
			a.host.HandleCommands(replicaCommands)
		}
	}
	a.Witness.maybeSendRequest()
}

// HandleNodeDisconnect reports a broken connection or a failed dial to a node.
func (a *Agent) HandleNodeDisconnect(now time.Duration, node id.Node) {
	a.now = now
	a.watcher.HandleDisconnect(now, node)
	a.routing.subscribers.Remove(node)
	if node == a.routing.relay {
		a.routing.subscribed = false
	}
	a.handlePeerUnreachable(node)
}

func newHighWaterMarkResponse(request *wire.HighWaterMarkRequest, position id.Position) *wire.HighWaterMarkResponse {
	return &wire.HighWaterMarkResponse{HighWaterMark: &wire.HighWaterMark{Id: request.Id, Position: uint64(position)}, Incarnation: request.Incarnation}
}

type watcherOutput struct{ agent *Agent }

func (o watcherOutput) SendPeerHeartbeat(to id.Node, peerHeartbeat *wire.PeerHeartbeat) {
	if o.agent.identity.ClusterVersion >= id.ClusterVersion6 {
		peerHeartbeat.ClusterTime = o.agent.clock.MakePeerTime(o.agent.now)
	}
	o.agent.sendToNode(to, &wire.ControlMessage{PeerHeartbeat: peerHeartbeat})
}

func (o watcherOutput) GetLinkState(node id.Node) liveness.LinkState {
	return o.agent.host.GetLinkState(node)
}

func (o watcherOutput) SendSuspicion(suspicion *wire.Suspicion) {
	if o.agent.routing.table.GetNode(id.Node(suspicion.NodeId)).GetAlive() {
		o.agent.sendToAllManagers(&wire.ControlMessage{Suspicion: suspicion})
	}
}
