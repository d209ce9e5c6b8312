package clustertime

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func (c *testCluster) runWithClockError(clockError, duration time.Duration) {
	c.clockErrors = [3]time.Duration{clockError, clockError, clockError}
	c.runFor(duration)
}

// requireExpiryOffsets compares the first node's expiry time, and the start of a time to live there, with the true time.
func (c *testCluster) requireExpiryOffsets(expectedExpiry, expectedStart time.Duration) {
	c.Helper()
	clock, trueTime := c.followers[0].GetClock(), trueTimeOrigin+ConvertDuration(c.now)
	testutil.RequireValue(c, "the offset of the expiry time", clock.GetExpiryTime(c.now)-trueTime, ConvertDuration(expectedExpiry))
	testutil.RequireValue(c, "the offset of the start of a time to live",
		clock.GetLifetimeStart(c.now, 0)-trueTime, ConvertDuration(expectedStart))
}

func TestExpiryFollowsStepAfterSettleDelay(t *testing.T) {
	for _, step := range []time.Duration{1000 * time.Hour, -1000 * time.Hour} {
		c := newTestCluster(t)
		c.runWithClockError(step, StepDelay+SettleDelay/2)
		c.leader = NewEstimator(c.now, uint64(c.now), ResumeClock(c.now, c.leader.EncodeReading(c.now)), OriginWallClocks, StepDelay)
		c.runFor(SettleDelay / 4)
		c.leader = NewEstimator(c.now, uint64(c.now), nil, OriginNodes, StepDelay)
		c.runFor(SettleDelay / 4)
		c.requireOffset(step)
		c.requireExpiryOffsets(min(step, 0), max(step, 0))
		c.runFor(time.Minute)
		c.requireExpiryOffsets(step, step)
	}
}

func TestCorrectionBeforeSettleDelayExpiresNothing(t *testing.T) {
	c := newTestCluster(t)
	c.runWithClockError(1000*time.Hour, time.Minute)
	c.leader.AcceptStep(c.now, c.nodes)
	c.runFor(SettleDelay - time.Minute)
	c.runWithClockError(0, StepDelay-time.Minute)
	c.requireExpiryOffsets(0, 1000*time.Hour)
	c.runFor(2 * time.Minute)
	c.requireExpiryOffsets(0, 0)
}

func TestNodeWithoutManagerSettlesNoStep(t *testing.T) {
	c := newTestCluster(t)
	c.runWithClockError(1000*time.Hour, 2*StepDelay)
	c.now += 2 * SettleDelay
	c.requireExpiryOffsets(0, 1000*time.Hour)
}
