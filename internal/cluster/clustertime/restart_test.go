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

func TestCorrectedStepDoesNotReturnFromWAL(t *testing.T) {
	c := newTestCluster(t)
	c.runWithClockError(outageDuration, 4*time.Second)
	stored := c.followers[0].GetClock().EncodeReading(c.now)
	stored.BootId, stored.BootTime = 1, int64(c.now)
	c.runWithClockError(0, 12*time.Second)
	c.restartProcesses(time.Second, 1)
	c.followers[0] = NewFollower(c.now, c.getTrueTime(), Boot{ID: 1}, stored)
	for _, c.nodes = range [][]id.Node{{0}, {0}, {0}, registeredNodes, registeredNodes, registeredNodes} {
		c.runFor(time.Second)
		c.requireGap(0)
		testutil.RequireValue(t, "the leader's pending step", c.leader.GetPendingStep(), 0)
	}
	c.requireExpiryOffsets(0, 0)
}

func TestRestartTurnsNoPendingStepIntoOutage(t *testing.T) {
	for _, bootID := range []uint64{1, 2} {
		c := newTestCluster(t)
		c.runWithClockError(outageDuration, StepDelay-5*time.Second)
		c.restartProcesses(0, bootID)
		c.now += time.Millisecond
		c.replaceLeader()
		c.runFor(StepDelay + time.Minute)
		clock := c.followers[0].GetClock()
		c.requireOffset(outageDuration)
		testutil.RequireValue(t, "the total of the steps", clock.GetStepTotal(), ConvertDuration(outageDuration))
	}
}

func TestLifetimeStartsAtUpperBoundOfWideMedian(t *testing.T) {
	for _, clockError := range []time.Duration{2 * time.Second, -2 * time.Second, MaxReadingAge} {
		c := newTestCluster(t)
		c.restartProcesses(5*time.Second, 2)
		c.nodes, c.clockErrors[1] = []id.Node{0, 1}, clockError
		c.runFor(handoverDuration + time.Second)
		c.requireExpiryOffsets(-5*time.Second, max(clockError, 0))
	}
}

func TestLifetimeStartsAfterOutageUnderLeaderOfFormat3(t *testing.T) {
	presentTime := trueTimeOrigin + ConvertDuration(outageDuration)
	follower := NewFollower(time.Second, presentTime, Boot{}, &wire.ClusterTime{Time: int64(trueTimeOrigin)})
	follower.HandleResponse(time.Second, &wire.HeartbeatResponse{
		Admission: wire.Admission_ADMISSION_ADMITTED, HeartbeatTime: int64(time.Second),
		ClusterTime: &wire.ClusterTime{
			Time: int64(trueTimeOrigin), HasGap: true, PresentTime: int64(presentTime),
			SuspectedLag: int64(presentTime - trueTimeOrigin),
		},
	})
	testutil.RequireEqual(t, follower.GetClock().GetLifetimeStart(time.Second, 0), presentTime+ConvertDuration(MaxReadingAge))
}

// suspendMachines stops the monotonic clocks of all machines for duration, which only their wall clocks and kernels record.
func (c *testCluster) suspendMachines(duration time.Duration) {
	c.suspendedTime += duration
	for index := range c.clockErrors {
		c.clockErrors[index] += duration
	}
}

func TestSuspendOfAllMachinesDelaysNoExpiry(t *testing.T) {
	c := newTestCluster(t)
	c.suspendMachines(outageDuration)
	getWallTime := func() id.Time { return c.getTrueTime() + ConvertDuration(outageDuration) }
	testutil.RequireValue(t, "the first start of a time to live", c.followers[0].GetClock().GetLifetimeStart(c.now, getWallTime()), 0)
	c.requireUndecidedRange(0, outageDuration)
	c.runFor(2 * time.Second)
	for range (StepDelay + SettleDelay - time.Minute) / time.Second {
		c.requireUndecidedRange(0, outageDuration)
		testutil.RequireValue(t, "the start of a time to live", c.followers[0].GetClock().GetLifetimeStart(c.now, getWallTime()), getWallTime())
		c.runFor(time.Second)
	}
	c.runFor(2 * time.Minute)
	c.requireUndecidedRange(outageDuration, outageDuration)

	// The settled suspend does not excuse a wrong clock.
	c.clockErrors[0] += time.Hour
	c.requireUndecidedRange(outageDuration, outageDuration)
}

// A hypervisor stops every clock of its guests, and NTP then corrects the wall clocks. A wrong step has the same inputs.
func TestUnreportedPauseOfAllMachinesDelaysNoExpiry(t *testing.T) {
	c := newTestCluster(t)
	c.runWithClockError(outageDuration, time.Minute)
	wallTime := c.getTrueTime() + ConvertDuration(outageDuration)
	var violation error
	if lag := wallTime - c.followers[0].GetClock().GetLatestExpiryTime(c.now, wallTime); lag > stepThreshold {
		violation = fmt.Errorf("reads return items for %d microseconds after their expiry time", lag)
	}
	knownbug.ExpectFailure(t, violation)
}

// A rebuilt leader has no majority, and takes its time from a node that has stored a later one than node 0.
func TestPendingClockStepDoesNotExceedOutage(t *testing.T) {
	c := newTestCluster(t)
	laterReading := c.leader.EncodeReading(c.now + 400*time.Millisecond)
	c.restartProcesses(outageDuration, 2)
	c.followers[1] = NewFollower(c.now, c.getTrueTime(), Boot{ID: 2}, laterReading)
	c.nodes = []id.Node{0, 2}
	c.runFor(3 * time.Second)
	c.leader = NewEstimator(c.now, uint64(c.now), nil, OriginNodes, StepDelay)
	c.leader.AddReading(c.now, c.makeSample(1).ClusterTime)
	c.nodes = []id.Node{0}
	for range 3 {
		c.runFor(time.Second)
		clock := c.followers[0].GetClock()
		testutil.RequireValue(t, "the lead of the present time", clock.GetTime(c.now)+clock.GetUnacceptedGap()-c.getTrueTime(), 0)
	}
	testutil.RequireValue(t, "the leader's pending step", c.leader.GetPendingStep(), ConvertDuration(outageDuration-400*time.Millisecond))
}

// The leader has resumed a pending step that is 100 ms too long for its raised time, and has not limited it yet.
func TestUnconfirmedPendingStepRaisesNoPresentTime(t *testing.T) {
	c := newTestCluster(t)
	c.restartProcesses(outageDuration, 2)
	c.runFor(3 * time.Second)
	unconfirmed := ResumeClock(c.now, c.leader.EncodeReading(c.now)).EncodeReading(c.now)
	unconfirmed.PendingStep += int64(ConvertDuration(100 * time.Millisecond))
	c.followers[0] = NewFollower(c.now, c.getTrueTime(), Boot{}, unconfirmed)
	report := c.makeSample(0)
	c.now += 50 * time.Millisecond
	c.followers[0].HandleResponse(c.now, c.makeResponse(report))
	clock := c.followers[0].GetClock()
	testutil.RequireValue(t, "the lead of the present time", clock.GetTime(c.now)+clock.GetUnacceptedGap()-c.getTrueTime(), 0)
}

// The leader ends before any node has its response, and its successor has applied the last command 2 s late.
func TestAcceptanceWithoutStepLeavesNoGapInLeaderChange(t *testing.T) {
	c := newTestCluster(t)
	_, succeeded := c.leader.AcceptStep(c.now, c.nodes)
	testutil.RequireValue(t, "the success of the acceptance", succeeded, true)
	committed := c.leader.EncodeReading(c.now)
	c.now += 2 * time.Second
	c.leader = NewEstimator(c.now, uint64(c.now), ResumeClock(c.now, committed), OriginWallClocks, StepDelay)
	c.runFor(3 * time.Second)
	c.requireOffset(0)
	c.requireUndecidedRange(0, 0)
}

// A restarted node first learns of a step of running clocks from a Promote or from a slow response.
func TestDelayedReadingTurnsNoStepIntoPresentTime(t *testing.T) {
	for name, passReading := range map[string]func(*testCluster){
		"a Promote": func(c *testCluster) { c.followers[0].HandleReading(c.now, c.leader.EncodeReading(c.now)) },
		"a slow response": func(c *testCluster) {
			report := c.makeSample(0)
			c.now += StepThreshold
			c.followers[0].HandleResponse(c.now, c.makeResponse(report))
		},
	} {
		for _, bootID := range []uint64{1, 2} {
			c := newTestCluster(t)
			stored := c.leader.EncodeReading(c.now)
			stored.BootId, stored.BootTime = 1, int64(c.now)
			c.runWithClockError(outageDuration, 3*time.Second)
			passReading(c)
			testutil.RequireValue(t, "a running node's uncertainty after "+name, c.followers[0].GetClock().GetUncertainty() > ConvertDuration(outageDuration), true)
			c.followers[0] = NewFollower(c.now, c.getTrueTime(), Boot{ID: bootID}, stored)
			passReading(c)
			clock := c.followers[0].GetClock()
			testutil.RequireValue(t, "the unaccepted gap after "+name, clock.GetUnacceptedGap(), 0)
			testutil.RequireValue(t, "the start of a time to live after "+name, clock.GetLifetimeStart(c.now, c.getTrueTime()), 0)
		}
	}
}

// The clock of node 0 is wrong from before its start, or from its resume on.
func TestSuspendOfOneMachineWithWrongClockRefusesNothing(t *testing.T) {
	for _, waitDuration := range []time.Duration{0, handoverDuration} {
		c := newTestCluster(t)
		c.suspendedTime, c.clockErrors[0] = time.Hour, time.Minute
		if waitDuration == 0 {
			c.followers[0] = NewFollower(c.now, c.getTrueTime(), c.followers[0].boot, nil)
		}
		c.runFor(waitDuration + time.Second)
		c.requireUndecidedRange(0, 0)
		wallTime := c.getTrueTime() + ConvertDuration(time.Minute)
		testutil.RequireValue(t, "the start of a time to live", c.followers[0].GetClock().GetLifetimeStart(c.now, wallTime), c.getTrueTime())
	}
}

// Node 0 keeps running behind a network partition while the other servers reboot. It returns under a later leader,
// which reaches no majority.
func TestRunningNodeEndsResumedStepOfOutage(t *testing.T) {
	c := newTestCluster(t)
	running := c.followers[0]
	c.restartProcesses(outageDuration, 2)
	c.followers[0], c.nodes = running, []id.Node{1, 2}
	c.runFor(3 * time.Second)
	c.replaceLeader()
	c.nodes = []id.Node{0}
	for range 4 {
		c.runFor(time.Second)
		c.requireExpiryOffsets(0, 0)
		testutil.RequireValue(t, "the leader's pending step", c.leader.GetPendingStep(), 0)
	}
}
