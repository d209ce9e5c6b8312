package backlog

import "time"

const (
	// A link is congested from minCongestedDelay in the network, a backlog above ShedDelay, or losses. A cut link shows none.
	minCongestedDelay = 50 * time.Millisecond
	// episodeGap without congestion ends an episode. It spans a retransmission timeout.
	episodeGap = time.Second
	// maxTransientDuration exceeds the time in which clients drain the queues. A link that stays congested is faulty.
	maxTransientDuration = 6 * time.Second
)

// episode is a period in which a node's median link is congested.
type episode struct{ startTime, endTime time.Duration }

// addSample reports whether an episode has begun less than maxTransientDuration ago, and continues.
func (e *episode) addSample(now time.Duration, median Delay) (isTransient bool) {
	if median.Network >= minCongestedDelay || median.Backlog > ShedDelay || median.LossPercent != 0 {
		if now >= e.endTime {
			e.startTime = now
		}
		e.endTime = now + episodeGap
	}
	return now < min(e.endTime, e.startTime+maxTransientDuration)
}
