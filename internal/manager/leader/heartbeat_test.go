package leader

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/manager/nodes"
	"github.com/dilworth-freight/keelson/internal/manager/scheduler"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// requestAdmission sends one heartbeat that belongs to no running fake node.
func (c *fakeCluster) requestAdmission(heartbeat *wire.Heartbeat) wire.Admission {
	var response *wire.HeartbeatResponse
	c.leader.HandleHeartbeat(c.now, heartbeat, func(r *wire.HeartbeatResponse) { response = r })
	c.runUntil(time.Second, "the heartbeat is answered", func() bool { return response != nil })
	return response.Admission
}

func TestDiskBehindCommittedMarkIsQuarantined(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{})
	n := c.nodes[0]
	n.heartbeat.DurablePosition = 5000
	c.runFor(3 * time.Second)
	c.killNodes(n)
	c.replaceLeader()
	n.heartbeat.RecoveredPosition = 4999
	c.startNodes(n)
	c.runFor(time.Second)
	testutil.RequireValue(t, "the admission", n.response.Admission, wire.Admission_ADMISSION_STORE_QUARANTINED)

	c.holdsCopies = true
	quarantined := proto.CloneOf(n.heartbeat)
	c.quarantineStore(n)
	c.startNodes(n)
	c.runFor(3 * time.Second)
	testutil.RequireValue(t, "the copy count", c.getStatus().CopiesActive, 4)
	testutil.RequireValue(t, "the deletable store count during the copies", len(n.response.ObsoleteStores), 0)
	c.holdsCopies = false
	c.runUntil(time.Minute, "the store is obsolete", func() bool { return len(n.response.ObsoleteStores) == 1 })
	testutil.RequireValue(t, "the admission of the quarantined store", c.requestAdmission(quarantined), wire.Admission_ADMISSION_STORE_QUARANTINED)
}

func TestResponseRaisesMark(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	n := c.nodes[0]
	c.leader.HandleResponses(c.now, &wire.ReplicaResponses{NodeId: n.heartbeat.NodeId, StoreId: n.heartbeat.StoreId, DurablePosition: 100})
	c.killNodes(n)
	testutil.RequireValue(t, "the admission", c.requestAdmission(n.heartbeat), wire.Admission_ADMISSION_STORE_QUARANTINED)
}

func TestAdmissionWaitsForCommit(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.holdsCommands = true
	c.killNodes(c.nodes[0])
	c.startNodes(c.nodes[0])
	c.runFor(5 * time.Second)
	testutil.RequireValue(t, "the activation without a commit", c.nodes[0].heartbeat.Active, false)
}

func TestDelayedHeartbeatsChangeNothing(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{})
	n := c.nodes[0]
	earlierProcess, unknownStore := proto.CloneOf(n.heartbeat), proto.CloneOf(n.heartbeat)
	unknownStore.StoreId, unknownStore.Incarnation, unknownStore.Active = 99, 99, false
	c.killNodes(n)
	c.startNodes(n)
	c.runUntilIdle()
	before := c.getStatus().ReconfigurationsTotal
	testutil.RequireValue(t, "the admission of an earlier process", c.requestAdmission(earlierProcess), wire.Admission_ADMISSION_PENDING)
	testutil.RequireValue(t, "the admission of an unknown store", c.requestAdmission(unknownStore), wire.Admission_ADMISSION_PENDING)
	c.runUntilIdle()
	testutil.RequireValue(t, "the reconfiguration count", c.getStatus().ReconfigurationsTotal, before)
}

func TestDuplicateNameAndForeignClusterAreRefused(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	duplicate, foreign := proto.CloneOf(c.nodes[0].heartbeat), proto.CloneOf(c.nodes[1].heartbeat)
	duplicate.StoreId, duplicate.Incarnation, duplicate.Active, foreign.ClusterId = 99, 99, false, testClusterID+1
	c.requestAdmission(duplicate)
	c.runFor(5 * time.Second)
	testutil.RequireValue(t, "the admission of a new disk at the same address", c.requestAdmission(duplicate), wire.Admission_ADMISSION_PENDING)
	duplicate.Address = "other-machine:7410"
	testutil.RequireValue(t, "the admission of a duplicate name", c.requestAdmission(duplicate), wire.Admission_ADMISSION_REFUSED)
	testutil.RequireValue(t, "the admission of a foreign directory", c.requestAdmission(foreign), wire.Admission_ADMISSION_REFUSED)
	testutil.RequireValue(t, "the under-replicated count", c.getStatus().PartitionsUnderReplicated, 0)
}

func TestStoppingNodeHandsOverItsPrimaries(t *testing.T) {
	c := startCluster(t, 3, 3, 30, view.Options{})
	n := c.nodes[0]
	n.heartbeat.Stopping = true
	c.sendHeartbeat(n)
	c.runUntil(scheduler.MaxHandoverSpread+10*time.Millisecond, "the handover is complete", func() bool { return n.response.HandoverComplete })
	for index, info := range c.leader.nodeHandler.ListNodes().Nodes {
		testutil.RequireValue(t, "the primary count of "+info.Name, info.PrimaryCount, min(uint32(index), 1)*15)
	}
}

func TestNodesThatStopTogetherDoNotWaitForEachOther(t *testing.T) {
	c := startCluster(t, 3, 3, 30, view.Options{})
	for _, n := range c.nodes {
		n.heartbeat.Stopping = true
		c.sendHeartbeat(n)
	}
	c.runStep()
	for _, n := range c.nodes {
		testutil.RequireValue(t, "the handover's completion", n.response.HandoverComplete, true)
	}
}

func TestStatusShowsWarningsOfNodes(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.nodes[1].heartbeat.Warnings, c.nodes[1].heartbeat.DiskFull = []string{"a handler is stuck"}, true
	c.runFor(2 * time.Second)
	requireText(t, c.getStatus().Warnings[0], "full disk")
	requireText(t, c.getStatus().Warnings[1], "node-1: a handler is stuck")
}

func TestPrimariesLeaveFullDiskOnlyForWritableQuorum(t *testing.T) {
	c := startCluster(t, 3, 3, 30, view.Options{})
	c.nodes[0].heartbeat.DiskFull = true
	c.runFor(2 * time.Second)
	testutil.RequireValue(t, "the primary count of the full node", c.leader.nodeHandler.ListNodes().Nodes[0].PrimaryCount, 0)
	c.nodes[1].heartbeat.DiskFull = true
	c.runFor(time.Minute)
	testutil.RequireValue(t, "the reconfiguration count", c.getStatus().ReconfigurationsTotal, 30+10)
}

// The first heartbeat of a process that was never admitted arrives after its successor's admission.
func TestReorderedStartsQuarantineNoStore(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{})
	n := c.nodes[0]
	c.killNodes(n)
	predecessor := proto.CloneOf(n.heartbeat)
	c.killNodes(n)
	successor := proto.CloneOf(n.heartbeat)
	c.startNodes(n)
	c.runFor(time.Second)
	n.mayRestart = true
	c.requestAdmission(predecessor)
	n.heartbeat.DurablePosition = 4096
	c.leader.HandleResponses(c.now, &wire.ReplicaResponses{NodeId: n.heartbeat.NodeId, StoreId: n.heartbeat.StoreId, DurablePosition: 4096})
	testutil.RequireValue(t, "the admission of the running process", c.requestAdmission(successor), wire.Admission_ADMISSION_PENDING)
	c.runUntilIdle()
	testutil.RequireValue(t, "the final admission", n.response.Admission, wire.Admission_ADMISSION_ADMITTED)
}

func TestClaimantIsNotQuarantinedByItsOwnLaterResponse(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	n := c.nodes[0]
	n.isMuted = true
	claimant := proto.CloneOf(n.heartbeat)
	claimant.Incarnation++
	c.requestAdmission(claimant)
	c.runFor(2 * nodes.ClaimDelay)
	c.leader.HandleResponses(c.now, &wire.ReplicaResponses{NodeId: claimant.NodeId, StoreId: claimant.StoreId, DurablePosition: 4096})
	testutil.RequireValue(t, "the admission", c.requestAdmission(claimant), wire.Admission_ADMISSION_ADMITTED)
}

func TestNewStoreIsNotComparedWithMarkOfItsPredecessor(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	n := c.nodes[0]
	n.heartbeat.DurablePosition = 5000
	c.runFor(2 * time.Second)
	c.killNodes(n)
	c.wipeNode(n)
	n.heartbeat.DurablePosition, n.heartbeat.RecoveredPosition = 0, 0
	delayed := proto.CloneOf(n.heartbeat)
	c.killNodes(n)
	c.startNodes(n)
	c.runUntil(5*time.Second, "the new store is admitted", func() bool { return n.heartbeat.Active })
	n.mayRestart = true
	c.requestAdmission(delayed)
	c.runFor(5 * time.Second)
	testutil.RequireValue(t, "the admission", n.response.Admission, wire.Admission_ADMISSION_ADMITTED)
}

func TestStoppingNodeWaitsForVoterThatIsCutOffFromItsPeers(t *testing.T) {
	for stoppingIndex, role := range []string{"primary", "secondary"} {
		t.Run(role, func(t *testing.T) {
			c := startCluster(t, 3, 3, 1, view.Options{})
			voters := c.listVoters(0)
			n := voters[stoppingIndex]
			voters[2].isCutOff = true
			c.requireWrite(0)
			c.runFor(10 * time.Second)
			n.heartbeat.Stopping, n.heartbeat.AwaitsDownVoters = true, true
			c.runFor(time.Minute)
			testutil.RequireValue(t, "the permission to exit during the cut", c.leader.nodes.GetNode(n.getID()).MayExit, false)
			c.requireWrite(0)
			voters[2].isCutOff = false
			c.runUntil(30*time.Second, "the handover is complete", func() bool { return n.response.HandoverComplete })
		})
	}
}

func TestStoppingSecondaryOfIdlePartitionWaitsForCutOffVoter(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.runFor(10 * time.Second)
	voters := c.listVoters(0)
	n := voters[1]
	voters[2].isCutOff = true
	c.runFor(10 * time.Second)
	n.heartbeat.Stopping, n.heartbeat.AwaitsDownVoters = true, true
	c.runFor(time.Minute)
	testutil.RequireValue(t, "the permission to exit during the cut", c.leader.nodes.GetNode(n.getID()).MayExit, false)
	voters[2].isCutOff = false
	c.runUntil(5*time.Second, "the handover is complete", func() bool { return n.response.HandoverComplete })
}

func TestStoppingNodeNoticesCutJustBeforeItsStop(t *testing.T) {
	for name, hasRecentStatus := range map[string]bool{"recent acknowledgement": false, "recent status": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3, 1, view.Options{})
			voters := c.listVoters(0)
			n := voters[1]
			c.requireWrite(0)
			if hasRecentStatus {
				c.leader.work.GetTask(c.getPartition(0)).NeedsStatus = true
				c.leader.work.MarkDirty(c.getPartition(0))
			}
			c.runFor(10 * time.Millisecond)
			voters[2].isCutOff = true
			n.heartbeat.Stopping, n.heartbeat.AwaitsDownVoters = true, true
			c.sendHeartbeat(n)
			c.runFor(time.Minute)
			testutil.RequireValue(t, "the permission to exit during the cut", c.leader.nodes.GetNode(n.getID()).MayExit, false)
			voters[2].isCutOff = false
			c.runUntil(5*time.Second, "the handover is complete", func() bool { return n.response.HandoverComplete })
		})
	}
}

func TestStoppingNodeOfIdleConnectedPartitionsExits(t *testing.T) {
	c := startCluster(t, 6, 3, 64, view.Options{})
	c.runFor(time.Minute)
	n := c.nodes[0]
	n.heartbeat.Stopping, n.heartbeat.AwaitsDownVoters = true, true
	c.runUntil(5*time.Second, "the handover is complete", func() bool { return n.response.HandoverComplete })
}
