package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestDeleteOfFullPrimaryReachesFullVoter(t *testing.T) {
	c := newTestCluster(t)
	c.requireOutcome(c.putValue(0, "a", "1"), outcomeSucceeded)
	full := c.nodes[2]
	full.diskState, full.spareBytes = partition.DiskFull, maxAppendBytes
	c.requireOutcome(c.putValue(0, "b", "1"), outcomeSucceeded)
	c.requireOutcome(c.putValue(0, "c", "1"), outcomeSucceeded)
	c.nodes[0].diskState = partition.DiskFull
	c.requireOutcome(c.putValue(0, "a", ""), outcomeSucceeded)
	c.advanceTime(time.Minute)
	_, found := full.store.GetRows(testPartition).Get(makeKey("a"))
	testutil.RequireValue(t, "the presence of the deleted item on the full voter", found, false)
}

// newClusterWithBlockedWALs has a write in flight that the nodes with blockedIndexes lack the space for.
func newClusterWithBlockedWALs(t *testing.T, blockedIndexes ...int) *testCluster {
	t.Helper()
	c := newTestCluster(t)
	for _, index := range blockedIndexes {
		c.nodes[index].isSyncBlocked = true
	}
	c.putValue(0, "a", "1")
	for _, index := range blockedIndexes {
		c.nodes[index].diskState = partition.DiskExhausted
	}
	c.advanceTime(5 * time.Second)
	return c
}

func (c *testCluster) hasReportedStall() bool {
	return c.nodes[0].findResponse(wire.ResponseType_RESPONSE_TYPE_STALLED, c.number) != nil
}

func TestWriteThatWaitsForSpaceCausesNoSeal(t *testing.T) {
	for _, blockedIndexes := range [][]int{{0, 1, 2}, {0, 1}, {1, 2}} {
		c := newClusterWithBlockedWALs(t, blockedIndexes...)
		testutil.RequireValue(t, fmt.Sprint("the report of a stall with blocked nodes ", blockedIndexes), c.hasReportedStall(), false)
		c.requireOutcome(c.confirmRead(0), outcomeSucceeded)
		for _, status := range c.nodes[0].getPrimary().members.describeFollowers() {
			testutil.RequireValue(t, "whether a planned change may count on the follower", status.CaughtUp, false)
		}
		code, _ := c.nodes[0].getPrimary().CheckBarrierCapacity()
		testutil.RequireValue(t, "the code of a query", code, wire.Code_CODE_UNAVAILABLE)

		c.nodes[0].isCutOff = true
		c.advanceTime(2 * stallTimeout)
		testutil.RequireValue(t, "the report of a stall after a cut", c.hasReportedStall(), true)
	}
}

func TestOnlyFullPrimaryReportsStall(t *testing.T) {
	testutil.RequireValue(t, "the report of a stall", newClusterWithBlockedWALs(t, 0).hasReportedStall(), true)
}
