package leader

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestLargeAndBusyPartitionsAreRepairedBeforeSmallOnes(t *testing.T) {
	c := startCluster(t, 4, 4, 400, view.Options{CopiesPerNode: 1})
	c.holdsCopies = true
	var large, busy *view.Partition
	c.dropsResponse = func(_ *fakeNode, response *wire.ReplicaResponse) bool {
		for _, list := range c.getPartition(0).Table.Repairs.Lists {
			if count := len(list); large == nil && count > 200 {
				large, busy = list[count-1], list[count-2]
			}
		}
		if partitionID := id.Partition(response.Partition); large != nil && response.Number == uint64(view.InspectionNumber) {
			switch partitionID {
			case large.ID:
				response.TotalBytes = 20e9
			case busy.ID:
				response.LastIndex += 100_000
			}
		}
		return false
	}
	c.drainNode(c.nodes[0], false)
	c.runFor(2 * time.Second)
	if large == nil {
		t.Fatal("no list of the repair queue had over 200 partitions")
	}
	queuedCount := c.getStatus().CopiesQueued
	c.holdsCopies = false
	for deadline := c.now + time.Minute; large.RepairPriority+busy.RepairPriority != 0 && c.now < deadline; {
		c.runFor(time.Millisecond)
	}
	const maxStartedCount = 12
	if startedCount := queuedCount - c.getStatus().CopiesQueued; startedCount < 2 || startedCount > maxStartedCount {
		t.Errorf("%d of %d copies started up to those of the last two partitions, expected 2 to %d",
			startedCount, queuedCount, maxStartedCount)
	}
}
