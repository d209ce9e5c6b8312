// Package backlog measures the congestion of the links to other nodes. Their queues are invisible to clients and to the
// node's request queues, and on a saturated link they grow by seconds (journal/overload-signals.md).
package backlog

import (
	"cmp"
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
	// minCongestedBacklog is more than a pause leaves in Delay.MeanBacklog, if a sample falls into the burst after it.
	minCongestedBacklog = 10 * time.Millisecond
	// congestionMemory spans several retransmission timeouts.
	congestionMemory = 2 * time.Second
	// meanSampleCount is the inverse weight of one sample in a moving average.
	meanSampleCount = 10
	// A faulty link loses some of its segments at any load, and a full queue many. So TCP's recovery indicates congestion only
	// above minCongestedLossRatio, which is averaged over about meanSegmentCount segments. New losses count as congestion until
	// that is disproved, because an overload must be cut at once: their average starts with initialSegmentCount lossy segments.
	minCongestedLossRatio, meanSegmentCount, initialSegmentCount = 0.05, 512, 64
)

// Delay describes the queues on the way to a peer.
type Delay struct {
	// Backlog is the age of the oldest unsent byte.
	Backlog time.Duration
	// LiveBacklog is the part of Backlog before the latest acknowledgement. A peer or a path that pauses has none. Shedding
	// needs the rest too, because a saturated link with a small buffer waits for retransmissions.
	LiveBacklog time.Duration
	// MeanBacklog is its moving average.
	MeanBacklog time.Duration
	// LossPercent is the part of the recent samples in which TCP reacted to a full queue, or 0 after a single one.
	LossPercent int
	// WasCongested is true for congestionMemory after minCongestedBacklog or repeated losses of any kind. A cut link has neither.
	WasCongested bool
}

// Delays holds the links that are in use or were congested.
type Delays map[id.Node]Delay

// ComputeQuorumDelay returns the delay to the nearest quorum of voters, so one slow voter does not count. Without voters,
// it returns that of the median link.
func (d Delays) ComputeQuorumDelay(voters []*wire.Member) Delay {
	if len(voters) == 0 {
		return d[medianKey]
	}
	delays := make([]Delay, 0, 8)
	for _, voter := range voters {
		delays = append(delays, d[id.Node(voter.NodeId)])
	}
	return findMedians(delays)
}

// ExplainsStall reports whether the links to a whole quorum of voters deliver, but are congested. A stall of their primary is
// then no reason to replace it: the reconfiguration would wait in the same queues, and add to them.
func (d Delays) ExplainsStall(voters []*wire.Member) bool {
	return len(voters) > 0 && d.ComputeQuorumDelay(voters).WasCongested
}

// medianKey is no node's ID.
const medianKey id.Node = 0

// addMedian reports whether any link has a delay.
func (d Delays) addMedian() (hasDelay bool) {
	delays := []Delay{{}} // The node itself counts, as it does among voters.
	for _, delay := range d {
		delays = append(delays, delay)
		hasDelay = hasDelay || delay != Delay{}
	}
	d[medianKey] = findMedians(delays)
	return hasDelay
}

// findMedians returns the median of each field, and reorders delays.
func findMedians(delays []Delay) Delay {
	congestedCount := 0
	for _, delay := range delays {
		if delay.WasCongested {
			congestedCount++
		}
	}
	return Delay{
		Backlog:      findMedian(delays, func(d Delay) time.Duration { return d.Backlog }),
		MeanBacklog:  findMedian(delays, func(d Delay) time.Duration { return d.MeanBacklog }),
		LiveBacklog:  findMedian(delays, func(d Delay) time.Duration { return d.LiveBacklog }),
		WasCongested: 2*congestedCount >= len(delays),
		LossPercent:  findMedian(delays, func(d Delay) int { return d.LossPercent }),
	}
}

func findMedian[Value cmp.Ordered](delays []Delay, getField func(Delay) Value) Value {
	slices.SortFunc(delays, func(a, b Delay) int { return cmp.Compare(getField(a), getField(b)) })
	return getField(delays[len(delays)/2])
}

// linkMeter finds the age of the oldest unsent byte of one connection. Unlike a round-trip time, that does not depend on
// the distance to the peer.
type linkMeter struct {
	// marks holds the samples whose bytes have not all been sent, oldest first.
	marks             []mark
	acknowledgedBytes uint64
	// activeUntil is ShedDelay after the latest acknowledgement.
	activeUntil                 time.Duration
	losses, queueLosses         sampleShare
	meanBacklog, congestedUntil time.Duration
	// lossRatio is the moving average of the lost segments, up to the counters segmentCount and lostCount. It has lossWeight segments.
	lossRatio, lossWeight   float64
	segmentCount, lostCount uint32
}

// sampleShare is the moving average of a condition, in percent.
type sampleShare float64

// addSample returns the share, or 0 if a single sample explains it.
func (s *sampleShare) addSample(isTrue bool) int {
	*s -= *s / meanSampleCount
	if isTrue {
		*s += 100 / meanSampleCount
	}
	if percent := int(*s); percent > 100/meanSampleCount {
		return percent
	}
	return 0
}

type mark struct {
	time      time.Duration
	endOffset uint64
}

func (m *linkMeter) updateLossRatio(now time.Duration, state transport.OutputState) {
	// The counters wrap around. LostCount falls if a retransmission was needless.
	sentCount, lostCount := float64(state.SegmentCount-m.segmentCount), float64(int32(state.LostCount-m.lostCount))
	m.segmentCount, m.lostCount = state.SegmentCount, state.LostCount
	if now >= m.congestedUntil {
		m.lossRatio, m.lossWeight = 2*minCongestedLossRatio, initialSegmentCount
	} else if sentCount != 0 {
		m.lossWeight = min(m.lossWeight+sentCount, meanSegmentCount)
		m.lossRatio = max(m.lossRatio+(lostCount-m.lossRatio*sentCount)/max(sentCount, m.lossWeight), 0)
	}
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
	m.updateLossRatio(now, state)
	delay.LossPercent = m.queueLosses.addSample(state.IsWindowReduced || state.IsRecovering && m.lossRatio > minCongestedLossRatio)
	hasLosses := m.losses.addSample(state.IsWindowReduced || state.IsRecovering) != 0
	m.meanBacklog += (delay.LiveBacklog - m.meanBacklog) / meanSampleCount
	delay.MeanBacklog = m.meanBacklog.Truncate(time.Millisecond)
	if (delay.MeanBacklog >= minCongestedBacklog || hasLosses) && now < m.activeUntil {
		m.congestedUntil = now + congestionMemory
	}
	delay.WasCongested = now < m.congestedUntil
	return delay, now < m.activeUntil
}
