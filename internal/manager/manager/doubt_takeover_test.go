package manager

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// The former primary runs on an empty volume, and its directory may return with entries that the others lack.
func TestNewLeaderWaitsForHolderThatRunsOnAnotherStore(t *testing.T) {
	c := startCluster(t, 3, 3, 1, Options{})
	voters := c.listVoters(0)
	c.killNodes(voters[1])
	c.unmountDirectory(voters[0])
	c.startNodes(voters[0], voters[1])
	c.runFor(doubtTimeout / 4)
	c.replaceLeader()
	c.runFor(doubtTimeout / 2)
	testutil.RequireValue(t, "the count of partitions without a primary during the wait", c.getStatus().PartitionsWithoutPrimary, 1)
	c.runUntil(doubtTimeout+5*time.Second, "the partition has a primary", func() bool { return c.getStatus().PartitionsWithoutPrimary == 0 })
}
