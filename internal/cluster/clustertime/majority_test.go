package clustertime

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func (c *testCluster) getTrueTime() id.Time { return trueTimeOrigin + ConvertDuration(c.now) }

func TestNodeAloneWithLeaderMovesNoTime(t *testing.T) {
	c := newTestCluster(t)
	c.clockErrors[0], c.nodes = outageDuration, []id.Node{0}
	c.runFor(2 * StepDelay)
	c.requireOffset(0)
	_, succeeded := c.leader.AcceptStep(c.now, registeredNodes)
	testutil.RequireValue(t, "whether the time of one node is accepted", succeeded, false)
}

func TestLeaderChangeSettlesNoCorrectedStep(t *testing.T) {
	c := newTestCluster(t)
	c.runWithClockError(outageDuration, StepDelay+SettleDelay-time.Minute)
	c.runWithClockError(0, 2*time.Minute)
	c.replaceLeader()
	// The first node closes the gap. The first samples of the others have no upper bound.
	for _, c.nodes = range [][]id.Node{{0}, registeredNodes} {
		c.runFor(2 * time.Second)
	}
	c.requireExpiryOffsets(0, outageDuration)
}

func TestLeaderChangeExtendsNoLifetime(t *testing.T) {
	c := newTestCluster(t)
	c.clockErrors = [3]time.Duration{0, 0, outageDuration}
	c.replaceLeader()
	for range 2 * handoverDuration / time.Second {
		c.runFor(time.Second)
		c.requireExpiryOffsets(0, 0)
	}
}

func TestLifetimeStartsAtMedianDuringPendingStep(t *testing.T) {
	c := newTestCluster(t)
	c.clockErrors = [3]time.Duration{0, time.Hour, outageDuration}
	c.runFor(time.Minute)
	c.requireExpiryOffsets(0, time.Hour)
}

func TestLeaderChangesPostponeNoStep(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		c := newTestCluster(t)
		for range 3 {
			c.requireOffset(0)
			c.replaceLeader()
			c.runWithClockError(step, StepDelay*2/5)
		}
		c.requireOffset(step)
	}
}

func TestNetworkPartitionDoesNotCountForStepDelay(t *testing.T) {
	c := newTestCluster(t)
	c.runWithClockError(time.Hour, time.Minute)
	c.nodes = nil
	c.runFor(StepDelay)
	c.nodes = registeredNodes
	c.runFor(time.Minute)
	c.requireOffset(0)
}

func TestRepeatedAcceptanceKeepsSettleTime(t *testing.T) {
	c := newTestCluster(t)
	c.runWithClockError(time.Hour, time.Minute)
	for range 2 {
		c.leader.AcceptStep(c.now, registeredNodes)
		c.runFor(SettleDelay/2 + time.Minute)
	}
	c.requireExpiryOffsets(time.Hour, time.Hour)
}

// The clocks are wrong when the first table is created, and are corrected right afterwards.
func TestReturnToFirstMedianIsStep(t *testing.T) {
	c := newUnstartedCluster(t)
	c.runFor(time.Second)
	c.runWithClockError(-outageDuration, time.Second)
	c.leader.UpdateClock(c.now, registeredNodes, false)
	c.runWithClockError(0, time.Minute)
	c.requireExpiryOffsets(-outageDuration, 0)
}

func TestFirstNodeDoesNotSetTimeOfFirstTable(t *testing.T) {
	for _, clockError := range []time.Duration{outageDuration, -outageDuration} {
		c := newUnstartedCluster(t)
		c.clockErrors[0] = clockError
		for index, node := range registeredNodes {
			c.leader.AddSample(c.now, node, c.makeSample(node))
			c.leader.UpdateClock(c.now, registeredNodes[:index+1], false)
		}
		c.runFor(3 * time.Second)
		c.requireOffset(0)
	}
}
