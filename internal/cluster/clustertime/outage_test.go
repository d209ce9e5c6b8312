package clustertime

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestOutageCountsAsElapsed(t *testing.T) {
	for name, interrupt := range map[string]func(*testCluster, time.Duration){
		"reboot": (*testCluster).rebootAll, "suspend": (*testCluster).suspendAll,
	} {
		for _, outage := range []time.Duration{2 * time.Second, MaxOutage - time.Minute} {
			t.Run(fmt.Sprint(name, " ", outage), func(t *testing.T) {
				c := newTestCluster(t, 5)
				c.forbidWrongTime(0)
				c.nodes[0].isDown, c.nodes[1].isDown = true, true
				interrupt(c, outage)
				c.requireNoTime()
				c.runFor(3 * time.Second)
				c.visitReadings(func(reading Reading) {
					c.requireNear("the expiry time", reading.ExpiryTime, 0, 0)
					c.requireNear("the start of a time to live", reading.LifetimeStart, 0, 0)
				})
			})
		}
	}
}

// The boundary of the assumption: clocks that are ahead at a reboot are an outage of that length, up to MaxOutage.
func TestSynchronizedMajorityThatIsAheadAtRebootIsOutage(t *testing.T) {
	c := newTestCluster(t, 3)
	setWallErrors(MaxOutage-time.Minute, c.nodes[:2]...)
	c.rebootAll(0)
	c.runFor(3 * time.Second)
	c.requireOffset(MaxOutage - time.Minute)
}

// The inputs equal those of TestOutageCountsAsElapsed, which requires the opposite.
func TestClocksThatAreAheadAtRebootShortenNoDelay(t *testing.T) {
	c := newTestCluster(t, 3)
	setWallErrors(time.Hour, c.nodes...)
	c.rebootAll(0)
	c.runFor(3 * time.Second)
	var violation error
	if reading := c.nodes[0].readClock(); reading.IsKnown && reading.Time-reading.StepTotal > testEpoch+ConvertDuration(c.now) {
		violation = errors.New("the steady time has counted the error of the clocks as elapsed")
	}
	knownbug.ExpectFailure(t, violation)
}

// forbidEarlyDeletion requires from now on that no node may delete an item before the true time.
func (c *testCluster) forbidEarlyDeletion() {
	c.checkReading = func(reading Reading) {
		c.Helper()
		if lead := reading.GetDeletionTime() - testEpoch - ConvertDuration(c.now); lead > 0 {
			c.Fatalf("at %v, the deletion time is the true time plus %d µs", c.now, lead)
		}
	}
}

func TestCorrectionOfWrongOutageWithinSettleDelayDeletesNothing(t *testing.T) {
	for name, interrupt := range map[string]func(c *testCluster){
		"no fault":      func(*testCluster) {},
		"leader change": func(c *testCluster) { c.startLeader(false) },
		"second reboot": func(c *testCluster) { c.rebootAll(2 * SettleDelay) },
		"suspend":       func(c *testCluster) { c.suspendAll(2 * SettleDelay) },
		"rebuild":       func(c *testCluster) { c.startLeader(true) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			c.forbidEarlyDeletion()
			setWallErrors(20*time.Hour, c.nodes...)
			// The first node misses the outage, and so has stored a time without it.
			c.nodes[0].isDown = true
			c.rebootAll(0)
			c.runFor(3 * time.Second)
			c.nodes[0].isDown = false
			interrupt(c)
			c.runFor(SettleDelay - time.Minute)
			c.requireOffset(20 * time.Hour)
			setWallErrors(0, c.nodes...)
			c.runFor(StepDelay + SettleDelay + time.Minute)
			c.visitReadings(func(reading Reading) { c.requireNear("the deletion time", reading.GetDeletionTime(), 0, 0) })
		})
	}
}

func TestRestoreOfManagerSettlesNoOutage(t *testing.T) {
	c := newTestCluster(t, 3)
	c.forbidEarlyDeletion()
	restored := c.committed
	setWallErrors(20*time.Hour, c.nodes...)
	c.rebootAll(0)
	c.runFor(3 * time.Second)
	c.committed = restored
	c.startLeader(false)
	c.runFor(time.Minute)
	c.requireOffset(20 * time.Hour)
}

func TestOutageIsNotStoredBelowClusterVersion6(t *testing.T) {
	c := newTestCluster(t, 3)
	c.version = id.ClusterVersion5
	c.rebootAll(time.Hour)
	c.runFor(3 * time.Second)
	c.requireOffset(0)
	testutil.RequireValue(t, "the committed outage", c.committed.UnsettledOutage, 0)
}

func TestWrongMinorityAtRebootMovesNoTime(t *testing.T) {
	for _, wallError := range []time.Duration{time.Hour, -time.Hour} {
		c := newTestCluster(t, 5)
		c.forbidWrongTime(0)
		setWallErrors(wallError, c.nodes[:2]...)
		c.rebootAll(2 * time.Hour)
		c.runFor(3 * time.Second)
		c.requireOffset(0)
		testutil.RequireValue(t, "the nodes with a wrong clock", fmt.Sprint(c.getStatus().WrongNodes), fmt.Sprint(c.nodeIDs[:2]))
	}
}

func TestImplausibleOutageWaitsForCorrection(t *testing.T) {
	for _, wallError := range []time.Duration{MaxOutage + time.Minute, -time.Hour} {
		c := newTestCluster(t, 3)
		c.forbidWrongTime(0)
		setWallErrors(wallError, c.nodes...)
		c.rebootAll(0)
		c.runFor(StepDelay - time.Second)
		c.requireNoTime()
		status := c.getStatus()
		testutil.RequireValue(t, "the wait with a median", status.IsWaiting && status.HasMedian, true)
		testutil.RequireValue(t, "the outage", (time.Duration(status.Outage) * time.Microsecond).Round(time.Minute), wallError)
		setWallErrors(0, c.nodes...)
		c.runFor(3 * time.Second)
		c.requireOffset(0)
	}
}

func TestLongOutageCountsAfterDelayOrAcceptance(t *testing.T) {
	for _, wait := range []func(c *testCluster){
		func(c *testCluster) { c.runFor(StepDelay) }, func(c *testCluster) { c.acceptTime() },
	} {
		c := newTestCluster(t, 3)
		c.forbidWrongTime(0)
		c.rebootAll(year)
		c.runFor(5 * time.Second)
		c.requireNoTime()
		wait(c)
		c.visitReadings(func(reading Reading) { c.requireNear("the expiry time", reading.ExpiryTime, 0, 0) })
	}
}

func TestLastingClocksBeforeStoredTimeAreStep(t *testing.T) {
	c := newTestCluster(t, 3)
	setWallErrors(-year, c.nodes...)
	c.rebootAll(0)
	c.runFor(StepDelay + 5*time.Second)
	c.requireOffset(-year)
	c.visitReadings(func(reading Reading) {
		c.requireNear("the steady time", reading.Time-reading.StepTotal, 0, commitInterval)
		c.requireNear("the start of a time to live", reading.LifetimeStart, 0, commitInterval)
	})
}

func TestUnsynchronizedClocksWaitForNTP(t *testing.T) {
	c := newTestCluster(t, 3)
	c.forbidWrongTime(0)
	for _, node := range c.nodes {
		node.isUnsynchronized, node.wallError = true, 5*time.Hour
	}
	c.rebootAll(time.Minute)
	for index := range 2 {
		c.runFor(StepDelay / 3)
		c.requireNoTime()
		testutil.RequireValue(t, "the awaited nodes", fmt.Sprint(c.getStatus().UnsettledNodes), fmt.Sprint(c.nodeIDs[index:]))
		c.nodes[index].isUnsynchronized, c.nodes[index].wallError = false, 0
	}
	c.runFor(3 * time.Second)
	c.requireOffset(0)
}

func TestClocksWithoutNTPVoteFromUptimeOfStepDelay(t *testing.T) {
	c := newTestCluster(t, 3)
	for _, node := range c.nodes {
		node.isUnsynchronized = true
	}
	c.rebootAll(time.Minute)
	c.manager.isDown = true
	c.runFor(StepDelay - 10*time.Second)
	c.manager.isDown = false
	c.runFor(5 * time.Second)
	c.requireNoTime()
	c.runFor(8 * time.Second)
	c.requireOffset(0)
}

// A node without replicas stores no time. Nothing has rebooted, so nothing waits for NTP.
func TestRunningClockConfirmsUnsynchronizedClocks(t *testing.T) {
	for _, hasSameManager := range []bool{false, true} {
		c := newEmptyCluster(t, 3)
		for _, node := range c.nodes {
			node.isUnsynchronized = true
		}
		c.hasTables = true
		c.runFor(3 * time.Second)
		c.requireOffset(0)
		for index, node := range c.nodes {
			if index > 0 || hasSameManager {
				node.follower = nil
			}
			node.restartProcess()
		}
		if !hasSameManager {
			c.manager.rebootMachine()
		}
		c.startLeader(false)
		c.runFor(3 * time.Second)
		c.requireOffset(0)
	}
}

func TestSlowClockInBareMajorityGivesNoTime(t *testing.T) {
	c := newTestCluster(t, 3)
	c.forbidWrongTime(0)
	c.nodes[0].wallError, c.nodes[2].isDown = -50*time.Second, true
	c.rebootAll(time.Minute)
	c.runFor(2 * StepDelay)
	c.requireNoTime()
	testutil.RequireValue(t, "the success of AcceptTime", c.acceptTime(), false)
	testutil.RequireValue(t, "the silent nodes", fmt.Sprint(c.getStatus().SilentNodes), fmt.Sprint(c.nodeIDs[2:]))
	c.nodes[2].isDown = false
	c.runFor(3 * time.Second)
	c.requireOffset(0)
}

func TestDelayedFirstHeartbeatsStartNoClock(t *testing.T) {
	c := newEmptyCluster(t, 3)
	c.forbidWrongTime(0)
	for _, node := range c.nodes {
		node.delay = 7 * time.Second
	}
	c.runFor(30 * time.Second)
	c.requireNoTime()
	testutil.RequireValue(t, "the success of AcceptTime", c.acceptTime(), false)
	c.hasTables = true
	for _, node := range c.nodes {
		node.delay = 0
	}
	c.runFor(10 * time.Second)
	c.visitReadings(func(reading Reading) { c.requireNear("the expiry time", reading.ExpiryTime, 0, 0) })
}

func TestSlowRoundTripStartsNoClock(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[0].wallError, c.nodes[0].delay = year, 4*time.Second
	c.nodes[0].rebootMachine()
	c.forbidWrongTime(MaxRoundTrip)
	c.runFor(time.Minute)
	testutil.RequireValue(t, "the slow nodes", fmt.Sprint(c.getStatus().SlowNodes), fmt.Sprint(c.nodeIDs[:1]))
	c.nodes[0].delay = 0
	c.runFor(2 * time.Second)
	c.requireOffset(0)
}

func TestWallClocksConfirmSlowResponsesAfterReboot(t *testing.T) {
	c := newTestCluster(t, 3)
	c.forbidWrongTime(0)
	for _, node := range c.nodes {
		node.delay = 300 * time.Millisecond
	}
	c.rebootAll(time.Hour)
	c.runFor(5 * time.Second)
	c.requireOffset(0)
}

func TestDelaysBelowLimitCostNoPrecision(t *testing.T) {
	c := newTestCluster(t, 3)
	c.forbidWrongTime(0)
	for _, node := range c.nodes[1:] {
		node.delay = 200 * time.Millisecond
	}
	c.rebootAll(time.Hour)
	for range 20 {
		c.runFor(5 * time.Second)
		c.requireOffset(0)
		c.startLeader(false)
	}
}

func TestResponseFromBeforeSuspendStartsNoClock(t *testing.T) {
	c := newTestCluster(t, 3)
	c.forbidWrongTime(0)
	for _, node := range c.nodes {
		node.delay = tickInterval
	}
	c.runFor(time.Second + tickInterval)
	c.suspendAll(time.Hour)
	c.runFor(5 * time.Second)
	c.requireOffset(0)
}

func TestSuspendBetweenProcessesDropsStoredClock(t *testing.T) {
	c := newTestCluster(t, 3)
	c.suspendAll(time.Hour)
	for _, node := range c.nodes {
		node.restartProcess()
	}
	c.requireNoTime()
}

func TestPauseOfLeaderMovesNoTime(t *testing.T) {
	c := newTestCluster(t, 3)
	c.forbidWrongTime(0)
	c.manager.isFrozen = true
	c.runFor(time.Minute)
	c.manager.isFrozen = false
	c.runFor(time.Minute)
	c.requireOffset(0)
}

// The other side of TestOutageCountsAsElapsed: a pause that no kernel reports equals a wrong step forward.
func TestUnreportedPauseOfAllMachinesIsStep(t *testing.T) {
	c := newTestCluster(t, 3)
	c.now += 5 * time.Hour
	c.runFor(StepDelay - time.Second)
	c.requireOffset(-5 * time.Hour)
	c.runFor(5 * time.Second)
	c.requireOffset(0)
	c.visitReadings(func(reading Reading) { c.requireNear("the expiry time", reading.ExpiryTime, -5*time.Hour, 0) })
	c.leader.SettleSteps()
	c.runFor(2 * time.Second)
	c.visitReadings(func(reading Reading) { c.requireNear("the expiry time", reading.ExpiryTime, 0, 0) })
}

// The node's clocks have stood still, so only a message can tell it.
func TestUnreportedPauseOfOneNodeLastsUntilNextResponse(t *testing.T) {
	c := newTestCluster(t, 3)
	paused := c.nodes[0]
	paused.isFrozen, paused.wallError = true, -5*time.Second
	c.runFor(5 * time.Second)
	c.requireNear("the expiry time", paused.readClock().ExpiryTime, -5*time.Second, 0)
	paused.isFrozen = false
	c.runFor(time.Second)
	c.requireOffset(0)
}

// The running clocks drift apart, so they would tie for good.
func TestWallClocksVoteAfterLongManagerOutage(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[0].driftPerTick, c.nodes[1].driftPerTick, c.manager.isDown = 20*time.Microsecond, -20*time.Microsecond, true
	c.runFor(5 * time.Hour)
	c.nodes[2].isDown, c.manager.isDown = true, false
	c.manager.rebootMachine()
	c.startLeader(false)
	c.runFor(5 * time.Second)
	c.visitReadings(func(reading Reading) { c.requireNear("the date", reading.Time, 0, 10*time.Millisecond) })
}

func TestRebuiltManagerTakesStepsFromNodes(t *testing.T) {
	c := newTestCluster(t, 3)
	setWallErrors(time.Hour, c.nodes...)
	c.runFor(2 * time.Second)
	c.acceptTime()
	c.rebootAll(time.Minute)
	c.startLeader(true)
	c.runFor(3 * time.Second)
	c.requireOffset(time.Hour)
	c.visitReadings(func(reading Reading) { c.requireNear("the steady time", reading.Time-reading.StepTotal, 0, 0) })
}

func TestRebuiltManagerWithoutStoredTimeWaitsForNTP(t *testing.T) {
	c := newEmptyCluster(t, 3)
	c.hasTables = true
	for _, node := range c.nodes {
		node.isUnsynchronized = true
	}
	c.startLeader(true)
	c.runFor(time.Minute)
	c.requireNoTime()
	for _, node := range c.nodes {
		node.isUnsynchronized = false
	}
	c.runFor(3 * time.Second)
	c.requireOffset(0)
}

// Later heartbeats of a node arrive while a response waits.
func TestSlowCommitsKeepTimeFromNoNode(t *testing.T) {
	c := newTestCluster(t, 3)
	c.forbidWrongTime(0)
	c.holdDuration = 1500 * time.Millisecond
	c.rebootAll(time.Minute)
	c.runFor(10 * time.Second)
	c.requireOffset(0)
}

// The other boundary of the assumption: the clocks must also have been right before the outage.
func TestClocksThatWereBehindUntilRebootLengthenOutage(t *testing.T) {
	c := newTestCluster(t, 3)
	setWallErrors(-time.Hour, c.nodes...)
	c.runFor(StepDelay + 5*time.Second)
	setWallErrors(0, c.nodes...)
	c.rebootAll(time.Minute)
	c.runFor(3 * time.Second)
	c.requireOffset(0)
	c.visitReadings(func(reading Reading) { c.requireNear("the steady time", reading.Time-reading.StepTotal, time.Hour, 0) })
}

func TestRunningClockRefutesOutageOfOtherNodes(t *testing.T) {
	c := newTestCluster(t, 3)
	c.forbidWrongTime(0)
	setWallErrors(8*time.Hour, c.nodes...)
	c.runFor(time.Minute)
	for _, machine := range c.listMachines()[1:] {
		machine.rebootMachine()
	}
	c.startLeader(false)
	c.runFor(StepDelay / 2)
	setWallErrors(0, c.nodes...)
	c.runFor(3 * time.Second)
	c.requireOffset(0)
}
