package leader

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/manager/weight"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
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

// On a starved host, the syncs of one node after the other wait for the processor.
func TestAlternatingSyncStallsMarkFewDisksSlow(t *testing.T) {
	c := startCluster(t, 8, 8, 160, view.Options{})
	c.runUntilIdle()
	c.reportSyncDuration(20*time.Millisecond, c.nodes...)
	for _, n := range c.nodes {
		c.reportSyncDuration(200*time.Millisecond, n)
		c.runFor(time.Second)
		c.reportSyncDuration(20*time.Millisecond, n)
		c.runFor(time.Second)
	}
	testutil.RequireValue(t, "the outlier count", len(c.getStatus().Outliers), 1)

	c.reportSyncDuration(200*time.Millisecond, c.nodes[1])
	lasting := c.leader.nodes.GetNode(c.nodes[1].getID())
	c.runUntil(weight.VerdictDelay+time.Second, "a lasting stall has a verdict", func() bool { return lasting.PrimaryWeight.IsZero() })
}

func TestPrimariesLeavePrimaryZoneByWeight(t *testing.T) {
	const partitionCount = 48
	c := startCluster(t, 3, 3, partitionCount, view.Options{})
	c.assignZones(3)
	c.invokeMethod("UpdateTable", makePrimaryZoneRequest("zone-0"), &keelsonv1.UpdateTableResponse{})
	c.runUntilIdle()
	for _, n := range c.nodes {
		n.heartbeat.Load = &wire.LoadReport{BusyShare: 0.4}
	}
	busy := c.leader.nodes.GetNode(c.nodes[0].getID())
	c.nodes[0].heartbeat.Load = &wire.LoadReport{BusyShare: 0.8, QueueDelay: int64(time.Millisecond)}
	c.runUntil(time.Minute, "the weight falls", func() bool { return busy.PrimaryWeight.GetValue() < 1 })
	c.nodes[0].heartbeat.Load.BusyShare = 0.5
	c.runUntilIdle()
	testutil.RequireValue(t, "the primaries at half the weight", busy.PrimaryCount, partitionCount/2)
	c.requireQuiet()
	outlier := c.getStatus().Outliers[0]
	testutil.RequireValue(t, "the outlier", fmt.Sprintln(outlier.Node, outlier.PrimaryWeight, outlier.WeightReason), "node-0 0.5 cpu\n")

	c.nodes[0].heartbeat.Load = &wire.LoadReport{BusyShare: 0.4}
	c.runUntil(time.Minute, "all primaries have returned", func() bool { return busy.PrimaryCount == partitionCount })
}

func TestFailoverAndDrainFollowWeights(t *testing.T) {
	for _, isDrain := range []bool{false, true} {
		c := startCluster(t, 3, 3, 90, view.Options{BalanceDelay: time.Hour})
		for _, n := range c.nodes {
			n.heartbeat.Load = &wire.LoadReport{BusyShare: 0.4}
		}
		busy := c.leader.nodes.GetNode(c.nodes[0].getID())
		c.nodes[0].heartbeat.Load = &wire.LoadReport{BusyShare: 0.8, QueueDelay: int64(time.Millisecond)}
		c.runUntil(time.Minute, "the weight falls", func() bool { return busy.PrimaryWeight.GetValue() < 1 })
		c.nodes[0].heartbeat.Load.BusyShare = 0.5
		if isDrain {
			c.drainNode(c.nodes[1], true)
		} else {
			c.killNodes(c.nodes[1])
		}
		c.runFor(5 * time.Second)
		testutil.RequireValue(t, "the primaries at half the weight", busy.PrimaryCount, 30)
	}
}

func TestPrimariesLeaveTwoSlowVotersWhileThirdHasRoom(t *testing.T) {
	const partitionCount = 240
	for nodeCount, expected := range map[int]int{8: 0, 3: partitionCount / 2} {
		c := startCluster(t, nodeCount, nodeCount, partitionCount, view.Options{})
		slowNodes := c.listVoters(0)[:2]
		for _, n := range slowNodes {
			c.leader.nodes.GetNode(n.getID()).PrimaryWeight = makeZeroWeight()
		}
		c.runFor(5 * time.Second)
		total, slowCount := c.getStatus().ReconfigurationsTotal, 0
		c.runFor(15 * time.Second)
		for _, n := range slowNodes {
			slowCount += c.leader.nodes.GetNode(n.getID()).PrimaryCount
		}
		testutil.RequireValue(t, fmt.Sprintf("the primaries of 2 slow nodes among %d", nodeCount), slowCount, expected)
		testutil.RequireValue(t, "the reconfiguration count", c.getStatus().ReconfigurationsTotal, total)
	}
}

// makeZeroWeight returns a weight that stays 0 for weight.RecoveryDelay.
func makeZeroWeight() weight.Weight {
	own, peer := weight.Signals{SyncDuration: time.Second}, weight.Signals{SyncDuration: time.Millisecond}
	return weight.Update(weight.Weight{}, 0, weight.VerdictDelay, own, []weight.Signals{peer})
}

func TestCreationOfLargeTableChangesNoWeight(t *testing.T) {
	c := startCluster(t, 3, 3, 3, view.Options{})
	for _, n := range c.nodes {
		n.heartbeat.Load = &wire.LoadReport{BusyShare: 0.4}
	}
	c.nodes[0].heartbeat.Load = &wire.LoadReport{BusyShare: 1, QueueDelay: int64(time.Second)}
	c.dropCommands(wire.CommandType_COMMAND_TYPE_SEAL)
	c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{Name: "events", PartitionCount: 300}, &keelsonv1.CreateTableResponse{})
	c.runFor(weight.VerdictDelay + 1500*time.Millisecond)
	testutil.RequireValue(t, "the outlier count during the creation", len(c.getStatus().Outliers), 0)
	c.dropsCommand = nil
	c.runUntil(time.Minute, "the lasting overload has a verdict", func() bool { return len(c.getStatus().Outliers) == 1 })
}

func TestBalancingYieldsToEachFailover(t *testing.T) {
	c := startCluster(t, 5, 5, 50, view.Options{})
	c.killNodes(c.nodes[0])
	c.runFor(6 * time.Second)
	c.killNodes(c.nodes[1])
	testutil.RequireValue(t, "the pause of balancing", c.leader.work.BalanceTime-c.now, time.Second)
}

func TestOutlierGetsNoPrimaryBeforeItsVerdict(t *testing.T) {
	c := startCluster(t, 3, 3, 30, view.Options{})
	slow := c.nodes[0]
	c.runUntil(10*time.Second, "the drain is complete", func() bool { return c.drainNode(slow, true).Complete })
	c.reportSyncDuration(time.Millisecond, c.nodes...)
	c.reportSyncDuration(50*time.Millisecond, slow)
	c.runFor(time.Second)
	c.invokeMethod("UndrainNode", &keelsonv1.UndrainNodeRequest{Node: slow.heartbeat.Name}, &keelsonv1.UndrainNodeResponse{})
	c.runFor(weight.VerdictDelay / 2)
	testutil.RequireValue(t, "the primary count", c.leader.nodes.GetNode(slow.getID()).PrimaryCount, 0)
}
