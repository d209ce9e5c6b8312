// Package nodes admits nodes, and tracks their processes, stores and clocks from their heartbeats.
package nodes

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/manager/weight"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	markInterval = time.Second
	// maxIncarnationCount bounds the earlier incarnations that a node's record keeps.
	maxIncarnationCount = 4
)

// Registry keeps the nodes' records and high-water marks in step with their admitted heartbeats.
type Registry struct {
	term     *view.Term
	work     *view.WorkQueue
	nodes    *view.NodeSet
	tables   *view.TableSet
	restarts *RestartTracker
	// weightTime is that of the latest update of the weights, and peers a buffer for it.
	weightTime time.Duration
	peers      []weight.Signals
	// cutOffUpdateTime is that of the latest call of UpdateCutOffNodes.
	cutOffUpdateTime time.Duration

	NextHighWaterMarks time.Duration
	// DownStores is HeartbeatResponse.RequestedMarks.
	DownStores []*wire.PeerMark
}

func NewRegistry(
	term *view.Term, work *view.WorkQueue, nodeSet *view.NodeSet, tables *view.TableSet, restarts *RestartTracker,
) *Registry {
	return &Registry{term: term, work: work, nodes: nodeSet, tables: tables, restarts: restarts, weightTime: term.Now}
}

func (rg *Registry) UpdateNode(n *view.Node, heartbeat *wire.Heartbeat) {
	r := n.Record
	isNewProcess := r.Incarnation != heartbeat.Incarnation || r.StoreId != heartbeat.StoreId
	if !n.IsRegistered() {
		r.Drain = wire.DrainMode_DRAIN_MODE_NONE
		r.Down = false
		rg.work.BalanceTime = rg.term.Now + rg.term.Options.BalanceDelay
	}
	if r.StoreId != heartbeat.StoreId {
		rg.switchStore(n, heartbeat.StoreId)
	}
	isHistoryChanged := false
	if heartbeat.Active {
		r.HighWaterMark = max(r.HighWaterMark, heartbeat.DurablePosition)
		isHistoryChanged = recordActivation(n, heartbeat)
	}
	// A process never stops being active or stopping, so a reordered heartbeat does not clear either.
	wasStopping := n.IsStopping && !isNewProcess
	n.IsActive = heartbeat.Active || n.IsActive && !isNewProcess && n.HasHeartbeat
	n.IsStopping = heartbeat.Stopping || wasStopping
	if !wasStopping {
		n.StoppingSince = rg.term.Now
	}
	n.IsStalled = heartbeat.DiskStalled
	n.SplitCandidates = heartbeat.SplitCandidates
	n.Signals, n.CostliestPartitions = decodeSignals(heartbeat, n.Signals), heartbeat.Load.GetCostliestPartitions()
	n.ReportedFollowerDelays = heartbeat.FollowerDelays
	n.ReportedLinkFaults, n.FullDuration = heartbeat.LinkFaults, time.Duration(heartbeat.DiskFullDuration)
	n.RecordBusyShare(n.Signals.BusyShare)
	n.IsFull = heartbeat.DiskFull
	n.UsedBytes, n.DiskTotalBytes, n.DiskFreeBytes = heartbeat.UsedBytes, heartbeat.DiskTotalBytes, heartbeat.DiskFreeBytes
	n.RecordSpace(n.DiskTotalBytes, n.DiskFreeBytes, n.UsedBytes, n.IsFull)
	n.Warnings, n.WarningKinds, n.Traffic = heartbeat.Warnings, heartbeat.WarningKinds, heartbeat.Traffic
	n.Quarantine.Files = heartbeat.Quarantined
	n.Quarantine.HasSuffixes = heartbeat.HasSuffixes
	n.AwaitsDownVoters = heartbeat.AwaitsDownVoters
	n.MaxClusterVersion = id.ClusterVersion(heartbeat.MaxClusterVersion)
	n.SoftwareVersion = heartbeat.SoftwareVersion
	n.HeartbeatTime, n.HeartbeatWallTime = rg.term.Now, heartbeat.Clock.GetWallTime()
	n.HasHeartbeat = true
	isZoneChanged := rg.term.State.GetClusterVersion() >= id.ClusterVersion5 && r.Zone != heartbeat.Zone
	if isZoneChanged {
		r.Zone = heartbeat.Zone
	}
	isCertificateChanged := rg.term.State.GetClusterVersion() >= id.ClusterVersion6 &&
		(r.Certificate.GetKeyHash() != heartbeat.Certificate.GetKeyHash() || r.Certificate.GetNameHash() != heartbeat.Certificate.GetNameHash())
	if isCertificateChanged {
		r.Certificate = heartbeat.Certificate
	}
	if !isNewProcess {
		for _, c := range n.Claims {
			c.RegisteredHeartbeatCount++
		}
		if isHistoryChanged || isZoneChanged || isCertificateChanged {
			rg.nodes.WriteNode(n)
		}
		rg.nodes.RefreshNode(n)
		return
	}
	n.Claims = nil
	n.QuarantinedStores = nil
	n.MayExit = false
	r.Name = heartbeat.Name
	r.Rack = heartbeat.Rack
	r.Address = heartbeat.Address
	r.HttpAddress = heartbeat.HttpAddress
	r.EarlierIncarnations = append(r.EarlierIncarnations[max(0, len(r.EarlierIncarnations)+1-maxIncarnationCount):],
		r.Incarnation)
	r.Incarnation = heartbeat.Incarnation
	r.Removed = false
	rg.restarts.recordAdmission(n, heartbeat)
	rg.nodes.WriteNode(n)
}

func (rg *Registry) CommitHighWaterMarks() {
	if rg.term.Now >= rg.NextHighWaterMarks {
		rg.CommitAllHighWaterMarks()
	}
}

// CommitAllHighWaterMarks commits the marks without waiting for the end of markInterval.
func (rg *Registry) CommitAllHighWaterMarks() {
	rg.NextHighWaterMarks = rg.term.Now + markInterval
	for _, n := range rg.nodes.All {
		rg.CommitHighWaterMark(n)
	}
}

// CommitHighWaterMark adds the mark, the restart wait and the weight of n to the open command, if any has changed.
func (rg *Registry) CommitHighWaterMark(n *view.Node) {
	wait, weightChange := takeRestartProgress(n), rg.takeWeightChange(n)
	if wait != nil || weightChange != nil || n.Record.HighWaterMark > n.CommittedHighWaterMark {
		n.CommittedHighWaterMark = n.Record.HighWaterMark
		message := rg.term.Commands.GetOpen().Message
		message.HighWaterMarks = append(message.HighWaterMarks, &wire.StoreHighWaterMark{
			NodeId: n.Record.Id, StoreId: n.Record.StoreId, Position: n.Record.HighWaterMark, RestartWait: wait,
			PrimaryWeight: weightChange,
		})
	}
}

// commitUnreachableDuration lets the next leader continue Options.ReplaceDelay, and the repairs that have followed it.
func (rg *Registry) commitUnreachableDuration(n *view.Node) {
	// After the expiry only the status shows the duration, so its commits become rarer.
	const expiredStepDivisor = 32
	if !n.IsRegistered() || rg.term.State.GetClusterVersion() < id.ClusterVersion6 {
		return
	}
	var duration time.Duration
	if !n.Condition.IsReachable {
		duration = rg.term.Now - n.UnreachableSince
	}
	committed, delay := time.Duration(n.Record.UnreachableDuration), rg.term.Options.ReplaceDelay
	next := min(committed+markInterval, delay)
	if committed >= delay {
		next = committed + max(markInterval, committed/expiredStepDivisor)
	}
	if duration < committed || duration >= next {
		n.Record.UnreachableDuration = int64(duration)
		rg.nodes.WriteNode(n)
	}
}

// LoadNodes copies the node records of State.
func (rg *Registry) LoadNodes() {
	for _, nodeID := range slices.Sorted(maps.Keys(rg.term.State.Nodes)) {
		n := rg.nodes.GetNode(nodeID)
		n.Record = proto.CloneOf(rg.term.State.Nodes[nodeID])
		n.IsActive = true
		n.UnreachableSince = rg.term.Now - time.Duration(n.Record.UnreachableDuration)
		n.CommittedHighWaterMark = n.Record.HighWaterMark
		n.PrimaryWeight = weight.DecodeWeight(n.Record.PrimaryWeight)
		loadRestartWait(n)
		rg.nodes.RefreshNode(n)
		n.ReachableSince = view.Never
		n.Flaps = view.FlapBackoff{}
	}
}

// RecordLiveness commits a verdict of the failure detector that differs from the node's record.
func (rg *Registry) RecordLiveness(nodeID id.Node, alive bool) {
	if n := rg.nodes.ByID[nodeID]; n != nil && n.IsRegistered() && n.Record.Down == alive {
		n.Record.Down = !alive
		if n.Record.Down {
			rg.term.Commands.GetOpen().Message.NodeFailureCount++
		}
		rg.nodes.WriteNode(n)
	}
}

// FindIncarnation returns the process with which a node is registered, or 0.
func (rg *Registry) FindIncarnation(nodeID id.Node) uint64 {
	if n := rg.nodes.ByID[nodeID]; n != nil && n.IsRegistered() {
		return n.Record.Incarnation
	}
	return rg.term.State.GetIncarnation(nodeID)
}
