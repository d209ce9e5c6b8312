package leader

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// assignZones divides the nodes into zones of consecutive nodes.
func (c *fakeCluster) assignZones(zoneCount int) {
	for index, n := range c.nodes {
		n.heartbeat.Zone = fmt.Sprint("zone-", index*zoneCount/len(c.nodes))
	}
	c.runUntilIdle()
}

// requireZoneLimit requires at most limit voters of each partition in one zone.
func (c *fakeCluster) requireZoneLimit(limit int) {
	c.t.Helper()
	for index := range int(c.getStatus().PartitionCount) {
		counts := map[string]int{}
		for _, n := range c.listVoters(index) {
			if counts[n.heartbeat.Zone]++; counts[n.heartbeat.Zone] > limit {
				c.t.Fatalf("partition %d has more than %d voters in %q", index, limit, n.heartbeat.Zone)
			}
		}
	}
}

// requireQuiet requires that nothing moves for longer than the longest backoff.
func (c *fakeCluster) requireQuiet() {
	c.t.Helper()
	total := c.getStatus().ReconfigurationsTotal
	c.runFor(17 * time.Minute)
	testutil.RequireValue(c.t, "the reconfiguration count", c.getStatus().ReconfigurationsTotal, total)
}

func (c *fakeCluster) countPrimariesInZone(zone string) (count int) {
	for index := range int(c.getStatus().PartitionCount) {
		if c.nodesByID[c.getPartition(index).Primary].heartbeat.Zone == zone {
			count++
		}
	}
	return count
}

func makePrimaryZoneRequest(zone string) *keelsonv1.UpdateTableRequest {
	return &keelsonv1.UpdateTableRequest{Settings: &keelsonv1.TableSettings{PrimaryZone: zone}, Fields: []string{"primary_zone"}}
}

func TestClusterSpreadsAfterLastNodeHasZone(t *testing.T) {
	const nodeCount, partitionCount = 15, 150
	c := startCluster(t, nodeCount, nodeCount, partitionCount, view.Options{})
	copyCount := c.getStatus().CopiesTotal
	for index, n := range c.nodes[:nodeCount-1] {
		n.heartbeat.Zone = fmt.Sprint("zone-", index/5)
		c.runFor(10 * time.Second)
	}
	c.waitForProblem(problem.ZoneSpread, true)
	testutil.RequireValue(t, "the copy count before the last node", c.getStatus().CopiesTotal, copyCount)
	c.nodes[nodeCount-1].heartbeat.Zone = "zone-2"
	minimum := uint64(0)
	for index := range partitionCount {
		zones := map[string]bool{}
		for _, n := range c.listVoters(index) {
			zones[n.heartbeat.Zone] = true
		}
		minimum += uint64(3 - len(zones))
	}
	c.runUntilIdle()
	c.requireZoneLimit(1)
	c.waitForProblem(problem.ZoneSpread, false)
	copyCount = c.getStatus().CopiesTotal - copyCount
	t.Logf("%d copies, where %d is the minimum", copyCount, minimum)
	if copyCount > minimum*12/10 {
		t.Errorf("the spread took %d copies, where %d is the minimum", copyCount, minimum)
	}
	c.requireQuiet()
}

func TestZonesWaitForClusterVersion5(t *testing.T) {
	c := startCluster(t, 6, 6, 20, view.Options{ClusterVersion: id.ClusterVersion4})
	c.assignZones(3)
	for _, record := range c.state.Nodes {
		testutil.RequireValue(t, "the stored zone", record.Zone, "")
	}
	request := &keelsonv1.CreateTableRequest{Name: "other", PartitionCount: 1, Settings: makePrimaryZoneRequest("zone-0").Settings}
	testutil.RequireValue(t, "the code", c.invokeMethod("CreateTable", request, nil).Code, wire.Code_CODE_FAILED_PRECONDITION)
	c.leader.RaiseClusterVersion(id.ClusterVersion5)
	c.runUntilIdle()
	c.requireZoneLimit(1)
}

func TestReplicasReturnToLostZone(t *testing.T) {
	for replicaCount, limit := range map[int]int{3: 1, 5: 2} {
		c := startCluster(t, 9, 3, 45, view.Options{BootstrapReplicaCount: replicaCount})
		c.assignZones(3)
		c.requireZoneLimit(limit)
		c.killNodes(c.nodes[:3]...)
		c.runUntilAvailable()
		c.runUntilIdle()
		c.waitForProblem(problem.ZoneSpread, true)
		testutil.RequireValue(t, "the partitions on too few zones", c.getStatus().PartitionsOnTooFewZones, 45)
		c.replaceLeader()
		c.startNodes(c.nodes[:3]...)
		c.runUntilIdle()
		c.requireZoneLimit(limit)
		c.waitForProblem(problem.ZoneSpread, false)
		c.requireQuiet()
	}
}

func TestNodeWithoutZoneGetsNoReplica(t *testing.T) {
	c := startCluster(t, 6, 6, 30, view.Options{})
	c.assignZones(3)
	c.addNodes(1, 7)
	c.runUntilIdle()
	c.waitForProblem(problem.ZoneSpread, true)
	testutil.RequireValue(t, "the replica count", len(c.leader.nodes.GetNode(c.nodes[6].getID()).Partitions), 0)
}

func TestPrimariesMoveToPrimaryZoneAndReturn(t *testing.T) {
	const partitionCount = 45
	c := startCluster(t, 9, 9, partitionCount, view.Options{})
	c.assignZones(3)
	testutil.RequireValue(t, "the code for an unknown zone",
		c.invokeMethod("UpdateTable", makePrimaryZoneRequest("zone-9"), nil).Code, wire.Code_CODE_INVALID_ARGUMENT)
	c.invokeMethod("UpdateTable", makePrimaryZoneRequest("zone-0"), &keelsonv1.UpdateTableResponse{})
	c.runUntilIdle()
	testutil.RequireValue(t, "the primaries in the zone", c.countPrimariesInZone("zone-0"), partitionCount)
	c.requireQuiet()
	c.killNodes(c.nodes[:3]...)
	c.runUntilAvailable()
	c.startNodes(c.nodes[:3]...)
	c.runUntilIdle()
	testutil.RequireValue(t, "the primaries after the return", c.countPrimariesInZone("zone-0"), partitionCount)
	c.invokeMethod("UpdateTable", makePrimaryZoneRequest(""), &keelsonv1.UpdateTableResponse{})
	c.runUntilIdle()
	if count := c.countPrimariesInZone("zone-0"); count > partitionCount/3+3 {
		t.Errorf("the zone keeps %d of %d primaries without a preference", count, partitionCount)
	}
}

// Every partition has two of its five voters in the primary zone.
func TestFailoverAndDrainPreferPrimaryZone(t *testing.T) {
	const partitionCount = 20
	for _, isDrain := range []bool{false, true} {
		c := startCluster(t, 5, 5, partitionCount, view.Options{BootstrapReplicaCount: 5})
		c.assignZones(3)
		c.invokeMethod("UpdateTable", makePrimaryZoneRequest("zone-0"), &keelsonv1.UpdateTableResponse{})
		c.runUntilIdle()
		c.replicaCommands = nil
		if isDrain {
			c.drainNode(c.nodes[0], true)
		} else {
			c.killNodes(c.nodes[0])
		}
		c.runFor(10 * time.Second)
		testutil.RequireValue(t, "the primaries of the zone's other node",
			c.leader.nodes.GetNode(c.nodes[1].getID()).PrimaryCount, partitionCount)
		promotions := slices.DeleteFunc(c.replicaCommands,
			func(command *wire.ReplicaCommand) bool { return command.Type != wire.CommandType_COMMAND_TYPE_PROMOTE })
		testutil.RequireValue(t, "the promotion count", len(promotions), partitionCount/2)
	}
}
