package leader

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/reconfigure"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// The voters of the large table reach the manager but not each other, so each of their promotions times out.
func TestFailingPromotionsDelayNoOtherFailover(t *testing.T) {
	c := startCluster(t, 3, 3, 3*reconfigure.MinWindowCapacity, view.Options{BalanceDelay: time.Hour})
	c.addNodes(3, 3)
	c.runFor(5 * time.Second)
	c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{Name: "events", PartitionCount: 1}, &keelsonv1.CreateTableResponse{})
	c.runUntilAvailable()
	c.nodes[1].isCutOff = true
	c.killNodes(c.nodes[0])
	c.runFor(25 * time.Second)
	p := c.leader.tables.FindTable("events").Partitions[0]
	c.killNodes(c.nodesByID[p.Primary])
	c.runUntil(time.Second, "the connected partition has a primary", func() bool { return c.leader.nodes.HasPrimary(p) })
}

// Each partition must try the pairs with the cut-off node before it may skip that node's log, so a queue of those
// attempts would delay the recovery in proportion to the partition count.
func TestPromotionsAcrossCutLinkDoNotFillWindow(t *testing.T) {
	const partitionCount = 2 * reconfigure.MinWindowCapacity
	c := startCluster(t, 3, 3, partitionCount, view.Options{BalanceDelay: time.Hour, ReplaceDelay: time.Hour})
	c.killNodes(c.nodes[1])
	c.runUntilAvailable()
	c.nodes[0].isCutOff = true
	for index := range partitionCount {
		c.writeEntry(c.getPartition(index).ID)
	}
	c.runFor(20 * time.Second)
	testutil.RequireValue(t, "the count of queued retries", len(c.leader.window.Waiting[reconfigure.MaxFailureRank]), 0)
	c.startNodes(c.nodes[1])
	c.runUntilAvailable()
}

func TestFinalizationResetsFailureRank(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters, p := c.listVoters(0), c.getPartition(0)
	voters[1].isCutOff = true
	c.killNodes(voters[0])
	c.runFor(12 * time.Second)
	testutil.RequireValue(t, "the failure rank during the cut", reconfigure.GetFailureRank(p), reconfigure.MaxFailureRank)
	voters[1].isCutOff = false
	c.runUntilAvailable()
	testutil.RequireValue(t, "the failure rank after the finalization", reconfigure.GetFailureRank(p), 0)
}
