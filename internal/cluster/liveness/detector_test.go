package liveness

import (
	"maps"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const healthyID id.Node = 8

// detectorRig has two nodes, which send heartbeats and answer probes unless they are silent.
type detectorRig struct {
	*Detector
	now          time.Duration
	silent       map[id.Node]bool
	probed       map[id.Node]bool
	deathTimes   map[id.Node][]time.Duration
	hasPrimaries bool
}

func newDetectorRig() *detectorRig {
	rig := &detectorRig{silent: map[id.Node]bool{}, probed: map[id.Node]bool{}, deathTimes: map[id.Node][]time.Duration{}}
	rig.Detector = NewDetector(rig)
	rig.startLeading()
	return rig
}

func (r *detectorRig) startLeading() {
	r.StartLeading(r.now, maps.All(map[id.Node]bool{subjectID: true, healthyID: true}))
}

func (r *detectorRig) SendProbe(node id.Node) { r.probed[node] = true }

func (r *detectorRig) HasPrimaries(id.Node) bool { return r.hasPrimaries }

func (r *detectorRig) SetAlive(node id.Node, alive bool, _ Cause) {
	if !alive {
		r.deathTimes[node] = append(r.deathTimes[node], r.now)
	}
}

func (r *detectorRig) runFor(duration time.Duration) {
	for end := r.now + duration; r.now < end; {
		r.now += time.Millisecond
		r.Tick(r.now)
		for _, node := range []id.Node{subjectID, healthyID} {
			if !r.silent[node] && (r.probed[node] || r.now%HeartbeatInterval == 0) {
				r.probed[node] = false
				r.HandleContact(r.now, node)
			}
		}
	}
}

func (r *detectorRig) suspectSubject() {
	r.HandleSuspicion(r.now, &wire.Suspicion{NodeId: uint64(subjectID)})
}

func TestVerdictTime(t *testing.T) {
	tests := map[string]struct {
		report   func(*detectorRig)
		expected time.Duration
	}{
		"suspicion":         {(*detectorRig).suspectSubject, probeTimeout},
		"refused redial":    {func(r *detectorRig) { r.HandleDisconnect(0, subjectID); r.HandleDisconnect(0, subjectID) }, 0},
		"silent redial":     {func(r *detectorRig) { r.HandleDisconnect(0, subjectID) }, unconfirmedProbeTimeout},
		"missing heartbeat": {func(*detectorRig) {}, heartbeatTimeout + unconfirmedProbeTimeout},
		"new leader":        {func(r *detectorRig) { r.StopLeading(); r.suspectSubject(); r.startLeading() }, probeTimeout},
	}
	for name, test := range tests {
		rig := newDetectorRig()
		rig.silent[subjectID] = true
		test.report(rig)
		rig.runFor(10 * time.Second)
		if deaths := rig.deathTimes[subjectID]; len(rig.deathTimes) != 1 || len(deaths) != 1 || deaths[0] != test.expected {
			t.Errorf("%s: deaths %v, expected one at %v", name, rig.deathTimes, test.expected)
		}
	}
}

func TestAnsweredProbeClearsSuspicionAndDisconnect(t *testing.T) {
	rig := newDetectorRig()
	for range 3 {
		rig.suspectSubject()
		rig.HandleDisconnect(rig.now, subjectID)
		rig.runFor(time.Second)
	}
	if len(rig.deathTimes) != 0 {
		t.Fatalf("deaths: %v", rig.deathTimes)
	}
}

func TestPausedLeaderDeclaresNoNodeDead(t *testing.T) {
	for _, pause := range []time.Duration{200 * time.Millisecond, time.Second, time.Minute} {
		rig := newDetectorRig()
		rig.suspectSubject()
		rig.now += pause
		rig.Tick(rig.now)
		rig.Tick(rig.now)
		rig.runFor(10 * time.Second)
		if len(rig.deathTimes) != 0 {
			t.Errorf("after a pause of %v: deaths %v", pause, rig.deathTimes)
		}
	}
}

func TestIsolatedLeaderDeclaresNoNodeDead(t *testing.T) {
	rig := newDetectorRig()
	rig.silent[subjectID] = true
	rig.runFor(HeartbeatInterval)
	rig.silent[healthyID] = true
	rig.runFor(time.Minute)
	rig.HandleDisconnect(rig.now, subjectID)
	rig.HandleDisconnect(rig.now, subjectID)
	clear(rig.silent)
	rig.runFor(10 * time.Second)
	if len(rig.deathTimes) != 0 {
		t.Fatalf("deaths: %v", rig.deathTimes)
	}
}

func TestFlappingDiesDown(t *testing.T) {
	rig := newDetectorRig()
	for range 60 {
		rig.silent[subjectID] = true
		rig.suspectSubject()
		rig.runFor(3 * probeTimeout)
		rig.silent[subjectID] = false
		rig.runFor(time.Second - 3*probeTimeout)
	}
	if deaths := rig.deathTimes[subjectID]; len(deaths) > 5 || !rig.IsAlive(subjectID) {
		t.Fatalf("60 pauses caused deaths at %v, and the node is alive: %v", deaths, rig.IsAlive(subjectID))
	}
}

// The node gets a primary before each pause, as on move-primary, and reports the previous pause as its lag.
func TestVerdictAfterRepeatedPausesTakesUnderOneSecond(t *testing.T) {
	// The damping of flaps outlasts the shorter interval, so the node is then still dead at some pauses.
	expectVerdictsAfterPauses(t, 3*time.Second, false)
	expectVerdictsAfterPauses(t, 6*time.Second, true)
}

func expectVerdictsAfterPauses(t *testing.T, interval time.Duration, mustReturn bool) {
	rig := newDetectorRig()
	rig.hasPrimaries = true
	for index := range 7 {
		if mustReturn && !rig.IsAlive(subjectID) {
			t.Fatalf("the node is dead before pause %d", index+1)
		}
		watcher := newWatcherRig()
		watcher.HandlePeerHeartbeat(0, subjectID, &wire.PeerHeartbeat{LagMs: 950})
		watcher.runUntil(time.Second)
		rig.silent[subjectID] = true
		rig.runFor(watcher.suspicionTimes[0])
		rig.HandleSuspicion(rig.now, watcher.suspicion)
		if rig.runFor(900*time.Millisecond - watcher.suspicionTimes[0]); rig.IsAlive(subjectID) {
			t.Errorf("pause %d has no verdict after 900 ms", index+1)
		}
		rig.silent[subjectID] = false
		rig.runFor(interval)
	}
}

func TestLagOfOtherProcessesExtendsProbeOfPrimary(t *testing.T) {
	rig := newDetectorRig()
	rig.hasPrimaries, rig.silent[subjectID] = true, true
	const lag = 300 * time.Millisecond
	rig.HandleSuspicion(0, &wire.Suspicion{NodeId: uint64(subjectID), LagMs: encodeLag(lag), WatcherLagMs: encodeLag(lag)})
	rig.runFor(10 * time.Second)
	if deaths, expected := rig.deathTimes[subjectID], probeTimeout+computeProbeExtension(lag); len(deaths) != 1 || deaths[0] != expected {
		t.Errorf("deaths %v, expected one at %v", deaths, expected)
	}
}

func TestNodeThatOnlySendsIsDeclaredDead(t *testing.T) {
	rig := newDetectorRig()
	rig.SetReceiving(rig.now, subjectID, false)
	rig.runFor(10 * time.Second)
	if len(rig.deathTimes) != 1 || len(rig.deathTimes[subjectID]) != 1 {
		t.Fatalf("deaths %v, expected one of node %v", rig.deathTimes, subjectID)
	}
}
