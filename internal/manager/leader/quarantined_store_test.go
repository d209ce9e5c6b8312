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

// requireOnlyOperatorDeletes requires that the quarantined store of n survives full redundancy, until the operator's command.
func (c *fakeCluster) requireOnlyOperatorDeletes(n *fakeNode) {
	c.t.Helper()
	c.runUntilAvailable()
	for range 60 {
		c.runFor(500 * time.Millisecond)
		testutil.RequireValue(c.t, "the obsolete store count", len(n.response.ObsoleteStores), 0)
	}
	testutil.RequireValue(c.t, "the under-replicated count", c.getStatus().PartitionsUnderReplicated, 0)
	recorded := c.leader.nodes.GetNode(n.getID())
	recorded.QuarantinedStores[0].IsDeletionRequested = true
	c.runUntil(time.Minute, "the store is obsolete", func() bool { return len(n.response.ObsoleteStores) == 1 })
}

func TestQuarantinedStoreOutlivesForcedRecovery(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.requireWrite(0)
	holder, emptied := c.nodes[0], c.nodes[1]
	c.quarantineStore(holder)
	c.unmountDirectory(emptied)
	c.startNodes(holder, emptied)
	c.runFor(10 * time.Second)
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Confirm: true}, &keelsonv1.ForceRecoverResponse{})
	c.requireOnlyOperatorDeletes(holder)
}

func TestQuarantinedStoreOutlivesManagerRebuild(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.requireWrite(0)
	holder := c.nodes[0]
	c.quarantineStore(holder)
	c.startNodes(holder)
	c.runUntil(time.Minute, "the store is obsolete", func() bool { return len(holder.response.ObsoleteStores) == 1 })
	c.runFor(5 * time.Second)
	c.rebuildManager(1)
	c.requireOnlyOperatorDeletes(holder)
}

func TestIncompleteStoreWaitsForEveryPartition(t *testing.T) {
	c := startCluster(t, 6, 6, 2, view.Options{ReplaceDelay: time.Hour})
	holder, down := c.listVoters(0)[0], c.listOthers(c.listVoters(0)...)[0]
	c.killNodes(down)
	c.quarantineStore(holder)
	holder.quarantinedStores[0].Incomplete = true
	c.startNodes(holder)
	for range 60 {
		c.runFor(500 * time.Millisecond)
		testutil.RequireValue(t, "the obsolete store count", len(holder.response.ObsoleteStores), 0)
	}
	c.startNodes(down)
	c.runUntil(time.Minute, "the store is obsolete", func() bool { return len(holder.response.ObsoleteStores) == 1 })
}

func TestStoreIsDeletedAlthoughStatusesExpireAtDifferentTimes(t *testing.T) {
	const partitionCount = 16
	c := startCluster(t, 3, 3, partitionCount, view.Options{})
	holder := c.listVoters(0)[0]
	c.quarantineStore(holder)
	c.startNodes(holder)
	c.runUntil(time.Minute, "the store is obsolete", func() bool { return len(holder.response.ObsoleteStores) == 1 })
	// The fake node keeps its store. Its partitions report one after another.
	replicas := holder.quarantinedStores[0].Replicas
	for _, replica := range replicas {
		p := c.leader.tables.FindPartition(id.Partition(replica.Partition))
		c.leader.work.GetTask(p).NeedsStatus = true
		c.leader.work.MarkDirty(p)
		c.runFor(4 * time.Second / time.Duration(len(replicas)))
	}
	for range 20 {
		c.runFor(500 * time.Millisecond)
		testutil.RequireValue(t, "the obsolete store count", len(holder.response.ObsoleteStores), 1)
	}
}

func TestPlanFromStoreWithGapNamesRecoverableIndex(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	holder := c.nodes[0]
	c.quarantineStore(holder)
	store := holder.quarantinedStores[0]
	store.Incomplete, store.Replicas[0].LastIndex, store.Replicas[0].RecoverableIndex = true, 90, 40
	c.startNodes(holder)
	c.runFor(10 * time.Second)
	listed := c.leader.quarantineHandler.ListQuarantineEntries(c.leader.nodes.GetNode(holder.getID()))[0]
	testutil.RequireValue(t, "the listed last index", listed.LastIndex, 40)
	plan := &keelsonv1.ForceRecoverResponse{}
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Source: listed.Id}, plan)
	testutil.RequireValue(t, "the planned last index", plan.LastIndex, 40)
}

func TestStoreOnFullDiskOutlivesRestartOfSpareNode(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{})
	voters := c.listVoters(0)
	holder := voters[2]
	spare := c.nodes[slices.IndexFunc(c.nodes, func(n *fakeNode) bool { return !slices.Contains(voters, n) })]
	c.killNodes(spare)
	c.quarantineStore(holder)
	holder.heartbeat.DiskFull = true
	c.startNodes(holder)
	for range 60 {
		c.runFor(500 * time.Millisecond)
		testutil.RequireValue(t, "the obsolete store count", len(holder.response.ObsoleteStores), 0)
	}
	c.startNodes(spare)
	c.runUntil(time.Minute, "the store is obsolete", func() bool { return len(holder.response.ObsoleteStores) == 1 })
}

// The node is the only possible target of the repair, and the store leaves no space for it.
func TestStoreThatBlocksRepairIsDeleted(t *testing.T) {
	for name, isIncomplete := range map[string]bool{"readable WAL": false, "WAL that hides a replica": true} {
		t.Run(name, func(t *testing.T) {
			c, holder := startBlockedRepair(t, 3, view.Options{})
			if store := holder.quarantinedStores[0]; isIncomplete {
				store.Incomplete, store.Replicas = true, store.Replicas[:1]
			}
			c.startNodes(holder)
			c.runUntil(time.Minute, "the store is obsolete", func() bool { return len(holder.response.ObsoleteStores) == 1 })
			for index := range 2 {
				testutil.RequireValue(t, "the voter count at the deletion", len(c.getPartition(index).Voters), 2)
			}
			holder.heartbeat.DiskFull, holder.heartbeat.QuarantinedStoreIds, holder.quarantinedStores = false, nil, nil
			c.runUntilIdle()
			c.requireWrite(0)
		})
	}
}

// startBlockedRepair returns a stopped node whose quarantined store fills its disk. Every node has both partitions.
func startBlockedRepair(t *testing.T, nodeCount int, options view.Options) (*fakeCluster, *fakeNode) {
	options.BootstrapReplicaCount = nodeCount
	c := startCluster(t, nodeCount, nodeCount, 2, options)
	c.requireWrite(0)
	holder := c.nodes[0]
	c.quarantineStore(holder)
	holder.heartbeat.DiskFull = true
	return c, holder
}

func (c *fakeCluster) requireStoreKept(holder *fakeNode) {
	c.t.Helper()
	for range 120 {
		c.runFor(500 * time.Millisecond)
		testutil.RequireValue(c.t, "the obsolete store count", len(holder.response.ObsoleteStores), 0)
	}
}

func TestStoreThatBlocksRepairNeedsEveryOtherVoter(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeCluster, *fakeNode){
		"down":    func(c *fakeCluster, n *fakeNode) { c.killNodes(n) },
		"cut off": func(_ *fakeCluster, n *fakeNode) { n.isCutOff = true },
	} {
		t.Run(name, func(t *testing.T) {
			c, holder := startBlockedRepair(t, 5, view.Options{})
			injectFault(c, c.nodes[1])
			c.runFor(20 * time.Second)
			c.requireWrite(0)
			c.runFor(10 * time.Second)
			c.startNodes(holder)
			c.requireStoreKept(holder)
		})
	}
}

func TestStoreIsKeptIfItsDeletionPermitsNoRepair(t *testing.T) {
	c, holder := startBlockedRepair(t, 3, view.Options{})
	c.drainNode(holder, false)
	c.startNodes(holder)
	c.requireStoreKept(holder)
}

func TestStoreIsKeptOnceItsDiskHasSpace(t *testing.T) {
	c, holder := startBlockedRepair(t, 3, view.Options{})
	c.dropCommands(wire.CommandType_COMMAND_TYPE_FINALIZE) // No status arrives while the disk is full.
	c.startNodes(holder)
	c.runFor(10 * time.Second)
	c.dropsCommand = nil
	c.runUntil(time.Minute, "the store has left the voters", func() bool { return len(c.getPartition(0).Voters) == 2 })
	holder.heartbeat.DiskFull = false
	c.dropCommands(wire.CommandType_COMMAND_TYPE_FINALIZE)
	c.runFor(15 * time.Second)
	c.dropCommands(wire.CommandType_COMMAND_TYPE_SEAL) // No repair ends.
	c.holdsCopies = true
	c.requireStoreKept(holder)
}
