package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// restartGracefully returns once the new process of n is ready.
func (c *fakeCluster) restartGracefully(n *fakeNode) {
	n.heartbeat.Stopping = true
	c.runUntil(10*time.Second, "the handover is complete", func() bool { return n.response.HandoverComplete })
	c.killNodes(n)
	n.heartbeat.AwaitsReadiness = true
	c.startNodes(n)
	c.runFor(time.Second)
	c.runUntil(time.Minute, "the node is ready", func() bool { return n.response.UnreadyReason == "" })
}

func TestRollingRestartKeepsPrimariesNearMean(t *testing.T) {
	const nodeCount, meanCount = 12, 40
	for name, restartNode := range map[string]func(*fakeCluster, *fakeNode){
		"SIGTERM": (*fakeCluster).restartGracefully,
		"upgrade": func(c *fakeCluster, n *fakeNode) {
			c.runUntil(10*time.Second, "the drain is complete", func() bool { return c.drainNode(n, true).Complete })
			c.restartGracefully(n)
			c.invokeMethod("UndrainNode", &keelsonv1.UndrainNodeRequest{Node: n.heartbeat.Name}, &keelsonv1.UndrainNodeResponse{})
			c.runUntil(time.Second, "the primaries have returned", func() bool {
				return !c.leader.nodes.GetNode(n.getID()).AwaitsPrimaries(c.now)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nodeCount, 4, nodeCount*meanCount, view.Options{})
			for _, n := range c.nodes {
				restartNode(c, n)
				for _, info := range c.leader.nodeHandler.ListNodes().Nodes {
					if info.PrimaryCount < meanCount*9/10 || info.PrimaryCount > meanCount*11/10 {
						t.Fatalf("%s has %d primaries after the restart of %s, expected %d within 10%%",
							info.Name, info.PrimaryCount, n.heartbeat.Name, meanCount)
					}
				}
			}
		})
	}
}

func TestNextBatchAvoidsPeersOfNodeWithoutPrimaries(t *testing.T) {
	c := startCluster(t, 40, 10, 400, view.Options{})
	// The crash keeps the node without primaries for BalanceDelay.
	c.killNodes(c.nodes[0])
	c.runUntilAvailable()
	c.startNodes(c.nodes[0])
	c.runFor(time.Second)
	var peerNames, allNames []string
	for _, peer := range placement.ListCell(&c.leader.nodes.GetNode(c.nodes[0].getID()).Node) {
		peerNames = append(peerNames, c.leader.nodes.GetNode(peer.ID).GetName())
	}
	for _, n := range c.nodes {
		allNames = append(allNames, n.heartbeat.Name)
	}
	planBatch := func(pendingNames []string) *keelsonv1.UpgradeBatch {
		var plan keelsonv1.PlanUpgradeResponse
		c.invokeMethod("PlanUpgrade", &keelsonv1.PlanUpgradeRequest{PendingNodes: pendingNames}, &plan)
		testutil.RequireValue(t, "the batch count", len(plan.Batches), 1)
		return plan.Batches[0]
	}
	isNear := func(name string) bool { return name == "node-0" || slices.Contains(peerNames, name) }
	if batch := planBatch(allNames); len(batch.Nodes) != 2 || len(batch.UnsettledNodes) > 0 || slices.ContainsFunc(batch.Nodes, isNear) {
		t.Errorf("the batch is {%v}, expected 2 settled nodes other than node-0 and %v", batch, peerNames)
	}
	if batch := planBatch(peerNames); !slices.Equal(batch.UnsettledNodes, batch.Nodes) {
		t.Errorf("the batch is {%v}, expected only unsettled nodes", batch)
	}
}

func TestFrequentFailuresDoNotStopBalancing(t *testing.T) {
	c := startCluster(t, 80, 10, 800, view.Options{})
	n, viewed := c.nodes[0], c.leader.nodes.GetNode(c.nodes[0].getID())
	c.runUntil(10*time.Second, "the drain is complete", func() bool { return c.drainNode(n, true).Complete })
	distantNodes := slices.DeleteFunc(c.listOthers(n), func(other *fakeNode) bool {
		return slices.ContainsFunc(viewed.Partitions, func(p *view.Partition) bool { return state.ContainsNode(p.Voters, other.getID()) })
	})
	for index, victim := range distantNodes[:8] {
		c.killNodes(victim)
		c.runFor(time.Second)
		if c.startNodes(victim); index == 0 {
			c.invokeMethod("UndrainNode", &keelsonv1.UndrainNodeRequest{Node: n.heartbeat.Name}, &keelsonv1.UndrainNodeResponse{})
		}
		c.runFor(time.Second)
	}
	testutil.RequireValue(t, "whether the primaries have returned", viewed.PrimaryCount >= 9, true)
}

func TestReadinessAwaitsNoDistantBalancing(t *testing.T) {
	c := startCluster(t, 3, 3, 6, view.Options{BalanceDelay: time.Hour})
	startTime := c.now
	c.restartGracefully(c.nodes[0])
	testutil.RequireValue(t, "the readiness within 5 s", c.now < startTime+5*time.Second, true)
}

func TestCrashedNodeAwaitsPrimariesButIsReady(t *testing.T) {
	c := startCluster(t, 3, 3, 30, view.Options{})
	n, viewed := c.nodes[0], c.leader.nodes.GetNode(c.nodes[0].getID())
	c.restartGracefully(n)
	c.killNodes(n)
	c.runUntilAvailable()
	c.startNodes(n)
	c.runFor(2 * time.Second)
	testutil.RequireValue(t, "the reason for unreadiness", n.response.UnreadyReason, "")
	c.runUntil(15*time.Second, "the node awaits no primaries", func() bool { return !viewed.AwaitsPrimaries(c.now) })
	testutil.RequireValue(t, "the primary count", c.leader.nodes.CountPrimaries(viewed), 10)
}

func TestLateTargetGetsPrimariesSoonAndSilentOneBacksOff(t *testing.T) {
	for _, silence := range []time.Duration{time.Second, 10 * time.Minute} {
		c := startCluster(t, 3, 3, 30, view.Options{})
		late, viewed := c.nodes[0], c.leader.nodes.GetNode(c.nodes[0].getID())
		c.runUntil(10*time.Second, "the drain is complete", func() bool { return c.drainNode(late, true).Complete })
		total := c.getStatus().ReconfigurationsTotal
		c.dropsCommand = func(n *fakeNode, command *wire.ReplicaCommand) bool {
			return n == late && command.Type == wire.CommandType_COMMAND_TYPE_SEAL
		}
		c.invokeMethod("UndrainNode", &keelsonv1.UndrainNodeRequest{Node: "node-0"}, &keelsonv1.UndrainNodeResponse{})
		c.runUntil(10*time.Second, "a move has failed", func() bool { return viewed.IsInFlapBackoff(c.now) })
		c.runFor(silence)
		// The penalties of 5 s to 160 s permit 8 rounds of 10 moves.
		if count := c.getStatus().ReconfigurationsTotal - total; count > 90 {
			t.Errorf("%d reconfigurations in %v, expected at most 90", count, silence)
		}
		if c.dropsCommand = nil; silence == time.Second {
			c.runUntil(10*time.Second, "the primaries have returned", func() bool { return c.leader.nodes.CountPrimaries(viewed) == 10 })
		}
	}
}

func TestUpgradeFillsItsLastBatches(t *testing.T) {
	const nodeCount, batchSize = 200, 10
	c := startCluster(t, nodeCount, 25, 20*nodeCount, view.Options{})
	var pendingNames []string
	for _, n := range c.nodes {
		pendingNames = append(pendingNames, n.heartbeat.Name)
	}
	batchCount := 0
	for ; len(pendingNames) > 0; batchCount++ {
		var plan keelsonv1.PlanUpgradeResponse
		c.invokeMethod("PlanUpgrade", &keelsonv1.PlanUpgradeRequest{PendingNodes: pendingNames}, &plan)
		pendingNames = slices.DeleteFunc(pendingNames, func(name string) bool { return slices.Contains(plan.Batches[0].Nodes, name) })
		// The cells of a batch are unsettled while the next one is planned.
		for _, n := range c.leader.nodes.All {
			if n.PrimaryReturnDeadline = 0; slices.Contains(plan.Batches[0].Nodes, n.GetName()) {
				n.PrimaryReturnDeadline = c.now + time.Minute
			}
		}
	}
	testutil.RequireValue(t, "the batch count", batchCount, nodeCount/batchSize)
}
