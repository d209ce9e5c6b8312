// Package backlog measures how long messages wait before they leave for other nodes. That queue is invisible to clients
// and to the node's request queues, and on a saturated link it grows by seconds (journal/saturated-links.md).
package backlog

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// ShedDelay is the backlog from which a primary sheds requests, well before it would report a stall. A link that TCP has
	// not acknowledged for that long is cut and not saturated, so it has no backlog: a failover handles it.
	ShedDelay    = 250 * time.Millisecond
	maxMarkCount = 64
	// minNetworkDelay is the lowest Delay.Network that is reported.
	minNetworkDelay = 10 * time.Millisecond
)

// Delay describes the queues on the way to a peer.
type Delay struct {
	// Backlog is the age of the oldest unsent byte, and Network is transport.OutputState.QueueDelay.
	Backlog, Network time.Duration
	// LiveBacklog is the part of one link's Backlog before the latest acknowledgement. The rest would delay the verdict on a
	// silent peer, but shedding needs it, because a saturated link with a small buffer waits for retransmissions.
	LiveBacklog time.Duration
}

// Delays holds the links that are in use.
type Delays map[id.Node]Delay

// ComputeQuorumDelay returns the delay to the nearest quorum of voters, so one slow voter does not count. Without voters,
// it returns that of the median link.
func (d Delays) ComputeQuorumDelay(voters []*wire.Member) Delay {
	backlogs, networks := make([]time.Duration, 0, 8), make([]time.Duration, 0, 8)
	for _, voter := range voters {
		delay := d[id.Node(voter.NodeId)]
		backlogs, networks = append(backlogs, delay.Backlog), append(networks, delay.Network)
	}
	if len(voters) == 0 {
		return d[medianKey]
	}
	return Delay{Backlog: findMedian(backlogs), Network: findMedian(networks)}
}

// medianKey is no node's ID.
const medianKey id.Node = 0

// addMedian reports whether any link has a delay.
func (d Delays) addMedian() (hasDelay bool) {
	// The node itself counts, as it does among voters.
	backlogs, networks := []time.Duration{0}, []time.Duration{0}
	for _, delay := range d {
		backlogs, networks = append(backlogs, delay.Backlog), append(networks, delay.Network)
		hasDelay = hasDelay || delay != Delay{}
	}
	d[medianKey] = Delay{Backlog: findMedian(backlogs), Network: findMedian(networks)}
	return hasDelay
}

func findMedian(values []time.Duration) time.Duration {
	slices.Sort(values)
	return values[len(values)/2]
}

// linkMeter finds the age of the oldest unsent byte of one connection. Unlike a round-trip time, that does not depend on
// the distance to the peer.
type linkMeter struct {
	// marks holds the samples whose bytes have not all been sent, oldest first.
	marks             []mark
	acknowledgedBytes uint64
	// activeUntil is ShedDelay after the latest acknowledgement.
	activeUntil time.Duration
}

type mark struct {
	time      time.Duration
	endOffset uint64
}

// addSample rounds the backlog down to the interval of the samples. isInUse is false for an idle or cut link.
func (m *linkMeter) addSample(now time.Duration, state transport.OutputState) (delay Delay, isInUse bool) {
	if state.AcknowledgedBytes != m.acknowledgedBytes && m.acknowledgedBytes != 0 {
		m.activeUntil = now + ShedDelay
	}
	m.acknowledgedBytes = state.AcknowledgedBytes
	m.marks = slices.DeleteFunc(m.marks, func(k mark) bool { return k.endOffset <= state.SentBytes || state.UnsentBytes == 0 })
	if state.UnsentBytes != 0 && len(m.marks) < maxMarkCount {
		m.marks = append(m.marks, mark{now, state.SentBytes + state.UnsentBytes})
	}
	if len(m.marks) != 0 {
		delay.Backlog = now - m.marks[0].time
		delay.LiveBacklog = max(m.activeUntil-ShedDelay-m.marks[0].time, 0)
	}
	if state.QueueDelay >= minNetworkDelay {
		delay.Network = state.QueueDelay
	}
	return delay, now < m.activeUntil
}
