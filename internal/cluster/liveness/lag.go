// Package liveness decides which nodes are dead. It is pure.
//
// Each node sends peer heartbeats to watchers in other racks (Watcher). A watcher reports missing peer heartbeats to every manager
// member, and the leader confirms the report with a probe (Detector). The cost per node is constant, and the manager
// receives nothing from this path while all nodes are healthy. A wrong verdict costs a reconfiguration, never data.
package liveness

import "time"

const (
	// toleratedLag is the scheduling delay that the base timeouts already allow for.
	toleratedLag = 25 * time.Millisecond
	// maxLag separates overload, which predicts more delays, from a single pause, which does not.
	maxLag    = time.Second
	lagWindow = 3 * time.Second
	// lagMultiplier converts the worst recent delay of a process into an extension of the timeouts applied to it.
	lagMultiplier = 3
	// maxWatcherExtension bounds what a node's own lag adds to its watcher's timeout. The leader decides on the rest.
	maxWatcherExtension = 350 * time.Millisecond
	// toleratedLinkDelay is the time in queues that the base timeouts allow for. A delayed acknowledgement adds up to 40 ms.
	toleratedLinkDelay = 45 * time.Millisecond
)

// LagMeter holds the maximum delay of the last few seconds. The zero value is ready for use.
type LagMeter struct {
	window            int64
	current, previous time.Duration
}

// Observe records that an event came later than planned.
func (m *LagMeter) Observe(now, delay time.Duration) {
	if delay <= maxLag {
		m.raiseLag(now, delay-toleratedLag)
	}
}

func (m *LagMeter) raiseLag(now, lag time.Duration) {
	m.rotateWindow(now)
	m.current = max(m.current, lag)
}

// GetLag returns the recent delay beyond that of an unloaded machine.
func (m *LagMeter) GetLag(now time.Duration) time.Duration {
	m.rotateWindow(now)
	return max(m.current, m.previous)
}

func (m *LagMeter) rotateWindow(now time.Duration) {
	switch window := int64(now / lagWindow); window - m.window {
	case 0:
	case 1:
		*m = LagMeter{window: window, previous: m.current}
	default:
		*m = LagMeter{window: window}
	}
}

// computeWatcherExtension returns what a node's reported lag adds to its watcher's timeout.
func computeWatcherExtension(lag time.Duration) time.Duration {
	return min(lagMultiplier*lag, maxWatcherExtension)
}

// computeProbeExtension returns what a node's reported lag adds to the leader's timeout.
func computeProbeExtension(lag time.Duration) time.Duration {
	return 2*lagMultiplier*lag - computeWatcherExtension(lag)
}

func encodeLag(lag time.Duration) uint32 { return uint32(lag.Milliseconds()) }

func decodeLag(milliseconds uint32) time.Duration {
	return min(time.Duration(milliseconds)*time.Millisecond, maxLag)
}
