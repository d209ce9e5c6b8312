package manager

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/memhost"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The only node that can take a new replica holds an obsolete one. The primary remembers that the lost voter was damaged.
func TestDamageOfLostVoterDoesNotBlockRepair(t *testing.T) {
	c := startCluster(t, 3, 3, 1, Options{BalanceDelay: time.Hour})
	n := c.listVoters(0)[1]
	original := c.unmountDirectory(n)
	c.startNodes(n)
	c.runUntilIdle()
	lostStore := n.heartbeat.StoreId
	c.dropsResponse = func(_ *fakeNode, response *wire.ReplicaResponse) bool {
		for _, follower := range response.Followers {
			follower.Damaged = follower.Member.StoreId == lostStore
		}
		return false
	}
	c.restartOnDirectory(n, original)
	c.runUntil(10*time.Minute, "a second copy replaces the lost voter", func() bool { return c.getStatus().CopiesTotal == 2 })
	c.requireWrite(0)
}

// The learner's disk is rolled back to before its creation, and no high-water mark reveals that.
func TestLearnerThatHasLostItsReplicaIsReplacedAtOnce(t *testing.T) {
	c := startCluster(t, 4, 4, 1, Options{})
	c.holdsCopies = true
	c.drainNode(c.listVoters(0)[1], false)
	c.runFor(time.Second)
	learner := c.nodesByID[c.getPartition(0).learner.node]
	c.killNodes(learner)
	learner.disk = memhost.NewDisk()
	c.holdsCopies = false
	c.startNodes(learner)
	c.runUntil(30*time.Second, "a copy completes", func() bool { return c.getStatus().CopiesTotal == 1 })
}
