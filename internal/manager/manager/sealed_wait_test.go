package manager

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func (c *fakeCluster) restartWithStaleMark(n *fakeNode) {
	c.killNodes(n)
	c.runFor(observationTimeout + time.Second)
	c.startNodes(n)
}

// startInterruptedWait restarts a voter beside a dead node after 15 s of its restart wait. In that time it has served the
// partitions whose primary is the third node.
func startInterruptedWait(t *testing.T) (c *fakeCluster, restarted *fakeNode) {
	t.Helper()
	c = startCluster(t, 3, 3, 6, Options{BalanceDelay: time.Hour})
	restarted = c.nodes[1]
	c.killNodes(c.nodes[0])
	c.runFor(5 * time.Second)
	c.restartWithStaleMark(restarted)
	c.runFor(15 * time.Second)
	testutil.RequireValue(t, "the count of partitions without a primary", c.getStatus().PartitionsWithoutPrimary, 3)
	c.restartWithStaleMark(restarted)
	return c, restarted
}

func TestServiceOfOtherPartitionsProlongsNoWait(t *testing.T) {
	c, restarted := startInterruptedWait(t)
	c.requireWaitEnd(5 * time.Second)

	// Every partition has had a primary since, so each needs the whole wait.
	c.killNodes(c.nodes[2])
	c.startNodes(c.nodes[2])
	c.restartWithStaleMark(restarted)
	c.runFor(18 * time.Second)
	testutil.RequireValue(t, "the count of partitions without a primary", c.getStatus().PartitionsWithoutPrimary, 6)
	c.requireWaitEnd(2 * time.Second)
}

func TestNewLeaderContinuesWaitOfSealedPartition(t *testing.T) {
	c, _ := startInterruptedWait(t)
	c.runFor(time.Second)
	c.replaceLeader()
	var violation error
	if elapsed := c.runUntilAvailable(); elapsed > 7*time.Second {
		violation = fmt.Errorf("the remaining 4 s of the wait took %v", elapsed)
	}
	knownbug.ExpectFailure(t, violation)
}
