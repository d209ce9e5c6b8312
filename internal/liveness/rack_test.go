package liveness

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const testRackCount, testRackSize = 4, 12

// rackRig has racks of consecutive node IDs. A node answers probes at once unless it is silent.
type rackRig struct{ *detectorRig }

func newRackRig() rackRig {
	rig := rackRig{newDetectorRig()}
	rig.startLeading()
	return rig
}

func (r rackRig) startLeading() {
	alive, racks := map[id.Node]bool{}, map[id.Node]string{}
	for node := range id.Node(testRackCount * testRackSize) {
		alive[node], racks[node] = true, fmt.Sprint("rack-", node/testRackSize)
	}
	r.StartLeading(r.now, maps.All(alive))
	r.SetRacks(r.now, maps.All(racks))
}

func (r rackRig) runFor(duration time.Duration) {
	for end := r.now + duration; r.now < end; {
		r.now += time.Millisecond
		r.Tick(r.now)
		for node := range id.Node(testRackCount * testRackSize) {
			if !r.silent[node] && (r.probed[node] || r.now%HeartbeatInterval == 0) {
				r.probed[node] = false
				r.HandleContact(r.now, node)
			}
		}
	}
}

func (r rackRig) silenceNodes(first, count id.Node) {
	for node := first; node < first+count; node++ {
		r.silent[node] = true
	}
}

func (r rackRig) suspectNode(node id.Node, lagMilliseconds uint32) {
	r.HandleSuspicion(r.now, &wire.Suspicion{NodeId: uint64(node), LagMs: lagMilliseconds})
}

func (r rackRig) requireDeaths(t *testing.T, expectedCount int, expectedTime time.Duration) {
	t.Helper()
	for node, times := range r.deathTimes {
		if len(times) != 1 || times[0] != expectedTime {
			t.Errorf("node %d died at %v, expected once at %v", node, times, expectedTime)
		}
	}
	if len(r.deathTimes) != expectedCount {
		t.Errorf("%d nodes died, expected %d", len(r.deathTimes), expectedCount)
	}
}

func TestSilentRackDiesInOneStep(t *testing.T) {
	rig := newRackRig()
	rig.silenceNodes(0, testRackSize)
	for node, lag := range []uint32{0, 300, 0} {
		rig.runFor(10 * time.Millisecond)
		rig.suspectNode(id.Node(node), lag)
	}
	rig.runFor(5 * time.Second)
	rig.requireDeaths(t, testRackSize, 30*time.Millisecond+probeTimeout)
}

func TestNewLeaderProbesSuspectedRack(t *testing.T) {
	rig := newRackRig()
	rig.StopLeading()
	rig.silenceNodes(0, testRackSize)
	for node := range id.Node(testRackSize / rackSuspectDivisor) {
		rig.suspectNode(node, 0)
	}
	rig.startLeading()
	rig.runFor(5 * time.Second)
	rig.requireDeaths(t, testRackSize, probeTimeout)
}

func TestOneAnswerEndsRackProbe(t *testing.T) {
	const suspectCount = testRackSize / 2
	rig := newRackRig()
	rig.silenceNodes(0, testRackSize-1)
	for node := range id.Node(suspectCount) {
		rig.suspectNode(node, 0)
	}
	rig.runFor(2 * probeTimeout)
	rig.requireDeaths(t, suspectCount, probeTimeout)
}

func TestLateAnswersFromSeveralRacksExtendProbes(t *testing.T) {
	const victim = testRackCount*testRackSize - 1
	for name, test := range map[string]struct {
		stride          id.Node
		pause, expected time.Duration
	}{
		"one rack":           {1, 0, probeTimeout},
		"four racks":         {testRackSize / 2, 0, probeTimeout + congestionExtension},
		"earlier congestion": {testRackSize / 2, congestionWindow, probeTimeout},
	} {
		rig := newRackRig()
		for index := range id.Node(minLateNodeCount) {
			rig.silenceNodes(index*test.stride, 1)
			rig.suspectNode(index*test.stride, 0)
		}
		rig.runFor(3 * probeTimeout)
		clear(rig.silent)
		rig.runFor(time.Millisecond + test.pause)
		start := rig.now
		rig.silenceNodes(victim, 1)
		rig.suspectNode(victim, 0)
		rig.runFor(2 * time.Second)
		if deaths := rig.deathTimes[victim]; len(deaths) != 1 || deaths[0]-start != test.expected {
			t.Errorf("%s: deaths at %v, expected one %v after %v", name, deaths, test.expected, start)
		}
	}
}
