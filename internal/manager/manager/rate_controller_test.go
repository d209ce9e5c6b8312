package manager

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestRateControllerFollowsDurationOfReconfigurations(t *testing.T) {
	const nodeCount, minRate, fastDuration = 1600, 1600 / nodesPerMinRate, 20 * time.Millisecond
	var rateController changeRateController
	now := time.Second
	// runSecond starts up to demand changes in each 10 ms, and returns their number.
	runSecond := func(demand int, duration time.Duration) (count int) {
		for range 100 {
			now += 10 * time.Millisecond
			rateController.refillCredit(now, nodeCount)
			for index := 0; index < demand && rateController.hasCredit(); index++ {
				rateController.spendCredit(now, 1)
				rateController.recordDuration(duration)
				count++
			}
		}
		return count
	}
	runSecond(1, fastDuration)
	testutil.RequireValue(t, "the rate while credit is left", rateController.rate, 2*minRate)
	if first, second := runSecond(1000, fastDuration), runSecond(1000, 3*fastDuration); first > 3*minRate || second < first*6/5 {
		t.Errorf("%d and then %d fast changes started in a second, expected at most %d and then a fifth more", first, second, 3*minRate)
	}
	runSecond(1000, 10*fastDuration)
	runSecond(1000, 10*fastDuration)
	if count := runSecond(1000, 10*fastDuration); count < minRate-1 || count > minRate+1 {
		t.Errorf("%d slow changes started in a second, expected %d", count, minRate)
	}
	rateController.refillCredit(now+rateResetDelay, nodeCount)
	testutil.RequireValue(t, "the rate after a pause", rateController.rate, 2*minRate)
}

func TestAddedNodesReceiveReplicasInLargeCluster(t *testing.T) {
	t.Parallel()
	// At this size the rate controller's burst is over twice minBurstCredit.
	const nodeCount = 2600
	c := startCluster(t, nodeCount, 10, 4*nodeCount, Options{})
	c.addNodes(10, 10)
	c.runFor(time.Minute)
	for _, n := range c.nodes[nodeCount:] {
		if n.countReplicas() == 0 {
			t.Errorf("%s has no replica", n.heartbeat.Name)
		}
	}
}

func TestRepairOfRackStartsGradually(t *testing.T) {
	const nodeCount, rackCount, partitionCount = 200, 10, 3000
	c := startCluster(t, nodeCount, rackCount, partitionCount, Options{})
	c.holdsCopies = true
	for index := 0; index < nodeCount; index += rackCount {
		c.killNodes(c.nodes[index])
	}
	c.runUntilAvailable()
	testutil.RequireValue(t, "the count of node failures", c.getStatus().NodeFailuresTotal, nodeCount/rackCount)
	for index := 0; index < nodeCount; index += rackCount {
		c.invokeMethod("RemoveNode", &keelsonv1.RemoveNodeRequest{Node: c.nodes[index].heartbeat.Name}, &keelsonv1.RemoveNodeResponse{})
	}
	c.runFor(time.Second)
	if count, limit := c.getStatus().CopiesActive, uint32(minBurstCredit+3*minChangeRate); count < minChangeRate || count > limit {
		t.Errorf("%d copies have started after a second, expected %d to %d", count, minChangeRate, limit)
	}
	// No reconfiguration completes, as with large partitions. The copies still reach the limit of the nodes.
	c.runFor(10 * time.Second)
	if count := c.getStatus().CopiesActive; count < 600 {
		t.Errorf("%d copies are active, expected at least 600 of the 720 that the nodes allow", count)
	}
}
