package manager

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// If the manager saw a process die, the store's high-water mark is about a second old, and a rollback that it does not
// show has lost at most that second. After any other restart the mark can be arbitrarily stale, so no failover rests on the
// node's replicas in doubt until its wire.RestartWait has ended.

const (
	// unobservedRestartTimeout is the duration of a wire.RestartWait.
	unobservedRestartTimeout = 20 * time.Second
	// observationTimeout bounds the time from a process's last heartbeat to the verdict or to the next process, for a death
	// that counts as observed. It allows for the failure detector's longest flap penalty.
	observationTimeout = 6 * time.Second
)

// InheritObservations tells a new Leader that its predecessor handled the nodes' heartbeats until just now. The nodes that
// are not down then count as heard at the start of the term, and the others at their verdictTimes.
func (l *Leader) InheritObservations(verdictTimes map[id.Node]time.Duration) {
	l.inheritsObservations = true
	l.verdictTimes = verdictTimes
}

// loadRestartWait follows the copy of n's record.
func (l *Leader) loadRestartWait(n *node) {
	if l.inheritsObservations && !n.record.Down {
		n.observationTime = l.now
	}
	if wait := n.record.RestartWait; wait == nil || wait.Incarnation != n.record.Incarnation {
		// An earlier release has registered the process.
		n.record.RestartWait = &wire.RestartWait{
			Incarnation: n.record.Incarnation, RequiredDuration: int64(unobservedRestartTimeout), HasServed: true,
		}
	}
	n.committedContactDuration = n.record.RestartWait.ContactDuration
}

// recordObservedDeath follows a verdict about n.
func (l *Leader) recordObservedDeath(n *node) {
	n.record.ObservedDeathIncarnation = 0
	if n.record.Down && l.now <= n.observationTime+observationTimeout {
		n.record.ObservedDeathIncarnation = n.record.Incarnation
	}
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
	n.observationTime = l.now
}

// makeRestartWait returns the wait of a new process. It continues that of the previous one, unless that process may have
// acknowledged entries while the manager did not observe it.
func (l *Leader) makeRestartWait(n *node, heartbeat *wire.Heartbeat) *wire.RestartWait {
	r := n.record
	previous := r.RestartWait
	remaining := previous.GetRequiredDuration() - previous.GetContactDuration()
	isObserved := r.Down && r.ObservedDeathIncarnation == r.Incarnation || l.now <= n.observationTime+observationTimeout
	wait := &wire.RestartWait{Incarnation: heartbeat.Incarnation}
	switch {
	case r.StoreId != heartbeat.StoreId && heartbeat.ClusterId == 0:
		// A new store has acknowledged nothing.
	case r.StoreId == heartbeat.StoreId && (isObserved || n.hasStopped() || remaining > 0 && !previous.HasServed):
		wait.RequiredDuration = remaining
	default:
		wait.RequiredDuration = int64(unobservedRestartTimeout)
	}
	return wait
}

// takeRestartProgress returns the wait of n if it has advanced since it was last committed, and otherwise nil.
func (n *node) takeRestartProgress() *wire.RestartWait {
	wait := n.record.RestartWait
	if wait.GetContactDuration() <= n.committedContactDuration {
		return nil
	}
	for _, p := range n.partitions {
		wait.HasServed = wait.HasServed || n.condition.isReachable && !p.health.isUnavailable()
	}
	n.committedContactDuration = wait.ContactDuration
	return proto.CloneOf(wait)
}

// getRestartDeadline returns the earliest end of n's wait. The wait advances only while the Leader handles n's heartbeats.
func (l *Leader) getRestartDeadline(n *node) time.Duration {
	wait := n.record.RestartWait
	if wait.GetRequiredDuration() == 0 {
		return never
	}
	remaining := time.Duration(wait.RequiredDuration - wait.ContactDuration)
	deadline := n.heartbeatTime + remaining
	if remaining == 0 {
		deadline = never
	} else if remaining > liveness.MaxContactGap || !n.hasHeartbeat {
		deadline = max(deadline, l.now+tickInterval)
	}
	// A holder needs time to reach a new leader.
	return max(deadline, l.loadTime+holderTimeout)
}
