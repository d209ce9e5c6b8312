package clustertime

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	tickInterval = 100 * time.Millisecond
	year         = 365 * 24 * time.Hour
	// testEpoch is the true time at the start of a test.
	testEpoch = id.Time(1_800_000_000_000_000)
)

// testMachine has a monotonic clock that equals that of its process.
type testMachine struct {
	cluster                         *testCluster
	bootID                          uint64
	monotonicTime, suspendedTime    time.Duration
	wallError, driftPerTick         time.Duration
	isUnsynchronized, isDown, isCut bool
	// isFrozen stops the monotonic clock and the process. delay applies to each direction of a heartbeat.
	isFrozen bool
	delay    time.Duration
	follower *Follower
	// hasOldRelease omits what release 0.4.0 does not report.
	hasOldRelease bool
}

type testMessage struct {
	deliveryTime time.Duration
	receiver     *testMachine
	deliver      func()
}

// testCluster runs an Estimator and its Followers. Each node sends a heartbeat every second.
type testCluster struct {
	*testing.T
	now       time.Duration
	config    Config
	version   id.ClusterVersion
	hasTables bool
	manager   *testMachine
	nodes     []*testMachine
	nodeIDs   []id.Node
	leader    *Estimator
	termCount uint64
	committed *wire.ClusterTime
	messages  []testMessage
	bootCount uint64
	// holdDuration is the time for which each response waits for a commit.
	holdDuration time.Duration
	// checkReading, unless it is nil, gets each known reading at each tick.
	checkReading func(reading Reading)
}

// newEmptyCluster returns a cluster whose first heartbeats are yet to be sent.
func newEmptyCluster(t *testing.T, nodeCount int) *testCluster {
	c := &testCluster{T: t, config: Config{StepDelay: StepDelay, MaxOutage: MaxOutage}, version: id.NewestClusterVersion}
	c.config.GetClusterVersion = func() id.ClusterVersion { return c.version }
	c.manager = &testMachine{cluster: c}
	for index := range nodeCount {
		c.nodes, c.nodeIDs = append(c.nodes, &testMachine{cluster: c}), append(c.nodeIDs, id.Node(index+1))
	}
	c.rebootAll(0)
	return c
}

// newTestCluster returns a cluster that has the time, and tables.
func newTestCluster(t *testing.T, nodeCount int) *testCluster {
	c := newEmptyCluster(t, nodeCount)
	c.runFor(5 * time.Second)
	c.hasTables = true
	c.requireOffset(0)
	return c
}

func (m *testMachine) getWallTime() id.Time {
	return testEpoch + ConvertDuration(m.cluster.now+m.wallError)
}

func (m *testMachine) getBoot() Boot {
	return Boot{
		ID: m.bootID, ReadSuspendedTime: func() time.Duration { return m.suspendedTime },
		ReadWallClockState: func() (bool, time.Duration) { return !m.isUnsynchronized, m.monotonicTime + m.suspendedTime },
		ReadWallTime:       func() time.Time { return time.UnixMicro(int64(m.getWallTime())) },
	}
}

func (m *testMachine) readClock() Reading {
	return m.follower.GetClock().Read(m.monotonicTime, m.getWallTime())
}

// restartProcess resumes from the time that the previous process would store now.
func (m *testMachine) restartProcess() {
	var stored *wire.ClusterTime
	if m.follower != nil {
		stored = m.follower.GetClock().GetStoredTime()
	}
	m.follower = NewFollower(m.monotonicTime, m.getBoot(), stored)
}

func (m *testMachine) rebootMachine() {
	m.cluster.bootCount++
	m.bootID, m.monotonicTime, m.suspendedTime = m.cluster.bootCount<<32, time.Second, 0
	m.restartProcess()
}

func (c *testCluster) listMachines() []*testMachine { return append(slices.Clone(c.nodes), c.manager) }

func (c *testCluster) startLeader(isRebuilt bool) {
	if c.termCount++; isRebuilt {
		c.committed = nil
	}
	c.config.Boot = c.manager.getBoot()
	c.leader = NewEstimator(c.manager.monotonicTime, c.config, c.termCount<<32|1, c.committed, isRebuilt)
}

func (c *testCluster) rebootAll(outage time.Duration) {
	c.now += outage
	for _, machine := range c.listMachines() {
		machine.rebootMachine()
	}
	c.startLeader(false)
}

func (c *testCluster) suspendAll(duration time.Duration) {
	c.now += duration
	for _, machine := range c.listMachines() {
		machine.suspendedTime += duration
	}
}

func setWallErrors(wallError time.Duration, machines ...*testMachine) {
	for _, machine := range machines {
		machine.wallError = wallError
	}
}

func (c *testCluster) sendHeartbeat(index int) {
	node := c.nodes[index]
	follower := node.follower
	report := follower.MakeSample(node.monotonicTime, node.getWallTime())
	if node.hasOldRelease {
		report.IsSynchronized, report.Uptime = false, 0
	}
	c.messages = append(c.messages, testMessage{c.now + node.delay, c.manager, func() {
		response := &wire.HeartbeatResponse{}
		leader, receiveTime := c.leader, c.manager.monotonicTime
		leader.AddSample(receiveTime, c.nodeIDs[index], report)
		c.messages = append(c.messages, testMessage{c.now + c.holdDuration, c.manager, func() {
			if leader != c.leader {
				return
			}
			leader.DescribeTime(c.manager.monotonicTime, receiveTime, c.committed, report, response)
			c.messages = append(c.messages, testMessage{c.now + node.delay, node, func() {
				follower.HandleResponse(node.monotonicTime, node.getWallTime(), response)
			}})
		}})
	}})
}

// sendPeerHeartbeats lets each node watch its two predecessors. A frozen node loses the messages.
func (c *testCluster) sendPeerHeartbeats() {
	isServing := func(node *testMachine) bool { return !node.isDown && !node.isFrozen }
	for index, sender := range c.nodes {
		reported := sender.follower.MakePeerTime(sender.monotonicTime)
		for distance := 1; distance < min(3, len(c.nodes)) && reported != nil && isServing(sender); distance++ {
			if watcher := c.nodes[(index+distance)%len(c.nodes)]; isServing(watcher) {
				watcher.follower.HandlePeerTime(watcher.monotonicTime, watcher.getWallTime(), c.nodeIDs[index], reported)
			}
		}
	}
}

func (c *testCluster) deliverMessages() {
	for {
		index := slices.IndexFunc(c.messages, func(m testMessage) bool { return m.deliveryTime <= c.now && !m.receiver.isFrozen })
		if index < 0 {
			return
		}
		message := c.messages[index]
		if c.messages = slices.Delete(c.messages, index, index+1); !message.receiver.isDown {
			message.deliver()
		}
	}
}

func (c *testCluster) commitTime() {
	if proposal := c.leader.TakeProposal(c.manager.monotonicTime); proposal != nil {
		c.committed = proposal
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	c.Helper()
	for range duration / tickInterval {
		c.now += tickInterval
		for _, machine := range c.listMachines() {
			if !machine.isFrozen {
				machine.monotonicTime += tickInterval + machine.driftPerTick
			}
		}
		for index, node := range c.nodes {
			if c.now%time.Second == 0 && !node.isDown && !node.isCut && !node.isFrozen {
				c.sendHeartbeat(index)
			}
		}
		c.sendPeerHeartbeats()
		c.deliverMessages()
		if !c.manager.isDown && !c.manager.isFrozen {
			c.leader.UpdateTime(c.manager.monotonicTime, c.nodeIDs, c.hasTables)
			c.commitTime()
		}
		for _, node := range c.nodes {
			if c.checkReading != nil && !node.isDown && node.readClock().IsKnown {
				c.checkReading(node.readClock())
			}
		}
	}
}

func (c *testCluster) acceptTime() (succeeded bool) {
	_, succeeded = c.leader.AcceptTime(c.manager.monotonicTime, c.nodeIDs)
	c.commitTime()
	c.runFor(2 * time.Second)
	return succeeded
}

func (c *testCluster) getStatus() Status {
	return c.leader.GetStatus(c.manager.monotonicTime, c.nodeIDs)
}

// requireNear fails unless actual is the true time plus offset, within tolerance.
func (c *testCluster) requireNear(name string, actual id.Time, offset, tolerance time.Duration) {
	c.Helper()
	if actualOffset := time.Duration(actual-testEpoch)*time.Microsecond - c.now; (actualOffset - offset).Abs() > tolerance {
		c.Fatalf("at %v, %s is the true time plus %v, expected plus %v", c.now, name, actualOffset, offset)
	}
}

// forbidWrongTime requires the true time, or none, from now on.
func (c *testCluster) forbidWrongTime(tolerance time.Duration) {
	c.checkReading = func(reading Reading) {
		c.Helper()
		c.requireNear("the date", reading.Time, 0, tolerance)
		c.requireNear("the steady time", reading.Time-reading.StepTotal, 0, tolerance)
	}
}

// visitReadings requires that every running node has the time.
func (c *testCluster) visitReadings(visit func(reading Reading)) {
	c.Helper()
	for index, node := range c.nodes {
		if node.isDown {
			continue
		}
		if !node.readClock().IsKnown {
			c.Fatalf("at %v, node %d does not have the time", c.now, index)
		}
		visit(node.readClock())
	}
}

// requireOffset requires that the date of every running node is the true time plus offset.
func (c *testCluster) requireOffset(offset time.Duration) {
	c.Helper()
	c.visitReadings(func(reading Reading) { c.requireNear("the date", reading.Time, offset, time.Millisecond) })
}

func (c *testCluster) requireNoTime() {
	c.Helper()
	for index, node := range c.nodes {
		if reading := node.readClock(); reading.IsKnown {
			c.Fatalf("at %v, node %d has the reading %+v, expected none", c.now, index, reading)
		}
	}
}
