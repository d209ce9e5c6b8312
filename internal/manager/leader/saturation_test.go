package leader

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// reportSharedLoad gives each node the load of its replicas. meanShare is the busy share of equal nodes, and the first
// node needs slowdown times their time.
func (c *fakeCluster) reportSharedLoad(meanShare, slowdown float64) {
	const secondaryShare, serviceTime = 0.25, 200 * time.Microsecond
	var costs []float64
	var totalCost float64
	for _, n := range c.nodes {
		node := c.leader.nodes.GetNode(n.getID())
		costs = append(costs, float64(node.PrimaryCount)+secondaryShare*float64(len(node.Partitions)-node.PrimaryCount))
		totalCost += costs[len(costs)-1]
	}
	for index, n := range c.nodes {
		unit := meanShare * float64(len(c.nodes)) / totalCost
		busyShare := costs[index] * unit
		if index == 0 {
			busyShare *= slowdown
		}
		busyShare = min(busyShare, 1)
		n.heartbeat.Load = &wire.LoadReport{
			BusyShare: float32(busyShare), QueueDelay: int64(float64(serviceTime) * busyShare / (1.02 - busyShare)),
			Cost: float32(unit * float64(c.leader.nodes.GetNode(n.getID()).PrimaryCount)),
		}
	}
}

// Each node has one primary, and is saturated by a second. The simulator's balance family has the same two durations.
func TestPrimariesSettleNearSaturation(t *testing.T) {
	const convergenceTimeout, stabilityDuration = 5 * time.Minute, 100 * time.Second
	c := startCluster(t, 7, 7, 7, view.Options{})
	c.runUntilIdle()
	start, moveTime, total := c.now, c.now, c.getStatus().ReconfigurationsTotal
	for c.now < moveTime+stabilityDuration && moveTime < start+convergenceTimeout {
		c.reportSharedLoad(0.7, 2)
		c.runFor(time.Second)
		if latest := c.getStatus().ReconfigurationsTotal; latest != total {
			moveTime, total = c.now, latest
		}
	}
	if moveTime >= start+convergenceTimeout {
		t.Errorf("a primary has moved after %v of constant load, expected at most %v", moveTime-start, convergenceTimeout)
	}
}
