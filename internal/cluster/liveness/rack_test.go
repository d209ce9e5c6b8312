package liveness

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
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

// delayAnswers makes minLateNodeCount suspects, stride nodes apart, answer their probes after delay.
func (r rackRig) delayAnswers(stride id.Node, delay time.Duration) {
	for index := range id.Node(minLateNodeCount) {
		r.silenceNodes(index*stride, 1)
		r.suspectNode(index*stride, 0)
	}
	r.runFor(delay - time.Millisecond)
	clear(r.silent)
	r.runFor(time.Millisecond)
}

// measureVerdictDelay silences count nodes from first on, and returns the time until first is declared dead.
func (r rackRig) measureVerdictDelay(t *testing.T, first, count id.Node) time.Duration {
	t.Helper()
	start := r.now
	clear(r.deathTimes)
	r.silenceNodes(first, count)
	for node := first; node < first+count; node++ {
		r.suspectNode(node, 0)
	}
	for len(r.deathTimes[first]) == 0 {
		if r.runFor(time.Millisecond); r.now > start+2*time.Second {
			t.Fatalf("node %d is alive 2 s after its suspicion", first)
		}
	}
	return r.deathTimes[first][0] - start
}

// requireOneVerdict requires that node has been declared dead once, and is not again within 2 s.
func (r rackRig) requireOneVerdict(t *testing.T, node id.Node) {
	t.Helper()
	if r.runFor(2 * time.Second); len(r.deathTimes[node]) != 1 {
		t.Errorf("node %d was declared dead at %v, expected once", node, r.deathTimes[node])
	}
}

func TestLateAnswersFromSeveralRacksExtendProbes(t *testing.T) {
	const victim, peerHeartbeatDelay = testRackCount*testRackSize - 1, peerHeartbeatTimeout - PeerHeartbeatInterval
	for name, test := range map[string]struct {
		stride                          id.Node
		delay, pause, expectedExtension time.Duration
	}{
		"one rack":                  {1, 3 * probeTimeout, 0, 0},
		"late peer heartbeats only": {testRackSize / 2, time.Millisecond, 0, 2 * (time.Millisecond + peerHeartbeatDelay)},
		"late answers":              {testRackSize / 2, 2 * probeTimeout, 0, 2 * (2*probeTimeout + peerHeartbeatDelay)},
		"very late answers":         {testRackSize / 2, 2 * time.Second, 0, maxCongestionExtension},
		"earlier congestion":        {testRackSize / 2, 3 * probeTimeout, congestionWindow, 0},
	} {
		rig := newRackRig()
		rig.delayAnswers(test.stride, test.delay)
		rig.runFor(test.pause)
		if delay, expected := rig.measureVerdictDelay(t, victim, 1), probeTimeout+test.expectedExtension; delay != expected {
			t.Errorf("%s: the verdict took %v, expected %v", name, delay, expected)
		}
		rig.requireOneVerdict(t, victim)
	}
}

func TestCongestionDelaysRackVerdictByFewHeartbeats(t *testing.T) {
	rig := newRackRig()
	rig.delayAnswers(testRackSize/2, 2*time.Second)
	expected := probeTimeout + minRackSize*HeartbeatInterval/testRackSize
	if delay := rig.measureVerdictDelay(t, testRackSize, testRackSize); (delay - expected).Abs() > time.Millisecond {
		t.Errorf("the verdict took %v, expected %v", delay, expected)
	}
}

func TestRackVerdictExtendsProbesDuringItsFailovers(t *testing.T) {
	for pause, expected := range map[time.Duration]time.Duration{time.Millisecond: probeTimeout + burstExtension, burstDuration: probeTimeout} {
		rig := newRackRig()
		rig.measureVerdictDelay(t, 0, testRackSize)
		rig.runFor(pause)
		if delay := rig.measureVerdictDelay(t, testRackSize, 1); delay != expected {
			t.Errorf("%v after the rack's verdict, a node's took %v, expected %v", pause, delay, expected)
		}
	}
}
