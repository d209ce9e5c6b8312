package leader

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// cutLinks drops the messages between n and each of peers. Only the peers report that, as if it had lasted for duration.
func (c *fakeCluster) cutLinks(n *fakeNode, duration time.Duration, peers ...*fakeNode) {
	n.cutPeers = peers
	for _, peer := range peers {
		peer.heartbeat.LinkFaults = []*wire.LinkFault{{NodeId: n.heartbeat.NodeId, Duration: int64(duration)}}
	}
	c.runFor(2 * time.Second)
}

func (c *fakeCluster) requireProblem(kind problem.Kind, expected string) {
	c.t.Helper()
	if status := c.getStatus(); !slices.ContainsFunc(status.Problems, func(p *keelsonv1.Problem) bool {
		return p.Kind == string(kind) && strings.Contains(p.Message, expected)
	}) {
		c.t.Errorf("no problem of the kind %s contains %q; status is {%v}", kind, expected, status)
	}
}

func (c *fakeCluster) listUpgradableNodes() (names []string) {
	response := &keelsonv1.PlanUpgradeResponse{}
	c.invokeMethod("PlanUpgrade", &keelsonv1.PlanUpgradeRequest{}, response)
	for _, batch := range response.Batches {
		names = append(names, batch.Nodes...)
	}
	slices.Sort(names)
	return names
}

func TestCutOffNodeIsReportedAndReplaced(t *testing.T) {
	c := startCluster(t, 6, 3, 12, view.Options{})
	cutOff := c.nodes[5]
	n := c.leader.nodes.GetNode(cutOff.getID())
	c.cutLinks(cutOff, liveness.LinkTimeout, c.listOthers(cutOff)...)
	if status := c.getStatus(); int(status.PartitionsUnderReplicated) != len(n.Partitions) || status.CopiesQueued+status.CopiesActive != 0 {
		t.Errorf("status is {%v}, expected %d under-replicated partitions and no copy", status, len(n.Partitions))
	}
	c.requireProblem(problem.Network, "Node node-5 reaches the manager")
	if cutOff.response.CutOffReason == "" || c.nodes[0].response.CutOffReason != "" {
		t.Errorf("cut_off_reason is %q for node-5 and %q for node-0", cutOff.response.CutOffReason, c.nodes[0].response.CutOffReason)
	}
	for index := range 12 {
		c.writeEntry(c.getPartition(index).ID)
	}
	c.cutLinks(cutOff, time.Hour, c.listOthers(cutOff)...)
	c.runUntilIdle()
	if len(n.Partitions) != 0 {
		t.Errorf("node-5 has %d replicas, expected 0", len(n.Partitions))
	}
}

func TestReplacementOfDisconnectedVoterSurvivesLeaderChange(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{})
	voters := c.listVoters(0)
	c.requireWrite(0)
	c.holdsCopies = true
	c.cutLinks(voters[2], time.Hour, voters[0])
	learner := c.getPartition(0).Learner
	c.replaceLeader()
	c.runFor(5 * time.Second)
	if p := c.getPartition(0); !p.HasLearner() || p.Learner != learner {
		t.Fatalf("the learner is %v, expected %v", p.Learner, learner)
	}
	c.holdsCopies = false
	c.runUntilIdle()
	if slices.Contains(c.listVoters(0), voters[2]) {
		t.Error("the secondary behind the cut link is still a voter")
	}
}

func TestCutLinkBetweenSecondariesProtectsPrimary(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.cutLinks(voters[1], liveness.LinkTimeout, voters[2])
	if status := c.getStatus(); status.PartitionsUnderReplicated != 1 {
		t.Errorf("status is {%v}, expected 1 under-replicated partition", status)
	}
	c.requireProblem(problem.Network, "Pairs of nodes")
	if names := c.listUpgradableNodes(); len(names) != 2 || slices.Contains(names, voters[0].heartbeat.Name) {
		t.Errorf("the upgrade restarts %v, expected both secondaries", names)
	}
	c.drainNode(voters[0], true)
	c.runFor(5 * time.Second)
	if response := c.drainNode(voters[0], true); response.Complete || len(response.Blockers) == 0 {
		t.Errorf("the drain's response is {%v}, expected a blocker", response)
	}
}

func TestNewLeaderReleasesNoNodeBeforeLinkReports(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.replaceLeader()
	c.nextHeartbeat = c.now + time.Second
	c.runFor(500 * time.Millisecond)
	if names := c.listUpgradableNodes(); len(names) != 0 || c.getStatus().NodesUninspected != 3 {
		t.Errorf("the upgrade restarts %v before any heartbeat; status is {%v}", names, c.getStatus())
	}
}

func TestBlockerOfUpgradeNamesVotersWithoutReports(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.replaceLeader()
	c.nextHeartbeat = c.now + time.Second
	c.runFor(500 * time.Millisecond)
	plan := &keelsonv1.PlanUpgradeResponse{}
	c.invokeMethod("PlanUpgrade", &keelsonv1.PlanUpgradeRequest{}, plan)
	for _, blocker := range []string{plan.Blockers[0], c.drainNode(c.nodes[0], true).Blockers[0]} {
		requireText(t, blocker, "; the manager awaits the first reports of node-")
	}
}

func TestFullVoterCountsInNoUpgradeOrStop(t *testing.T) {
	c := startCluster(t, 3, 3, 3, view.Options{})
	c.nodes[2].heartbeat.DiskFull = true
	c.runFor(5 * time.Second)
	if names := c.listUpgradableNodes(); !slices.Equal(names, []string{"node-2"}) || c.getStatus().PartitionsUnderReplicated != 3 {
		t.Errorf("the upgrade restarts %v, expected only node-2; status is {%v}", names, c.getStatus())
	}
	stopping := c.nodes[0]
	stopping.heartbeat.Stopping, stopping.heartbeat.AwaitsDownVoters = true, true
	c.runFor(10 * time.Second)
	if c.leader.nodes.GetNode(stopping.getID()).MayExit || !strings.Contains(stopping.response.StopBlocker, "node-2 is full") {
		t.Errorf("the response to node-0 is {%v}, expected a stop_blocker that names node-2", stopping.response)
	}
	c.nodes[2].heartbeat.DiskFull = false
	c.runUntil(10*time.Second, "node-0 may exit", func() bool { return c.leader.nodes.GetNode(stopping.getID()).MayExit })
}

func TestReplicasLeaveFullNodeAlthoughUnderReplicated(t *testing.T) {
	c := startCluster(t, 4, 4, 8, view.Options{})
	c.nodes[0].heartbeat.DiskFull = true
	c.runWithDisks(2*time.Minute, []fakeDisk{{1000, 990}, {1000, 0}, {1000, 0}, {1000, 0}}, getOneByte)
	c.requireReplicaCount(0, 0, 0)
}

// Eviction keeps the spread over racks, and no other node is in the rack of node-2.
func TestVoterThatStaysFullIsReplaced(t *testing.T) {
	c := startCluster(t, 4, 3, 4, view.Options{})
	c.nodes[2].heartbeat.DiskFull = true
	c.runFor(time.Minute)
	c.requireReplicaCount(2, 4, 4)
	c.nodes[2].heartbeat.DiskFullDuration = int64(5 * time.Minute)
	c.runUntil(time.Minute, "full redundancy", func() bool { return c.getStatus().PartitionsUnderReplicated == 0 })
}

// The only usable target holds an obsolete replica, which is kept while another node may still take the copy.
func TestRepairDoesNotWaitForNodeThatStaysCutOff(t *testing.T) {
	c := startCluster(t, 5, 5, 1, view.Options{})
	c.requireWrite(0)
	former := c.listVoters(0)[2]
	c.dropCommands(wire.CommandType_COMMAND_TYPE_DELETE)
	c.drainNode(former, false)
	c.runUntil(time.Minute, "the drain ends", func() bool { return !slices.Contains(c.listVoters(0), former) })
	cutOff := c.listOthers(append(c.listVoters(0), former)...)[0]
	c.cutLinks(cutOff, time.Hour, c.listOthers(cutOff)...)
	c.killNodes(c.listVoters(0)[2])
	c.invokeMethod("UndrainNode", &keelsonv1.UndrainNodeRequest{Node: former.heartbeat.Name}, &keelsonv1.UndrainNodeResponse{})
	c.dropsCommand = nil
	c.runUntil(10*time.Minute, "full redundancy", func() bool { return c.getStatus().PartitionsUnderReplicated == 0 })
}

func TestNewLeaderStatesNoHealthBeforeLinkReports(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.cutLinks(voters[1], liveness.LinkTimeout, voters[2])
	c.replaceLeader()
	c.nextHeartbeat = c.now + 500*time.Millisecond
	response := &keelsonv1.GetPartitionMapResponse{}
	c.invokeMethod("GetPartitionMap", &keelsonv1.GetPartitionMapRequest{}, response)
	if health := keelsonv1.PartitionHealth(response.Health[0]); health != keelsonv1.PartitionHealth_PARTITION_HEALTH_UNDER_REPLICATED {
		t.Errorf("the health is %v, expected under-replicated", health)
	}
}

func TestClusterWithoutSpaceCanBeUpgraded(t *testing.T) {
	c := startCluster(t, 3, 3, 3, view.Options{})
	for _, n := range c.nodes {
		n.heartbeat.DiskFull = true
	}
	c.runFor(2 * time.Second)
	if names := c.listUpgradableNodes(); len(names) != 3 {
		t.Errorf("the upgrade restarts %v, expected all nodes", names)
	}
}

func TestNodeThatRefusesConnectionsLosesItsPrimaries(t *testing.T) {
	c := startCluster(t, 4, 4, 8, view.Options{})
	n := c.leader.nodes.GetNode(c.nodes[3].getID())
	faults := []*wire.LinkFault{{NodeId: uint64(n.ID), Duration: int64(5 * time.Second), IsDialFailure: true}}
	c.nodes[0].heartbeat.LinkFaults = faults
	c.runFor(10 * time.Second)
	if status := c.getStatus(); n.PrimaryCount == 0 || len(status.Problems) != 0 {
		t.Errorf("after one watcher's report, node-3 has %d primaries and the status is {%v}", n.PrimaryCount, status)
	}
	c.nodes[1].heartbeat.LinkFaults = faults
	c.runFor(time.Minute)
	if n.PrimaryCount != 0 {
		t.Errorf("node-3 has %d primaries, expected 0", n.PrimaryCount)
	}
	c.requireProblem(problem.Network, "cannot open a connection to its address node-3:7410")
	c.nodes[0].heartbeat.LinkFaults, c.nodes[1].heartbeat.LinkFaults = nil, nil
	c.runUntilIdle()
	if n.PrimaryCount == 0 {
		t.Error("node-3 has no primary after its repair")
	}
}

// cutGroups drops the messages between each node of first, which reports that, and each of second.
func (c *fakeCluster) cutGroups(first, second []*fakeNode, duration time.Duration) {
	for _, n := range first {
		n.cutPeers, n.heartbeat.LinkFaults = second, nil
		for _, peer := range second {
			n.heartbeat.LinkFaults = append(n.heartbeat.LinkFaults, &wire.LinkFault{NodeId: peer.heartbeat.NodeId, Duration: int64(duration)})
		}
	}
	c.runFor(3 * time.Second)
}

func (c *fakeCluster) requireCutOffNodes(expected ...*fakeNode) {
	c.t.Helper()
	for _, n := range c.nodes {
		if reason := n.response.CutOffReason; (reason != "") != slices.Contains(expected, n) {
			c.t.Errorf("the cut_off_reason of %s is %q", n.heartbeat.Name, reason)
		}
	}
}

func TestLargerSideWithoutQuorumsIsCutOff(t *testing.T) {
	c := startCluster(t, 9, 9, 45, view.Options{})
	for index, n := range c.nodes {
		n.heartbeat.Zone = []string{"x", "y", "z"}[min(index/2, 2)]
	}
	c.runUntilIdle()
	serving, isolated := c.nodes[:4], c.nodes[4:]
	c.cutGroups(isolated, serving, liveness.LinkTimeout)
	c.requireCutOffNodes(isolated...)
	c.cutGroups(isolated, serving, time.Hour)
	c.runUntil(10*time.Minute, "full redundancy", func() bool { return c.getStatus().PartitionsUnderReplicated == 0 })
	c.runFor(time.Minute)
	c.requireCutOffNodes(isolated...)
}

func TestEachPartitionCountsItsConnectedQuorumInEvenSplit(t *testing.T) {
	c := startCluster(t, 6, 6, 60, view.Options{})
	c.assignZones(2)
	c.cutGroups(c.nodes[:3], c.nodes[3:], liveness.LinkTimeout)
	c.requireCutOffNodes()
	for index := range 60 {
		if count := c.leader.nodes.CountWorking(c.getPartition(index)); count != 2 {
			t.Fatalf("partition %d has %d working voters, expected 2", index, count)
		}
	}
}

func TestUnrelatedCutLinkCostsNoSpread(t *testing.T) {
	c := startCluster(t, 7, 3, 36, view.Options{})
	c.cutLinks(c.nodes[0], liveness.LinkTimeout, c.nodes[2])
	c.drainNode(c.nodes[5], false)
	c.runUntil(4*time.Minute, "the drain ends", func() bool { return len(c.leader.nodes.GetNode(c.nodes[5].getID()).Partitions) == 0 })
	for index := range 36 {
		if voters := c.listVoters(index); !slices.Contains(voters, c.nodes[0]) && !slices.Contains(voters, c.nodes[2]) {
			t.Errorf("partition %d has no voter in the rack of node-2", index)
		}
	}
}

func TestFailureOfMostDialsCutsOffNoNode(t *testing.T) {
	c := startCluster(t, 6, 3, 12, view.Options{})
	for _, watcher := range c.nodes {
		for _, subject := range c.listOthers(watcher) {
			watcher.heartbeat.LinkFaults = append(watcher.heartbeat.LinkFaults,
				&wire.LinkFault{NodeId: subject.heartbeat.NodeId, Duration: int64(time.Hour), IsDialFailure: true})
		}
	}
	c.runFor(3 * time.Second)
	c.requireCutOffNodes()
	if status := c.getStatus(); status.PartitionsUnderReplicated != 0 {
		t.Errorf("status is {%v}, expected no under-replicated partition", status)
	}
}

// checkSpreadBesideCutLink cuts the only node of rack-2 from node-0, so that a partition spans all racks only without node-0.
func checkSpreadBesideCutLink(t *testing.T, nodeCount int) error {
	c := startCluster(t, nodeCount, 3, 36, view.Options{})
	c.cutLinks(c.nodes[0], time.Hour, c.nodes[2])
	c.runFor(5 * time.Minute)
	c.requireQuiet()
	for index := range 36 {
		if voters := c.listVoters(index); slices.Contains(voters, c.nodes[0]) || !slices.Contains(voters, c.nodes[2]) {
			return fmt.Errorf("the voters of partition %d are on %v, expected node-2 and not node-0", index,
				c.leader.nodes.ListNames(c.getPartition(index).Voters))
		}
	}
	return nil
}

func TestSpreadMoveReplacesVoterWithCutLink(t *testing.T) {
	testutil.RequireNoError(t, checkSpreadBesideCutLink(t, 4))
}

// With two voters in rack-1, the replacement of node-0 improves nothing by itself, and node-2 can take no replica before it.
func TestSpreadThatNeedsTwoMovesBesideCutLink(t *testing.T) {
	knownbug.ExpectFailure(t, checkSpreadBesideCutLink(t, 5))
}
