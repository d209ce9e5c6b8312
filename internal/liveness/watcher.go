package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// BeaconInterval is also the only periodic wake-up of an idle node.
	BeaconInterval = 100 * time.Millisecond
	beaconTimeout  = 250 * time.Millisecond
	// watcherCount watchers in distinct racks survive the loss of the node's rack and of one other.
	watcherCount = 2
	// A suspicion is repeated, because it can be lost, until the manager's heartbeat timeout takes over.
	suspicionInterval = 250 * time.Millisecond
	maxSuspicionCount = 12
	// pauseThreshold is the delay of a Tick above which the process may have unread messages.
	pauseThreshold = 50 * time.Millisecond
)

// Candidate is a live node that can be a watcher.
type Candidate struct {
	ID   id.Node
	Rack string
}

// WatcherOutput receives a Watcher's messages.
type WatcherOutput interface {
	SendBeacon(to id.Node, beacon *wire.Beacon)
	// SendSuspicion sends suspicion to every manager member.
	SendSuspicion(suspicion *wire.Suspicion)
}

// Watcher sends a node's beacons, and watches every node from which it receives beacons. The sender alone chooses its
// watchers, so nodes need not agree on the node list.
type Watcher struct {
	self     Candidate
	output   WatcherOutput
	watchers []id.Node
	subjects []subject
	lag      LagMeter
	beaconAt time.Duration
}

type subject struct {
	node           id.Node
	lag            time.Duration
	deadline       time.Duration
	suspicionCount int
}

// NewWatcher returns a Watcher for the node self.
func NewWatcher(now time.Duration, self Candidate, output WatcherOutput) *Watcher {
	return &Watcher{self: self, output: output, beaconAt: now + BeaconInterval}
}

// SetCandidates chooses the node's watchers. It sorts candidates.
func (w *Watcher) SetCandidates(now time.Duration, candidates []Candidate) {
	previous := w.watchers
	w.watchers = chooseWatchers(w.self, candidates)
	for _, node := range previous {
		if !slices.Contains(w.watchers, node) {
			w.output.SendBeacon(node, &wire.Beacon{Last: true})
		}
	}
	for _, node := range w.watchers {
		if !slices.Contains(previous, node) {
			w.output.SendBeacon(node, w.newBeacon(now))
		}
	}
}

// chooseWatchers returns the successors of self on the ring of node IDs, from distinct other racks where possible.
// A change of the node list therefore changes the watchers of few nodes.
func chooseWatchers(self Candidate, candidates []Candidate) []id.Node {
	slices.SortFunc(candidates, func(a, b Candidate) int { return cmp.Compare(a.ID-self.ID, b.ID-self.ID) })
	var watchers []id.Node
	racks := []string{self.Rack}
	for _, requireNewRack := range []bool{true, false} {
		for _, candidate := range candidates {
			if len(watchers) == watcherCount {
				return watchers
			}
			if candidate.ID == self.ID || slices.Contains(watchers, candidate.ID) ||
				requireNewRack && slices.Contains(racks, candidate.Rack) {
				continue
			}
			watchers, racks = append(watchers, candidate.ID), append(racks, candidate.Rack)
		}
	}
	return watchers
}

// HandleBeacon starts, continues or ends watching the sender.
func (w *Watcher) HandleBeacon(now time.Duration, from id.Node, beacon *wire.Beacon) {
	index := w.findSubject(from)
	if beacon.Last {
		if index >= 0 {
			w.subjects = slices.Delete(w.subjects, index, index+1)
		}
		return
	}
	if index < 0 {
		index = len(w.subjects)
		w.subjects = append(w.subjects, subject{})
	}
	lag := decodeLag(beacon.LagMs)
	w.subjects[index] = subject{node: from, lag: lag, deadline: now + beaconTimeout + lagMultiplier*lag}
}

// HandleDisconnect suspects a watched node at once.
func (w *Watcher) HandleDisconnect(now time.Duration, node id.Node) {
	if index := w.findSubject(node); index >= 0 && w.subjects[index].suspicionCount == 0 {
		w.reportSubject(now, &w.subjects[index])
	}
}

// GetDeadline returns the time of the next Tick.
func (w *Watcher) GetDeadline() time.Duration {
	deadline := w.beaconAt
	for index := range w.subjects {
		deadline = min(deadline, w.subjects[index].deadline)
	}
	return deadline
}

// Tick sends the beacons and suspicions that are due.
func (w *Watcher) Tick(now time.Duration) {
	delay := now - w.GetDeadline()
	w.lag.Observe(now, delay)
	if now >= w.beaconAt {
		w.beaconAt = now + BeaconInterval
		beacon := w.newBeacon(now)
		for _, node := range w.watchers {
			w.output.SendBeacon(node, beacon)
		}
	}
	for index := range w.subjects {
		watched := &w.subjects[index]
		if delay > pauseThreshold {
			watched.deadline = max(watched.deadline, now+BeaconInterval)
		} else if now >= watched.deadline {
			w.reportSubject(now, watched)
		}
	}
	w.subjects = slices.DeleteFunc(w.subjects, func(s subject) bool { return s.suspicionCount >= maxSuspicionCount })
}

func (w *Watcher) newBeacon(now time.Duration) *wire.Beacon {
	return &wire.Beacon{LagMs: uint32(w.lag.GetLag(now).Milliseconds())}
}

func (w *Watcher) findSubject(node id.Node) int {
	return slices.IndexFunc(w.subjects, func(s subject) bool { return s.node == node })
}

func (w *Watcher) reportSubject(now time.Duration, watched *subject) {
	watched.suspicionCount++
	watched.deadline = now + suspicionInterval
	w.output.SendSuspicion(&wire.Suspicion{NodeId: uint64(watched.node), LagMs: uint32(watched.lag.Milliseconds())})
}
