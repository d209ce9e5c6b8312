package clustertime

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestBriefStepOfAllClocksMovesNoTime(t *testing.T) {
	for _, wallError := range []time.Duration{25 * time.Hour, time.Hour, -25 * time.Hour} {
		c := newTestCluster(t, 3)
		c.forbidWrongTime(0)
		setWallErrors(wallError, c.nodes...)
		c.runFor(StepDelay - time.Minute - time.Second)
		c.visitReadings(func(reading Reading) {
			c.requireNear("the start of a time to live", reading.LifetimeStart, max(wallError, 0), 0)
			testutil.RequireValue(t, "the sum for a backup", reading.GetBackupStepTotal(), ConvertDuration(max(wallError, 0)))
			testutil.RequireValue(t, "the sum for a restore", reading.GetRestoreStepTotal(), ConvertDuration(min(wallError, 0)))
		})
		// Neither a leader change nor a restart of all processes makes the wall clocks vote.
		for _, node := range c.nodes {
			node.restartProcess()
		}
		c.startLeader(false)
		c.runFor(time.Minute)
		setWallErrors(0, c.nodes...)
		c.runFor(3 * time.Second)
		c.visitReadings(func(reading Reading) { c.requireNear("the start of a time to live", reading.LifetimeStart, 0, 0) })
	}
}

func TestLastingStepMovesOnlyDateAndThenExpiry(t *testing.T) {
	for _, wallError := range []time.Duration{8 * time.Hour, -8 * time.Hour} {
		c := newTestCluster(t, 3)
		c.checkReading = func(reading Reading) { c.requireNear("the steady time", reading.Time-reading.StepTotal, 0, 0) }
		setWallErrors(wallError, c.nodes[:2]...)
		c.runFor(StepDelay + SettleDelay - time.Second)
		c.requireOffset(wallError)
		c.visitReadings(func(reading Reading) {
			c.requireNear("the expiry time", reading.ExpiryTime, min(wallError, 0), 0)
			c.requireNear("the start of a time to live", reading.LifetimeStart, max(wallError, 0), 0)
		})
		c.runFor(5 * time.Second)
		c.visitReadings(func(reading Reading) {
			c.requireNear("the expiry time", reading.ExpiryTime, wallError, 0)
			c.requireNear("the start of a time to live", reading.LifetimeStart, wallError, 0)
		})
	}
}

func TestStepThatIsCorrectedLateNeverSettles(t *testing.T) {
	c := newTestCluster(t, 3)
	c.checkReading = func(reading Reading) { c.requireNear("the expiry time", reading.ExpiryTime, 0, 0) }
	setWallErrors(year, c.nodes...)
	c.runFor(StepDelay + SettleDelay - time.Minute)
	setWallErrors(0, c.nodes...)
	for range 4 {
		c.runFor(time.Minute)
		c.startLeader(false)
	}
	c.runFor(2 * SettleDelay)
	c.requireOffset(0)
}

func TestOneClockAheadAtLeaderChangeExtendsNoLifetime(t *testing.T) {
	c := newTestCluster(t, 3)
	c.checkReading = func(reading Reading) { c.requireNear("the start of a time to live", reading.LifetimeStart, 0, 0) }
	c.nodes[0].wallError = year
	c.startLeader(false)
	c.runFor(time.Minute)
	c.requireOffset(0)
}

func TestClockAloneWithManagerMovesNoTime(t *testing.T) {
	c := newTestCluster(t, 3)
	c.forbidWrongTime(0)
	c.nodes[0].wallError, c.nodes[1].isCut, c.nodes[2].isCut = time.Hour, true, true
	c.runFor(2 * StepDelay)
	c.requireOffset(0)
	testutil.RequireValue(t, "the success of AcceptTime", c.acceptTime(), false)
}

func TestSmallDifferenceIsSlewed(t *testing.T) {
	c := newTestCluster(t, 3)
	setWallErrors(900*time.Millisecond, c.nodes...)
	c.runFor(101 * time.Second)
	c.requireOffset(100 * time.Millisecond)
	c.runFor(time.Hour)
	c.requireOffset(900 * time.Millisecond)
}

func TestClusterWithoutTablesFollowsAtOnce(t *testing.T) {
	c := newTestCluster(t, 3)
	c.hasTables = false
	setWallErrors(year, c.nodes...)
	c.runFor(3 * time.Second)
	c.visitReadings(func(reading Reading) { c.requireNear("the expiry time", reading.ExpiryTime, year, 0) })
}

func TestStepInSlowResponseTakesNoTimeBack(t *testing.T) {
	c := newTestCluster(t, 3)
	setWallErrors(time.Hour, c.nodes...)
	c.runFor(2 * time.Second)
	c.nodes[0].delay = 200 * time.Millisecond
	c.acceptTime()
	c.requireOffset(time.Hour)
}

func TestNodeLearnsStepOnlyAfterItsCommit(t *testing.T) {
	c := newTestCluster(t, 3)
	setWallErrors(time.Hour, c.nodes...)
	c.runFor(2 * time.Second)
	c.leader.AcceptTime(c.manager.monotonicTime, c.nodeIDs)
	c.sendHeartbeat(0)
	c.deliverMessages()
	c.requireOffset(0)
}

func TestNodeThatHasMissedStepHasNoTime(t *testing.T) {
	for _, learnsFromCommand := range []bool{false, true} {
		c := newTestCluster(t, 3)
		missing := c.nodes[0]
		missing.isCut = true
		setWallErrors(-time.Hour, c.nodes...)
		c.runFor(2 * time.Second)
		c.acceptTime()
		testutil.RequireValue(t, "the result of HasFollowed", c.leader.HasFollowed(c.nodeIDs[0]), false)
		if learnsFromCommand {
			missing.follower.HandleRevision(missing.monotonicTime, c.committed.Revision)
		} else {
			c.startLeader(false)
			c.sendHeartbeat(0)
			c.deliverMessages()
		}
		testutil.RequireValue(t, "the presence of the time", missing.readClock().IsKnown, false)
		missing.isCut = false
		c.runFor(5 * time.Second)
		c.requireOffset(-time.Hour)
	}
}

func TestReadingsOfRelease040KeepTheirMeaning(t *testing.T) {
	const date, step = 1_000_000_000, 60_000_000
	for name, test := range map[string]struct {
		sent     *wire.ClusterTime
		expected Reading
	}{
		"pending outage": {&wire.ClusterTime{HasGap: true, IsGapMeasured: true, PendingStep: step}, Reading{}},
		"unknown gap":    {&wire.ClusterTime{HasGap: true}, Reading{}},
		"restart":        {&wire.ClusterTime{HasGap: true, IsGapMeasured: true}, Reading{true, date, 0, 0, date, date, 0, 0, 0}},
		"accepted outage": {
			&wire.ClusterTime{UnsettledStep: step, HasUnsettledOutage: true}, Reading{true, date, 0, 0, date, date, 0, 0, 0},
		},
		"accepted step": {&wire.ClusterTime{UnsettledStep: step, StepTotal: step}, Reading{true, date, step, 0, date - step, date, 0, 0, 0}},
	} {
		follower := NewFollower(time.Second, Boot{}, nil)
		test.sent.Time = date
		follower.HandleResponse(time.Second, 0, &wire.HeartbeatResponse{
			HeartbeatTime: int64(time.Second), ClusterTime: test.sent, LeaderClock: &wire.LeaderClock{LeaderId: 1},
		})
		testutil.RequireValue(t, "the reading for the "+name, follower.GetClock().Read(time.Second, 0), test.expected)
	}
}

// The cluster of a restore has the right date, so it would end each delay an hour early with the sum of the steps alone.
func TestBackupOmitsUnsettledStepBack(t *testing.T) {
	c := newTestCluster(t, 3)
	setWallErrors(-time.Hour, c.nodes...)
	c.runFor(2 * time.Second)
	c.acceptTime()
	c.requireOffset(-time.Hour)
	testutil.RequireValue(t, "the sum of the steps in a backup", c.nodes[0].readClock().GetBackupStepTotal(), 0)
}

// After the leader change, the running clocks and the stepped wall clocks of the rebooted nodes each lack a majority.
func TestTieOfRunningAndWallClocksEndsAsStep(t *testing.T) {
	for _, step := range []time.Duration{8 * time.Hour, -8 * time.Hour} {
		for _, wait := range []func(c *testCluster){
			func(c *testCluster) { c.runFor(10 * time.Second) }, func(c *testCluster) { c.acceptTime() },
		} {
			c := newTestCluster(t, 4)
			c.checkReading = func(reading Reading) {
				c.requireNear("the steady time", reading.Time-reading.StepTotal, 0, 0)
			}
			setWallErrors(step, c.nodes...)
			c.nodes[0].rebootMachine()
			c.nodes[1].rebootMachine()
			c.startLeader(false)
			c.runFor(StepDelay - 5*time.Second)
			testutil.RequireValue(t, "the time of a rebooted node", c.nodes[0].readClock().IsKnown, false)
			testutil.RequireValue(t, "the median in the status", c.getStatus().HasMedian, true)
			wait(c)
			c.requireOffset(step)
			c.visitReadings(func(reading Reading) { c.requireNear("the expiry time", reading.ExpiryTime, min(step, 0), 0) })
		}
	}
}

func TestRunningClockFollowsStepAtAnyRoundTrip(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[0].delay = 2 * time.Second
	setWallErrors(time.Hour, c.nodes...)
	c.runFor(StepDelay + 10*time.Second)
	c.requireOffset(time.Hour)
}

func TestLeaderChangesPostponeNoStepOrOutage(t *testing.T) {
	const wallError, termDuration = 2 * MaxOutage, time.Minute
	for _, isReboot := range []bool{false, true} {
		c := newTestCluster(t, 3)
		if setWallErrors(wallError, c.nodes...); isReboot {
			c.rebootAll(0)
		}
		c.forbidWrongTime(0)
		for range StepDelay / termDuration {
			c.runFor(termDuration)
			c.startLeader(false)
		}
		c.checkReading = nil
		c.runFor(termDuration)
		c.requireOffset(wallError)
	}
}

func TestOtherStepAfterLeaderChangeWaitsForWholeDelay(t *testing.T) {
	c := newTestCluster(t, 3)
	c.forbidWrongTime(0)
	for _, wallError := range []time.Duration{time.Hour, 2 * time.Hour, time.Hour} {
		setWallErrors(wallError, c.nodes...)
		c.startLeader(false)
		c.runFor(StepDelay - time.Second)
	}
}
