package liveness

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// HeartbeatInterval is the interval of a node's heartbeats to the manager leader.
	HeartbeatInterval = time.Second
	// MaxContactGap is the most that the interval between two messages adds to a duration of contact. The rest of a longer
	// one is a pause or an outage, in which the silence of a third party proves nothing.
	MaxContactGap    = 2500 * time.Millisecond
	heartbeatTimeout = 2 * HeartbeatInterval
	probeTimeout     = 100 * time.Millisecond
	// unconfirmedProbeTimeout applies when no watcher has reported the node.
	unconfirmedProbeTimeout = 500 * time.Millisecond
	// IsolationTimeout without a message from any node means that the member itself is cut off. It is below the
	// earliest verdict of the heartbeat timeout after such a cut.
	IsolationTimeout = HeartbeatInterval + 250*time.Millisecond
	sweepInterval    = 100 * time.Millisecond
	// suspicionLifetime is the age up to which a new leader acts on a suspicion that it received as a follower.
	suspicionLifetime = time.Second
	// oneWayTimeout is the time for which a node may report that it hears no leader before its messages stop counting.
	oneWayTimeout = time.Second

	// Each repeated return of a node that had been silent adds flapPenalty, doubled per flap, to its probe timeout and
	// to the time for which it stays dead. One flap is forgotten per flapLifetime.
	flapPenalty  = 250 * time.Millisecond
	maxFlapCount = 6
	flapLifetime = 20 * time.Second
	// Calls wait for a silent node that has primaries, so its own lag and flaps add only maxPrimaryExtension to its probe. It
	// gets no primaries after a flap, and is then damped in full. If other nodes flap too, more than one in
	// flappingNodeDivisor of all, the cause is probably overload, which a failover does not cure.
	maxPrimaryExtension = 100 * time.Millisecond
	flappingNodeDivisor = 10
)

// Cause is the evidence for a verdict.
type Cause string

// Causes of verdicts.
const (
	CauseMessageReceived   Cause = "message_received"
	CauseConnectionRefused Cause = "connection_refused"
	CauseProbeTimeout      Cause = "probe_timeout"
	CauseRackTimeout       Cause = "rack_probe_timeout"
)

// DetectorOutput receives a Detector's messages and verdicts.
type DetectorOutput interface {
	SendProbe(node id.Node)
	SetAlive(node id.Node, alive bool, cause Cause)
	HasPrimaries(node id.Node) bool
}

// Detector is the failure detector of one manager member. A follower only records suspicions.
type Detector struct {
	output  DetectorOutput
	leading bool
	nodes   []*nodeState // sorted by ID
	probing []*nodeState
	// racksByName is nil on a follower.
	racksByName  map[string]*rackState
	probingRacks []*rackState
	congestion   congestionMeter
	lag          LagMeter
	sweepAt      time.Duration
	// contactTime is the time of the last message from any node.
	contactTime time.Duration
}

// verdict is the leader's state of one node.
type verdict uint8

const (
	// verdictDead becomes verdictAlive with the first message from deadUntil on.
	verdictDead verdict = iota
	// verdictSilent is dead because of a probe timeout, and has sent nothing since. Its next message counts as a flap.
	verdictSilent
	verdictAlive
)

type nodeState struct {
	id           id.Node
	verdict      verdict
	contactTime  time.Duration
	suspectUntil time.Duration
	reported     reportedDelays
	probe        *probe
	// oneWayTime is oneWayTimeout after the first of the node's consecutive reports that it hears no leader, or 0.
	oneWayTime time.Duration
	// rack is nil until SetRacks names the node.
	rack *rackState

	// probeTime is the start of the node's latest probe. isSuspected is true if a watcher reported the node during it.
	probeTime   time.Duration
	isSuspected bool
	flapCount   int
	flapTime    time.Duration
	deadUntil   time.Duration
}

// reportedDelays is the content of a wire.Suspicion.
type reportedDelays struct{ lag, linkDelay, watcherLag time.Duration }

func decodeDelays(suspicion *wire.Suspicion) reportedDelays {
	return reportedDelays{decodeLag(suspicion.LagMs), decodeLag(suspicion.LinkDelayMs), decodeLag(suspicion.WatcherLagMs)}
}

// computeExtension returns what the delays add to the timeout of a probe.
func (r reportedDelays) computeExtension() time.Duration {
	return computeProbeExtension(r.lag) + lagMultiplier*r.linkDelay
}

type probe struct {
	// isUrgent selects maxPrimaryExtension.
	isUrgent       bool
	start, timeout time.Duration
	repeated       bool
	// redialed is true if the probe was sent after a disconnect, and therefore needs a new connection.
	redialed bool
	pauses   PauseLimiter
}

// NewDetector returns the Detector of a follower.
func NewDetector(output DetectorOutput) *Detector {
	return &Detector{output: output, contactTime: -IsolationTimeout}
}

// StartLeading makes the Detector give verdicts, starting from the committed ones that nodes yields.
func (d *Detector) StartLeading(now time.Duration, nodes func(yield func(node id.Node, alive bool) bool)) {
	suspects := d.nodes
	*d = Detector{output: d.output, leading: true, sweepAt: now + sweepInterval, contactTime: now, racksByName: map[string]*rackState{}}
	for node, alive := range nodes {
		state := d.ensureNode(node)
		if alive {
			state.verdict = verdictAlive
		}
		state.contactTime = now
	}
	for _, suspect := range suspects {
		if state := d.getNode(suspect.id); state != nil && now < suspect.suspectUntil {
			d.probeSuspect(now, state, suspect.reported)
		}
	}
}

// StopLeading discards all verdicts.
func (d *Detector) StopLeading() { *d = Detector{output: d.output, contactTime: d.contactTime} }

// CountNodes returns the number of nodes that the member has heard from or of.
func (d *Detector) CountNodes() int { return len(d.nodes) }

// IsAlive returns the leader's verdict on node.
func (d *Detector) IsAlive(node id.Node) bool {
	state := d.getNode(node)
	return state != nil && state.verdict == verdictAlive
}

// IsIsolated reports whether the member has received nothing from any node recently.
func (d *Detector) IsIsolated(now time.Duration) bool { return now-d.contactTime >= IsolationTimeout }

// SetReceiving precedes HandleContact for a message that shows whether node receives the leader's messages. A node that
// only sends executes no command, so it must not count as alive.
func (d *Detector) SetReceiving(now time.Duration, node id.Node, isReceiving bool) {
	if state := d.ensureNode(node); isReceiving {
		state.oneWayTime = 0
	} else if d.leading && state.oneWayTime == 0 {
		state.oneWayTime = now + oneWayTimeout
	}
}

// HandleContact records a message from node.
func (d *Detector) HandleContact(now time.Duration, node id.Node) {
	if d.leading && d.IsIsolated(now) {
		for _, state := range d.nodes {
			state.contactTime = now
		}
	}
	d.contactTime = now
	state := d.ensureNode(node)
	if state.oneWayTime != 0 && now >= state.oneWayTime {
		return
	}
	if state.verdict == verdictSilent || state.probe != nil {
		d.congestion.observeAnswer(now, state, now-state.probeTime, state.isSuspected)
	}
	if state.rack != nil {
		state.rack.isProbing = false
	}
	state.contactTime = now
	state.suspectUntil = 0
	state.probe = nil
	if !d.leading || state.verdict == verdictAlive {
		return
	}
	if state.verdict == verdictSilent {
		state.verdict = verdictDead
		state.flapCount = min(state.countFlaps(now)+1, maxFlapCount)
		state.flapTime = now
		state.deadUntil = now + state.getPenalty(now)
	}
	if now >= state.deadUntil {
		state.verdict = verdictAlive
		d.output.SetAlive(node, true, CauseMessageReceived)
	}
}

// HandleSuspicion probes the node that a watcher reports.
func (d *Detector) HandleSuspicion(now time.Duration, suspicion *wire.Suspicion) {
	node := id.Node(suspicion.NodeId)
	if !d.leading {
		state := d.ensureNode(node)
		state.suspectUntil = now + suspicionLifetime
		state.reported = decodeDelays(suspicion)
	} else if state := d.getNode(node); state != nil {
		d.probeSuspect(now, state, decodeDelays(suspicion))
		d.maybeProbeRack(now, state.rack)
	}
}

func (d *Detector) probeSuspect(now time.Duration, state *nodeState, reported reportedDelays) {
	if state.probe != nil && state.isSuspected {
		// The other watcher's link may be the congested one.
		reported.linkDelay = max(reported.linkDelay, state.reported.linkDelay)
	}
	state.reported = reported
	d.startProbe(now, state, probeTimeout)
	if state.probe != nil {
		state.isSuspected = true
	}
}

// HandleDisconnect handles a broken connection or a failed dial. The first starts a probe; the probe's own failure to
// connect is the verdict.
func (d *Detector) HandleDisconnect(now time.Duration, node id.Node) {
	state := d.getNode(node)
	switch {
	case state == nil:
	case !d.leading:
		state.suspectUntil = now + suspicionLifetime
	case state.verdict != verdictAlive || d.IsIsolated(now):
	case state.probe != nil && state.probe.redialed:
		d.declareDead(state, CauseConnectionRefused)
	default:
		if state.probe == nil {
			d.startProbe(now, state, unconfirmedProbeTimeout)
		} else {
			d.output.SendProbe(node)
		}
		state.probe.redialed = true
	}
}

// GetDeadline returns the time of the next Tick.
func (d *Detector) GetDeadline(now time.Duration) time.Duration {
	if !d.leading {
		return math.MaxInt64
	}
	deadline := d.sweepAt
	for _, state := range d.probing {
		if state.probe != nil {
			deadline = min(deadline, d.getProbeDeadline(now, state))
		}
	}
	for _, rack := range d.probingRacks {
		if rack.isProbing {
			deadline = min(deadline, d.getRackDeadline(now, rack))
		}
	}
	return deadline
}

// Tick expires probes and heartbeats.
func (d *Detector) Tick(now time.Duration) {
	delay := now - d.GetDeadline(now)
	if delay < 0 {
		return
	}
	d.lag.Observe(now, delay)
	if now >= d.sweepAt {
		d.sweepAt = now + sweepInterval
		d.sweepHeartbeats(now, delay)
	}
	d.expireRackProbes(now, delay)
	for _, state := range d.probing {
		switch {
		case state.probe == nil:
		case d.IsIsolated(now):
			state.probe = nil
		case state.probe.pauses.TryPostpone(now, delay):
			state.probe.start = now
		case now < d.getProbeDeadline(now, state):
		case !state.probe.repeated:
			state.probe.repeated = true
			d.output.SendProbe(state.id)
		default:
			d.declareDead(state, CauseProbeTimeout)
		}
	}
	d.probing = slices.DeleteFunc(d.probing, func(state *nodeState) bool { return state.probe == nil })
}

func (d *Detector) sweepHeartbeats(now, delay time.Duration) {
	for _, state := range d.nodes {
		if delay > PauseThreshold {
			state.contactTime = min(state.contactTime+delay, now)
		}
		if now-state.contactTime >= heartbeatTimeout && !d.IsIsolated(now) {
			d.startProbe(now, state, unconfirmedProbeTimeout)
		}
	}
}

func (d *Detector) startProbe(now time.Duration, state *nodeState, timeout time.Duration) {
	if state.verdict != verdictAlive {
		return
	}
	if state.probe != nil {
		state.probe.timeout = min(state.probe.timeout, now-state.probe.start+timeout)
		return
	}
	state.probe = &probe{start: now, timeout: timeout, isUrgent: d.output.HasPrimaries(state.id) && !d.isFlappingWidespread(now)}
	state.probeTime = now
	state.isSuspected = false
	if !slices.Contains(d.probing, state) {
		d.probing = append(d.probing, state)
	}
	d.output.SendProbe(state.id)
}

// getProbeDeadline returns the time of the probe's repetition, which is half of its timeout, or of its expiry.
func (d *Detector) getProbeDeadline(now time.Duration, state *nodeState) time.Duration {
	lag := d.lag.GetLag(now)
	extension := state.reported.computeExtension() + state.getPenalty(now)
	if state.probe.isUrgent {
		// The lag of other processes shows an overload that is not the node's own.
		allowed := reportedDelays{lag: max(lag, state.reported.watcherLag), linkDelay: state.reported.linkDelay}
		extension = min(extension, maxPrimaryExtension+2*allowed.computeExtension())
	}
	timeout := state.probe.timeout + extension + lag + d.congestion.getExtension(now, state.probeTime)
	switch {
	case !state.probe.repeated:
		return state.probe.start + timeout/2
	case state.isRackProbing():
		return max(state.probe.start+timeout, d.getRackDeadline(now, state.rack))
	default:
		return state.probe.start + timeout
	}
}

func (d *Detector) isFlappingWidespread(now time.Duration) bool {
	flappingCount := 0
	for _, state := range d.nodes {
		if state.countFlaps(now) > 0 {
			flappingCount++
		}
	}
	return flappingCount > max(1, len(d.nodes)/flappingNodeDivisor)
}

func (d *Detector) declareDead(state *nodeState, cause Cause) {
	state.verdict = verdictSilent
	if cause == CauseConnectionRefused {
		state.verdict = verdictDead
	}
	state.probe = nil
	d.output.SetAlive(state.id, false, cause)
}

func (s *nodeState) countFlaps(now time.Duration) int {
	return max(0, s.flapCount-int((now-s.flapTime)/flapLifetime))
}

// getPenalty returns 0 after a single flap: one pause says nothing about the next.
func (s *nodeState) getPenalty(now time.Duration) time.Duration {
	if count := s.countFlaps(now); count >= 2 {
		return flapPenalty << (count - 2)
	}
	return 0
}

func (d *Detector) findNode(node id.Node) (int, bool) {
	return slices.BinarySearchFunc(d.nodes, node, func(s *nodeState, node id.Node) int { return cmp.Compare(s.id, node) })
}

func (d *Detector) getNode(node id.Node) *nodeState {
	if index, found := d.findNode(node); found {
		return d.nodes[index]
	}
	return nil
}

func (d *Detector) ensureNode(node id.Node) *nodeState {
	index, found := d.findNode(node)
	if !found {
		d.nodes = slices.Insert(d.nodes, index, &nodeState{id: node})
	}
	return d.nodes[index]
}
