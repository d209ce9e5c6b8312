package manager

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestHolderThatStartsOnAnotherStoreExtendsNoWait(t *testing.T) {
	c := startCluster(t, 3, 3, 1, Options{})
	voters := c.listVoters(0)
	c.killNodes(voters[1])
	c.unmountDirectory(voters[0])
	c.startNodes(voters[1])
	c.runFor(doubtTimeout * 3 / 4)
	c.startNodes(voters[0])
	testutil.RequireValue(t, "the count of partitions without a primary during the wait", c.getStatus().PartitionsWithoutPrimary, 1)
	c.runUntil(doubtTimeout/4+4*time.Second, "the partition has a primary", func() bool { return c.getStatus().PartitionsWithoutPrimary == 0 })
}
