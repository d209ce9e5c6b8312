package clustertime

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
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
