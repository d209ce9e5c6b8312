package view

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/weight"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// stallPenalty is the initial time for which a node that failed as a primary is avoided.
	stallPenalty = 30 * time.Second
	// AwaitsPrimaries applies if balancing includes the node within maxPrimaryReturnDelay, and for primaryReturnTimeout more.
	maxPrimaryReturnDelay, primaryReturnTimeout = stallPenalty, 15 * time.Second
	// maxFlapBackoffExponent bounds how often a FlapBackoff's penalty doubles.
	maxFlapBackoffExponent = 5
	// flapBackoffMemory is the time after a penalty's end in which the next one is longer.
	flapBackoffMemory = 5 * time.Minute
)

// maxFormattedNameCount bounds the nodes that one sentence names. The status has all awaited nodes in a field.
const maxFormattedNameCount = 40

// Node is the Leader's view of a machine.
type Node struct {
	placement.Node
	// Record is empty for a node that a configuration names but that has not registered in this generation.
	Record                 *wire.NodeRecord
	CommittedHighWaterMark uint64
	// HasCompleteMark is true if the high-water mark covers every committed entry of the store that another voter lacks. A record
	// alone does not prove that, because the manager may have been rolled back or rebuilt, or have had no witness yet.
	HasCompleteMark bool
	// Partitions lists every partition whose record names the node.
	Partitions []*Partition
	// SourceCount is the number of its partitions that have a learner and a quorum.
	SourceCount int
	// ReplicaCommands are for the store in Record. hasUrgentCommand is true while Sender.urgent lists the node.
	ReplicaCommands  []*wire.ReplicaCommand
	hasUrgentCommand bool

	// The fields of the latest heartbeat. Before the first one, a registered node is assumed to be active.
	HasHeartbeat                               bool
	IsActive, IsStopping, IsStalled, IsFull    bool
	UsedBytes, DiskTotalBytes, DiskFreeBytes   uint64
	Warnings, WarningKinds                     []string
	Traffic                                    *wire.TrafficReport
	SoftwareVersion                            string
	MaxClusterVersion                          id.ClusterVersion
	HeartbeatTime, StoppingSince, FullDuration time.Duration
	Signals                                    weight.Signals
	SplitCandidates                            []*wire.SplitCandidate
	CostliestPartitions                        []*wire.PartitionCost
	ReportedFollowerDelays                     []*wire.FollowerDelay
	ReportedLinkFaults                         []*wire.LinkFault
	// HeartbeatWallTime is that of the ClockSample in the latest heartbeat, or 0.
	HeartbeatWallTime int64
	// Connectivity follows from the ReportedLinkFaults of all nodes. HasLinkReport is true once it includes this node's.
	Connectivity  Connectivity
	HasLinkReport bool
	// ObservedDelays is a buffer for what the other nodes report about this one.
	ObservedDelays []time.Duration
	// Balancing returns the node's primaries from PrimaryReturnTime on. PrimaryReturnDeadline bounds AwaitsPrimaries.
	PrimaryReturnTime, PrimaryReturnDeadline time.Duration
	// CopyProgressTime is the latest time at which a learner on the node has copied further bytes or has become a voter.
	CopyProgressTime time.Duration
	// HotMoveTime is that of the latest move of a hot partition from or to the node.
	HotMoveTime time.Duration
	// HasLeftAsPlanned is true if the node's latest absence began with a drain or SIGTERM.
	HasLeftAsPlanned bool
	// Claims are the processes that contradict the record; see decideClaim.
	Claims []*Claim
	// QuarantinedStoreIDs are as in the heartbeat, and QuarantinedStores those that an inventory has described.
	QuarantinedStoreIDs []uint64
	QuarantinedStores   []*QuarantinedStore
	// AwaitsDownVoters is as in the heartbeat. MayExit is true once the stopping process has been told so.
	AwaitsDownVoters, MayExit bool

	Condition        Condition
	ReachableSince   time.Duration
	UnreachableSince time.Duration
	Flaps, stalls    FlapBackoff
	// ReadyTime is the time of the node's latest READY or SEALED response.
	ReadyTime  time.Duration
	Inventory  Inventory
	StoreList  NodeStoreList
	Quarantine QuarantineList
	// CommittedContactDuration is that of the record's RestartWait in State.
	CommittedContactDuration int64
	// ContactDuration is that of the record's RestartWait at HeartbeatTime, except that it continues after the wait.
	ContactDuration time.Duration
}

// Condition holds every property of a node on which the reconciliation of a partition depends.
type Condition struct {
	Store       id.Store
	Incarnation uint64
	// A reachable node executes commands.
	IsReachable bool
	// A leaving node hands over its primaries.
	IsLeaving bool
	// A draining node hands over the replicas of tables with one replica too.
	IsDraining bool
	// An evacuating node hands over all its replicas.
	isEvacuating bool
	// An expired node has been unreachable for Options.ReplaceDelay.
	IsExpired bool
	IsFull    bool
	// IsFullExpired is true if the disk has been full for Options.ReplaceDelay.
	IsFullExpired bool
	// IsCutOff is that of the node's Connectivity. Such a node hands over its primaries, and gets no replica.
	IsCutOff bool
	// A slow node has the weight 0, and hands over its primaries. It keeps its replicas and their votes.
	IsSlow        bool
	primaryWeight float64
	IsRemoved     bool
	zone          string
}

// EvacuatesReplica reports whether the node hands over its replica of p. The primary of a partition with one replica
// moves only with that replica.
func (c *Condition) EvacuatesReplica(p *Partition) bool {
	return c.isEvacuating || c.IsDraining && p.Table.Info.ReplicaCount == 1
}

// acceptsReplicas reports whether the node gets new replicas once its store is listed.
func (c *Condition) acceptsReplicas() bool {
	return c.IsReachable && !c.IsLeaving && !c.IsFull && !c.IsCutOff
}

// FlapBackoff is a penalty that doubles when its cause recurs.
type FlapBackoff struct {
	end      time.Duration
	exponent int
}

func (d *FlapBackoff) addPenalty(now, penalty time.Duration) {
	if d.end != 0 && now < d.end+flapBackoffMemory {
		d.exponent = min(d.exponent+1, maxFlapBackoffExponent)
	} else {
		d.exponent = 0
	}
	d.end = now + penalty<<d.exponent
}

func (n *Node) IsRegistered() bool { return n.Record.StoreId != 0 && !n.Record.Removed }

func (n *Node) HoldsStore(store id.Store) bool {
	return n.Record.StoreId == uint64(store) && !n.Record.Removed
}

func (n *Node) CanLead() bool {
	return n.Condition.IsReachable && !n.Condition.IsLeaving && !n.Condition.IsCutOff
}

// IsInFlapBackoff reports whether the node is slow or impaired, or has recently returned from a failure or failed as a
// primary. Balancing leaves it out.
func (n *Node) IsInFlapBackoff(now time.Duration) bool {
	return n.PrimaryWeight.IsZero() || n.IsImpaired || now < max(n.Flaps.end, n.stalls.end)
}

// IsUnreliable is IsInFlapBackoff, except after a single crash. Such a node gets a primary only if no other can take
// it.
func (n *Node) IsUnreliable(now time.Duration) bool {
	return n.PrimaryWeight.IsZero() || n.IsImpaired || n.Flaps.exponent > 0 && now < n.Flaps.end || now < n.stalls.end
}

// AwaitsPrimaries reports whether balancing is about to return the node's primaries after an absence or a penalty. A
// rolling restart waits for that, or the remaining nodes would accumulate primaries.
func (n *Node) AwaitsPrimaries(now time.Duration) bool { return now < n.PrimaryReturnDeadline }

func (n *Node) GetName() string {
	if name := cmp.Or(n.Record.Name, n.StoreList.NodeName); name != "" {
		return name
	}
	return fmt.Sprintf("unregistered-%016x", uint64(n.ID))
}

// NodeState is a value of NodeInfo.State.
type NodeState string

// The node states.
const (
	NodeRemoved  NodeState = "removed"
	NodeDown     NodeState = "down"
	NodeStarting NodeState = "starting"
	NodeStalled  NodeState = "stalled"
	NodeStopping NodeState = "stopping"
	NodeUp       NodeState = "up"
)

// GetState returns the first of the node states that applies.
func (n *Node) GetState() NodeState {
	switch {
	case n.Record.Removed:
		return NodeRemoved
	case n.Record.Down || !n.IsRegistered():
		return NodeDown
	case !n.IsActive:
		return NodeStarting
	case n.IsStalled:
		return NodeStalled
	case n.IsStopping:
		return NodeStopping
	default:
		return NodeUp
	}
}

// Claim is a process whose heartbeats contradict a node's record.
type Claim struct {
	Incarnation uint64
	Since       time.Duration
	// Mark is the store's high-water mark when the claim began. The claimant's own responses may have raised it since.
	Mark uint64
	// RegisteredHeartbeatCount is the number of heartbeats of the recorded process since the claim began.
	RegisteredHeartbeatCount int
}

// QuarantinedStore is a store that the directory of a node's current process has set aside.
type QuarantinedStore struct {
	*wire.QuarantinedStore
	// IsDeletionRequested is true if the operator has asked for the deletion.
	IsDeletionRequested bool
	// Verified holds the partitions whose data has been read for the deletion. Those reads end at different times.
	Verified map[id.Partition]bool
	// DeletableTime is the latest time at which the deletion lacked only evidence.
	DeletableTime time.Duration
	// FullTime is the latest time at which the node was full or lacked room to repair a partition of the store, or 0.
	FullTime time.Duration
}

// Inventory tracks the requests for a node's list of replicas. The zero value requests one at once. Inventories find
// what no record knows: obsolete replicas, the replicas of dropped tables, and all tables after a manager rebuild.
type Inventory struct {
	RequestID  uint64
	NextTime   time.Duration
	IsReceived bool
}

// NodeStoreList is the Leader's view of the list on one node.
type NodeStoreList struct {
	// Version is that of the latest heartbeat. It is nil before the first one.
	Version *wire.StoreListVersion
	// SentVersion was last sent at SendTime.
	SentVersion *wire.StoreListVersion
	SendTime    time.Duration
	// NodeName is the name in the lost manager's list, for a node that has not registered since.
	NodeName string
}

// QuarantineList holds the quarantined replicas of a node's latest inventory.
type QuarantineList struct {
	Store    id.Store
	Replicas map[id.Partition]*wire.ReplicaResponse
	// InventoryCount counts the inventories.
	InventoryCount int
	// Files and HasSuffixes are as in the latest heartbeat.
	Files       []*wire.QuarantinedData
	HasSuffixes bool
}

// HasStopped reports whether the recorded process has stopped its replicas for good.
func (n *Node) HasStopped() bool {
	return n.Record.CleanStop != nil && n.Record.CleanStop.Incarnation == n.Record.Incarnation
}

func (n *Node) FindHistory(store uint64) *wire.StoreHistory {
	for _, history := range n.Record.StoreHistories {
		if history.StoreId == store {
			return history
		}
	}
	return nil
}

// IsMember reports whether any partition's record names a store of n.
func (n *Node) IsMember(store id.Store) bool {
	return slices.ContainsFunc(n.Partitions, func(p *Partition) bool { return p.HasMember(n.ID, store) })
}

// ListQuarantinedReplicas returns nil if the list belongs to a store that the node no longer runs on.
func (n *Node) ListQuarantinedReplicas() map[id.Partition]*wire.ReplicaResponse {
	if !n.HoldsStore(n.Quarantine.Store) {
		return nil
	}
	return n.Quarantine.Replicas
}

func (n *Node) HasQuarantinedReplica(p *Partition) bool {
	return n.ListQuarantinedReplicas()[p.ID] != nil
}

func FormatNames(names []string) string {
	if len(names) <= maxFormattedNameCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxFormattedNameCount], ", "),
		len(names)-maxFormattedNameCount)
}
