package liveness

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const linkPeerID id.Node = 2

// linkRig runs a LinkMonitor with one peer, which sends only answers to probes, and peer heartbeats if it is watched.
type linkRig struct {
	*LinkMonitor

	now, inputTime                             time.Duration
	isCut, isDead, isWatched, refusesDials     bool
	hasPendingProbe, hasPendingDial, hasLeader bool
	probeCount                                 int
}

func newLinkRig() *linkRig {
	r := &linkRig{hasLeader: true}
	r.LinkMonitor = NewLinkMonitor(0, NewWatcher(0, Candidate{ID: 1}, nil), r)
	r.SetPeers(map[id.Node]bool{linkPeerID: true})
	return r
}

func (r *linkRig) GetLinkState(id.Node) LinkState   { return LinkState{Silence: r.now - r.inputTime} }
func (r *linkRig) GetRoute(id.Node) *wire.NodeRoute { return &wire.NodeRoute{Alive: !r.isDead} }
func (r *linkRig) StartDial(id.Node, string)        { r.hasPendingDial = true }
func (r *linkRig) SendProbe(id.Node) {
	r.hasPendingProbe = true
	r.probeCount++
}

func (r *linkRig) runFor(duration time.Duration) {
	for end := r.now + duration; r.now < end; {
		r.now += PeerHeartbeatInterval
		if r.hasPendingProbe && !r.isCut && !r.isDead {
			r.inputTime = r.now
		}
		if r.isWatched {
			r.inputTime = r.now
			r.watcher.HandlePeerHeartbeat(r.now, linkPeerID, &wire.PeerHeartbeat{})
		}
		if r.hasPendingDial {
			r.HandleDialResult(r.now, linkPeerID, r.refusesDials)
		}
		r.hasPendingProbe, r.hasPendingDial = false, false
		r.Tick(r.now, r.hasLeader)
	}
}

func (r *linkRig) requireFaultCount(t *testing.T, situation string, expected int) {
	t.Helper()
	if faults := r.ListFaults(r.now); len(faults) != expected {
		t.Fatalf("%s, the faults are %v, expected %d", situation, faults, expected)
	}
}

func TestCutLinkIsReportedUntilPeerAnswers(t *testing.T) {
	r := newLinkRig()
	r.runFor(time.Minute)
	if r.requireFaultCount(t, "on an idle link", 0); r.probeCount > 12 {
		t.Errorf("an idle link took %d probes in a minute, expected at most 12", r.probeCount)
	}
	r.isCut = true
	r.runFor(LinkTimeout + time.Second)
	r.requireFaultCount(t, "after the cut", 1)
	r.isDead = true
	r.SetPeers(nil)
	r.runFor(time.Minute)
	r.isDead = false
	r.requireFaultCount(t, "after a restart of the peer, which has lost its replicas", 1)
	r.isCut = false
	r.runFor(2 * time.Second)
	r.requireFaultCount(t, "after the repair", 0)
}

func TestOutageOrPauseIsNoCutLink(t *testing.T) {
	r := newLinkRig()
	r.isDead = true
	r.runFor(time.Minute)
	r.requireFaultCount(t, "while the peer is dead", 0)
	r.isDead, r.isCut, r.hasLeader = false, true, false
	r.runFor(time.Minute)
	r.requireFaultCount(t, "without a leader", 0)
	r.hasLeader, r.inputTime = true, -time.Hour
	r.now += time.Minute
	r.runFor(time.Second)
	r.requireFaultCount(t, "after a pause of the monitor's process", 0)
}

func TestWatcherReportsRepeatedDialFailures(t *testing.T) {
	r := newLinkRig()
	r.isWatched, r.refusesDials = true, true
	r.runFor(2500 * time.Millisecond)
	r.requireFaultCount(t, "after two failures", 0)
	r.runFor(time.Second)
	if r.requireFaultCount(t, "after three failures", 1); !r.ListFaults(r.now)[0].IsDialFailure {
		t.Error("the fault is no dial failure")
	}
	r.refusesDials = false
	r.runFor(2 * time.Second)
	r.requireFaultCount(t, "after a successful dial", 0)
}
