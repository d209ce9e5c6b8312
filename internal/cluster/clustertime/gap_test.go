package clustertime

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// restartProcesses restarts the leader and all nodes after downtime, on machines whose boot ID was 1.
func (c *testCluster) restartProcesses(downtime time.Duration, bootID uint64) {
	stored := c.leader.EncodeReading(c.now)
	stored.BootId, stored.BootTime = 1, int64(c.now)
	c.now += downtime
	c.leader = NewEstimator(c.now, uint64(c.now), ResumeClock(c.now, stored), OriginWallClocks, StepDelay)
	for index := range c.followers {
		c.followers[index] = NewFollower(c.now, c.getTrueTime(), Boot{ID: bootID}, stored)
	}
}

// requireUndecidedRange compares the first node's expiry time and its latest expiry time with the true time.
func (c *testCluster) requireUndecidedRange(expectedEarliest, expectedLatest time.Duration) {
	c.Helper()
	clock, wallTime := c.followers[0].GetClock(), c.getTrueTime()+ConvertDuration(c.clockErrors[0])
	testutil.RequireValue(c, "the offsets of the earliest and the latest expiry time",
		[2]id.Time{clock.GetExpiryTime(c.now) - c.getTrueTime(), clock.GetLatestExpiryTime(c.now, wallTime) - c.getTrueTime()},
		[2]id.Time{ConvertDuration(expectedEarliest), ConvertDuration(expectedLatest)})
}

func TestRestartOfProcessesNeedsNoStep(t *testing.T) {
	for _, downtime := range []time.Duration{20 * time.Second, outageDuration} {
		c := newTestCluster(t)
		c.restartProcesses(downtime, 1)
		c.runFor(3 * time.Second)
		c.requireOffset(0)
		c.requireUndecidedRange(0, 0)
	}
}

func TestColdStartTakesNoTimeFromWallClocks(t *testing.T) {
	const clockError = 40 * time.Second
	for _, bootID := range []uint64{1, 2} {
		c := newTestCluster(t)
		c.restartProcesses(0, bootID)
		c.runWithClockError(clockError, time.Minute)
		c.requireOffset(0)
		c.requireUndecidedRange(0, clockError)
		c.runWithClockError(0, 2*time.Second)
		c.requireUndecidedRange(0, 0)
	}
}

func TestExpiryIsUndecidedUntilOutageSettles(t *testing.T) {
	c := newTestCluster(t)
	c.restartProcesses(outageDuration, 2)
	for range (StepDelay + SettleDelay) / time.Second {
		c.requireUndecidedRange(-outageDuration, 0)
		c.runFor(time.Second)
	}
	c.runFor(time.Minute)
	c.requireUndecidedRange(0, 0)
	testutil.RequireValue(t, "the total of the steps that were no outage", c.followers[0].GetClock().GetStepTotal(), 0)
}

// The clock of node 0 has missed the outage.
func TestMinorityOfNodesDoesNotConfirmTime(t *testing.T) {
	c := newTestCluster(t)
	c.restartProcesses(outageDuration, 2)
	c.clockErrors[0] = -outageDuration
	for _, c.nodes = range [][]id.Node{{0}, {0, 1}} {
		c.runFor(20 * time.Second)
		clock := c.followers[0].GetClock()
		testutil.RequireValue(t, "the uncertainty", clock.GetUncertainty(), unbounded)
		testutil.RequireValue(t, "the start of a time to live", clock.GetLifetimeStart(c.now, 0), 0)
	}
	c.nodes = registeredNodes
	c.runFor(3 * time.Second)
	c.requireExpiryOffsets(-outageDuration, 0)
}

// A Promote can follow a node's first heartbeat before the leader's next tick and the primary's next heartbeat.
func TestReadingCarriesDisputeOfLatestSample(t *testing.T) {
	c := newTestCluster(t)
	c.startCold([3]time.Duration{0, outageDuration, outageDuration})
	c.promoteAfterHeartbeat(0)
	c.promoteAfterHeartbeat(1)
	testutil.RequireValue(t, "the gap", c.followers[0].GetClock().GetGap(), GapUnbounded)
	testutil.RequireValue(t, "the uncertainty", c.followers[0].GetClock().GetUncertainty(), unbounded)
}

func TestMonotonicClockOfAnotherMachineAddsNoTime(t *testing.T) {
	stored := &wire.ClusterTime{Time: int64(trueTimeOrigin), BootId: 1}
	follower := NewFollower(time.Second, trueTimeOrigin, Boot{ID: 1, Offset: outageDuration}, stored)
	testutil.RequireEqual(t, follower.GetClock().GetTime(time.Second), trueTimeOrigin)
}

// These clocks are wrong, and every input equals that of an outage. See journal/bugs/step-fires-delay-early.md.
func TestWrongMajorityAtColdStartMovesNoTime(t *testing.T) {
	c := newTestCluster(t)
	c.restartProcesses(0, 2)
	for _, phase := range []struct {
		name     string
		duration time.Duration
		getTime  func(*Clock) id.Time
	}{
		{"the time of handlers", time.Minute, func(clock *Clock) id.Time { return clock.GetTime(c.now) + clock.GetUnacceptedGap() }},
		{"the time of timers", StepDelay, func(clock *Clock) id.Time { return clock.GetTime(c.now) }},
		{"the expiry time", SettleDelay, func(clock *Clock) id.Time { return clock.GetExpiryTime(c.now) }},
	} {
		c.runWithClockError(outageDuration, phase.duration)
		var violation error
		if lead := phase.getTime(c.followers[0].GetClock()) - c.getTrueTime(); lead > 0 {
			violation = fmt.Errorf("%s is %d microseconds ahead", phase.name, lead)
		}
		knownbug.ExpectFailure(t, violation)
	}
}

// measureExpiryLagWithSlowClock returns by how much node 0 has expired items that are not undecided, after a reboot without node 2.
func measureExpiryLagWithSlowClock(t *testing.T, clockLag, uptime time.Duration) id.Time {
	c := newTestCluster(t)
	c.restartProcesses(outageDuration, 2)
	c.clockErrors[0], c.nodes = -clockLag, []id.Node{0, 1}
	c.runFor(uptime)
	return max(c.getTrueTime()-c.followers[0].GetClock().GetLatestExpiryTime(c.now, c.getTrueTime()-ConvertDuration(clockLag)), 0)
}

func TestItemsAreUndecidedUpToUpperBoundOfMedian(t *testing.T) {
	testutil.RequireValue(t, "the lag of the latest expiry time", measureExpiryLagWithSlowClock(t, 30*time.Second, 2*handoverDuration), 0)
}

func TestSlowClockInBareMajorityReturnsNoExpiredItem(t *testing.T) {
	for clockLag, uptime := range map[time.Duration]time.Duration{30 * time.Second: handoverDuration / 2, 2 * time.Minute: 2 * handoverDuration} {
		var violation error
		if lag := measureExpiryLagWithSlowClock(t, clockLag, uptime); lag > 0 {
			violation = fmt.Errorf("items are returned for %d microseconds after their expiry", lag)
		}
		knownbug.ExpectFailure(t, violation)
	}
}
