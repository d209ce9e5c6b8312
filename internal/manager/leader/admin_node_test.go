package leader

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestDrainForRestartMovesSingleReplicas(t *testing.T) {
	const partitionCount = 6
	c := startCluster(t, 3, 3, partitionCount, view.Options{})
	c.invokeMethod("SetReplicas", &keelsonv1.SetReplicasRequest{ReplicaCount: 1}, &keelsonv1.SetReplicasResponse{})
	c.runUntilIdle()
	plan := &keelsonv1.PlanUpgradeResponse{}
	c.invokeMethod("PlanUpgrade", &keelsonv1.PlanUpgradeRequest{BatchPercent: 100}, plan)
	testutil.RequireValue(t, "the batch count", len(plan.Batches), 2)

	for _, n := range c.nodes[:2] {
		c.drainNode(n, true)
		c.runFor(time.Minute)
		testutil.RequireValue(t, "the drain's completion", c.drainNode(n, true).Complete, true)
		c.killNodes(n)
		for index := range partitionCount {
			c.requireWrite(index)
		}
	}
	c.invokeMethod("PlanUpgrade", &keelsonv1.PlanUpgradeRequest{}, plan)
	requireText(t, plan.Blockers[0], "needs node-2")
	requireText(t, c.drainNode(c.nodes[2], true).Blockers[0], "has no node to move to")
}
