package leader

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestNewLeaderKeepsOrderOfDrains(t *testing.T) {
	for index := range 2 {
		c := startCluster(t, 3, 3, 3, view.Options{})
		first, second := c.nodes[index], c.nodes[1-index]
		c.drainNode(first, true)
		c.drainNode(second, true)
		c.replaceLeader()
		c.runFor(5 * time.Second)
		testutil.RequireValue(t, "the completion of the second drain", c.drainNode(second, true).Complete, false)
		testutil.RequireValue(t, "the completion of the first drain", c.drainNode(first, true).Complete, true)
	}
}

func TestDrainCountsNoVoterThatBeganToStopLater(t *testing.T) {
	c := startCluster(t, 3, 3, 3, view.Options{})
	c.drainNode(c.nodes[0], true)
	c.nodes[1].heartbeat.Stopping = true
	c.runUntil(10*time.Second, "the handover is complete", func() bool { return c.nodes[1].response.HandoverComplete })
	testutil.RequireValue(t, "the completion of the drain", c.drainNode(c.nodes[0], true).Complete, false)
}

func TestPollRestartsNoEndedDrain(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.drainNode(c.nodes[0], false)
	poll := &keelsonv1.DrainNodeRequest{Node: "node-0", PollOnly: true}
	c.invokeMethod("DrainNode", poll, &keelsonv1.DrainNodeResponse{})
	c.invokeMethod("UndrainNode", &keelsonv1.UndrainNodeRequest{Node: "node-0"}, &keelsonv1.UndrainNodeResponse{})
	testutil.RequireValue(t, "the code of the poll", c.invokeMethod("DrainNode", poll, nil).Code, wire.Code_CODE_FAILED_PRECONDITION)
	testutil.RequireValue(t, "draining of the node", c.leader.nodeHandler.ListNodes().Nodes[0].Draining, false)
}

// A leader asks only a few nodes at a time for their inventories.
func TestNewLeaderReliesOnNoUninspectedVoter(t *testing.T) {
	c := startCluster(t, 40, 3, 1, view.Options{BalanceDelay: time.Hour})
	voters := c.listVoters(0)
	c.startCopyInPlace(0, voters[2])
	c.runFor(5 * time.Second)
	c.drainNode(voters[1], true)
	plan := &keelsonv1.PlanUpgradeRequest{PendingNodes: []string{voters[1].heartbeat.Name}}
	for range 5 {
		c.replaceLeader()
		for endTime := c.now + 2*time.Second; c.now < endTime; c.runFor(50 * time.Millisecond) {
			testutil.RequireValue(t, "the completion of the drain", c.drainNode(voters[1], true).Complete, false)
			planned := &keelsonv1.PlanUpgradeResponse{}
			c.invokeMethod("PlanUpgrade", plan, planned)
			testutil.RequireValue(t, "the number of batches", len(planned.Batches), 0)
			status := c.getStatus()
			testutil.RequireValue(t, "whether the status has no doubt", status.PartitionsUnderReplicated+status.NodesUninspected == 0, false)
		}
	}
	c.holdsCopies = false
	c.runFor(10 * time.Second)
	testutil.RequireValue(t, "the completion after the copy", c.drainNode(voters[1], true).Complete, true)
	testutil.RequireValue(t, "the uninspected nodes", c.getStatus().NodesUninspected, 0)
}

func TestNoNodeIsReleasedWhileRebuildWaits(t *testing.T) {
	c := startCluster(t, 5, 5, 8, view.Options{})
	c.killNodes(c.nodes[4])
	c.rebuildManager(1)
	c.runFor(time.Minute)
	c.requireAwaited(c.nodes[4])
	for _, keepsReplicas := range []bool{false, true} {
		drain := c.drainNode(c.nodes[0], keepsReplicas)
		testutil.RequireValue(t, "the completion of the drain", drain.Complete, false)
		requireText(t, drain.Blockers[0], "manager rebuild")
	}
	planned := &keelsonv1.PlanUpgradeResponse{}
	c.invokeMethod("PlanUpgrade", &keelsonv1.PlanUpgradeRequest{}, planned)
	testutil.RequireValue(t, "the number of batches", len(planned.Batches), 0)
	removal := c.invokeMethod("RemoveNode", &keelsonv1.RemoveNodeRequest{Node: "node-0", Force: true}, nil)
	testutil.RequireValue(t, "the code of the removal", removal.Code, wire.Code_CODE_FAILED_PRECONDITION)
	c.startNodes(c.nodes[4])
	c.runUntilIdle()
	testutil.RequireValue(t, "the completion after the rebuild", c.drainNode(c.nodes[0], true).Complete, true)
}
