package leader

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/scheduler"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestAddedNodesReceiveReplicasInLargeCluster(t *testing.T) {
	testutil.SkipIfShort(t, "it simulates 2,600 nodes")
	t.Parallel()
	// At this size the rate controller's burst is over twice MinBurstCredit.
	const nodeCount = 2600
	c := startCluster(t, nodeCount, 10, 4*nodeCount, view.Options{})
	c.addNodes(10, 10)
	c.runFor(time.Minute)
	for _, n := range c.nodes[nodeCount:] {
		if n.countReplicas() == 0 {
			t.Errorf("%s has no replica", n.heartbeat.Name)
		}
	}
}

func TestRepairOfRackStartsGradually(t *testing.T) {
	const nodeCount, rackCount, partitionCount = 200, 10, 3000
	c := startCluster(t, nodeCount, rackCount, partitionCount, view.Options{})
	c.holdsCopies = true
	for index := 0; index < nodeCount; index += rackCount {
		c.killNodes(c.nodes[index])
	}
	c.runUntilAvailable()
	testutil.RequireValue(t, "the count of node failures", c.getStatus().NodeFailuresTotal, nodeCount/rackCount)
	for index := 0; index < nodeCount; index += rackCount {
		c.invokeMethod("RemoveNode", &keelsonv1.RemoveNodeRequest{Node: c.nodes[index].heartbeat.Name}, &keelsonv1.RemoveNodeResponse{})
	}
	c.runFor(time.Second)
	if count, limit := c.getStatus().CopiesActive, uint32(scheduler.MinBurstCredit+3*scheduler.MinChangeRate); count < scheduler.MinChangeRate || count > limit {
		t.Errorf("%d copies have started after a second, expected %d to %d", count, scheduler.MinChangeRate, limit)
	}
	// No reconfiguration completes, as with large partitions. The copies still reach the limit of the nodes.
	c.runFor(10 * time.Second)
	if count := c.getStatus().CopiesActive; count < 600 {
		t.Errorf("%d copies are active, expected at least 600 of the 720 that the nodes allow", count)
	}
}
