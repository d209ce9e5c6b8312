package leader

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/manager/nodes"
	"github.com/dilworth-freight/keelson/internal/manager/promotion"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// restartUnobserved restarts nodes while the manager is down, and leaves holder down.
func (c *fakeCluster) restartUnobserved(holder *fakeNode, nodes ...*fakeNode) {
	c.killNodes(append(nodes, holder)...)
	// The verdicts are lost with the leader.
	c.replaceLeader()
	c.runFor(time.Millisecond)
	c.startNodes(nodes...)
}

// requireWaitEnd requires that the partition has no primary for duration, and has one right afterwards.
func (c *fakeCluster) requireWaitEnd(duration time.Duration) {
	c.t.Helper()
	const tolerance = 1200 * time.Millisecond
	if elapsed := c.runUntilAvailable(); (elapsed - duration).Abs() > tolerance {
		c.t.Fatalf("the partition had a primary after %v, expected %v with a tolerance of %v", elapsed, duration, tolerance)
	}
}

func TestVoterThatIsLongDeadCostsNoWait(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.killNodes(voters[2])
	c.runFor(3 * time.Second)
	for _, restarted := range []*fakeNode{voters[0], voters[1], voters[0]} {
		c.killNodes(restarted)
		c.startNodes(restarted)
		c.runFor(10 * time.Millisecond)
		c.requireWrite(0)
	}
}

// A node that is down may be only cut off, so the age of its mark is the time since its last heartbeat.
func TestWaitDependsOnAgeOfMark(t *testing.T) {
	for silence, expected := range map[time.Duration]time.Duration{4 * time.Second: 0, 8 * time.Second: 20 * time.Second} {
		c := startCluster(t, 3, 3, 1, view.Options{})
		voters := c.listVoters(0)
		c.killNodes(voters[0], voters[1])
		c.runFor(silence)
		c.startNodes(voters[1])
		c.requireWaitEnd(expected)
	}
}

// The kernel delivers the heartbeats of a dead process when its link heals.
func TestDelayedHeartbeatDoesNotShortenWait(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	heartbeat := proto.CloneOf(voters[1].heartbeat)
	heartbeat.Clock = &wire.ClockSample{MonotonicTime: int64(time.Hour)}
	c.requestAdmission(heartbeat)
	c.killNodes(voters[0], voters[1])
	c.runFor(time.Minute)
	heartbeat.Clock.MonotonicTime += int64(time.Second)
	c.requestAdmission(heartbeat)
	c.startNodes(voters[1])
	c.requireWaitEnd(20 * time.Second)
}

// Only a heartbeat that continues the clock of the new leader was certainly sent in its term.
func TestNewLeaderDatesHeartbeatByItsOwnClock(t *testing.T) {
	for hasLeaderClock, expected := range map[bool]time.Duration{false: nodes.UnobservedRestartTimeout, true: 0} {
		c := startCluster(t, 3, 3, 1, view.Options{})
		voters := c.listVoters(0)
		heartbeat := proto.CloneOf(voters[1].heartbeat)
		heartbeat.Clock = &wire.ClockSample{MonotonicTime: int64(time.Hour)}
		c.killNodes(voters[0], voters[1])
		c.runFor(time.Second)
		c.replaceLeader()
		c.runFor(time.Minute)
		if hasLeaderClock {
			heartbeat.Clock.LeaderClock = voters[2].response.LeaderClock
		}
		c.requestAdmission(heartbeat)
		c.startNodes(voters[1])
		c.requireWaitEnd(expected)
	}
}

// The primary is cut off from the manager, but the restarted voter acknowledges its entries.
func TestServiceUnderCutOffPrimaryStartsNewWait(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.killNodes(voters[1], voters[2])
	voters[0].isMuted = true
	c.leader.SetAlive(c.now, voters[0].getID(), false)
	for range 2 {
		c.runFor(time.Minute)
		c.startNodes(voters[1])
		c.runFor(8 * time.Second)
		c.requireWrite(0)
		c.killNodes(voters[1])
	}
	c.runFor(time.Minute)
	c.startNodes(voters[1], voters[2])
	c.runFor(time.Second)
	testutil.RequireValue(t, "the duration of the restart wait",
		time.Duration(c.state.GetNodeRecord(voters[1].getID()).RestartWait.RequiredDuration), 20*time.Second)
}

func TestUnobservedRestartWaitsForHolder(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.restartUnobserved(voters[0], voters[1])
	c.requireWaitEnd(20 * time.Second)
}

func TestFurtherRestartKeepsDeadline(t *testing.T) {
	restarts := map[string]func(c *fakeCluster, voters []*fakeNode){
		"leader": func(c *fakeCluster, _ []*fakeNode) { c.replaceLeader() },
		"replica in doubt": func(c *fakeCluster, voters []*fakeNode) {
			c.killNodes(voters[1])
			c.startNodes(voters[1])
		},
		"leader and replica in doubt": func(c *fakeCluster, voters []*fakeNode) { c.restartUnobserved(voters[0], voters[1]) },
	}
	for name, restart := range restarts {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3, 1, view.Options{})
			voters := c.listVoters(0)
			c.restartUnobserved(voters[0], voters[1])
			c.runFor(10200 * time.Millisecond)
			restart(c, voters)
			c.requireWaitEnd(10800 * time.Millisecond)
		})
	}
}

// The first process has acknowledged entries, so the second restart can hide a rollback of its own.
func TestUnobservedRestartAfterServiceStartsNewWait(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.restartUnobserved(voters[0], voters[1])
	c.startNodes(voters[0])
	c.runFor(15 * time.Second)
	c.requireWrite(0)
	c.restartUnobserved(voters[0], voters[1])
	c.requireWaitEnd(20 * time.Second)
}

func TestReplicaOutsideQuorumExtendsNoWait(t *testing.T) {
	c := startCluster(t, 5, 5, 1, view.Options{BootstrapReplicaCount: 5})
	voters := c.listVoters(0)
	c.killNodes(voters[4])
	c.restartUnobserved(voters[0], voters[1:4]...)
	c.runFor(15 * time.Second)
	c.startNodes(voters[4])
	c.requireWaitEnd(5 * time.Second)
}

func TestHolderThatStartsOnAnotherStoreExtendsNoWait(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.killNodes(voters[1])
	c.unmountDirectory(voters[0])
	c.runFor(time.Second)
	c.startNodes(voters[0])
	c.runFor(3 * time.Second)
	c.startNodes(voters[1])
	c.requireWaitEnd(0)
}

// The former primary runs on an empty volume, and its directory may return with entries that the others lack.
func TestNewLeaderWaitsForHolderThatRunsOnAnotherStore(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.killNodes(voters[1])
	c.unmountDirectory(voters[0])
	c.dropCommands(wire.CommandType_COMMAND_TYPE_SEAL)
	c.startNodes(voters[0], voters[1])
	c.runFor(5 * time.Second)
	c.replaceLeader()
	c.dropsCommand = nil
	c.requireWaitEnd(3 * time.Second)
}

// restartHolderBeforeDeadline restarts the holder 500 ms before the end of the wait for it, and drops its commands.
func restartHolderBeforeDeadline(t *testing.T, timeout time.Duration) (c *fakeCluster, holder *fakeNode) {
	t.Helper()
	c = startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	holder = voters[0]
	if timeout == nodes.UnobservedRestartTimeout {
		c.restartUnobserved(holder, voters[1])
	} else {
		c.killNodes(holder)
		c.startNodes(holder) // Its last heartbeat, from which the wait counts, is now.
		c.runFor(10 * time.Millisecond)
		c.killNodes(holder, voters[1])
		c.startNodes(voters[1])
	}
	c.runFor(timeout - 500*time.Millisecond)
	testutil.RequireValue(t, "the count of partitions without a primary in the wait", c.getStatus().PartitionsWithoutPrimary, 1)
	c.dropsCommand = func(n *fakeNode, _ *wire.ReplicaCommand) bool { return n == holder }
	c.startNodes(holder)
	return c, holder
}

func TestFailoverWaitsForHolderThatReturnsBeforeDeadline(t *testing.T) {
	for _, timeout := range []time.Duration{promotion.HolderTimeout, nodes.UnobservedRestartTimeout} {
		t.Run(timeout.String(), func(t *testing.T) {
			c, _ := restartHolderBeforeDeadline(t, timeout)
			c.runFor(promotion.HolderTimeout / 2)
			testutil.RequireValue(t, "the count of partitions without a primary before the holder answers",
				c.getStatus().PartitionsWithoutPrimary, 1)
			c.dropsCommand = nil
			c.runUntil(promotion.HolderTimeout, "the partition has a primary", func() bool { return c.getStatus().PartitionsWithoutPrimary == 0 })
		})
	}
}

func TestHolderInCrashLoopExtendsWaitOnce(t *testing.T) {
	c, holder := restartHolderBeforeDeadline(t, nodes.UnobservedRestartTimeout)
	for range 5 {
		c.runFor(time.Second)
		c.killNodes(holder)
		c.startNodes(holder)
	}
	testutil.RequireValue(t, "the count of partitions without a primary after the extension", c.getStatus().PartitionsWithoutPrimary, 0)
}

func TestHolderInCrashLoopExtendsNoWait(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	holder := voters[0]
	c.restartUnobserved(holder, voters[1])
	c.dropsCommand = func(n *fakeNode, _ *wire.ReplicaCommand) bool { return n == holder }
	for range 18 {
		c.runFor(time.Second)
		c.killNodes(holder)
		c.startNodes(holder)
	}
	c.requireWaitEnd(2 * time.Second)
}

func TestLaggingVoterFetchesLogDuringWait(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters, p := c.listVoters(0), c.getPartition(0)
	c.killNodes(voters[2])
	for range 100 {
		c.requireWrite(0)
	}
	c.restartUnobserved(voters[0], voters[1], voters[2])
	c.runFor(time.Second)
	testutil.RequireValue(t, "the count of partitions without a primary", c.getStatus().PartitionsWithoutPrimary, 1)
	testutil.RequireValue(t, "the last index of the lagging voter",
		voters[2].getReplicaStatus(p.ID).LastIndex, voters[1].getReplicaStatus(p.ID).LastIndex)
}

// The primary has one more entry than the others, and reaches only the manager.
func TestFailoverSkipsLogThatCannotBeFetched(t *testing.T) {
	// The longer outage adds a restart wait.
	for outage, timeout := range map[time.Duration]time.Duration{4 * time.Second: 20 * time.Second, time.Minute: 25 * time.Second} {
		c := startCluster(t, 3, 3, 1, view.Options{})
		voters := c.listVoters(0)
		c.killNodes(voters[1])
		voters[0].isCutOff = true
		c.writeEntry(c.getPartition(0).ID)
		c.runFor(outage)
		c.startNodes(voters[1])
		c.runUntil(timeout, "another voter is the primary", func() bool { return c.listVoters(0)[0] != voters[0] })
		c.requireWrite(0)
	}
}

// A voter that has failed as the primary is normally the last choice for the source, but it is the only one that
// answers with the latest entry, and the replicas in doubt cannot show that the entry is uncommitted.
func TestFailoverInDoubtStartsFromMostAdvancedLog(t *testing.T) {
	c := startCluster(t, 5, 5, 1, view.Options{BootstrapReplicaCount: 5})
	voters, p := c.listVoters(0), c.getPartition(0)
	holder := voters[1]
	for _, lagging := range voters[2:] {
		lagging.isCutOff = true
	}
	c.writeEntry(p.ID)
	c.restartUnobserved(voters[0], voters[1:]...)
	p = c.getPartition(0)
	c.leader.work.GetTask(p)
	c.leader.reconfigurer.RecordFailure(p, holder.getID())
	hasDropped := c.dropCommands(wire.CommandType_COMMAND_TYPE_PROMOTE)
	c.runUntil(25*time.Second, "PROMOTE is sent", hasDropped)
	testutil.RequireValue(t, "the node of the source", c.findLastCommand(wire.CommandType_COMMAND_TYPE_PROMOTE).Source.GetNodeId(), holder.heartbeat.NodeId)
}

func (c *fakeCluster) findLastCommand(commandType wire.CommandType) *wire.ReplicaCommand {
	for _, command := range slices.Backward(c.replicaCommands) {
		if command.Type == commandType {
			return command
		}
	}
	return nil
}

// Admission raises each replica's promise to the pending number, so none can be promoted for it. The two lagging logs
// cover a quorum too, but the wait for that source is needless, and never ends if one of their nodes dies.
func TestFailoverProposesAgainForReplicasAdmittedAfterProposal(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters, p := c.listVoters(0), c.getPartition(0)
	voters[0].isCutOff = true
	c.writeEntry(p.ID)
	c.dropCommands(wire.CommandType_COMMAND_TYPE_SEAL)
	c.killNodes(voters...)
	c.replaceLeader()
	c.startNodes(voters...)
	c.runFor(100 * time.Millisecond)
	c.killNodes(voters...)
	hasPromoted := c.dropCommands(wire.CommandType_COMMAND_TYPE_PROMOTE)
	c.startNodes(voters...)
	c.runUntil(time.Second, "PROMOTE is sent", hasPromoted)
}

// The two most advanced voters reach only the manager, and the second is no source until the restart wait ends.
func TestFailoverSkipsTwoLogsThatCannotBeFetched(t *testing.T) {
	c := startCluster(t, 5, 5, 1, view.Options{BootstrapReplicaCount: 5})
	voters, p := c.listVoters(0), c.getPartition(0)
	for _, cut := range [][]*fakeNode{voters[2:], voters[1:]} {
		for _, n := range voters {
			n.isCutOff = slices.Contains(cut, n)
		}
		c.writeEntry(p.ID)
	}
	for index, n := range voters {
		n.isCutOff = index < 2
	}
	c.killNodes(voters...)
	c.replaceLeader()
	c.runFor(time.Millisecond)
	c.startNodes(voters...)
	c.runFor(time.Second)
	c.runUntil(25*time.Second, "the partition has a primary", func() bool { return c.getStatus().PartitionsWithoutPrimary == 0 })
	c.requireWrite(0)
}
