package liveness

import (
	"slices"
	"time"
)

const (
	// An answer is late if it arrives between probeTimeout and maxLateDelay after the start of its probe.
	maxLateDelay = 3 * time.Second
	// The cluster is congested while minLateNodeCount nodes in minLateRackCount racks have answered late within
	// congestionWindow. A pause of one machine or one rack does not qualify.
	minLateNodeCount = 8
	minLateRackCount = 3
	congestionWindow = 5 * time.Second
	// congestionExtension is added to every probe timeout during congestion.
	congestionExtension = time.Second
)

// congestionMeter detects delays in the network, which no node's own lag shows. Each wrong verdict starts the failovers
// of a whole node, and their messages add to those delays.
type congestionMeter struct {
	// answers holds the last late answer of each node, oldest first.
	answers []lateAnswer
	endTime time.Duration
}

type lateAnswer struct {
	node *nodeState
	time time.Duration
}

// observeAnswer records a message from node that arrived delay after the start of its probe.
func (m *congestionMeter) observeAnswer(now time.Duration, node *nodeState, delay time.Duration) {
	if delay <= probeTimeout || delay > maxLateDelay {
		return
	}
	m.answers = slices.DeleteFunc(m.answers, func(a lateAnswer) bool { return a.node == node || now-a.time > congestionWindow })
	m.answers = append(m.answers, lateAnswer{node, now})
	racks := make([]*rackState, 0, minLateRackCount)
	for _, answer := range m.answers {
		if len(racks) < minLateRackCount && !slices.Contains(racks, answer.node.rack) {
			racks = append(racks, answer.node.rack)
		}
	}
	if len(m.answers) >= minLateNodeCount && len(racks) == minLateRackCount {
		m.endTime = now + congestionWindow
	}
}

func (m *congestionMeter) getExtension(now time.Duration) time.Duration {
	if now < m.endTime {
		return congestionExtension
	}
	return 0
}
