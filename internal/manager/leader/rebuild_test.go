package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// startSwap returns a cluster of one partition whose change from {primary, kept, removed} to {primary, kept, added} is
// on every replica's log, and whose primary is ready. The manager has not heard that.
func startSwap(t *testing.T) (c *fakeCluster, primary, kept, removed, added *fakeNode) {
	c = startCluster(t, 4, 4, 1, view.Options{})
	voters := c.listVoters(0)
	hasDropped := c.dropResponses(wire.ResponseType_RESPONSE_TYPE_READY)
	c.drainNode(voters[2], false)
	c.runUntil(5*time.Second, "the primary is ready", hasDropped)
	c.dropsResponse = nil
	return c, voters[0], voters[1], voters[2], c.listOthers(voters...)[0]
}

func TestPendingChangeNeedsOnlyQuorumOfOld(t *testing.T) {
	c, primary, _, removed, added := startSwap(t)
	c.requireWrite(0)
	c.killNodes(primary, added)
	c.runUntilAvailable()
	testutil.RequireValue(t, "the membership of the removed node", slices.Contains(c.listVoters(0), removed), true)
	c.requireWrite(0)
}

// finalizeOnMajority lets the primary finalize and take a write that only it and added hold.
func finalizeOnMajority(c *fakeCluster, kept, removed *fakeNode) {
	kept.isCutOff, removed.isCutOff = true, true
	c.dropCommands(wire.CommandType_COMMAND_TYPE_DELETE)
	c.runUntil(time.Second, "the change is finalized", func() bool {
		p := c.getPartition(0)
		return p.PendingNumber == 0 && c.nodesByID[p.Primary].getReplicaStatus(p.ID).Finalized
	})
	c.requireWrite(0)
	kept.isCutOff, removed.isCutOff, c.dropsCommand = false, false, nil
}

func TestRebuildNeedsQuorumOfNewAfterConfigChange(t *testing.T) {
	c, primary, kept, removed, added := startSwap(t)
	finalizeOnMajority(c, kept, removed)
	c.killNodes(primary, added)
	c.rebuildManager(1)
	c.continueWithout(primary, added)
	c.runFor(time.Minute)
	testutil.RequireValue(t, "the rebuilding count with only a quorum of Old", c.getStatus().PartitionsRebuilding, 1)
	c.startNodes(added)
	c.runUntilAvailable()
	testutil.RequireValue(t, "the membership of the removed node", slices.Contains(c.listVoters(0), removed), false)
	c.requireWrite(0)
}

func TestRebuiltRecordKeepsBothQuorumsUntilFinalized(t *testing.T) {
	c, primary, _, _, added := startSwap(t)
	c.rebuildManager(1)
	hasDropped := c.dropResponses(wire.ResponseType_RESPONSE_TYPE_READY)
	c.runUntil(5*time.Second, "the change is redone", hasDropped)
	c.dropsResponse = nil
	c.killNodes(primary, added)
	c.replaceLeader()
	c.runFor(time.Minute)
	testutil.RequireValue(t, "the unavailable count with only a quorum of Old", c.getStatus().PartitionsWithoutPrimary, 1)
	c.startNodes(added)
	c.runUntilAvailable()
	testutil.RequireValue(t, "the membership of the added node", slices.Contains(c.listVoters(0), added), true)
}

func TestRebuildCountsNoTombstone(t *testing.T) {
	c := startCluster(t, 5, 5, 1, view.Options{})
	old := c.listVoters(0)
	// The stale replica still names the first configuration, whose other two members become tombstones.
	stale := old[2]
	c.killNodes(stale)
	c.invokeMethod("RemoveNode", &keelsonv1.RemoveNodeRequest{Node: stale.heartbeat.Name}, &keelsonv1.RemoveNodeResponse{})
	c.addNodes(1, 6)
	c.drainNode(old[0], false)
	c.drainNode(old[1], false)
	c.runUntilIdle()
	c.requireWrite(0)
	current := c.listVoters(0)
	c.killNodes(current...)
	c.rebuildManager(1)
	c.startNodes(stale)
	c.continueWithout(current...)
	c.runFor(time.Minute)
	testutil.RequireValue(t, "the rebuilding count", c.getStatus().PartitionsRebuilding, 1)
	testutil.RequireValue(t, "the replica count of the stale node", stale.countReplicas(), 1)
	c.startNodes(current[:2]...)
	c.runUntilAvailable()
	c.requireWrite(0)
	c.runFor(5 * time.Second)
	testutil.RequireValue(t, "the replica count of the stale node while a voter is down", stale.countReplicas(), 1)
	c.startNodes(current[2])
	c.runFor(5 * time.Second)
	testutil.RequireValue(t, "the replica count of the stale node", stale.countReplicas(), 0)
}

// The first rebuild promotes a replica and is lost. The second hears only from nodes that have not seen the first, so
// it takes the same epoch. Only the nonce keeps it from giving the first one's number a second primary.
func TestTwoRebuildsThatHearFromDifferentNodesShareNoNumber(t *testing.T) {
	for _, nonces := range [][2]uint64{{1, 2}, {2, 1}} {
		c := startCluster(t, 5, 5, 1, view.Options{})
		voters := c.listVoters(0)
		setMuted := func(isMuted bool, nodes ...*fakeNode) {
			for _, n := range nodes {
				n.isMuted = isMuted
			}
		}
		setMuted(true, c.listOthers(voters[:2]...)...)
		voters[2].isCutOff = true
		c.rebuildManager(nonces[0])
		c.continueWithout(c.listOthers(voters[:2]...)...)
		first := c.leader.term.GetGeneration()
		c.runUntilAvailable()
		c.requireWrite(0)

		setMuted(false, c.nodes...)
		setMuted(true, voters[:2]...)
		c.rebuildManager(nonces[1])
		testutil.RequireValue(t, "the second epoch", c.leader.term.GetGeneration()>>id.NonceBits, first>>id.NonceBits)
		c.continueWithout(voters[:2]...)
		c.runFor(5 * time.Second)
		setMuted(false, c.nodes...)
		voters[2].isCutOff = false
		c.runFor(5 * time.Second)
		testutil.RequireValue(t, "the need for another rebuild", c.getStatus().RebuildRequired, nonces[1] < nonces[0])
		if c.getStatus().RebuildRequired {
			c.rebuildManager(0)
		}
		c.runUntilAvailable()
		c.requireWrite(0)
		testutil.RequireValue(t, "the number of distinct promoted numbers", len(c.primaries), 3)
	}
}

func TestRebuildRecoversTablesDropsAndReplicaCounts(t *testing.T) {
	c := startCluster(t, 6, 6, 12, view.Options{})
	create := func(partitionCount uint32) {
		c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{Name: "events", PartitionCount: partitionCount}, &keelsonv1.CreateTableResponse{})
		c.runUntilAvailable()
	}
	create(8)
	// The node that is down keeps replicas of the dropped table and the earlier replica count.
	c.killNodes(c.nodes[0])
	c.invokeMethod("DropTable", &keelsonv1.DropTableRequest{Table: "events"}, &keelsonv1.DropTableResponse{})
	create(4)
	c.invokeMethod("SetReplicas", &keelsonv1.SetReplicasRequest{ReplicaCount: 4}, &keelsonv1.SetReplicasResponse{})
	c.runFor(time.Minute)
	c.killNodes(c.nodes[1:]...)
	c.startNodes(c.nodes[0])
	c.rebuildManager(1)
	c.runFor(time.Second)
	if update := c.state.MakeRoutingUpdate(testGeneration, 1); update != nil {
		t.Errorf("the rebuild published the incomplete routing table {%v}", update)
	}
	c.startNodes(c.nodes[1:]...)
	c.runUntilIdle()
	tables := c.leader.tableHandler.ListTables().Tables
	if len(tables) != 2 || tables[0].ReplicaCount != 4 || tables[1].Name != "events" || tables[1].PartitionCount != 4 {
		t.Errorf("the tables are %v", tables)
	}
	testutil.RequireValue(t, "the partition count of events in routing", c.state.Routing.FindTable("events").GetPartitionCount(), 4)
	c.requireNoObsoleteReplicas()
}

func TestRolledBackManagerStopsAndAsksForRebuild(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	snapshot, _ := c.state.Capture().Encode()
	for _, n := range c.nodes {
		c.invokeMethod("MovePrimary", &keelsonv1.MovePrimaryRequest{Node: n.heartbeat.Name}, &keelsonv1.MovePrimaryResponse{})
	}
	testutil.RequireValue(t, "the error of Restore", c.state.Restore(snapshot), nil)
	c.replaceLeader()
	c.runFor(time.Minute)
	testutil.RequireValue(t, "the need for a rebuild", c.getStatus().RebuildRequired, true)
	testutil.RequireValue(t, "the reconfiguration count", c.getStatus().ReconfigurationsTotal, 1)
	c.rebuildManager(1)
	c.runUntilAvailable()
	c.requireWrite(0)
}

func TestCapturedStateIgnoresLaterCommands(t *testing.T) {
	c := startCluster(t, 5, 5, 20, view.Options{})
	captured := c.state.Capture()
	expected, err := captured.Encode()
	testutil.RequireNoError(t, err)
	c.nodes[1].heartbeat.DurablePosition += 100
	c.killNodes(c.nodes[0])
	c.runFor(5 * time.Second)
	actual, err := captured.Encode()
	testutil.RequireNoError(t, err)
	later, err := c.state.Capture().Encode()
	testutil.RequireNoError(t, err)
	if !slices.Equal(actual, expected) || slices.Equal(later, expected) {
		t.Errorf("the capture is unchanged: %v, expected true; the state is unchanged: %v, expected false", slices.Equal(actual, expected), slices.Equal(later, expected))
	}
}
