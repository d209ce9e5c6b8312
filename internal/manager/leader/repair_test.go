package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/manager/scheduler"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (c *fakeCluster) requireDistinctRacks() {
	c.t.Helper()
	for index := range c.leader.tables.FindTable("").Partitions {
		racks := map[string]bool{}
		for _, n := range c.listVoters(index) {
			racks[n.heartbeat.Rack] = true
		}
		testutil.RequireValue(c.t, "the rack count of a partition", len(racks), len(c.listVoters(index)))
	}
}

func TestDownNodeIsReplacedOnlyAfterDelay(t *testing.T) {
	c := startCluster(t, 10, 5, 100, view.Options{})
	c.killNodes(c.nodes[0])
	c.runFor(299 * time.Second)
	status := c.getStatus()
	testutil.RequireValue(t, "the copy count before the delay", uint64(status.CopiesActive)+status.CopiesTotal, 0)
	c.runUntilIdle()
	testutil.RequireValue(t, "the copy count", c.getStatus().CopiesTotal, 30)
	c.requireDistinctRacks()
	// The returning node's old replicas are obsolete, and it gets its share again.
	c.startNodes(c.nodes[0])
	c.runUntilIdle()
	c.requireNoObsoleteReplicas()
	if count := c.nodes[0].countReplicas(); count < 29 {
		t.Errorf("the returned node has %d replicas, expected 29 or 30", count)
	}
}

func TestCopyIsCancelledWhenVoterReturns(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{})
	voters := c.listVoters(0)
	c.holdsCopies = true
	c.killNodes(voters[1])
	c.runFor(301 * time.Second)
	testutil.RequireValue(t, "the copy count", c.getStatus().CopiesActive, 1)
	c.startNodes(voters[1])
	c.runUntilIdle()
	testutil.RequireValue(t, "the completed copy count", c.getStatus().CopiesTotal, 0)
	c.requireNoObsoleteReplicas()
}

func TestLeaderChangeCancelsNoRepair(t *testing.T) {
	for _, version := range []id.ClusterVersion{id.ClusterVersion5, id.ClusterVersion6} {
		c := startCluster(t, 4, 4, 1, view.Options{ClusterVersion: version})
		c.holdsCopies = true
		c.killNodes(c.listVoters(0)[1])
		c.runFor(301 * time.Second)
		testutil.RequireValue(t, "the copy count", c.getStatus().CopiesActive, 1)
		learner := c.getPartition(0).Learner
		c.replaceLeader()
		c.runFor(10 * time.Second)
		testutil.RequireValue(t, "the learner", c.getPartition(0).Learner, learner)
		c.holdsCopies = false
		c.runFor(10 * time.Second)
		testutil.RequireValue(t, "the under-replicated count", c.getStatus().PartitionsUnderReplicated, 0)
	}
}

func TestLeaderChangesPostponeNoRepair(t *testing.T) {
	for name, fail := range map[string]func(*fakeCluster, *fakeNode){
		"dead":    func(c *fakeCluster, n *fakeNode) { c.killNodes(n) },
		"stalled": func(_ *fakeCluster, n *fakeNode) { n.heartbeat.DiskStalled = true },
	} {
		c := startCluster(t, 4, 4, 1, view.Options{})
		c.holdsCopies = true
		fail(c, c.listVoters(0)[1])
		for index := range 16 {
			c.runFor(20 * time.Second)
			if index < 14 {
				testutil.RequireValue(t, "the early copy count of a node that is "+name, c.getStatus().CopiesActive, 0)
			}
			c.replaceLeader()
		}
		c.runFor(2 * time.Second)
		testutil.RequireValue(t, "the copy count of a node that is "+name, c.getStatus().CopiesActive, 1)
	}
}

func TestReturnOfNodeRestartsCommittedDelay(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{})
	voter := c.listVoters(0)[1]
	for range 2 {
		c.killNodes(voter)
		c.runFor(500 * time.Millisecond)
		c.replaceLeader()
		c.runFor(290 * time.Second)
		testutil.RequireValue(t, "the copy count", uint64(c.getStatus().CopiesActive)+c.getStatus().CopiesTotal, 0)
		c.startNodes(voter)
		c.runUntilIdle()
	}
}

func TestMostExposedPartitionsAreCopiedFirst(t *testing.T) {
	c := startCluster(t, 10, 10, 200, view.Options{BootstrapReplicaCount: 5, CopiesPerNode: 1})
	c.holdsCopies = true
	c.killNodes(c.nodes[:2]...)
	c.runFor(301 * time.Second)
	if count := c.getStatus().CopiesActive; count == 0 || count > 8 {
		t.Fatalf("8 nodes with a limit of 1 have %d copies", count)
	}
	for index := range 200 {
		if p := c.getPartition(index); p.HasLearner() {
			testutil.RequireValue(t, "the live voter count of a partition that is being copied", state.CountMembers(p.Voters, c.leader.nodes.IsReachable), 3)
		}
	}
}

func TestCopySurvivesFailoverAndLeaderChange(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{})
	voters := c.listVoters(0)
	c.holdsCopies = true
	c.drainNode(voters[2], false)
	c.runFor(time.Second)
	learner := c.getPartition(0).Learner
	c.killNodes(voters[0])
	c.replaceLeader()
	c.runUntilAvailable()
	c.startNodes(voters[0])
	c.holdsCopies = false
	c.runUntilIdle()
	testutil.RequireValue(t, "the membership of the first learner", slices.Contains(c.getPartition(0).Voters, learner), true)
}

func TestDoublingMovesLittleMoreThanMinimum(t *testing.T) {
	c := startCluster(t, 10, 5, 1000, view.Options{})
	c.addNodes(10, 5)
	c.runUntilIdle()
	if status := c.getStatus(); status.CopiesTotal > 1500*12/10 || status.ReconfigurationsTotal-1000-status.CopiesTotal > 100 {
		t.Errorf("1,500 copies are the minimum, but the status is {%v}", status)
	}
	for _, n := range c.leader.nodeHandler.ListNodes().Nodes {
		if n.ReplicaCount < 135 || n.ReplicaCount > 165 || n.PrimaryCount < 45 || n.PrimaryCount > 55 {
			t.Errorf("%s has %d replicas and %d primaries, expected 150 and 50 within 10%%", n.Name, n.ReplicaCount, n.PrimaryCount)
		}
	}
	c.requireDistinctRacks()
	c.requireNoObsoleteReplicas()
}

func TestNewRackSpreadsCrowdedPartitions(t *testing.T) {
	c := startCluster(t, 4, 2, 20, view.Options{})
	c.addNodes(1, 5)
	c.runUntilIdle()
	c.requireDistinctRacks()
}

func TestSetReplicasGrowsAndShrinks(t *testing.T) {
	c := startCluster(t, 6, 6, 12, view.Options{})
	for _, replicaCount := range []uint32{5, 3, 1, 4} {
		c.invokeMethod("SetReplicas", &keelsonv1.SetReplicasRequest{ReplicaCount: replicaCount}, &keelsonv1.SetReplicasResponse{})
		c.runUntilIdle()
		for index := range 12 {
			testutil.RequireValue(t, "the voter count", len(c.listVoters(index)), int(replicaCount))
			c.requireWrite(index)
		}
		c.requireNoObsoleteReplicas()
	}
}

func TestPartlyPlacedTableIsCompletedByNextLeader(t *testing.T) {
	const partitionCount = scheduler.PlacementBatchSize + 100
	c := startCluster(t, 5, 5, 1, view.Options{})
	large := c.leader.tables.CreateTable("large", layout.NewLeaves(layout.New(partitionCount)), 3, nil)
	for c.leader.Flush(c.now); !c.leader.lists.IsTableListed(large); c.leader.Flush(c.now) {
		c.runStep()
	}
	testutil.RequireValue(t, "the unplaced count", c.leader.tables.FindTable("large").VoterlessCount, 100)
	testutil.RequireValue(t, "the error of the first command", c.state.Apply(c.proposals[0]), nil)
	c.replaceLeader()
	c.runUntilAvailable()
	testutil.RequireValue(t, "the partition count", c.getStatus().PartitionCount, partitionCount+1)
}

func TestLearnerThatPrimaryCannotReachIsReplaced(t *testing.T) {
	c := startCluster(t, 5, 5, 1, view.Options{})
	c.holdsCopies = true
	c.drainNode(c.listVoters(0)[1], false)
	c.runFor(time.Second)
	silent := c.nodesByID[c.getPartition(0).Learner.Node]
	silent.isCutOff, c.holdsCopies = true, false
	c.runUntil(6*time.Minute, "a copy completes", func() bool { return c.getStatus().CopiesTotal == 1 })
	testutil.RequireValue(t, "the membership of the cut-off node", slices.Contains(c.listVoters(0), silent), false)
}

func TestDelayedInventoryDoesNotDisturbLaterReplicaOnSameNode(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	p := c.getPartition(0)
	earlier := p.GetPrimaryMember()
	earlier.Replica = 5
	c.leader.inventories.CheckReplica(p, earlier, &wire.ReplicaResponse{})
	c.runUntilIdle()
	testutil.RequireValue(t, "the reconfiguration count", c.getStatus().ReconfigurationsTotal, 1)
	c.requireWrite(0)
}

func TestVoterRebuiltInPlaceCountsAsMissing(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters, p := c.listVoters(0), c.getPartition(0)
	c.startCopyInPlace(0, voters[1])
	c.sendResponse(voters[0], voters[0].getReplicaStatus(p.ID))
	for range 2 {
		c.runFor(time.Second)
		testutil.RequireValue(t, "the under-replicated count", c.getStatus().PartitionsUnderReplicated, 1)
		plan := &keelsonv1.PlanUpgradeResponse{}
		c.invokeMethod("PlanUpgrade", &keelsonv1.PlanUpgradeRequest{}, plan)
		testutil.RequireValue(t, "the number of nodes that must not restart", len(plan.Blockers), 2)
		c.replaceLeader()
	}
	c.holdsCopies = false
	c.runUntilIdle()
}

func TestSmallTableIsNotRepairedAfterLargeTable(t *testing.T) {
	const partitionCount = 2000
	c := startCluster(t, 5, 5, partitionCount, view.Options{})
	c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{Name: "events", PartitionCount: 5}, &keelsonv1.CreateTableResponse{})
	c.runUntilIdle()
	c.killNodes(c.nodes[0])
	c.runFor(299 * time.Second)
	events := c.leader.tables.FindTable("events")
	if events.UnderReplicatedCount == 0 {
		t.Fatal("the dead node had no replica of the table with 5 partitions")
	}
	c.runUntil(time.Minute, "the table with 5 partitions is repaired", func() bool { return events.UnderReplicatedCount == 0 })
	if count := c.getStatus().CopiesTotal; count > partitionCount/20 {
		t.Errorf("%d copies have ended with or before those of the table with 5 partitions, expected at most %d", count, partitionCount/20)
	}
}
