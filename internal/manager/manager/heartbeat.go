package manager

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	markInterval = time.Second
	// maxIncarnationCount bounds the earlier incarnations that a node's record keeps.
	maxIncarnationCount = 4
)

// HandleHeartbeat registers, admits and tracks a node.
func (l *Leader) HandleHeartbeat(now time.Duration, heartbeat *wire.Heartbeat, respond HeartbeatResponder) {
	l.now = now
	if !l.isLoaded {
		l.deferInput(func() { l.HandleHeartbeat(l.now, heartbeat, respond) })
		return
	}
	response := l.makeHeartbeatResponse(heartbeat.Incarnation)
	decided := l.decideAdmission(heartbeat)
	response.Admission = decided.admission
	response.Error = decided.reason
	response.Sequence = heartbeat.Sequence
	if response.Admission != wire.Admission_ADMISSION_ADMITTED {
		l.addPendingReading(heartbeat, response.Admission)
		l.commands.runAfterCommit(func() { respond(response) })
		return
	}
	response.RunId = l.updateRunID(heartbeat)
	n := l.getNode(id.Node(heartbeat.NodeId))
	l.trackRestart(n, heartbeat)
	l.updateNode(n, heartbeat)
	l.raisePeerMarks(heartbeat.PeerMarks)
	response.RequestedMarks = l.downStores
	l.recordStoreListVersion(n, heartbeat.StoreListVersion)
	l.answerRestart(n, heartbeat, response)
	l.addClockSample(n, heartbeat)
	l.updateQuarantinedStores(n, heartbeat)
	l.describeProgress(n, heartbeat, response)
	l.requestStoreEvidence(n)
	mayDelete := len(l.listObsoleteStores(n)) > 0
	if mayDelete {
		l.commands.getOpen() // A superseded Leader commits nothing.
	}
	l.trackHandover(n, respond)
	// Only a commit proves that this Leader's marks are the latest, so a new process waits for its registration.
	l.commands.runAfterCommit(func() {
		if mayDelete && n.record.Incarnation == heartbeat.Incarnation {
			response.ObsoleteStores = l.listObsoleteStores(n)
		}
		l.describeTime(heartbeat, response)
		respond(response)
	})
}

func (l *Leader) makeHeartbeatResponse(incarnation uint64) *wire.HeartbeatResponse {
	return &wire.HeartbeatResponse{
		ClusterId: l.state.identity.ClusterID, Generation: uint64(l.getGeneration()), Incarnation: incarnation,
		Admission: wire.Admission_ADMISSION_ADMITTED,
	}
}

func (l *Leader) updateNode(n *node, heartbeat *wire.Heartbeat) {
	r := n.record
	isNewProcess := r.Incarnation != heartbeat.Incarnation || r.StoreId != heartbeat.StoreId
	if !n.isRegistered() {
		r.Drain = wire.DrainMode_DRAIN_MODE_NONE
		r.Down = false
		l.balancer.nextTime = l.now + l.options.BalanceDelay
	}
	if r.StoreId != heartbeat.StoreId {
		n.recordStoreSilence(l.getLastReachableTime(n))
		l.switchStore(n, heartbeat.StoreId)
	}
	isHistoryChanged := false
	if heartbeat.Active {
		r.HighWaterMark = max(r.HighWaterMark, heartbeat.DurablePosition)
		isHistoryChanged = n.recordActivation(heartbeat)
	}
	// A process never stops being active or stopping, so a reordered heartbeat does not clear either.
	wasStopping := n.isStopping && !isNewProcess
	n.isActive = heartbeat.Active || n.isActive && !isNewProcess && n.hasHeartbeat
	n.isStopping = heartbeat.Stopping || wasStopping
	if !wasStopping {
		n.stoppingSince = l.now
	}
	n.isStalled = heartbeat.DiskStalled
	n.syncDuration = time.Duration(heartbeat.SyncDuration)
	n.isFull = heartbeat.DiskFull
	n.usedBytes = heartbeat.UsedBytes
	n.warnings, n.warningKinds, n.traffic = heartbeat.Warnings, heartbeat.WarningKinds, heartbeat.Traffic
	n.quarantine.files = heartbeat.Quarantined
	n.quarantine.hasSuffixes = heartbeat.HasSuffixes
	n.awaitsDownVoters = heartbeat.AwaitsDownVoters
	n.maxClusterVersion = id.DecodeClusterVersion(heartbeat.MaxClusterVersion)
	n.softwareVersion = heartbeat.SoftwareVersion
	n.heartbeatTime = l.now
	n.hasHeartbeat = true
	if !isNewProcess {
		for _, c := range n.claims {
			c.registeredHeartbeatCount++
		}
		if isHistoryChanged {
			l.writeNode(n)
		}
		l.refreshNode(n)
		return
	}
	n.claims = nil
	n.quarantinedStores = nil
	n.mayExit = false
	r.Name = heartbeat.Name
	r.Rack = heartbeat.Rack
	r.Address = heartbeat.Address
	r.HttpAddress = heartbeat.HttpAddress
	r.EarlierIncarnations = append(r.EarlierIncarnations[max(0, len(r.EarlierIncarnations)+1-maxIncarnationCount):], r.Incarnation)
	r.Incarnation = heartbeat.Incarnation
	r.Removed = false
	l.writeNode(n)
}

func (l *Leader) commitHighWaterMarks() {
	if l.now >= l.nextHighWaterMarks {
		l.commitAllHighWaterMarks()
	}
}

// commitAllHighWaterMarks commits the marks without waiting for the end of markInterval.
func (l *Leader) commitAllHighWaterMarks() {
	l.nextHighWaterMarks = l.now + markInterval
	for _, n := range l.nodes {
		l.commitHighWaterMark(n)
	}
}

// commitHighWaterMark adds the mark and the restart wait of n to the open command, if either has advanced.
func (l *Leader) commitHighWaterMark(n *node) {
	if wait := n.takeRestartProgress(); wait != nil || n.record.HighWaterMark > n.committedHighWaterMark {
		n.committedHighWaterMark = n.record.HighWaterMark
		message := l.commands.getOpen().message
		message.HighWaterMarks = append(message.HighWaterMarks, &wire.StoreHighWaterMark{
			NodeId: n.record.Id, StoreId: n.record.StoreId, Position: n.record.HighWaterMark, RestartWait: wait,
		})
	}
}

// trackHandover keeps the responder of the latest heartbeat of n while the node is stopping.
func (l *Leader) trackHandover(n *node, respond HeartbeatResponder) {
	n.respondToHandover = nil
	if n.isStopping {
		n.respondToHandover = respond
		if !slices.Contains(l.stopping, n) {
			l.stopping = append(l.stopping, n)
		}
	}
}
