package leader

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/manager/promotion"
	"github.com/dilworth-freight/keelson/internal/manager/reconfigure"
	"github.com/dilworth-freight/keelson/internal/manager/recovery"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestCreationIsBalancedAndTakesOneReconfiguration(t *testing.T) {
	c := startCluster(t, 10, 5, 200, view.Options{})
	testutil.RequireValue(t, "the reconfiguration count", c.getStatus().ReconfigurationsTotal, 200)
	for _, n := range c.leader.nodeHandler.ListNodes().Nodes {
		testutil.RequireValue(t, "the replica count of "+n.Name, n.ReplicaCount, 60)
		testutil.RequireValue(t, "the primary count of "+n.Name, n.PrimaryCount, 20)
	}
}

func TestFailoverWaitsForNoTimerAndTouchesOnlyAffectedPartitions(t *testing.T) {
	c := startCluster(t, 10, 5, 200, view.Options{})
	c.replicaCommands = nil
	c.killNodes(c.nodes[0])
	if elapsed := c.runUntilAvailable(); elapsed > 10*messageDuration {
		t.Errorf("the failover took %v of simulated time", elapsed)
	}
	testutil.RequireValue(t, "the reconfiguration count", c.leader.term.State.ReconfigurationCount, 220)
	c.runFor(time.Second)
	testutil.RequireValue(t, "the command count for 20 partitions", len(c.replicaCommands), 20*(3+1+1))
	for _, n := range c.leader.nodeHandler.ListNodes().Nodes[1:] {
		if n.PrimaryCount > 24 {
			t.Errorf("%s has %d of 200 primaries", n.Name, n.PrimaryCount)
		}
	}
}

func TestFailoverKeepsWriteThatOneSurvivorLacks(t *testing.T) {
	for laggingIndex := 1; laggingIndex <= 2; laggingIndex++ {
		c := startCluster(t, 3, 3, 1, view.Options{})
		voters := c.listVoters(0)
		voters[laggingIndex].isCutOff = true
		c.requireWrite(0)
		voters[laggingIndex].isCutOff = false
		c.killNodes(voters[0])
		c.runUntilAvailable()
		testutil.RequireValue(t, "the primary", c.listVoters(0)[0], voters[3-laggingIndex])
		c.requireWrite(0)
	}
}

func TestSourceIsChosenByNumberBeforeIndex(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{BalanceDelay: time.Hour})
	first, partition := c.listVoters(0)[0], c.getPartition(0).ID
	first.isCutOff, first.isMuted = true, true
	for range 10 {
		c.writeEntry(partition)
	}
	c.killNodes(first)
	c.runUntilAvailable()
	c.requireWrite(0)
	first.isCutOff, first.isMuted = false, false
	c.killNodes(c.listVoters(0)[0])
	c.startNodes(first)
	c.runUntilAvailable()
	c.requireWrite(0)
}

func TestCopyingVoterIsSourceButNotPrimary(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.startCopyInPlace(0, voters[1])
	voters[2].isCutOff = true
	c.requireWrite(0)
	voters[2].isCutOff = false
	c.killNodes(voters[0])
	c.runUntilAvailable()
	testutil.RequireValue(t, "the primary", c.listVoters(0)[0], voters[2])
	c.requireWrite(0)
}

func TestNoCommandPrecedesItsCommit(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.holdsCommands, c.replicaCommands = true, nil
	c.killNodes(c.listVoters(0)[0])
	c.runFor(5 * time.Second)
	testutil.RequireValue(t, "the command count before the proposal is applied", len(c.replicaCommands), 0)

	// The commands have been repeated meanwhile, and apply once.
	c.holdsCommands = false
	c.dropsResponse = func(_ *fakeNode, response *wire.ReplicaResponse) bool {
		c.holdsCommands = c.holdsCommands || response.Type == wire.ResponseType_RESPONSE_TYPE_READY
		return false
	}
	c.runFor(5 * time.Second)
	testutil.RequireValue(t, "the type of the last command", c.replicaCommands[len(c.replicaCommands)-1].Type, wire.CommandType_COMMAND_TYPE_PROMOTE)
	c.holdsCommands, c.dropsResponse, c.proposals = false, nil, nil
	c.runFor(2 * time.Second)
	testutil.RequireValue(t, "the type of the last command", c.replicaCommands[len(c.replicaCommands)-1].Type, wire.CommandType_COMMAND_TYPE_FINALIZE)
	testutil.RequireValue(t, "the reconfiguration count", c.getStatus().ReconfigurationsTotal, 2)
}

func TestSupersededLeaderCannotFinalize(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.dropsResponse = func(_ *fakeNode, response *wire.ReplicaResponse) bool {
		c.holdsCommands = c.holdsCommands || response.Type == wire.ResponseType_RESPONSE_TYPE_READY
		return false
	}
	c.killNodes(c.listVoters(0)[0])
	c.runUntil(time.Second, "the finalization is proposed", func() bool { return c.holdsCommands && len(c.proposals) > 0 })
	stale, staleNumber := c.proposals, c.getPartition(0).Number
	c.holdsCommands, c.dropsResponse = false, nil
	c.replaceLeader()
	c.runUntilAvailable()
	c.proposals = append(c.proposals, stale...)
	c.runFor(time.Second)
	testutil.RequireValue(t, "the committed number", c.state.Tables[c.getPartition(0).ID.GetTable()].Records[0].Number, staleNumber+1)
	c.requireWrite(0)
}

func TestRestartBetweenSealAndPromoteTakesNewNumber(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	hasDropped := c.dropCommands(wire.CommandType_COMMAND_TYPE_PROMOTE)
	c.killNodes(c.listVoters(0)[0])
	c.runUntil(time.Second, "PROMOTE is sent", hasDropped)
	p := c.getPartition(0)
	promoted, number := c.nodesByID[p.Task.Attempt.Primary.Node], p.PendingNumber
	// The manager hears of the restart only through the refusal.
	promoted.restartReplicas()
	c.dropsCommand = nil
	c.runUntilAvailable()
	testutil.RequireValue(t, "the number", p.Number, number+1)
}

func TestLateReadyIsNotFinalized(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	hasDropped := c.dropResponses(wire.ResponseType_RESPONSE_TYPE_READY)
	c.killNodes(c.listVoters(0)[0])
	c.runUntil(time.Second, "READY is sent", hasDropped)
	p := c.getPartition(0)
	promoted, number := c.nodesByID[p.Task.Attempt.Primary.Node], p.PendingNumber
	late := promoted.getReplicaStatus(p.ID)
	late.Type = wire.ResponseType_RESPONSE_TYPE_READY
	c.runUntil(5*time.Second, "the number is superseded", func() bool { return p.PendingNumber > number })
	c.dropsCommand, c.dropsResponse = func(*fakeNode, *wire.ReplicaCommand) bool { return true }, nil
	c.sendResponse(promoted, late)
	c.runFor(100 * time.Millisecond)
	testutil.RequireValue(t, "the reconfiguration count", c.getStatus().ReconfigurationsTotal, 1)
}

func TestRestartUnseenByDetectorFailsOver(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{BalanceDelay: time.Hour})
	primary := c.listVoters(0)[0]
	c.killNodes(primary)
	c.startNodes(primary)
	c.runUntil(time.Second, "a new primary is finalized", func() bool { return c.getStatus().ReconfigurationsTotal == 2 })
	c.requireWrite(0)
}

func TestUnreachableQuorumIsNotSealed(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.replicaCommands = nil
	for _, n := range voters[:2] {
		c.leader.SetAlive(c.now, n.getID(), false)
	}
	c.runFor(10 * time.Second)
	testutil.RequireValue(t, "the command count", len(c.replicaCommands), 0)
	testutil.RequireValue(t, "the unavailable count", c.getStatus().PartitionsWithoutPrimary, 1)
	c.requireWrite(0)
}

func TestCutOffPrimaryIsReplacedOnce(t *testing.T) {
	testutil.SkipIfShort(t, "it simulates 10 minutes")
	c := startCluster(t, 3, 3, 9, view.Options{})
	c.nodes[0].isCutOff = true
	for range 1200 {
		for index := range 9 {
			c.writeEntry(c.getPartition(index).ID)
		}
		c.runFor(500 * time.Millisecond)
	}
	testutil.RequireValue(t, "the reconfiguration count after 10 minutes", c.getStatus().ReconfigurationsTotal, 9+3)
	for index := range 9 {
		c.requireWrite(index)
	}
}

func TestFlappingNodeStopsCausingReconfigurations(t *testing.T) {
	c := startCluster(t, 5, 5, 50, view.Options{})
	flap := func(count int) uint64 {
		before := c.getStatus().ReconfigurationsTotal
		for range count {
			c.leader.SetAlive(c.now, c.nodes[0].getID(), false)
			c.runFor(time.Second)
			c.leader.SetAlive(c.now, c.nodes[0].getID(), true)
			c.runFor(15 * time.Second)
		}
		return c.getStatus().ReconfigurationsTotal - before
	}
	flap(3)
	testutil.RequireValue(t, "the reconfiguration count of later flaps", flap(20), 0)
}

func TestWipedLearnerIsNotMadeVoter(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{})
	voters := c.listVoters(0)
	learner, p := c.listOthers(voters...)[0], c.getPartition(0)
	var delayed *wire.ReplicaResponse
	c.dropsResponse = func(_ *fakeNode, response *wire.ReplicaResponse) bool {
		if slices.ContainsFunc(response.Followers, func(f *wire.FollowerStatus) bool { return f.Learner && f.CaughtUp }) {
			delayed = response
		}
		return delayed != nil
	}
	c.drainNode(voters[2], false)
	c.runUntil(5*time.Second, "the learner is caught up", func() bool { return delayed != nil })
	wipedStore := id.Store(learner.heartbeat.StoreId)
	// The manager learns nothing of the wipe before the response arrives.
	c.wipeNode(learner)
	learner.isMuted, c.dropsResponse = true, nil
	c.sendResponse(voters[0], delayed)
	c.runUntil(time.Second, "the change is proposed", func() bool { return p.PendingVoters != nil })
	if elapsed := c.runUntilAvailable(); elapsed > 2*promotion.PreferredTimeout {
		t.Errorf("the partition was sealed for %v", elapsed)
	}
	if slices.ContainsFunc(c.replicaCommands, func(command *wire.ReplicaCommand) bool {
		return slices.ContainsFunc(state.DecodeMembers(command.Configuration.GetNewVoters()), func(m state.Member) bool { return m.Store == wipedStore })
	}) {
		t.Fatal("a command made the wiped store a voter")
	}
	c.killNodes(learner)
	learner.isMuted = false
	c.startNodes(learner)
	c.runUntilIdle()
	testutil.RequireValue(t, "the drain's completion", c.drainNode(voters[2], false).Complete, true)
	c.requireWrite(0)
}

func TestRandomFaultsLoseNoWriteAndEndHealthy(t *testing.T) {
	t.Parallel()
	for seed := range testutil.ScaleCount[uint64](150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

func runRandomFaults(t *testing.T, seed uint64) {
	const partitionCount = 6
	c := startCluster(t, 7, 4, partitionCount, view.Options{ReplaceDelay: time.Second, BootstrapReplicaCount: 3 + int(seed%3)})
	c.random = rand.New(rand.NewPCG(seed, 0))
	table := c.getPartition(0).ID.GetTable()
	c.dropsCommand = func(*fakeNode, *wire.ReplicaCommand) bool { return c.random.IntN(8) == 0 }
	c.dropsResponse = func(*fakeNode, *wire.ReplicaResponse) bool { return c.random.IntN(8) == 0 }
	for range 1500 {
		c.injectRandomFault()
		c.writeEntry(id.MakePartition(table, c.random.Uint32N(partitionCount)))
		c.runStep()
	}
	c.dropsCommand, c.dropsResponse = nil, nil
	for _, n := range c.nodes {
		n.isCutOff = false
		c.startNodes(n)
	}
	c.runFor(2 * time.Second)
	if c.getStatus().RebuildRequired {
		c.rebuildManager(0)
	}
	c.runUntilAvailable()
	c.runUntilIdle()
	c.runFor(2 * recovery.InventoryInterval)
	for index := range partitionCount {
		c.requireWrite(index)
	}
	c.requireNoObsoleteReplicas()
}

func (c *fakeCluster) injectRandomFault() {
	switch n, draw := c.nodes[c.random.IntN(len(c.nodes))], c.random.IntN(1000); {
	case draw < 15:
		c.killNodes(n)
	case draw < 60:
		c.startNodes(n)
	case draw < 80:
		n.isCutOff = c.random.IntN(4) == 0
	case draw < 90:
		c.replaceLeader()
	case draw < 94 && slices.ContainsFunc(c.nodes, func(n *fakeNode) bool { return !n.isDown }):
		c.rebuildManager(c.random.Uint64())
	}
}

// A replica refuses its promotion if the source no longer has the entries that it lacks.
func TestDrainingSourceIsPromotedWhenOtherCandidateRefuses(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.drainNode(voters[1], true)
	c.dropsCommand = func(n *fakeNode, command *wire.ReplicaCommand) bool {
		if n == voters[2] && command.Type == wire.CommandType_COMMAND_TYPE_PROMOTE {
			n.restartReplicas()
		}
		return false
	}
	c.killNodes(voters[0])
	c.runUntilAvailable()
	testutil.RequireValue(t, "the primary", c.listVoters(0)[0], voters[1])
	c.requireWrite(0)
}

// writeUntilStalled writes to every partition, and returns when the first primary reports that its write is stalled.
func (c *fakeCluster) writeUntilStalled(partitionCount int) {
	for index := range partitionCount {
		c.writeEntry(c.getPartition(index).ID)
	}
	c.runUntil(5*time.Second, "a primary reports a stall", func() bool { return c.leader.stalls.CountStalledNodes() > 0 })
}

func TestWidespreadStallsReplaceFewPrimariesAtATime(t *testing.T) {
	const partitionCount = 600
	c := startCluster(t, 30, 10, partitionCount, view.Options{})
	for _, n := range c.nodes {
		n.isCutOff = true
	}
	c.writeUntilStalled(partitionCount)
	for range 40 {
		for index := range partitionCount {
			c.writeEntry(c.getPartition(index).ID)
		}
		c.runFor(500 * time.Millisecond)
		status := c.getStatus()
		others := slices.DeleteFunc(slices.Clone(status.Problems), func(p *keelsonv1.Problem) bool { return p.Kind == string(problem.Unavailable) })
		if status.PartitionsWithoutPrimary > 2*reconfigure.MaxWidespreadStallCount || len(others) != 1 || others[0].Kind != string(problem.Overload) {
			t.Fatalf("expected at most %d partitions without a primary, and a warning of overload; status is {%v}", 2*reconfigure.MaxWidespreadStallCount, status)
		}
	}
	for _, n := range c.nodes {
		n.isCutOff = false
	}
	c.runUntilAvailable()
	for index := range partitionCount {
		c.requireWrite(index)
	}
}

func TestWidespreadStallsEndIfReplacementsHelp(t *testing.T) {
	const partitionCount = 2000
	c := startCluster(t, 40, 4, partitionCount, view.Options{})
	for _, n := range c.nodes {
		n.isCutOff = n.heartbeat.Rack == "rack-0"
	}
	c.writeUntilStalled(partitionCount)
	c.runFor(reconfigure.StallValidity / 2)
	for index := range partitionCount {
		c.requireWrite(index)
	}
}
