package clustertime

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const testPause = 8 * time.Second

// pauseFirstNode returns when the node resumes, before any message. The manager is down.
func (c *testCluster) pauseFirstNode(wallError time.Duration) *testMachine {
	paused := c.nodes[0]
	c.manager.isDown, paused.isFrozen, paused.wallError = true, true, wallError
	c.runFor(testPause)
	paused.isFrozen = false
	return paused
}

func TestPeersCorrectUnreportedPauseWithoutManager(t *testing.T) {
	c := newTestCluster(t, 3)
	c.pauseFirstNode(-testPause)
	c.runFor(tickInterval)
	c.requireOffset(0)
}

func TestJumpOfWallClockShowsUnreportedPause(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[1].isDown = true
	paused := c.pauseFirstNode(0)
	testutil.RequireValue(t, "the suspected pause", paused.readClock().SuspectedPause, ConvertDuration(testPause))
	c.runFor(tickInterval)
	c.requireOffset(0)
	testutil.RequireValue(t, "the suspected pause after its correction", paused.readClock().SuspectedPause, 0)
}

func TestStepOfWallClockIsSuspectedOnlyBriefly(t *testing.T) {
	for _, isManagerDown := range []bool{false, true} {
		c := newTestCluster(t, 3)
		c.forbidWrongTime(0)
		c.manager.isDown, c.nodes[0].wallError = isManagerDown, year
		c.runFor(4 * time.Second)
		testutil.RequireValue(t, "the suspected pause", c.nodes[0].readClock().SuspectedPause, 0)
	}
}

func TestOnePeerThatIsAheadMovesNoTime(t *testing.T) {
	c := newTestCluster(t, 3)
	c.manager.isDown, c.nodes[0].driftPerTick = true, tickInterval
	c.runFor(time.Minute)
	c.nodes[0].isDown = true
	c.requireOffset(0)
}

func TestPeersPassNoOutageToRunningClock(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[0].isCut = true
	for _, rebooted := range c.listMachines()[1:] {
		rebooted.wallError = time.Hour
		rebooted.rebootMachine()
	}
	c.startLeader(false)
	c.runFor(3 * time.Second)
	c.manager.isDown = true
	c.runFor(5 * time.Second)
	c.requireNear("the date of a rebooted node", c.nodes[1].readClock().Time, time.Hour, 0)
	c.requireNear("the date of the running node", c.nodes[0].readClock().Time, 0, 0)
}

// If the wall clock omits the pause too, only a message can show it.
func TestLifetimeStartsAfterPauseThatAllClocksOmit(t *testing.T) {
	c := newTestCluster(t, 3)
	reading := c.pauseFirstNode(-testPause).readClock()
	var violation error
	if lag := testEpoch + ConvertDuration(c.now) - reading.LifetimeStart - reading.SuspectedPause; lag > minPause {
		violation = fmt.Errorf("a time to live starts %d µs early", lag)
	}
	knownbug.ExpectFailure(t, violation)
}
