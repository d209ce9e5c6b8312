package manager

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A process can acknowledge entries from its last heartbeat until its successor starts: no verdict of the failure detector
// tells a dead process from one that is cut off. If that interval is short, the store's high-water mark is recent, and a
// rollback that it does not show has lost at most those seconds. After any other restart the mark can be arbitrarily stale,
// so no failover rests on the node's replicas in doubt until its wire.RestartWait has ended.

const (
	// unobservedRestartTimeout is the duration of a wire.RestartWait.
	unobservedRestartTimeout = 20 * time.Second
	// observationTimeout bounds the time from a process's last heartbeat to the next process, for a mark that counts as recent.
	observationTimeout = 6 * time.Second
)

// InheritObservations tells a new Leader that its predecessor handled the nodes' heartbeats until just now. The nodes that
// are not down then count as heard at the start of the term, and the others at their verdictTimes. Those before
// followerTime are only upper bounds: the member was not following the log yet.
func (l *Leader) InheritObservations(verdictTimes map[id.Node]time.Duration, followerTime time.Duration) {
	l.inheritVerdicts(verdictTimes, followerTime)
}

// inheritVerdicts implements Leader.InheritObservations.
func (l *Leader) inheritVerdicts(verdictTimes map[id.Node]time.Duration, followerTime time.Duration) {
	l.followerTime = followerTime
	l.inheritsObservations = true
	l.verdictTimes = verdictTimes
}

// loadRestartWait follows the copy of n's record.
func (l *Leader) loadRestartWait(n *node) {
	if l.inheritsObservations && !n.record.Down {
		n.observationTime = l.now
	} else if verdictTime := l.verdictTimes[n.ID]; verdictTime > l.followerTime {
		n.observationTime = verdictTime - liveness.MaxContactGap
	}
	if wait := n.record.RestartWait; wait == nil || wait.Incarnation != n.record.Incarnation {
		// An earlier release has registered the process.
		n.record.RestartWait = &wire.RestartWait{
			Incarnation: n.record.Incarnation, RequiredDuration: int64(unobservedRestartTimeout), HasServed: true,
		}
	}
	n.committedContactDuration = n.record.RestartWait.ContactDuration
}

// recordObservation dates an admitted heartbeat while the record still names the previous process. A heartbeat that was
// delayed by a cut link or a paused manager advances the time only by its distance from its predecessor.
func (l *Leader) recordObservation(n *node, heartbeat *wire.Heartbeat) {
	// rateToleranceDivisor allows for a slow or suspended clock of the node.
	const rateToleranceDivisor = 8
	monotonicTime := time.Duration(heartbeat.Clock.GetMonotonicTime())
	switch interval := monotonicTime - n.observedMonotonicTime; {
	case heartbeat.Incarnation != n.record.Incarnation || monotonicTime == 0:
		n.observationTime = l.now
	case n.observedMonotonicTime == 0:
		// The first heartbeat that this Leader gets from a registered process can have any age.
	case interval > 0:
		n.observationTime = min(l.now, n.observationTime+interval+interval/rateToleranceDivisor)
	default:
		return
	}
	n.observedMonotonicTime = monotonicTime
	if sendTime, found := l.estimator.GetEarliestSendTime(heartbeat.Clock); found {
		n.observationTime = max(n.observationTime, min(l.now, sendTime))
	}
}

// isEndObserved reports whether the high-water mark of n covers all but the last seconds of its recorded process, provided
// that this process has ended by now.
func (l *Leader) isEndObserved(n *node) bool {
	return n.hasStopped() || l.now <= n.observationTime+observationTimeout
}

// advanceRestartWait handles an admitted heartbeat while the record still names the previous process.
func (l *Leader) advanceRestartWait(n *node, heartbeat *wire.Heartbeat) {
	r := n.record
	contactDuration := heartbeat.ManagerContactDuration
	if heartbeat.Incarnation != r.Incarnation || r.RestartWait == nil {
		r.RestartWait = l.makeRestartWait(n, heartbeat)
		n.committedContactDuration = 0
	} else if contactDuration == 0 && n.hasHeartbeat {
		// A node of an earlier release reports no duration.
		contactDuration = r.RestartWait.ContactDuration + int64(min(l.now-n.heartbeatTime, liveness.MaxContactGap))
	}
	wait := r.RestartWait
	wait.ContactDuration = min(max(wait.ContactDuration, contactDuration), wait.RequiredDuration)
	l.recordObservation(n, heartbeat)
}

// makeRestartWait returns the wait of a new process. It continues that of the previous one, unless that process may have
// acknowledged entries while the manager did not observe it. A sealedWait can shorten it for one partition.
func (l *Leader) makeRestartWait(n *node, heartbeat *wire.Heartbeat) *wire.RestartWait {
	r := n.record
	remaining := getRemainingDuration(r.RestartWait)
	wait := &wire.RestartWait{Incarnation: heartbeat.Incarnation, HasServed: true}
	if r.StoreId == heartbeat.StoreId {
		wait.EarlierContactDuration = getTotalContactDuration(r.RestartWait)
	}
	switch {
	case r.StoreId != heartbeat.StoreId && heartbeat.ClusterId == 0:
		// A new store has acknowledged nothing.
	case r.StoreId == heartbeat.StoreId && l.isEndObserved(n):
		wait.RequiredDuration = remaining
	default:
		wait.RequiredDuration = int64(unobservedRestartTimeout)
	}
	return wait
}

func getRemainingDuration(wait *wire.RestartWait) int64 {
	return wait.GetRequiredDuration() - wait.GetContactDuration()
}

func getTotalContactDuration(wait *wire.RestartWait) int64 {
	return wait.GetEarlierContactDuration() + wait.GetContactDuration()
}

// takeRestartProgress returns the wait of n if it has advanced since it was last committed, and otherwise nil.
func (n *node) takeRestartProgress() *wire.RestartWait {
	wait := n.record.RestartWait
	if wait.GetContactDuration() <= n.committedContactDuration {
		return nil
	}
	n.committedContactDuration = wait.ContactDuration
	return proto.CloneOf(wait)
}

// getRestartDeadline returns the earliest end of the wait for the replica m of p. It advances only while the Leader
// handles the heartbeats of that node.
func (l *Leader) getRestartDeadline(p *partitionState, m replicaMember) time.Duration {
	n := l.getNode(m.node)
	wait := n.record.RestartWait
	if wait.GetRequiredDuration() == 0 {
		return never
	}
	remaining := time.Duration(p.getRemainingWait(n, m))
	deadline := n.heartbeatTime + remaining
	if remaining == 0 {
		deadline = never
	} else if remaining > liveness.MaxContactGap || !n.hasHeartbeat {
		deadline = max(deadline, l.now+tickInterval)
	}
	// A holder needs time to reach a new leader.
	return max(deadline, l.loadTime+holderTimeout)
}
