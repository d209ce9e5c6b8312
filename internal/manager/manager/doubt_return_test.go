package manager

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// restartHolderBeforeDeadline restarts the holder 500 ms before the end of the wait for it, and drops its commands.
func restartHolderBeforeDeadline(t *testing.T) (c *fakeCluster, holder *fakeNode) {
	t.Helper()
	c = startCluster(t, 3, 3, 1, Options{})
	voters := c.listVoters(0)
	holder = voters[0]
	c.killNodes(holder, voters[1])
	c.startNodes(voters[1])
	c.runFor(doubtTimeout - 500*time.Millisecond)
	c.dropsCommand = func(n *fakeNode, _ *wire.ReplicaCommand) bool { return n == holder }
	c.startNodes(holder)
	return c, holder
}

func TestFailoverWaitsForHolderThatReturnsBeforeDeadline(t *testing.T) {
	c, _ := restartHolderBeforeDeadline(t)
	c.runFor(holderReturnTimeout / 2)
	testutil.RequireValue(t, "the count of partitions without a primary before the holder answers", c.getStatus().PartitionsWithoutPrimary, 1)
	c.dropsCommand = nil
	c.runUntil(holderReturnTimeout, "the partition has a primary", func() bool { return c.getStatus().PartitionsWithoutPrimary == 0 })
}

func TestHolderInCrashLoopExtendsWaitOnce(t *testing.T) {
	c, holder := restartHolderBeforeDeadline(t)
	for range 5 {
		c.runFor(time.Second)
		c.killNodes(holder)
		c.startNodes(holder)
	}
	c.runFor(time.Second)
	testutil.RequireValue(t, "the count of partitions without a primary after the extension", c.getStatus().PartitionsWithoutPrimary, 0)
}
