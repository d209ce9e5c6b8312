package leader

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (c *fakeCluster) requireWarning(texts ...string) {
	c.t.Helper()
	warnings := c.getStatus().Warnings
	if !slices.ContainsFunc(warnings, func(warning string) bool {
		return !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(warning, text) })
	}) {
		c.t.Errorf("the warnings are %q, expected one with %q", warnings, texts)
	}
}

func (c *fakeCluster) runUntilRedundant(timeout time.Duration) {
	c.t.Helper()
	c.runUntil(timeout, "every partition is redundant", func() bool { return c.getStatus().PartitionsUnderReplicated == 0 })
}

func (c *fakeCluster) removeNode(n *fakeNode) {
	c.t.Helper()
	c.killNodes(n)
	c.runUntilAvailable()
	c.invokeMethod("RemoveNode", &keelsonv1.RemoveNodeRequest{Node: n.heartbeat.Name}, &keelsonv1.RemoveNodeResponse{})
}

// reportSizes replaces the sizes in the replicas' responses.
func (c *fakeCluster) reportSizes(getBytes func(index uint32) (copiedBytes, totalBytes uint64)) {
	c.dropsResponse = func(_ *fakeNode, response *wire.ReplicaResponse) bool {
		response.CopiedBytes, response.TotalBytes = getBytes(id.Partition(response.Partition).GetIndex())
		return false
	}
}

// The other node of the lost node's rack is the only one with the best spread, and takes 4 of 20 copies at a time.
func TestRepairsLeaveTargetThatGetsNoChunk(t *testing.T) {
	c := startCluster(t, 6, 3, 40, view.Options{})
	c.truncatesLogs, c.nodes[2].getsNoChunk = true, true
	c.removeNode(c.nodes[5])
	c.runFor(time.Minute)
	c.requireWarning("4 copies are stalled", "to node-2", "returned no data")
	for range 2 {
		c.replaceLeader()
		c.runFor(100 * time.Second)
	}
	testutil.RequireValue(t, "the under-replicated count before the delay", c.getStatus().PartitionsUnderReplicated, 20)
	c.runUntilRedundant(90 * time.Second)
	c.runFor(time.Second)
	c.requireWarning("better rack", "stalled or filled its disk (node-2)")
	c.nodes[2].getsNoChunk = false
	c.runUntilIdle()
	c.requireDistinctRacks()
}

func TestThrottledCopyIsNotCancelled(t *testing.T) {
	c := startCluster(t, 5, 5, 1, view.Options{ReplaceDelay: 10 * time.Second})
	c.truncatesLogs = true
	c.requireWrite(0)
	for _, n := range c.nodes {
		n.getHost().CopyDelay = 10 * time.Minute
	}
	c.removeNode(c.listVoters(0)[1])
	c.runFor(time.Second)
	learner := c.getPartition(0).Learner
	for range 4 {
		c.replaceLeader()
		c.runFor(2 * time.Minute)
		c.requireWrite(0)
		testutil.RequireValue(t, "the learner", c.getPartition(0).Learner, learner)
	}
	c.requireWarning("waited for its copy rate")
	c.nodesByID[learner.Node].getHost().CopyDelay = 0
	c.runUntilRedundant(3 * time.Minute)
	testutil.RequireValue(t, "the membership of the learner", slices.Contains(c.getPartition(0).Voters, learner), true)
}

func TestCopyOutlastsOutageOfItsSources(t *testing.T) {
	c := startCluster(t, 5, 5, 1, view.Options{})
	voters := c.listVoters(0)
	c.holdsCopies = true
	c.removeNode(voters[2])
	c.runFor(time.Minute)
	learner := c.getPartition(0).Learner
	c.killNodes(voters[:2]...)
	c.runFor(time.Hour)
	c.startNodes(voters[:2]...)
	c.runFor(5 * time.Second)
	c.holdsCopies = false
	c.runUntilRedundant(time.Minute)
	testutil.RequireValue(t, "the membership of the learner", slices.Contains(c.getPartition(0).Voters, learner), true)
}

func TestStalledCopyKeepsItsBytesWithoutAnotherTarget(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{})
	c.holdsCopies = true
	c.reportSizes(func(uint32) (uint64, uint64) { return 50, 100 })
	c.removeNode(c.listVoters(0)[2])
	c.runFor(time.Second)
	learner := c.getPartition(0).Learner
	c.runFor(20 * time.Minute)
	testutil.RequireValue(t, "the learner", c.getPartition(0).Learner, learner)
	c.requireWarning("1 copies are stalled")
}

// The only usable target holds an obsolete replica. The other has no replica, so no node reports its links as cut.
func TestRepairDoesNotWaitForTargetWhoseCopiesAlwaysStall(t *testing.T) {
	c := startCluster(t, 5, 5, 1, view.Options{})
	c.requireWrite(0)
	former := c.listVoters(0)[2]
	c.dropCommands(wire.CommandType_COMMAND_TYPE_DELETE)
	c.drainNode(former, false)
	c.runUntil(time.Minute, "the drain ends", func() bool { return !slices.Contains(c.listVoters(0), former) })
	unreachable := c.listOthers(append(c.listVoters(0), former)...)
	for _, n := range c.listOthers(unreachable...) {
		n.cutPeers = unreachable
	}
	c.removeNode(c.listVoters(0)[2])
	c.invokeMethod("UndrainNode", &keelsonv1.UndrainNodeRequest{Node: former.heartbeat.Name}, &keelsonv1.UndrainNodeResponse{})
	c.dropsCommand = nil
	c.runFor(20 * time.Minute)
	var failure error
	if c.getStatus().PartitionsUnderReplicated != 0 {
		failure = errors.New("the partition is under-replicated after 20 minutes")
	}
	knownbug.ExpectFailure(t, failure)
}

func TestPrimaryThatCannotReachOnlyTargetHandsOver(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{})
	voters := c.listVoters(0)
	voters[0].cutPeers = c.listOthers(voters...)
	c.removeNode(voters[2])
	c.runUntilRedundant(20 * time.Second)
}

func TestLeaderChangesKeepNoLearnerThatCannotBeCreated(t *testing.T) {
	c := startCluster(t, 5, 5, 1, view.Options{})
	voters := c.listVoters(0)
	for _, n := range c.listOthers(voters...) {
		n.isCutOff = true
	}
	c.removeNode(voters[2])
	c.runFor(time.Second)
	for _, n := range c.listOthers(voters...) {
		n.isCutOff = n.getID() == c.getPartition(0).Learner.Node
	}
	for range 4 {
		c.replaceLeader()
		c.runFor(15 * time.Second)
	}
	testutil.RequireValue(t, "the under-replicated count", c.getStatus().PartitionsUnderReplicated, 0)
}

func TestVoterThatCannotCopyInPlaceIsReplaced(t *testing.T) {
	for timeout, fillsDisk := range map[time.Duration]bool{10 * time.Second: true, 6 * time.Minute: false} {
		c := startCluster(t, 4, 4, 1, view.Options{})
		voters := c.listVoters(0)
		c.startCopyInPlace(0, voters[1])
		c.sendResponse(voters[0], voters[0].getReplicaStatus(c.getPartition(0).ID))
		c.holdsCopies, voters[1].getsNoChunk, voters[1].heartbeat.DiskFull = false, true, fillsDisk
		c.runUntil(timeout, "the voter is replaced", func() bool { return !slices.Contains(c.listVoters(0), voters[1]) })
		c.runUntilRedundant(time.Second)
	}
}

func TestDrainNamesNodesWithoutRoom(t *testing.T) {
	c := startCluster(t, 4, 4, 16, view.Options{})
	getBytes := func(uint32) uint64 { return 76 }
	c.runWithDisks(time.Minute, slices.Repeat([]fakeDisk{{1000, 0}}, 4), getBytes)
	c.drainNode(c.nodes[3], false)
	c.runFor(time.Second)
	if blockers := c.drainNode(c.nodes[3], false).Blockers; len(blockers) == 0 || !strings.Contains(blockers[0], "over 90% full") {
		t.Errorf("the blockers are %q, expected disks that are over 90%% full", blockers)
	}
	c.requireWarning("12 partitions need a copy", "over 90% full")
}

// The new node is the only one of a third rack, and has room for two partitions. With 60 further ones, which are empty, the mean
// size is far too low.
func TestOnlyCopiesThatFitAreCompleted(t *testing.T) {
	for _, partitionCount := range []int{4, 64} {
		c := startCluster(t, 4, 2, partitionCount, view.Options{})
		getBytes := func(index uint32) uint64 { return 1 + 7999*uint64(1-min(index/4, 1)) }
		disks := append(slices.Repeat([]fakeDisk{{200_000, 0}}, 4), fakeDisk{25_600, 0})
		c.runWithDisks(10*time.Second, disks[:4], getBytes)
		c.reportSizes(func(index uint32) (uint64, uint64) { return 0, getBytes(index) })
		c.addNodes(1, 5)
		c.truncatesLogs = true
		c.reportDisk(4, disks[4], getBytes)
		c.nodes[4].getHost().CopyDelay = 5 * time.Second
		c.runWithDisks(5*time.Minute, disks, getBytes)
		testutil.RequireValue(t, "the replica count of the new node", c.countReplicas(4), partitionCount-2)
		testutil.RequireValue(t, "the active copy count", c.getStatus().CopiesActive, 0)
		c.requireWarning("2 partitions need a copy", "over 90% full", "node-4")
		c.requireQuietWithDisks(disks, getBytes)
	}
}

func TestFullTargetLosesOnlyItsSmallestCopy(t *testing.T) {
	c := startCluster(t, 3, 3, 3, view.Options{})
	c.holdsCopies = true
	c.reportSizes(func(index uint32) (uint64, uint64) { return 30 - 10*uint64(index), 100 })
	c.addNodes(1, 4)
	c.removeNode(c.nodes[0])
	c.runFor(5 * time.Second)
	testutil.RequireValue(t, "the copy count", c.getStatus().CopiesActive, 3)
	c.nodes[3].heartbeat.DiskFull = true
	c.runFor(3 * time.Second)
	c.nodes[3].heartbeat.DiskFull = false
	c.runFor(5 * time.Second)
	for index, isExpected := range []bool{true, true, false} {
		testutil.RequireValue(t, "the presence of a learner", c.getPartition(index).HasLearner(), isExpected)
	}
	c.holdsCopies = false
	c.runUntilRedundant(time.Minute)
}

func TestPrimariesAreBalancedBesideVoterWithoutReplacement(t *testing.T) {
	c := startCluster(t, 3, 3, 30, view.Options{})
	c.killNodes(c.nodes[0])
	c.runFor(6 * time.Minute)
	c.killNodes(c.nodes[1])
	c.runFor(time.Second)
	c.startNodes(c.nodes[1])
	c.runUntilAvailable()
	for index := range 30 {
		c.leader.balancer.RequestPrimaryMove(c.getPartition(index), c.nodes[2].getID())
	}
	c.runFor(2 * time.Minute)
	testutil.RequireValue(t, "the primary count", c.leader.nodes.GetNode(c.nodes[1].getID()).PrimaryCount, 15)
}

// splitBesideKill kills a node after a split, before any replica of the parent is deleted. It returns the parent's ID.
func (c *fakeCluster) splitBesideKill(victim *fakeNode) id.Partition {
	c.t.Helper()
	parent := c.getPartition(0).ID
	hasDropped := c.dropCommands(wire.CommandType_COMMAND_TYPE_DELETE)
	c.growTable(2)
	c.runUntil(time.Minute, "the parent is obsolete", hasDropped)
	c.killNodes(victim)
	c.runUntilAvailable()
	c.dropsCommand = nil
	return parent
}

func (c *fakeCluster) requireDeletionOnceFull(n *fakeNode, parent id.Partition) {
	c.t.Helper()
	c.runFor(time.Minute)
	testutil.RequireValue(c.t, "the deletion of the parent on a disk with space", n.getReplicaStatus(parent).Tombstone, false)
	n.heartbeat.DiskFull = true
	c.runUntil(time.Minute, "the parent is deleted", func() bool { return n.getReplicaStatus(parent).Tombstone })
}

func TestParentBesideItsChildrenLeavesFullDisk(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.requireDeletionOnceFull(c.nodes[0], c.splitBesideKill(c.nodes[2]))
}

func TestParentThatBlocksCopyOfChildIsDeleted(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{BalanceDelay: time.Hour})
	victim := c.nodes[2]
	parent := c.splitBesideKill(victim)
	for index := range 2 {
		c.requireWrite(index)
		c.requireWrite(index)
		c.listVoters(index)[0].getHost().RunCheckpoint(true)
	}
	c.dropCommands(wire.CommandType_COMMAND_TYPE_DELETE)
	victim.getsNoChunk = true
	c.startNodes(victim)
	c.runUntil(time.Minute, "the voters copy", func() bool {
		return !victim.getReplicaStatus(c.getPartition(0).ID).Consistent && !victim.getReplicaStatus(c.getPartition(1).ID).Consistent
	})
	c.runFor(10 * time.Second)
	c.dropsCommand = nil
	c.requireDeletionOnceFull(victim, parent)
}

// The node is the only target, and each of the two partitions takes 30% of its disk.
func TestStoreIsDeletedOnlyIfThatMakesRoom(t *testing.T) {
	for storeBytes, isDeleted := range map[uint64]bool{800: true, 10: false} {
		c, holder := startBlockedRepair(t, 3, view.Options{})
		c.reportSizes(func(uint32) (uint64, uint64) { return 0, 300 })
		for _, n := range c.nodes[1:] {
			n.heartbeat.DiskTotalBytes, n.heartbeat.DiskFreeBytes, n.heartbeat.UsedBytes = 1000, 400, 600
			c.sendHeartbeat(n)
		}
		holder.quarantinedStores[0].SizeBytes = storeBytes
		holder.heartbeat.DiskTotalBytes, holder.heartbeat.DiskFreeBytes, holder.heartbeat.DiskFull = 1000, 150, !isDeleted
		c.startNodes(holder)
		c.runFor(time.Minute)
		testutil.RequireValue(t, "the deletion of the store", len(holder.response.ObsoleteStores) == 1, isDeleted)
	}
}
