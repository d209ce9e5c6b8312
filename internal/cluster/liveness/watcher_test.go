package liveness

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const subjectID id.Node = 7

type watcherRig struct {
	*Watcher
	now            time.Duration
	peerHeartbeats map[id.Node]*wire.PeerHeartbeat
	suspicionTimes []time.Duration
	suspicion      *wire.Suspicion
	// inputTime is the arrival of the subject's latest bytes.
	inputTime, linkDelay time.Duration
}

func newWatcherRig() *watcherRig {
	rig := &watcherRig{peerHeartbeats: map[id.Node]*wire.PeerHeartbeat{}}
	rig.Watcher = NewWatcher(0, Candidate{ID: 1, Rack: "a"}, rig)
	return rig
}

func (r *watcherRig) SendPeerHeartbeat(to id.Node, peerHeartbeat *wire.PeerHeartbeat) {
	r.peerHeartbeats[to] = peerHeartbeat
}

func (r *watcherRig) GetLinkState(id.Node) LinkState {
	return LinkState{Silence: r.now - r.inputTime, Delay: r.linkDelay}
}

func (r *watcherRig) SendSuspicion(suspicion *wire.Suspicion) {
	r.suspicion = suspicion
	r.suspicionTimes = append(r.suspicionTimes, r.now)
}

func (r *watcherRig) runUntil(end time.Duration) {
	for r.GetDeadline() <= end {
		r.now = r.GetDeadline()
		r.Tick(r.now)
	}
	r.now = end
}

func TestWatchersAreInDistinctOtherRacks(t *testing.T) {
	var candidates []Candidate
	racks := map[id.Node]string{}
	for index := range 600 {
		candidate := Candidate{ID: id.HashNodeName(fmt.Sprint("node-", index)), Rack: fmt.Sprint("rack-", index%15)}
		candidates, racks[candidate.ID] = append(candidates, candidate), candidate.Rack
	}
	subjectCounts, rackPairs := map[id.Node]int{}, map[[2]string]int{}
	for _, self := range slices.Clone(candidates) {
		watchers := chooseWatchers(self, candidates)
		if len(watchers) != 2 || racks[watchers[0]] == racks[watchers[1]] || racks[watchers[0]] == self.Rack || racks[watchers[1]] == self.Rack {
			t.Fatalf("node in %s has watchers %x", self.Rack, watchers)
		}
		for _, watcher := range watchers {
			pair := [2]string{self.Rack, racks[watcher]}
			if rackPairs[pair]++; rackPairs[pair] > 20 {
				t.Fatalf("%s watches more than half of %s", racks[watcher], self.Rack)
			}
			if subjectCounts[watcher]++; subjectCounts[watcher] > watcherCount+1 {
				t.Fatalf("node %x watches %d nodes", watcher, subjectCounts[watcher])
			}
		}
	}
}

func TestReplacedWatcherGetsLastPeerHeartbeat(t *testing.T) {
	rig := newWatcherRig()
	rig.SetCandidates(0, []Candidate{{ID: 1, Rack: "a"}, {ID: 2, Rack: "a"}, {ID: 3, Rack: "b"}})
	rig.SetCandidates(0, []Candidate{{ID: 1, Rack: "a"}, {ID: 2, Rack: "a"}, {ID: 3, Rack: "b"}, {ID: 4, Rack: "c"}})
	if !rig.peerHeartbeats[2].GetLast() || rig.peerHeartbeats[3].Last || rig.peerHeartbeats[4].Last || rig.peerHeartbeats[1] != nil {
		t.Fatalf("peer heartbeats: %v", rig.peerHeartbeats)
	}
}

func TestFirstSuspicionTime(t *testing.T) {
	tests := map[string]struct {
		peerHeartbeat *wire.PeerHeartbeat
		expected      time.Duration
	}{
		"punctual subject":   {&wire.PeerHeartbeat{}, peerHeartbeatTimeout},
		"overloaded subject": {&wire.PeerHeartbeat{LagMs: 100}, peerHeartbeatTimeout + lagMultiplier*100*time.Millisecond},
		"paused subject":     {&wire.PeerHeartbeat{LagMs: 900}, peerHeartbeatTimeout + maxWatcherExtension},
		"saturated link":     {&wire.PeerHeartbeat{LinkDelayMs: 200}, peerHeartbeatTimeout + lagMultiplier*200*time.Millisecond},
	}
	for name, test := range tests {
		rig := newWatcherRig()
		rig.HandlePeerHeartbeat(0, subjectID, test.peerHeartbeat)
		rig.runUntil(time.Minute)
		if len(rig.suspicionTimes) != maxSuspicionCount || rig.suspicionTimes[0] != test.expected {
			t.Errorf("%s: suspicions at %v, expected %d from %v", name, rig.suspicionTimes, maxSuspicionCount, test.expected)
		}
	}
}

func TestDisconnectIsReportedUnlessTheLastPeerHeartbeatCame(t *testing.T) {
	rig := newWatcherRig()
	rig.HandlePeerHeartbeat(0, subjectID, &wire.PeerHeartbeat{})
	rig.HandleDisconnect(0, subjectID)
	rig.HandlePeerHeartbeat(0, subjectID, &wire.PeerHeartbeat{Last: true})
	rig.HandleDisconnect(0, subjectID)
	rig.runUntil(time.Minute)
	if !slices.Equal(rig.suspicionTimes, []time.Duration{0}) {
		t.Fatalf("suspicions at %v, expected one at 0", rig.suspicionTimes)
	}
}

func TestDelayedWatcherSuspectsNoNodeAndReportsItsLag(t *testing.T) {
	for delay, expectedLag := range map[time.Duration]time.Duration{400 * time.Millisecond: 400*time.Millisecond - toleratedLag, time.Minute: 0} {
		rig := newWatcherRig()
		rig.SetCandidates(0, []Candidate{{ID: 2, Rack: "b"}})
		rig.HandlePeerHeartbeat(0, subjectID, &wire.PeerHeartbeat{})
		rig.Tick(PeerHeartbeatInterval + delay)
		if lag := decodeLag(rig.peerHeartbeats[2].LagMs); len(rig.suspicionTimes) != 0 || lag != expectedLag {
			t.Errorf("after a delay of %v: %d suspicions and lag %v, expected none and %v", delay, len(rig.suspicionTimes), lag, expectedLag)
		}
	}
}

func TestWatchersAreInBothOtherZones(t *testing.T) {
	var candidates []Candidate
	for index := range 30 {
		candidates = append(candidates, Candidate{ID: id.Node(index + 1), Zone: fmt.Sprint(index / 10), Rack: fmt.Sprint(index % 5)})
	}
	for _, self := range candidates {
		zones := map[string]bool{self.Zone: true}
		for _, watcher := range chooseWatchers(self, slices.Clone(candidates)) {
			zones[candidates[watcher-1].Zone] = true
		}
		if len(zones) != 3 {
			t.Errorf("node %d and its watchers are in the zones %v, expected 3 zones", self.ID, zones)
		}
	}
}
