package clustertime

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const outageDuration = 25 * time.Hour

// startCold restarts the leader and all nodes from the stored time.
func (c *testCluster) startCold(clockErrors [3]time.Duration) {
	stored := c.leader.EncodeReading(c.now)
	c.replaceLeader()
	for index := range c.followers {
		c.followers[index] = NewFollower(c.now, c.getTrueTime(), Boot{}, stored)
	}
	c.clockErrors = clockErrors
}

func (c *testCluster) replaceLeader() {
	c.leader = NewEstimator(c.now, uint64(c.now), ResumeClock(c.now, c.leader.EncodeReading(c.now)), OriginWallClocks, StepDelay)
}

func (c *testCluster) requireGap(expected time.Duration) {
	c.Helper()
	testutil.RequireValue(c, "the unaccepted gap", c.followers[0].GetClock().GetUnacceptedGap(), ConvertDuration(expected))
}

// promoteAfterHeartbeat passes the leader's reading to node 0 without a tick.
func (c *testCluster) promoteAfterHeartbeat(node id.Node) {
	if c.leader.AddSample(c.now, node, c.makeSample(node)) {
		c.leader.UpdateClock(c.now, registeredNodes, true)
	}
	c.followers[0].HandleReading(c.now, c.leader.EncodeReading(c.now))
}

func TestPresentTimeIsMedianFromSecondHeartbeatUntilAcceptance(t *testing.T) {
	c := newTestCluster(t)
	c.startCold([3]time.Duration{2 * outageDuration, outageDuration, outageDuration})
	c.promoteAfterHeartbeat(0)
	c.requireGap(0)
	c.promoteAfterHeartbeat(1)
	c.requireGap(outageDuration)
	c.runFor(time.Minute)
	c.replaceLeader()
	for range (StepDelay - time.Minute) / time.Second {
		c.runFor(time.Second)
		c.requireGap(outageDuration)
		c.requireOffset(0)
	}
	c.runFor(3 * time.Second)
	c.requireGap(0)
	c.requireOffset(outageDuration)
}

func TestPresentTimeFollowsCorrectedClocks(t *testing.T) {
	c := newTestCluster(t)
	c.startCold([3]time.Duration{outageDuration, outageDuration, outageDuration})
	c.runFor(3 * time.Second)
	c.requireGap(outageDuration)
	delayed := c.leader.EncodeReading(c.now)
	c.clockErrors = [3]time.Duration{outageDuration, 0, 0}
	c.runFor(2 * time.Second)
	c.followers[0].HandleReading(c.now, delayed)
	c.requireGap(0)
	c.requireOffset(0)
}

func TestPresentTimeIgnoresMinorityAndClocksThatAreBehind(t *testing.T) {
	for _, clockErrors := range [][3]time.Duration{{outageDuration, 0, 0}, {-outageDuration, -outageDuration, -outageDuration}} {
		c := newTestCluster(t)
		c.startCold(clockErrors)
		for range 10 {
			c.runFor(time.Second)
			c.requireGap(0)
			c.requireOffset(0)
		}
	}
}

func TestNewLeaderTakesNoStepOfRunningClocksForPresentTime(t *testing.T) {
	c := newTestCluster(t)
	c.clockErrors = [3]time.Duration{outageDuration, outageDuration, outageDuration}
	c.replaceLeader()
	for range 2 * handoverDuration / time.Second {
		c.runFor(time.Second)
		testutil.RequireValue(t, "the present time", c.leader.EncodeReading(c.now).PresentTime, 0)
	}
}

// newRebootedCluster returns a cluster whose handlers have seen an outage that is still a pending step.
func newRebootedCluster(t *testing.T) *testCluster {
	c := newTestCluster(t)
	c.restartProcesses(outageDuration, 2)
	c.runFor(3 * time.Second)
	c.requireGap(outageDuration)
	return c
}

// requirePresentOffset compares the time of the first node's handlers, which must not wait, with the true time.
func (c *testCluster) requirePresentOffset(expected time.Duration) {
	c.Helper()
	clock := c.followers[0].GetClock()
	testutil.RequireValue(c, "the gap is unknown", clock.GetGap() == GapUnknown, false)
	testutil.RequireValue(c, "the offset of the present time", clock.GetTime(c.now)+clock.GetUnacceptedGap()-c.getTrueTime(), ConvertDuration(expected))
}

// requireUnknownGapFor runs the cluster for duration, in which the first node's handlers must wait.
func (c *testCluster) requireUnknownGapFor(duration time.Duration) {
	c.Helper()
	for range duration / time.Second {
		c.runFor(time.Second)
		testutil.RequireValue(c, "the gap", c.followers[0].GetClock().GetGap(), GapUnknown)
	}
}

func TestWrongClockAtSecondRebootTakesNoPresentTimeBack(t *testing.T) {
	for _, clockError := range []time.Duration{-time.Hour, -2 * outageDuration} {
		c := newRebootedCluster(t)
		c.restartProcesses(5*time.Second, 3)
		c.nodes, c.clockErrors[1] = []id.Node{0, 1}, clockError
		c.requireUnknownGapFor(2 * handoverDuration)
		c.nodes = registeredNodes
		c.runFor(2 * time.Second)
		c.requirePresentOffset(0)
	}
}

func TestSecondRebootWithNodeDownResumesPresentTime(t *testing.T) {
	for _, testCase := range []struct{ clockError, waitDuration, expectedOffset time.Duration }{
		{0, 2 * time.Second, 0},
		{time.Hour, 2 * time.Second, 0},
		{-20 * time.Second, handoverDuration + time.Second, -5 * time.Second},
	} {
		c := newRebootedCluster(t)
		c.restartProcesses(5*time.Second, 3)
		c.nodes, c.clockErrors[1] = []id.Node{0, 1}, testCase.clockError
		c.runFor(testCase.waitDuration)
		c.requirePresentOffset(testCase.expectedOffset)
		c.runFor(StepDelay / 2)
		c.requirePresentOffset(testCase.expectedOffset)
		c.requireOffset(-outageDuration - 5*time.Second)
	}
}

// All clocks are wrong at the first cold start, and only that of node 1 at the second.
func TestWrongClockAtSecondRebootKeepsNoCorrectedPresentTime(t *testing.T) {
	c := newTestCluster(t)
	c.startCold([3]time.Duration{outageDuration, outageDuration, outageDuration})
	c.runFor(3 * time.Second)
	c.startCold([3]time.Duration{0, outageDuration, 0})
	c.nodes = []id.Node{0, 1}
	c.requireUnknownGapFor(2 * handoverDuration)
	c.nodes = registeredNodes
	c.runFor(3 * time.Second)
	c.requirePresentOffset(0)
}

// Node 1 has stored its last reading before a majority measured the outage, and its machine keeps running.
func TestStoredLowerBoundTakesNoPresentTimeBack(t *testing.T) {
	c := newRebootedCluster(t)
	storedTime := int64(c.followers[1].GetClock().GetTime(c.now))
	stored := &wire.ClusterTime{Time: storedTime, PresentTime: storedTime, HasGap: true, BootId: 2, BootTime: int64(c.now)}
	c.restartProcesses(0, 3)
	c.followers[1] = NewFollower(c.now, c.getTrueTime(), Boot{ID: 2}, stored)
	c.nodes = []id.Node{1}
	c.runFor(3 * time.Second)
	testutil.RequireValue(t, "the leader's present time", c.leader.EncodeReading(c.now).PresentTime, 0)
	c.nodes = registeredNodes
	c.runFor(3 * time.Second)
	c.requirePresentOffset(0)
}

func TestSecondRebootWithoutAgreeingMajorityStopsNoHandler(t *testing.T) {
	c := newRebootedCluster(t)
	c.restartProcesses(5*time.Second, 3)
	c.nodes, c.clockErrors[1] = []id.Node{0, 1}, -time.Hour
	c.runFor(30 * time.Second)
	c.requirePresentOffset(-5 * time.Second)
	c.requireConfirmedOffset(-time.Hour)
	c.runFor(2 * StepDelay)
	c.requireOffset(-outageDuration - 5*time.Second)
	c.nodes = registeredNodes
	c.runFor(3 * time.Second)
	c.requireConfirmedOffset(0)
}

// requireConfirmedOffset compares the time by which the first node's dates are due with the true time.
func (c *testCluster) requireConfirmedOffset(expected time.Duration) {
	c.Helper()
	clock := c.followers[0].GetClock()
	testutil.RequireValue(c, "the offset of the confirmed time",
		clock.GetTime(c.now)+clock.GetUnacceptedGap()-clock.GetUnconfirmedGap()-c.getTrueTime(), ConvertDuration(expected))
}

// Two clocks are corrected, but one of their nodes is down, so no majority refutes the step.
func TestUnreportedCorrectionMakesNoDateDue(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c := newTestCluster(t)
		c.startCold([3]time.Duration{outageDuration, outageDuration, outageDuration})
		c.runFor(3 * time.Second)
		c.nodes, c.clockErrors = []id.Node{0, 1}, [3]time.Duration{0, outageDuration, 0}
		if restarts {
			c.startCold(c.clockErrors)
		}
		c.runFor(30 * time.Second)
		c.replaceLeader()
		for range 30 {
			c.requirePresentOffset(outageDuration)
			c.requireConfirmedOffset(0)
			c.runFor(time.Second)
		}
		c.nodes = registeredNodes
		c.runFor(3 * time.Second)
		c.requirePresentOffset(0)
	}
}

func TestWrongClockInFirstMajorityOfNewLeaderDelaysNoDate(t *testing.T) {
	c := newRebootedCluster(t)
	c.clockErrors[1] = -time.Hour
	c.replaceLeader()
	for _, c.nodes = range [][]id.Node{{0, 1}, {0, 1}, {0, 1}, registeredNodes, registeredNodes} {
		c.runFor(time.Second)
		c.requireConfirmedOffset(0)
	}
}
