package leader

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// The second failure takes the quorum from some partitions that have a learner.
func TestCopiesWithoutQuorumTakeNoSlot(t *testing.T) {
	c := startCluster(t, 10, 10, 100, view.Options{CopiesPerNode: 1})
	c.holdsCopies = true
	c.killNodes(c.nodes[:2]...)
	c.runFor(301 * time.Second)
	c.killNodes(c.nodes[2:5]...)
	c.runFor(301 * time.Second)
	stalledCount := 0
	for _, n := range c.nodes[5:] {
		load := c.leader.nodes.GetNode(id.Node(n.heartbeat.NodeId))
		stalledCount += load.StalledCopyCount
		testutil.RequireValue(t, "the number of copies with a quorum to "+load.GetName(), load.CountActiveCopies(), 1)
	}
	if stalledCount == 0 {
		t.Fatal("no copy has lost its quorum")
	}
	c.holdsCopies = false
	c.startNodes(c.nodes[:5]...)
	c.runUntilIdle()
	for _, n := range c.leader.nodes.All {
		testutil.RequireValue(t, "the remaining counts of "+n.GetName(), [3]int{n.CopyCount, n.StalledCopyCount, n.SourceCount}, [3]int{})
	}
}

// startRepairOfTerabyte kills one of 8 nodes with 1 TB each, and returns when its repair has begun.
func startRepairOfTerabyte(t *testing.T, replicaCount int) *fakeCluster {
	c := startCluster(t, 8, 8, 64, view.Options{BootstrapReplicaCount: replicaCount, CopiesPerNode: 1})
	for _, n := range c.nodes {
		n.heartbeat.UsedBytes, n.heartbeat.DiskTotalBytes, n.heartbeat.DiskFreeBytes = 1e12, 4e12, 3e12
	}
	c.holdsCopies = true
	c.killNodes(c.nodes[0])
	c.runFor(290 * time.Second)
	testutil.RequireValue(t, "the repair rate before the replace delay", c.nodes[1].response.RepairRate, 0)
	c.runFor(15 * time.Second)
	return c
}

func TestRepairRateMeetsDeadline(t *testing.T) {
	for replicaCount, deadline := range map[int]time.Duration{3: 2 * time.Hour, 5: 8 * time.Hour} {
		c := startRepairOfTerabyte(t, replicaCount)
		evenRate := 1e12 / 7 / deadline.Seconds()
		rate := float64(c.nodes[1].response.RepairRate)
		if rate < 0.9*evenRate || rate > 2*evenRate {
			t.Errorf("with %d replicas the repair rate is %.0f bytes/s, expected about %.0f", replicaCount, rate, evenRate)
		}
		c.runFor(deadline / 20)
		if later := float64(c.nodes[1].response.RepairRate); later < 1.04*rate {
			t.Errorf("without progress the repair rate has changed from %.0f to %.0f bytes/s, expected a rise by 5%%", rate, later)
		}
		c.holdsCopies = false
		c.runUntil(time.Hour, "the repair rate is 0", func() bool { return c.nodes[1].response.RepairRate == 0 })
		testutil.RequireValue(t, "the number of under-replicated partitions", c.getStatus().PartitionsUnderReplicated, 0)
	}
}

func TestStatusEstimatesTimeToFullRedundancy(t *testing.T) {
	c := startRepairOfTerabyte(t, 3)
	status := c.getStatus()
	testutil.RequireValue(t, "the estimate without progress", status.RedundancySecondsLeft, 0)
	const elapsed = 10 * time.Minute
	c.runFor(elapsed)
	c.holdsCopies = false
	c.runUntil(time.Minute, "a copy ends", func() bool { return c.getStatus().CopiesTotal > status.CopiesTotal })
	c.holdsCopies = true
	c.runFor(5 * time.Second)
	later := c.getStatus()
	remainingCount := float64(later.PartitionsUnderReplicated)
	expected := elapsed.Seconds() * remainingCount / (float64(status.PartitionsUnderReplicated) - remainingCount)
	if actual := later.RedundancySecondsLeft; actual == 0 || actual < 0.6*expected || actual > 1.4*expected {
		t.Errorf("the estimate is %.0f s, expected about %.0f s", actual, expected)
	}
}
