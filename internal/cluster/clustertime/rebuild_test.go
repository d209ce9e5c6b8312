package clustertime

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// newClusterWithMissedStep returns a rebuilt cluster whose clocks have stepped by an hour. Only nodes 3 and 4, which are
// down, have stored that step.
func newClusterWithMissedStep(t *testing.T) *testCluster {
	c := newTestCluster(t, 5)
	c.nodes[0].isDown, c.nodes[1].isDown = true, true
	setWallErrors(time.Hour, c.nodes...)
	c.runFor(2 * time.Second)
	c.acceptTime()
	c.nodes[2].follower = nil
	c.rebootAll(time.Minute)
	for index, node := range c.nodes {
		node.isDown = index > 2
	}
	c.startLeader(true)
	c.runFor(3 * time.Second)
	c.requireOffset(time.Hour)
	return c
}

func (c *testCluster) requireSteadyOffset(offset time.Duration) {
	c.Helper()
	c.visitReadings(func(reading Reading) { c.requireNear("the steady time", reading.Time-reading.StepTotal, offset, 0) })
}

// Until a node with the step returns, the inputs equal those of a longer outage.
func TestStepThatRebuildHasMissedShortensNoDelay(t *testing.T) {
	c := newClusterWithMissedStep(t)
	c.requireSteadyOffset(time.Hour)
	c.nodes[3].isDown = false
	c.runFor(3 * time.Second)
	c.requireOffset(time.Hour)
	c.requireSteadyOffset(0)
}

func TestRestoredStepMovesNoDate(t *testing.T) {
	reportStep := func(c *testCluster) {
		c.sendHeartbeat(3)
		c.deliverMessages()
		c.commitTime()
	}
	for name, run := range map[string]func(c *testCluster){
		"leader fails after the commit": func(c *testCluster) { reportStep(c); c.startLeader(false) },
		"leader has no time yet":        func(c *testCluster) { c.startLeader(false); reportStep(c) },
		"second rebuild":                func(c *testCluster) { c.startLeader(true); reportStep(c) },
		"wrong clocks at the leader change": func(c *testCluster) {
			reportStep(c)
			c.startLeader(false)
			setWallErrors(2*time.Hour, c.nodes...)
		},
		"slow responses": func(c *testCluster) { c.nodes[0].delay = 200 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithMissedStep(t)
			c.checkReading = func(reading Reading) { c.requireNear("the expiry time", reading.ExpiryTime, time.Hour, 0) }
			c.nodes[3].isDown = false
			run(c)
			c.runFor(5 * time.Second)
			c.requireOffset(time.Hour)
			c.requireSteadyOffset(0)
		})
	}
}

// The running clocks have neither the restored step nor the next one, so their date is outdated too.
func TestStepRightAfterRestoredStepShortensNoDelay(t *testing.T) {
	c := newClusterWithMissedStep(t)
	setWallErrors(0, c.nodes...)
	c.runFor(2 * time.Second)
	c.leader.AddStoredTime(c.manager.monotonicTime, c.nodes[3].follower.GetClock().GetStoredTime())
	c.leader.AcceptTime(c.manager.monotonicTime, c.nodeIDs)
	c.commitTime()
	c.startLeader(false)
	c.runFor(5 * time.Second)
	c.requireOffset(0)
	c.requireSteadyOffset(0)
}

func TestMissedStepIsRestoredAfterOtherStep(t *testing.T) {
	c := newClusterWithMissedStep(t)
	setWallErrors(time.Hour+time.Minute, c.nodes...)
	c.runFor(2 * time.Second)
	c.acceptTime()
	c.nodes[3].isDown = false
	c.runFor(3 * time.Second)
	c.requireOffset(time.Hour + time.Minute)
	c.requireSteadyOffset(time.Minute)
}

// Running clocks have kept the steady time, so the missed step is only pending again.
func TestRebuildWithRunningClocksKeepsSteadyTime(t *testing.T) {
	c := newTestCluster(t, 5)
	c.checkReading = func(reading Reading) { c.requireNear("the steady time", reading.Time-reading.StepTotal, 0, 0) }
	setWallErrors(time.Hour, c.nodes...)
	c.runFor(2 * time.Second)
	for _, node := range c.nodes[:3] {
		node.isCut = true
	}
	c.acceptTime()
	for index, node := range c.nodes {
		node.isCut = index > 2
	}
	c.startLeader(true)
	c.runFor(3 * time.Second)
	c.nodes[3].isCut, c.nodes[4].isCut = false, false
	c.runFor(StepDelay + 3*time.Second)
	c.requireOffset(time.Hour)
}

func TestSteadyTimeContinuesUnlessRebuildLacksRunningClocks(t *testing.T) {
	c := newTestCluster(t, 3)
	first := c.nodes[0].readClock()
	requireContinuation := func(event string, expected bool) {
		t.Helper()
		c.runFor(3 * time.Second)
		c.requireOffset(-time.Hour)
		testutil.RequireValue(t, "the continuation after "+event, c.nodes[0].readClock().Revision.Continues(first.Revision), expected)
	}
	setWallErrors(-time.Hour, c.nodes...)
	c.runFor(2 * time.Second)
	c.acceptTime()
	requireContinuation("a step", true)
	testutil.RequireValue(t, "the continuation by an earlier revision", first.Revision.Continues(c.nodes[0].readClock().Revision), false)
	c.rebootAll(time.Minute)
	requireContinuation("an outage", true)
	c.startLeader(true)
	requireContinuation("a rebuild", true)
	c.rebootAll(time.Minute)
	c.startLeader(true)
	requireContinuation("an outage and a rebuild", false)
}
