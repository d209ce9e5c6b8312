package leader

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/nodes"
	"github.com/dilworth-freight/keelson/internal/manager/promotion"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// rebootWithLeader reboots nodes together with the manager, and leaves holder down.
func (c *fakeCluster) rebootWithLeader(holder *fakeNode, nodes ...*fakeNode) {
	c.cutPower(append(nodes, holder)...)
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

// Neither the length of the outage nor a new leader matters.
func TestWaitDependsOnlyOnLocalEvidence(t *testing.T) {
	for _, outage := range []time.Duration{0, 4 * time.Second, 12 * time.Second, time.Minute} {
		for _, replacesLeader := range []bool{false, true} {
			for expected, stopNodes := range map[time.Duration]func(*fakeCluster, ...*fakeNode){
				0: (*fakeCluster).killNodes, 20 * time.Second: (*fakeCluster).cutPower,
			} {
				c := startCluster(t, 3, 3, 1, view.Options{})
				voters := c.listVoters(0)
				stopNodes(c, voters[1])
				c.runFor(outage)
				c.killNodes(voters[0])
				if replacesLeader {
					c.replaceLeader()
					c.runFor(time.Millisecond)
				}
				c.startNodes(voters[1])
				c.requireWaitEnd(expected)
				c.requireWrite(0)
			}
		}
	}
}

// startSuspectedWait leaves the failover with a copied directory and without the former primary.
func startSuspectedWait(t *testing.T) (c *fakeCluster, holder, copied *fakeNode) {
	t.Helper()
	c = startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	holder, copied = voters[0], voters[1]
	c.killNodes(holder)
	c.replaceWithCopy(copied)
	c.startNodes(copied)
	c.runFor(10 * time.Second)
	c.cutPower(copied)
	c.replaceLeader()
	c.startNodes(copied)
	c.runFor(6 * time.Minute)
	testutil.RequireValue(t, "the count of partitions without a primary", c.getStatus().PartitionsWithoutPrimary, 1)
	return c, holder, copied
}

func TestSuspectedReplicaWaitsUntilHolderReturns(t *testing.T) {
	c, holder, copied := startSuspectedWait(t)
	described := &keelsonv1.DescribePartitionResponse{}
	c.invokeMethod("DescribePartition", &keelsonv1.DescribePartitionRequest{}, described)
	expected := fmt.Sprintf("The data directory of %s may be an outdated copy, so the failover waits for %s.",
		copied.heartbeat.Name, holder.heartbeat.Name)
	testutil.RequireValue(t, "the problem of the partition", described.Problem, expected)
	if !slices.ContainsFunc(c.getStatus().Problems, func(listed *keelsonv1.Problem) bool {
		return strings.Contains(listed.Message, "without a timeout for "+holder.heartbeat.Name)
	}) {
		t.Errorf("the problems are %v, expected one that names the wait for %s", c.getStatus().Problems, holder.heartbeat.Name)
	}
	c.startNodes(holder)
	c.requireWaitEnd(0)
	testutil.RequireValue(t, "unverified of the PROMOTE", c.findLastCommand(wire.CommandType_COMMAND_TYPE_PROMOTE).Unverified, false)
}

func TestRemovalOfHolderEndsWaitOfSuspectedReplica(t *testing.T) {
	c, holder, _ := startSuspectedWait(t)
	refusal := c.invokeMethod("RemoveNode", &keelsonv1.RemoveNodeRequest{Node: holder.heartbeat.Name}, nil)
	requireText(t, refusal.Message, "only copy of acknowledged writes")
	c.runFor(time.Minute)
	testutil.RequireValue(t, "the count of partitions without a primary", c.getStatus().PartitionsWithoutPrimary, 1)
	c.invokeMethod("RemoveNode", &keelsonv1.RemoveNodeRequest{Node: holder.heartbeat.Name, Force: true}, &keelsonv1.RemoveNodeResponse{})
	c.requireWaitEnd(0)
	testutil.RequireValue(t, "unverified of the PROMOTE", c.findLastCommand(wire.CommandType_COMMAND_TYPE_PROMOTE).Unverified, true)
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
		c.cutPower(voters[1])
	}
	c.runFor(time.Minute)
	c.startNodes(voters[1], voters[2])
	c.runFor(time.Second)
	testutil.RequireValue(t, "the duration of the restart wait",
		time.Duration(c.state.GetNodeRecord(voters[1].getID()).RestartWait.RequiredDuration), 20*time.Second)
}

func TestRebootWaitsForHolder(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.rebootWithLeader(voters[0], voters[1])
	c.requireWaitEnd(20 * time.Second)
}

func TestFurtherRestartKeepsDeadline(t *testing.T) {
	restarts := map[string]func(c *fakeCluster, voters []*fakeNode){
		"leader": func(c *fakeCluster, _ []*fakeNode) { c.replaceLeader() },
		"replica in doubt": func(c *fakeCluster, voters []*fakeNode) {
			c.killNodes(voters[1])
			c.startNodes(voters[1])
		},
		"machine of the replica in doubt": func(c *fakeCluster, voters []*fakeNode) { c.rebootNode(voters[1]) },
		"leader and replica in doubt":     func(c *fakeCluster, voters []*fakeNode) { c.rebootWithLeader(voters[0], voters[1]) },
	}
	for name, restart := range restarts {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3, 1, view.Options{})
			voters := c.listVoters(0)
			c.rebootWithLeader(voters[0], voters[1])
			c.runFor(10200 * time.Millisecond)
			restart(c, voters)
			c.requireWaitEnd(10800 * time.Millisecond)
		})
	}
}

// No SEAL has been answered before the crash, so only the node's record has the wait.
func TestCrashAfterRebootKeepsWait(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.dropCommands(wire.CommandType_COMMAND_TYPE_SEAL)
	c.rebootWithLeader(voters[0], voters[1])
	c.runFor(5 * time.Second)
	c.killNodes(voters[1])
	c.dropsCommand = nil
	c.startNodes(voters[1])
	c.requireWaitEnd(15 * time.Second)
}

// The first process has acknowledged entries, so the second restart can hide a rollback of its own.
func TestRebootAfterServiceStartsNewWait(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.rebootWithLeader(voters[0], voters[1])
	c.startNodes(voters[0])
	c.runFor(15 * time.Second)
	c.requireWrite(0)
	c.rebootWithLeader(voters[0], voters[1])
	c.requireWaitEnd(20 * time.Second)
}

func TestReplicaOutsideQuorumExtendsNoWait(t *testing.T) {
	c := startCluster(t, 5, 5, 1, view.Options{BootstrapReplicaCount: 5})
	voters := c.listVoters(0)
	c.cutPower(voters[4])
	c.rebootWithLeader(voters[0], voters[1:4]...)
	c.runFor(15 * time.Second)
	c.startNodes(voters[4])
	c.requireWaitEnd(5 * time.Second)
}

func TestHolderThatStartsOnAnotherStoreExtendsNoWait(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.unmountDirectory(voters[0])
	c.rebootNode(voters[1])
	c.runFor(15 * time.Second)
	c.startNodes(voters[0])
	c.requireWaitEnd(5 * time.Second)
}

// The former primary runs on an empty volume, and its directory may return with entries that the others lack.
func TestNewLeaderWaitsForHolderThatRunsOnAnotherStore(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.cutPower(voters[1])
	c.unmountDirectory(voters[0])
	c.dropCommands(wire.CommandType_COMMAND_TYPE_SEAL)
	c.startNodes(voters[0], voters[1])
	c.runFor(25 * time.Second)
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
	if timeout == nodes.UnprovenRestartTimeout {
		c.rebootWithLeader(holder, voters[1])
	} else {
		// The restart wait ends before the first SEAL is answered.
		c.dropCommands(wire.CommandType_COMMAND_TYPE_SEAL)
		c.rebootWithLeader(holder, voters[1])
		c.runFor(25 * time.Second)
		c.dropsCommand = nil
		c.replaceLeader()
	}
	c.runFor(timeout - 500*time.Millisecond)
	testutil.RequireValue(t, "the count of partitions without a primary in the wait", c.getStatus().PartitionsWithoutPrimary, 1)
	c.dropsCommand = func(n *fakeNode, _ *wire.ReplicaCommand) bool { return n == holder }
	c.startNodes(holder)
	return c, holder
}

func TestFailoverWaitsForHolderThatReturnsBeforeDeadline(t *testing.T) {
	for _, timeout := range []time.Duration{promotion.HolderTimeout, nodes.UnprovenRestartTimeout} {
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
	c, holder := restartHolderBeforeDeadline(t, nodes.UnprovenRestartTimeout)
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
	c.rebootWithLeader(holder, voters[1])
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
	c.rebootWithLeader(voters[0], voters[1], voters[2])
	c.runFor(time.Second)
	testutil.RequireValue(t, "the count of partitions without a primary", c.getStatus().PartitionsWithoutPrimary, 1)
	testutil.RequireValue(t, "the last index of the lagging voter",
		voters[2].getReplicaStatus(p.ID).LastIndex, voters[1].getReplicaStatus(p.ID).LastIndex)
}

// The primary has one more entry than the others, and reaches only the manager.
func TestFailoverSkipsLogThatCannotBeFetched(t *testing.T) {
	// The reboot adds a restart wait.
	for timeout, stopNodes := range map[time.Duration]func(*fakeCluster, ...*fakeNode){
		20 * time.Second: (*fakeCluster).killNodes, 25 * time.Second: (*fakeCluster).cutPower,
	} {
		c := startCluster(t, 3, 3, 1, view.Options{})
		voters := c.listVoters(0)
		stopNodes(c, voters[1])
		voters[0].isCutOff = true
		c.writeEntry(c.getPartition(0).ID)
		c.runFor(time.Minute)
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
	c.rebootWithLeader(voters[0], voters[1:]...)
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
	c.cutPower(voters...)
	c.replaceLeader()
	c.startNodes(voters...)
	c.runFor(100 * time.Millisecond)
	c.cutPower(voters...)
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
	c.cutPower(voters...)
	c.replaceLeader()
	c.runFor(time.Millisecond)
	c.startNodes(voters...)
	c.runFor(time.Second)
	c.runUntil(25*time.Second, "the partition has a primary", func() bool { return c.getStatus().PartitionsWithoutPrimary == 0 })
	c.requireWrite(0)
}

func TestProblemNamesDoubtedVoterWhoseStoreWasReplaced(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	holder, doubted := voters[0], voters[1]
	c.rebootWithLeader(holder, doubted)
	c.runFor(4 * time.Second)
	c.killNodes(doubted)
	c.wipeNode(doubted)
	c.startNodes(doubted)
	c.runFor(time.Second)
	// The holder restores the quorum, but has not answered the SEAL yet.
	c.startNodes(holder)
	for !holder.heartbeat.Active {
		c.runStep()
	}
	c.sendHeartbeat(holder)
	holder.isMuted = true
	described := &keelsonv1.DescribePartitionResponse{}
	c.invokeMethod("DescribePartition", &keelsonv1.DescribePartitionRequest{}, described)
	if !strings.Contains(described.Problem, "directory of "+doubted.heartbeat.Name) {
		t.Errorf("the problem is %q, expected the name %s", described.Problem, doubted.heartbeat.Name)
	}
}
