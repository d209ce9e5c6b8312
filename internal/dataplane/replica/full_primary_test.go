package replica

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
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
