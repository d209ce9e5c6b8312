package leader

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/manager/weight"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func (c *fakeCluster) reportSyncDuration(duration time.Duration, nodes ...*fakeNode) {
	for _, n := range nodes {
		n.heartbeat.SyncDuration = int64(duration)
		c.sendHeartbeat(n)
	}
}

func TestSlowDiskLosesPrimariesUntilItRecovers(t *testing.T) {
	c := startCluster(t, 5, 5, 20, view.Options{})
	slow := c.leader.nodes.GetNode(c.nodes[0].getID())
	replicaCount := len(slow.Partitions)
	c.reportSyncDuration(2*time.Millisecond, c.nodes...)
	c.reportSyncDuration(300*time.Millisecond, c.nodes[0])
	c.runUntil(time.Second, "the slow node has no primary", func() bool { return slow.PrimaryCount == 0 })
	c.runFor(time.Second)
	total := c.getStatus().ReconfigurationsTotal
	c.runFor(time.Minute)
	testutil.RequireValue(t, "the reconfiguration count", c.getStatus().ReconfigurationsTotal, total)
	testutil.RequireValue(t, "the slow node's replica count", len(slow.Partitions), replicaCount)

	c.reportSyncDuration(2*time.Millisecond, c.nodes[0])
	c.runUntil(5*time.Minute, "the node has a primary again", func() bool { return slow.PrimaryCount > 0 })
}

func TestBusyDisksGetNoVerdict(t *testing.T) {
	c := startCluster(t, 5, 5, 20, view.Options{})
	c.runUntilIdle()
	total := c.getStatus().ReconfigurationsTotal
	for _, phase := range []struct{ first, others time.Duration }{
		{400 * time.Millisecond, 0}, // The others are idle, or run an earlier release.
		{100 * time.Millisecond, time.Millisecond},
		{400 * time.Millisecond, 150 * time.Millisecond},
	} {
		c.reportSyncDuration(phase.first, c.nodes[0])
		c.runFor(weight.SevereVerdictDelay / 2)
		c.reportSyncDuration(phase.others, c.nodes[1:]...)
		c.runFor(5 * time.Second)
		testutil.RequireValue(t, "the reconfiguration count", c.getStatus().ReconfigurationsTotal, total)
	}
}
