package nodes

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A process can acknowledge entries from its last heartbeat until its successor starts: no verdict of the failure
// detector tells a dead process from one that is cut off. If that interval is short, the store's high-water mark is
// recent, and a rollback that it does not show has lost at most those seconds. After any other restart the mark can be
// arbitrarily stale, so no failover rests on the node's replicas in doubt until its wire.RestartWait has ended.

const (
	// UnobservedRestartTimeout is the duration of a wire.RestartWait.
	UnobservedRestartTimeout = 20 * time.Second
	// ObservationTimeout bounds the time from a process's last heartbeat to the next process, for a mark that counts as
	// recent.
	ObservationTimeout = 6 * time.Second
)

// InheritVerdicts implements Leader.InheritObservations.
func (rt *RestartTracker) InheritVerdicts(verdictTimes map[id.Node]time.Duration, followerTime time.Duration) {
	rt.followerTime = followerTime
	rt.inheritsObservations = true
	rt.verdictTimes = verdictTimes
}

// loadRestartWait follows the copy of n's record.
func (rt *RestartTracker) loadRestartWait(n *view.Node) {
	if rt.inheritsObservations && !n.Record.Down {
		n.ObservationTime = rt.term.Now
	} else if verdictTime := rt.verdictTimes[n.ID]; verdictTime > rt.followerTime {
		n.ObservationTime = verdictTime - liveness.MaxContactGap
	}
	if wait := n.Record.RestartWait; wait == nil || wait.Incarnation != n.Record.Incarnation {
		// An earlier release has registered the process.
		n.Record.RestartWait = &wire.RestartWait{
			Incarnation: n.Record.Incarnation, RequiredDuration: int64(UnobservedRestartTimeout), HasServed: true,
		}
	}
	n.CommittedContactDuration = n.Record.RestartWait.ContactDuration
}

// recordObservation dates an admitted heartbeat while the record still names the previous process. A heartbeat that was
// delayed by a cut link or a paused manager advances the time only by its distance from its predecessor.
func (rt *RestartTracker) recordObservation(n *view.Node, heartbeat *wire.Heartbeat) {
	// rateToleranceDivisor allows for a slow or suspended clock of the node.
	const rateToleranceDivisor = 8
	monotonicTime := time.Duration(heartbeat.Clock.GetMonotonicTime())
	switch interval := monotonicTime - n.ObservedMonotonicTime; {
	case heartbeat.Incarnation != n.Record.Incarnation || monotonicTime == 0:
		n.ObservationTime = rt.term.Now
	case n.ObservedMonotonicTime == 0:
		// The first heartbeat that this Leader gets from a registered process can have any age.
	case interval > 0:
		n.ObservationTime = min(rt.term.Now, n.ObservationTime+interval+interval/rateToleranceDivisor)
	default:
		return
	}
	n.ObservedMonotonicTime = monotonicTime
	if sendTime, found := rt.clock.Estimator.GetEarliestSendTime(heartbeat.Clock); found {
		n.ObservationTime = max(n.ObservationTime, min(rt.term.Now, sendTime))
	}
}

// isEndObserved reports whether the high-water mark of n covers all but the last seconds of its recorded process,
// provided that this process has ended by now.
func (rt *RestartTracker) isEndObserved(n *view.Node) bool {
	return n.HasStopped() || rt.term.Now <= n.ObservationTime+ObservationTimeout
}

// advanceRestartWait handles an admitted heartbeat while the record still names the previous process.
func (rt *RestartTracker) advanceRestartWait(n *view.Node, heartbeat *wire.Heartbeat) {
	r := n.Record
	contactDuration := heartbeat.ManagerContactDuration
	if heartbeat.Incarnation != r.Incarnation || r.RestartWait == nil {
		r.RestartWait = rt.makeRestartWait(n, heartbeat)
		n.CommittedContactDuration = 0
	} else if contactDuration == 0 && n.HasHeartbeat {
		// A node of an earlier release reports no duration.
		contactDuration = r.RestartWait.ContactDuration + int64(min(rt.term.Now-n.HeartbeatTime,
			liveness.MaxContactGap))
	}
	wait := r.RestartWait
	wait.ContactDuration = min(max(wait.ContactDuration, contactDuration), wait.RequiredDuration)
	rt.recordObservation(n, heartbeat)
}

// makeRestartWait returns the wait of a new process. It continues that of the previous one, unless that process may
// have acknowledged entries while the manager did not observe it. A SealedWait can shorten it for one partition.
func (rt *RestartTracker) makeRestartWait(n *view.Node, heartbeat *wire.Heartbeat) *wire.RestartWait {
	r := n.Record
	remaining := GetRemainingDuration(r.RestartWait)
	wait := &wire.RestartWait{Incarnation: heartbeat.Incarnation, HasServed: true}
	if r.StoreId == heartbeat.StoreId {
		wait.EarlierContactDuration = GetTotalContactDuration(r.RestartWait)
	}
	switch {
	case r.StoreId != heartbeat.StoreId && heartbeat.ClusterId == 0:
		// A new store has acknowledged nothing.
	case r.StoreId == heartbeat.StoreId && rt.isEndObserved(n):
		wait.RequiredDuration = remaining
	default:
		wait.RequiredDuration = int64(UnobservedRestartTimeout)
	}
	return wait
}

func GetRemainingDuration(wait *wire.RestartWait) int64 {
	return wait.GetRequiredDuration() - wait.GetContactDuration()
}

func GetTotalContactDuration(wait *wire.RestartWait) int64 {
	return wait.GetEarlierContactDuration() + wait.GetContactDuration()
}

// takeRestartProgress returns the wait of n if it has advanced since it was last committed, and otherwise nil.
func takeRestartProgress(n *view.Node) *wire.RestartWait {
	wait := n.Record.RestartWait
	if wait.GetContactDuration() <= n.CommittedContactDuration {
		return nil
	}
	n.CommittedContactDuration = wait.ContactDuration
	return proto.CloneOf(wait)
}

// GetLastReachableTime returns never for a node that has not been reachable under this Leader. A return counts only
// with an admitted heartbeat, because it may be that of a process on another store.
func (rt *RestartTracker) GetLastReachableTime(n *view.Node) time.Duration {
	switch {
	case n.Condition.IsReachable && n.HeartbeatTime >= n.ReachableSince:
		return rt.term.Now
	case n.UnreachableSince > rt.term.LoadTime:
		return n.UnreachableSince
	default:
		return view.Never
	}
}

// GetLastHeartbeatTime returns the latest time at which the store of m can have sent a heartbeat to the manager.
func (rt *RestartTracker) GetLastHeartbeatTime(m state.Member) time.Duration {
	switch n := rt.nodes.GetNode(m.Node); {
	case n.IsRegistered() && n.Condition.Store != m.Store:
		// What the node does on another store does not interrupt the silence of this one.
		return max(rt.term.LoadTime, n.StoreHeartbeatTimes[m.Store])
	case rt.inheritsObservations && !n.HasHeartbeat:
		return max(n.ObservationTime, rt.verdictTimes[n.ID])
	default:
		return n.HeartbeatTime
	}
}

// recordStoreSilence precedes the first heartbeat from another store.
func recordStoreSilence(n *view.Node, lastReachableTime time.Duration) {
	if n.StoreHeartbeatTimes == nil {
		n.StoreHeartbeatTimes = map[id.Store]time.Duration{}
	}
	n.StoreHeartbeatTimes[id.Store(n.Record.StoreId)] = max(n.HeartbeatTime, lastReachableTime)
}
