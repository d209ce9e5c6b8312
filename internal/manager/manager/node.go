package manager

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// stallPenalty is the initial time for which a node that failed as a primary is avoided.
	stallPenalty = 30 * time.Second
	// maxFlapBackoffExponent bounds how often a flapBackoff's penalty doubles.
	maxFlapBackoffExponent = 5
	// flapBackoffMemory is the time after a penalty's end in which the next one is longer.
	flapBackoffMemory = 5 * time.Minute
)

// node is the Leader's view of a machine.
type node struct {
	placement.Node
	// record is empty for a node that a configuration names but that has not registered in this generation.
	record                 *wire.NodeRecord
	committedHighWaterMark uint64
	// partitions lists every partition whose record names the node.
	partitions []*partitionState
	// sourceCount is the number of its partitions that have a learner.
	sourceCount int
	// commands are for the store in record. hasUrgentCommand is true while commandQueue.urgent lists the node.
	replicaCommands  []*wire.ReplicaCommand
	hasUrgentCommand bool

	// The fields of the latest heartbeat. Before the first one, a registered node is assumed to be active.
	hasHeartbeat                            bool
	isActive, isStopping, isStalled, isFull bool
	usedBytes                               uint64
	warnings, warningKinds                  []string
	traffic                                 *wire.TrafficReport
	softwareVersion                         string
	maxClusterVersion                       id.ClusterVersion
	heartbeatTime, stoppingSince            time.Duration
	// syncDuration is as in the heartbeat. isSlow is the verdict of updateSlowVerdict, whose cause began at slowSince.
	syncDuration, slowSince time.Duration
	isSlow                  bool
	// claims are the processes that contradict the record; see decideClaim.
	claims []*claim
	// quarantinedStoreIDs are as in the heartbeat, and quarantinedStores those that an inventory has described.
	quarantinedStoreIDs []uint64
	quarantinedStores   []*quarantinedStore
	// peerContactEnd is the time of the next report of the last peer that has heard the node while it was down.
	peerContactEnd time.Duration
	// awaitsDownVoters is as in the heartbeat. mayExit is true once the stopping process has been told so.
	awaitsDownVoters, mayExit bool
	// respondToHandover answers the latest heartbeat of a stopping node.
	respondToHandover HeartbeatResponder

	condition        condition
	reachableSince   time.Duration
	unreachableSince time.Duration
	flaps, stalls    flapBackoff
	// readyTime is the time of the node's latest READY or SEALED response.
	readyTime time.Duration
	// stallTime is the time of its latest STALLED response. hasStalledPrimary is true while stallLimiter lists it.
	stallTime         time.Duration
	hasStalledPrimary bool
	inventory         inventory
	storeList         nodeStoreList
	quarantine        quarantineList
	// observationTime is the time at which the node sent the latest heartbeat that the manager has handled, or never.
	// observedMonotonicTime is the process's own clock at that time, or 0.
	observationTime, observedMonotonicTime time.Duration
	// clockReading is the cluster's time in the latest admitted heartbeat, or nil.
	clockReading *wire.ClusterTime
	// committedContactDuration is that of the record's RestartWait in State.
	committedContactDuration int64
	// storeHeartbeatTimes holds the start of the silence of each store that the node has left under this Leader.
	storeHeartbeatTimes map[id.Store]time.Duration
}

// condition holds every property of a node on which the reconciliation of a partition depends.
type condition struct {
	store       id.Store
	incarnation uint64
	// A reachable node executes commands.
	isReachable bool
	// A leaving node hands over its primaries.
	isLeaving bool
	// A draining node hands over the replicas of tables with one replica too.
	isDraining bool
	// An evacuating node hands over all its replicas.
	isEvacuating bool
	// An expired node has been unreachable for Options.ReplaceDelay.
	isExpired bool
	isFull    bool
	isSlow    bool
	isRemoved bool
}

// evacuatesReplica reports whether the node hands over its replica of p. The primary of a partition with one replica
// moves only with that replica.
func (c *condition) evacuatesReplica(p *partitionState) bool {
	return c.isEvacuating || c.isDraining && p.table.info.ReplicaCount == 1
}

// acceptsReplicas reports whether the node gets new replicas once its store is listed.
func (c *condition) acceptsReplicas() bool { return c.isReachable && !c.isLeaving && !c.isFull }

// flapBackoff is a penalty that doubles when its cause recurs.
type flapBackoff struct {
	end      time.Duration
	exponent int
}

func (d *flapBackoff) addPenalty(now, penalty time.Duration) {
	if d.end != 0 && now < d.end+flapBackoffMemory {
		d.exponent = min(d.exponent+1, maxFlapBackoffExponent)
	} else {
		d.exponent = 0
	}
	d.end = now + penalty<<d.exponent
}

// getNode returns the node with an ID, and adds an unregistered one if necessary.
func (l *Leader) getNode(nodeID id.Node) *node {
	n := l.nodesByID[nodeID]
	if n == nil {
		n = &node{
			Node: placement.Node{ID: nodeID}, record: &wire.NodeRecord{Id: uint64(nodeID)},
			heartbeatTime: l.now, observationTime: never, unreachableSince: l.now, readyTime: never,
		}
		l.nodesByID[nodeID] = n
		l.nodes = append(l.nodes, n)
		l.loads = append(l.loads, &n.Node)
	}
	return n
}

func (n *node) isRegistered() bool { return n.record.StoreId != 0 && !n.record.Removed }

func (n *node) holdsStore(store id.Store) bool {
	return n.record.StoreId == uint64(store) && !n.record.Removed
}

func (n *node) canLead() bool { return n.condition.isReachable && !n.condition.isLeaving }

// isInFlapBackoff reports whether the node is slow, or has recently returned or failed as a primary. Balancing leaves it out.
func (n *node) isInFlapBackoff(now time.Duration) bool {
	return n.isSlow || now < max(n.flaps.end, n.stalls.end)
}

// isUnreliable is isInFlapBackoff, except after a single restart. Such a node gets a primary only if no other can take it.
func (n *node) isUnreliable(now time.Duration) bool {
	return n.isSlow || n.flaps.exponent > 0 && now < n.flaps.end || now < n.stalls.end
}

func (n *node) getName() string {
	if name := cmp.Or(n.record.Name, n.storeList.nodeName); name != "" {
		return name
	}
	return fmt.Sprintf("unregistered-%016x", uint64(n.ID))
}

func (n *node) describeState() string {
	switch {
	case n.record.Removed:
		return "removed"
	case n.record.Down || !n.isRegistered():
		return "down"
	case !n.isActive:
		return "starting"
	case n.isStalled:
		return "stalled"
	case n.isStopping:
		return "stopping"
	default:
		return "up"
	}
}

// penalizeNode records that n failed as a primary. Failures during a penalty have the same cause and do not extend it.
func (l *Leader) penalizeNode(n *node) {
	if l.now >= n.stalls.end {
		n.stalls.addPenalty(l.now, stallPenalty)
	}
}

// SetAlive passes on the failure detector's verdict.
func (l *Leader) SetAlive(now time.Duration, nodeID id.Node, alive bool) {
	l.now = now
	if !l.isLoaded {
		// A verdict is not repeated, so it is exempt from maxDeferredCount.
		l.deferred = append(l.deferred, func() { l.SetAlive(l.now, nodeID, alive) })
		return
	}
	l.recordLiveness(nodeID, alive)
}

// recordLiveness commits a verdict of the failure detector that differs from the node's record.
func (l *Leader) recordLiveness(nodeID id.Node, alive bool) {
	if n := l.nodesByID[nodeID]; n != nil && n.isRegistered() && n.record.Down == alive {
		n.record.Down = !alive
		if n.record.Down {
			l.commands.getOpen().message.NodeFailureCount++
		}
		l.writeNode(n)
	}
}

func (l *Leader) writeNode(n *node) {
	message := l.commands.getOpen().message
	message.Nodes = append(message.Nodes, proto.CloneOf(n.record))
	n.Rack = n.record.Rack
	n.committedHighWaterMark = n.record.HighWaterMark
	l.refreshNode(n)
}

// refreshNode recomputes the node's condition, and marks its partitions if that has changed.
func (l *Leader) refreshNode(n *node) {
	next := condition{
		store: id.Store(n.record.StoreId), incarnation: n.record.Incarnation, isRemoved: n.record.Removed, isFull: n.isFull, isSlow: n.isSlow,
		isReachable:  n.isRegistered() && !n.record.Down && n.isActive && !n.isStalled && !n.hasStopped(),
		isLeaving:    n.isStopping || n.record.Drain != wire.DrainMode_DRAIN_MODE_NONE,
		isDraining:   n.record.Drain != wire.DrainMode_DRAIN_MODE_NONE,
		isEvacuating: n.record.Drain == wire.DrainMode_DRAIN_MODE_REPLICAS,
	}
	previous := n.condition
	switch {
	case next.isReachable && (!previous.isReachable || next.incarnation != previous.incarnation):
		if n.reachableSince != 0 {
			n.flaps.addPenalty(l.now, l.options.BalanceDelay)
		}
		n.reachableSince = max(l.now, 1)
		n.inventory = inventory{}
	case !next.isReachable && previous.isReachable:
		n.unreachableSince = l.now
		if !n.isInFlapBackoff(l.now) {
			// It may be restarting. A damped node does not count, so flapping cannot postpone balancing forever.
			l.balancer.nextTime = l.now + l.options.BalanceDelay
		}
	}
	if previous.isFull && !next.isFull {
		l.penalizeNode(n)
	}
	next.isExpired = !next.isReachable && l.now-n.unreachableSince >= l.options.ReplaceDelay
	n.Eligible = next.acceptsReplicas() && l.isStoreListed(next.store)
	l.repairs.isDue = l.repairs.isDue || n.IsUninspected && n.inventory.isReceived
	n.IsUninspected = !n.inventory.isReceived
	if next == previous {
		return
	}
	n.condition = next
	l.repairs.isDue = true
	if l.now > l.loadTime {
		l.options.Logger.Info("node changed", "node", n.getName(), "state", n.describeState(), "draining", next.isLeaving,
			"expired", next.isExpired, "slow", next.isSlow, "partition_count", len(n.partitions))
	}
	for _, p := range n.partitions {
		l.markDirty(p)
	}
}

// isReachable reports whether the replica m executes commands.
func (l *Leader) isReachable(m replicaMember) bool {
	c := &l.getNode(m.node).condition
	return c.isReachable && c.store == m.store
}

// isLost reports whether the node of the replica m is removed or runs on another store. See also mayReturn.
func (l *Leader) isLost(m replicaMember) bool {
	c := &l.getNode(m.node).condition
	return c.isRemoved || c.store != 0 && c.store != m.store
}

// isAbandoned reports whether the replica m is lost, or has been unreachable for Options.ReplaceDelay.
func (l *Leader) isAbandoned(m replicaMember) bool {
	return l.isLost(m) || l.getNode(m.node).condition.isExpired
}

func countMembers(members []replicaMember, matches func(replicaMember) bool) int {
	count := 0
	for _, m := range members {
		if matches(m) {
			count++
		}
	}
	return count
}

func hasMajority(voters []replicaMember, matches func(replicaMember) bool) bool {
	return countMembers(voters, matches) >= quorum.CountMajority(len(voters))
}

func (l *Leader) findNode(name string) *node {
	if n := l.nodesByID[id.HashNodeName(name)]; n != nil && (n.isRegistered() || len(n.partitions) > 0) {
		return n
	}
	// The status shows an unregistered node under a name that is derived from its ID.
	if index := slices.IndexFunc(l.nodes, func(n *node) bool { return n.record.Name == "" && n.getName() == name }); index >= 0 {
		return l.nodes[index]
	}
	return nil
}

func (l *Leader) listNames(members []replicaMember) []string {
	names := make([]string, len(members))
	for index, m := range members {
		names[index] = l.getNode(m.node).getName()
	}
	return names
}
