package liveness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// linkCheckInterval ends between two peer heartbeats, so that a check needs no wake-up of its own.
	linkCheckInterval = time.Second - PeerHeartbeatInterval/2
	// A peer is probed in each check from linkProbeSilence on. The quorum probes of idle primaries are more frequent.
	linkProbeSilence = 5 * time.Second
	// LinkTimeout is the silence from which a peer is reported.
	LinkTimeout = 8 * time.Second
	// dialInterval applies while the dials to a node succeed. minDialFailureCount failures in a row are reported.
	dialInterval        = 5 * time.Second
	minDialFailureCount = 3
)

// LinkOutput receives a LinkMonitor's messages, and describes its peers.
type LinkOutput interface {
	GetLinkState(node id.Node) LinkState
	// GetRoute returns nil for a node that is not registered.
	GetRoute(node id.Node) *wire.NodeRoute
	SendProbe(node id.Node)
	// StartDial opens and closes a connection to address, and then calls HandleDialResult.
	StartDial(node id.Node, address string)
}

// LinkMonitor finds the faults of other nodes that the manager's own connections do not show: a peer that this node
// cannot exchange messages with, and a watched node that accepts no connection (journal/working-voters.md).
type LinkMonitor struct {
	output  LinkOutput
	watcher *Watcher
	// silences has for each peer the time for which it was alive and sent nothing, without the pauses of this process.
	silences  map[id.Node]time.Duration
	dials     map[id.Node]*dialState
	checkTime time.Duration
}

type dialState struct {
	nextTime  time.Duration
	isRunning bool
	// failureCount counts the consecutive failures, the first of them at failureTime.
	failureCount int
	failureTime  time.Duration
}

// NewLinkMonitor returns a LinkMonitor that dials the subjects of watcher.
func NewLinkMonitor(now time.Duration, watcher *Watcher, output LinkOutput) *LinkMonitor {
	return &LinkMonitor{
		output: output, watcher: watcher, silences: map[id.Node]time.Duration{}, dials: map[id.Node]*dialState{}, checkTime: now,
	}
}

// SetPeers takes the nodes with which this one shares a partition. A reported peer stays until it answers, so that the
// replacement of its replicas does not make it a target of copies again.
func (m *LinkMonitor) SetPeers(peers map[id.Node]bool) {
	maps.DeleteFunc(m.silences, func(node id.Node, silence time.Duration) bool { return !peers[node] && silence < LinkTimeout })
	for node := range peers {
		m.silences[node] += 0
	}
}

// Tick runs a check if one is due. Without hasLeader the routes may be outdated, so no silence grows.
func (m *LinkMonitor) Tick(now time.Duration, hasLeader bool) {
	elapsed := now - m.checkTime
	if elapsed < linkCheckInterval {
		return
	}
	m.checkTime = now
	for _, node := range slices.Sorted(maps.Keys(m.silences)) {
		switch route := m.output.GetRoute(node); {
		case route == nil:
			delete(m.silences, node)
		case m.output.GetLinkState(node).Silence <= elapsed:
			m.silences[node] = 0
		case route.Alive && hasLeader:
			// A restart of the peer keeps its silence, so a rolling restart never takes its links for repaired.
			if m.silences[node] += min(elapsed, MaxContactGap); m.silences[node] >= linkProbeSilence {
				m.output.SendProbe(node)
			}
		}
	}
	m.dialSubjects(now)
}

func (m *LinkMonitor) dialSubjects(now time.Duration) {
	maps.DeleteFunc(m.dials, func(node id.Node, _ *dialState) bool { return m.watcher.findSubject(node) < 0 })
	for index := range m.watcher.subjects {
		node := m.watcher.subjects[index].node
		if m.dials[node] == nil {
			m.dials[node] = &dialState{}
		}
		dial, route := m.dials[node], m.output.GetRoute(node)
		if !dial.isRunning && now >= dial.nextTime && route.GetAlive() && m.watcher.IsReceivingFrom(node) {
			dial.isRunning = true
			m.output.StartDial(node, route.Address)
		}
	}
}

// HandleDialResult follows StartDial. A failure counts only while the node's peer heartbeats show that it runs.
func (m *LinkMonitor) HandleDialResult(now time.Duration, node id.Node, hasFailed bool) {
	dial := m.dials[node]
	switch {
	case dial == nil:
	case !hasFailed:
		*dial = dialState{nextTime: now + dialInterval}
	case m.watcher.IsReceivingFrom(node):
		*dial = dialState{failureCount: dial.failureCount + 1, failureTime: cmp.Or(dial.failureTime, now)}
	default:
		dial.isRunning = false
	}
}

// ListFaults returns the value of wire.Heartbeat.LinkFaults.
func (m *LinkMonitor) ListFaults(now time.Duration) []*wire.LinkFault {
	var nodes []id.Node
	for node, silence := range m.silences {
		if silence >= LinkTimeout {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	var faults []*wire.LinkFault
	for _, node := range nodes {
		faults = append(faults, &wire.LinkFault{NodeId: uint64(node), Duration: int64(m.silences[node])})
	}
	for index := range m.watcher.subjects {
		node := m.watcher.subjects[index].node
		if dial := m.dials[node]; dial != nil && dial.failureCount >= minDialFailureCount {
			faults = append(faults, &wire.LinkFault{NodeId: uint64(node), Duration: int64(now - dial.failureTime), IsDialFailure: true})
		}
	}
	return faults
}
