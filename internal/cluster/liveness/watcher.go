package liveness

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// PeerHeartbeatInterval is also the only periodic wake-up of an idle node.
	PeerHeartbeatInterval = 100 * time.Millisecond
	peerHeartbeatTimeout  = 250 * time.Millisecond
	// watcherCount watchers in distinct zones or racks survive the loss of the node's own and of one other.
	watcherCount = 2
	// A suspicion is repeated, because it can be lost, until the manager's heartbeat timeout takes over.
	suspicionInterval = 250 * time.Millisecond
	maxSuspicionCount = 12
)

// Candidate is a registered node.
type Candidate struct {
	ID         id.Node
	Zone, Rack string
	IsDead     bool
}

// getRack identifies the rack among all zones.
func (c Candidate) getRack() [2]string { return [2]string{c.Zone, c.Rack} }

func mayShareZone(a, b Candidate) bool { return a.Zone == b.Zone || a.Zone == "" || b.Zone == "" }

// UnknownSilence is the LinkState.Silence of a node without a connection.
const UnknownSilence time.Duration = math.MaxInt64 / 2

// LinkState describes the connections to another node.
type LinkState struct {
	// Silence is the time since the last bytes from the node arrived, on any connection.
	Silence time.Duration
	// Delay is the time that messages to the node and their acknowledgements have recently spent in queues.
	Delay time.Duration
}

// WatcherOutput receives a Watcher's messages, and describes its links.
type WatcherOutput interface {
	GetLinkState(node id.Node) LinkState
	SendPeerHeartbeat(to id.Node, peerHeartbeat *wire.PeerHeartbeat)
	// SendSuspicion sends suspicion to every manager member.
	SendSuspicion(suspicion *wire.Suspicion)
}

// Watcher sends a node's peer heartbeats, and watches every node from which it receives peer heartbeats. The sender alone chooses its
// watchers, so nodes need not agree on the node list.
type Watcher struct {
	self            Candidate
	output          WatcherOutput
	watchers        []id.Node
	subjects        []subject
	lag             LagMeter
	peerHeartbeatAt time.Duration
}

type subject struct {
	node id.Node
	lag  time.Duration
	// linkDelay holds what both ends have measured.
	linkDelay LagMeter
	// contactTime is the arrival of the latest peer heartbeat, or of bytes while the next one was overdue.
	contactTime    time.Duration
	deadline       time.Duration
	suspicionCount int
	pauses         PauseLimiter
}

// NewWatcher returns a Watcher for the node self.
func NewWatcher(now time.Duration, self Candidate, output WatcherOutput) *Watcher {
	return &Watcher{self: self, output: output, peerHeartbeatAt: now + PeerHeartbeatInterval}
}

// SetCandidates chooses the node's watchers. It reorders candidates.
func (w *Watcher) SetCandidates(now time.Duration, candidates []Candidate) {
	previous := w.watchers
	w.watchers = chooseWatchers(w.self, candidates)
	for _, node := range previous {
		if !slices.Contains(w.watchers, node) {
			w.output.SendPeerHeartbeat(node, &wire.PeerHeartbeat{Last: true})
		}
	}
	for _, node := range w.watchers {
		if !slices.Contains(previous, node) {
			w.output.SendPeerHeartbeat(node, w.newPeerHeartbeat(now, node))
		}
	}
}

// orderRing returns the candidates in the order of a ring that starts after self. The ring spaces the nodes of each rack
// evenly, so that with racks of equal size nearly every node watches watcherCount others: each subject costs an idle watcher
// ten wake-ups a second.
func orderRing(self Candidate, candidates []Candidate) []Candidate {
	type entry struct {
		Candidate
		fraction float64
	}
	slices.SortFunc(candidates, func(a, b Candidate) int { return cmp.Compare(a.ID, b.ID) })
	sizes := map[[2]string]int{}
	ranks := map[[2]string]int{}
	for _, candidate := range candidates {
		sizes[candidate.getRack()]++
	}
	entries := make([]entry, len(candidates))
	for index, candidate := range candidates {
		entries[index] = entry{candidate, (float64(ranks[candidate.getRack()]) + 0.5) / float64(sizes[candidate.getRack()])}
		ranks[candidate.getRack()]++
	}
	slices.SortFunc(entries, func(a, b entry) int {
		if a.fraction != b.fraction {
			return cmp.Compare(a.fraction, b.fraction)
		}
		// The order of the racks differs for each rank, so that a split leaves most nodes of each rack a watcher.
		return cmp.Compare(bits.Reverse64(uint64(a.ID)), bits.Reverse64(uint64(b.ID)))
	})
	start := slices.IndexFunc(entries, func(e entry) bool { return e.ID == self.ID }) + 1
	for index := range candidates {
		candidates[index] = entries[(start+index)%len(entries)].Candidate
	}
	return candidates
}

// chooseWatchers returns the live successors of self on the ring, from distinct other zones, or else racks, where
// possible. Dead nodes keep their positions, so a failure changes only the watchers of their subjects.
func chooseWatchers(self Candidate, candidates []Candidate) []id.Node {
	candidates = orderRing(self, candidates)
	var watchers []id.Node
	chosen := []Candidate{self}
	for _, conflicts := range []func(a, b Candidate) bool{
		mayShareZone,
		func(a, b Candidate) bool { return a.Rack == b.Rack && mayShareZone(a, b) },
		func(Candidate, Candidate) bool { return false },
	} {
		for _, candidate := range candidates {
			if len(watchers) == watcherCount {
				return watchers
			}
			if !candidate.IsDead &&
				!slices.ContainsFunc(chosen, func(c Candidate) bool { return c.ID == candidate.ID || conflicts(c, candidate) }) {
				watchers = append(watchers, candidate.ID)
				chosen = append(chosen, candidate)
			}
		}
	}
	return watchers
}

// HandlePeerHeartbeat starts, continues or ends watching the sender.
func (w *Watcher) HandlePeerHeartbeat(now time.Duration, from id.Node, peerHeartbeat *wire.PeerHeartbeat) {
	index := w.findSubject(from)
	if peerHeartbeat.Last {
		if index >= 0 {
			w.subjects = slices.Delete(w.subjects, index, index+1)
		}
		return
	}
	if index < 0 {
		index = len(w.subjects)
		w.subjects = append(w.subjects, subject{node: from})
	}
	watched := &w.subjects[index]
	watched.lag = decodeLag(peerHeartbeat.LagMs)
	watched.linkDelay.raiseLag(now, decodeLag(peerHeartbeat.LinkDelayMs))
	watched.contactTime, watched.suspicionCount, watched.pauses = now, 0, PauseLimiter{}
	watched.deadline = watched.computeDeadline(now)
}

func (s *subject) computeDeadline(now time.Duration) time.Duration {
	return s.contactTime + peerHeartbeatTimeout + computeWatcherExtension(s.lag) + lagMultiplier*s.linkDelay.GetLag(now)
}

// checkSubject follows the deadline of watched. Its peer heartbeat can wait behind other messages, or for a processor,
// so any bytes count in its place. Those from before it was due prove nothing, and would only delay a verdict.
func (w *Watcher) checkSubject(now time.Duration, watched *subject) {
	link := w.output.GetLinkState(watched.node)
	watched.linkDelay.raiseLag(now, link.getExcessDelay())
	if inputTime := now - link.Silence; inputTime > watched.contactTime+PeerHeartbeatInterval+toleratedLag {
		watched.contactTime = inputTime
	}
	if watched.deadline = watched.computeDeadline(now); now >= watched.deadline {
		w.reportSubject(now, watched)
	}
}

func (l LinkState) getExcessDelay() time.Duration {
	return min(max(l.Delay-toleratedLinkDelay, 0), maxLag)
}

// HandleDisconnect suspects a watched node at once.
func (w *Watcher) HandleDisconnect(now time.Duration, node id.Node) {
	if index := w.findSubject(node); index >= 0 && w.subjects[index].suspicionCount == 0 {
		w.reportSubject(now, &w.subjects[index])
	}
}

// IsReceivingFrom reports whether node is watched and not suspected.
func (w *Watcher) IsReceivingFrom(node id.Node) bool {
	index := w.findSubject(node)
	return index >= 0 && w.subjects[index].suspicionCount == 0
}

// GetDeadline returns the time of the next Tick.
func (w *Watcher) GetDeadline() time.Duration {
	deadline := w.peerHeartbeatAt
	for index := range w.subjects {
		deadline = min(deadline, w.subjects[index].deadline)
	}
	return deadline
}

// Tick sends the peer heartbeats and suspicions that are due.
func (w *Watcher) Tick(now time.Duration) {
	delay := now - w.GetDeadline()
	w.lag.Observe(now, delay)
	if now >= w.peerHeartbeatAt {
		w.peerHeartbeatAt = now + PeerHeartbeatInterval
		for _, node := range w.watchers {
			w.output.SendPeerHeartbeat(node, w.newPeerHeartbeat(now, node))
		}
	}
	for index := range w.subjects {
		watched := &w.subjects[index]
		if watched.pauses.TryPostpone(now, delay) {
			watched.deadline = max(watched.deadline, now+PeerHeartbeatInterval)
		} else if now >= watched.deadline {
			w.checkSubject(now, watched)
		}
	}
	w.subjects = slices.DeleteFunc(w.subjects, func(s subject) bool { return s.suspicionCount >= maxSuspicionCount })
}

func (w *Watcher) newPeerHeartbeat(now time.Duration, watcher id.Node) *wire.PeerHeartbeat {
	return &wire.PeerHeartbeat{
		LagMs: encodeLag(w.lag.GetLag(now)), LinkDelayMs: encodeLag(w.output.GetLinkState(watcher).getExcessDelay()),
	}
}

func (w *Watcher) findSubject(node id.Node) int {
	return slices.IndexFunc(w.subjects, func(s subject) bool { return s.node == node })
}

func (w *Watcher) reportSubject(now time.Duration, watched *subject) {
	watched.suspicionCount++
	watched.deadline = now + suspicionInterval
	w.output.SendSuspicion(&wire.Suspicion{
		NodeId: uint64(watched.node), LagMs: encodeLag(watched.lag), LinkDelayMs: encodeLag(watched.linkDelay.GetLag(now)),
		WatcherLagMs: encodeLag(w.lag.GetLag(now)),
	})
}
