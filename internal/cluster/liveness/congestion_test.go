package liveness

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A saturated link queues packets for 200 ms in each direction, and a loss silences the watcher's connection for seconds.
func TestNodeBehindSaturatedLinkIsNotDeclaredDead(t *testing.T) {
	const roundTripTime = 400 * time.Millisecond
	for _, measuringEnd := range []string{"subject", "watcher"} {
		watcher, subject := newWatcherRig(), newWatcherRig()
		map[string]*watcherRig{"subject": subject, "watcher": watcher}[measuringEnd].linkDelay = roundTripTime
		subject.SetCandidates(0, []Candidate{{ID: 2, Rack: "b"}})
		watcher.HandlePeerHeartbeat(0, subjectID, subject.peerHeartbeats[2])
		watcher.runUntil(2 * time.Second)

		rig := newDetectorRig()
		rig.hasPrimaries, rig.silent[subjectID] = true, true
		rig.HandleSuspicion(0, watcher.suspicion)
		rig.runFor(roundTripTime)
		rig.silent[subjectID] = false
		if rig.runFor(time.Second); len(rig.deathTimes) != 0 {
			t.Errorf("with the delay measured by the %s, the node was declared dead: %v", measuringEnd, rig.deathTimes)
		}
	}
}

// The peer heartbeats wait behind replication, or for a processor.
func TestNodeWhoseBytesArriveIsNotSuspected(t *testing.T) {
	rig := newWatcherRig()
	rig.HandlePeerHeartbeat(0, subjectID, &wire.PeerHeartbeat{})
	for rig.now < 10*time.Second {
		rig.runUntil(rig.now + 200*time.Millisecond)
		rig.inputTime = rig.now
	}
	rig.runUntil(time.Minute)
	if expected := rig.inputTime + peerHeartbeatTimeout; len(rig.suspicionTimes) == 0 || rig.suspicionTimes[0] != expected {
		t.Errorf("suspicions at %v, expected the first at %v", rig.suspicionTimes, expected)
	}
}

func TestBytesBeforeFailureDoNotDelaySuspicion(t *testing.T) {
	rig := newWatcherRig()
	rig.HandlePeerHeartbeat(0, subjectID, &wire.PeerHeartbeat{})
	rig.inputTime, rig.linkDelay = PeerHeartbeatInterval, toleratedLinkDelay
	if rig.runUntil(time.Minute); rig.suspicionTimes[0] != peerHeartbeatTimeout {
		t.Errorf("suspicions at %v, expected the first at %v", rig.suspicionTimes, peerHeartbeatTimeout)
	}
}

// Until its next message, such a node equals a paused one (journal/saturated-links.md).
func TestNodeWithoutProcessorTimeFor400MsIsNotDeclaredDead(t *testing.T) {
	watcher := newWatcherRig()
	watcher.HandlePeerHeartbeat(0, subjectID, &wire.PeerHeartbeat{})
	watcher.runUntil(time.Second)
	rig := newDetectorRig()
	rig.hasPrimaries, rig.silent[subjectID] = true, true
	rig.runFor(watcher.suspicionTimes[0])
	rig.suspectSubject()
	rig.runFor(400*time.Millisecond - rig.now)
	var violation error
	if len(rig.deathTimes) != 0 {
		violation = fmt.Errorf("the node was declared dead at %v", rig.deathTimes[subjectID])
	}
	knownbug.ExpectFailure(t, violation)
}
