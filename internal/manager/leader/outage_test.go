package leader

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestStatusReportsPartitionsThatRefuseWrites(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{})
	requireHealth := func(expected keelsonv1.PartitionHealth) {
		t.Helper()
		c.runFor(3 * time.Second)
		description, partitionMap := &keelsonv1.DescribePartitionResponse{}, &keelsonv1.GetPartitionMapResponse{}
		c.invokeMethod("DescribePartition", &keelsonv1.DescribePartitionRequest{}, description)
		c.invokeMethod("GetPartitionMap", &keelsonv1.GetPartitionMapRequest{}, partitionMap)
		testutil.RequireValue(t, "the described health", description.Health, expected)
		testutil.RequireValue(t, "the health in the map", keelsonv1.PartitionHealth(partitionMap.Health[0]), expected)
	}
	c.nodes[0].heartbeat.DiskFull = true
	requireHealth(keelsonv1.PartitionHealth_PARTITION_HEALTH_UNDER_REPLICATED)
	c.nodes[1].heartbeat.DiskFull = true
	requireHealth(keelsonv1.PartitionHealth_PARTITION_HEALTH_READ_ONLY)
	c.requireProblem(problem.Unavailable, "4 of 4 partitions refuse writes")
	c.nodes[0].heartbeat.DiskFull, c.nodes[1].heartbeat.DiskFull = false, false
	requireHealth(keelsonv1.PartitionHealth_PARTITION_HEALTH_HEALTHY)
}

func TestStatusReportsLastingOutage(t *testing.T) {
	c := startCluster(t, 3, 3, 6, view.Options{})
	c.killNodes(c.nodes[0], c.nodes[1])
	c.runFor(time.Second)
	testutil.RequireValue(t, "the count of problems after a second", len(c.getStatus().Problems), 0)
	c.runFor(2 * time.Second)
	c.requireProblem(problem.Unavailable, "6 of 6 partitions have no primary")
	response := &keelsonv1.ListNodesResponse{}
	c.invokeMethod("ListNodes", &keelsonv1.ListNodesRequest{}, response)
	testutil.RequireValue(t, "the primaries of the last node", response.Nodes[2].PrimaryCount, 0)
}
