package clustertime

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const outageDuration = 25 * time.Hour

// startAfterOutage returns a cluster after a cold start. Only node 1 runs, and its clock has missed outageDuration.
func startAfterOutage(t *testing.T) *testCluster {
	c := newTestCluster(t)
	stored := c.leader.EncodeReading(c.now)
	c.leader = NewEstimator(c.now, uint64(c.now), ResumeClock(c.now, stored), OriginWallClocks, StepDelay)
	c.leader.SetNodeCount(len(c.followers))
	for index := range c.followers {
		c.followers[index] = NewFollower(c.now, stored)
	}
	c.clockErrors = [3]time.Duration{outageDuration, 0, outageDuration}
	c.nodes = []id.Node{1}
	c.runFor(3 * time.Second)
	return c
}

// requireUncertainty checks the uncertainty on node 1.
func (c *testCluster) requireUncertainty(expected time.Duration) {
	c.Helper()
	actual := c.followers[1].GetClock().GetUncertainty(c.now, trueTimeOrigin+ConvertDuration(c.now))
	testutil.RequireValue(c, "the uncertainty of node 1", time.Duration(actual)*time.Microsecond, expected)
}

func TestMinorityOfNodesDoesNotConfirmTime(t *testing.T) {
	c := startAfterOutage(t)
	c.nodes = []id.Node{0, 1}
	c.runFor(20 * time.Second)
	c.requireUncertainty(outageDuration + StepThreshold)

	c.clockErrors[2] = 0
	c.nodes = []id.Node{0, 1, 2}
	c.runFor(3 * time.Second)
	c.requireUncertainty(0)
}

// A Promote can follow a node's first heartbeat before the leader's next tick and the primary's next heartbeat.
func TestReadingCarriesSuspectedLagOfLatestSample(t *testing.T) {
	c := startAfterOutage(t)
	c.leader.AddSample(c.now, 0, c.makeSample(0))
	c.followers[1].HandleReading(c.now, c.leader.EncodeReading(c.now))
	c.requireUncertainty(outageDuration + StepThreshold)
}
