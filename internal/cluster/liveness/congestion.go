package liveness

import (
	"slices"
	"time"
)

const (
	// A node that answers a probe after more than maxLateDelay had failed, and was not late.
	maxLateDelay = 3 * time.Second
	// The cluster is congested while minLateNodeCount nodes in minLateRackCount racks have been late within
	// congestionWindow. A pause of one machine or one rack does not qualify.
	minLateNodeCount = 8
	minLateRackCount = 3
	congestionWindow = 5 * time.Second
	// maxLateAnswerCount bounds the answers from which the extension is computed.
	maxLateAnswerCount = 32
	// The extension is delayMultiplier times the upper quartile of the delays, up to maxCongestionExtension.
	delayMultiplier        = 2
	maxCongestionExtension = time.Second
	// The failovers of a rack load every node at once, so a probe that starts within burstDuration of its verdict is
	// extended by at least burstExtension.
	burstDuration  = 1500 * time.Millisecond
	burstExtension = 400 * time.Millisecond
)

// congestionMeter detects delays that no node's own lag has announced: those in the network, and the first of a burst.
// Each wrong verdict starts the failovers of a whole node, and their messages add to those delays.
type congestionMeter struct {
	// answers holds the last late answer of each node, oldest first.
	answers   []lateAnswer
	extension time.Duration
	endTime   time.Duration
	// burstEnd is burstDuration after the last verdict on a rack.
	burstEnd time.Duration
}

type lateAnswer struct {
	node        *nodeState
	time, delay time.Duration
}

// observeAnswer records a message from node that arrived delay after the start of its probe. A suspect is late even if
// it answers at once, because its peer heartbeat was.
func (m *congestionMeter) observeAnswer(now time.Duration, node *nodeState, delay time.Duration, wasSuspected bool) {
	if delay <= probeTimeout && !wasSuspected || delay > maxLateDelay {
		return
	}
	if wasSuspected {
		delay += peerHeartbeatTimeout - PeerHeartbeatInterval
	}
	m.answers = slices.DeleteFunc(m.answers, func(a lateAnswer) bool { return a.node == node || now-a.time > congestionWindow })
	m.answers = append(m.answers[max(0, len(m.answers)+1-maxLateAnswerCount):], lateAnswer{node, now, delay})
	racks := make([]*rackState, 0, minLateRackCount)
	delays := make([]time.Duration, len(m.answers))
	for index, answer := range m.answers {
		delays[index] = answer.delay
		if len(racks) < minLateRackCount && !slices.Contains(racks, answer.node.rack) {
			racks = append(racks, answer.node.rack)
		}
	}
	if len(m.answers) >= minLateNodeCount && len(racks) == minLateRackCount {
		slices.Sort(delays)
		m.extension = min(delayMultiplier*delays[len(delays)*3/4], maxCongestionExtension)
		m.endTime = now + congestionWindow
	}
}

// getExtension returns the time that is added to the timeout of a probe that began at probeTime.
func (m *congestionMeter) getExtension(now, probeTime time.Duration) (extension time.Duration) {
	if now < m.endTime {
		extension = m.extension
	}
	if m.burstEnd-burstDuration < probeTime && probeTime < m.burstEnd {
		extension = max(extension, burstExtension)
	}
	return extension
}
