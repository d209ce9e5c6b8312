package liveness

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A throttled process runs for runDuration after each pauseDuration, for throttleCount periods.
const runDuration, pauseDuration, throttleCount = 20 * time.Millisecond, 180 * time.Millisecond, 40

func TestThrottledLeaderDeclaresOnlySilentNodeDead(t *testing.T) {
	rig := newDetectorRig()
	rig.silent[subjectID] = true
	rig.suspectSubject()
	for range throttleCount {
		rig.HandleSuspicion(rig.now, &wire.Suspicion{NodeId: uint64(healthyID)})
		rig.now += pauseDuration
		rig.runFor(runDuration)
	}
	if len(rig.deathTimes) != 1 || len(rig.deathTimes[subjectID]) != 1 {
		t.Errorf("deaths %v, expected one of node %d", rig.deathTimes, subjectID)
	}
}

func TestThrottledLeaderDeclaresSilentRackDead(t *testing.T) {
	rig := newRackRig()
	rig.silenceNodes(0, testRackSize)
	for node := range id.Node(testRackSize) {
		rig.suspectNode(node, 0)
	}
	for range throttleCount {
		rig.now += pauseDuration
		rig.runFor(runDuration)
	}
	if len(rig.deathTimes) != testRackSize {
		t.Errorf("%d nodes died, expected %d", len(rig.deathTimes), testRackSize)
	}
}

func TestThrottledWatcherReportsSilentSubject(t *testing.T) {
	rig := newWatcherRig()
	rig.HandlePeerHeartbeat(0, subjectID, &wire.PeerHeartbeat{})
	for range throttleCount {
		rig.now += pauseDuration
		rig.Tick(rig.now)
		rig.runUntil(rig.now + runDuration)
	}
	if len(rig.suspicionTimes) == 0 {
		t.Error("the watcher has sent no suspicion")
	}
}
