package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/memhost"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The only node that can take a new replica holds an obsolete one. The primary remembers that the lost voter was damaged.
func TestDamageOfLostVoterDoesNotBlockRepair(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{BalanceDelay: time.Hour})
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
	c := startCluster(t, 4, 4, 1, view.Options{})
	c.holdsCopies = true
	c.drainNode(c.listVoters(0)[1], false)
	c.runFor(time.Second)
	learner := c.nodesByID[c.getPartition(0).Learner.Node]
	c.killNodes(learner)
	learner.disk = memhost.NewDisk()
	c.holdsCopies = false
	c.startNodes(learner)
	c.runUntil(30*time.Second, "a copy completes", func() bool { return c.getStatus().CopiesTotal == 1 })
}

func TestRemovalCountsNoMissingVoter(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.requireWrite(0)
	// A SEAL would create an initial member again.
	c.wipeNode(voters[1])
	c.runUntil(time.Minute, "the voter is replaced", func() bool { return c.getStatus().CopiesTotal == 1 })
	c.killNodes(voters[:2]...)
	voters[1].disk = memhost.NewDisk()
	c.startNodes(voters[1])
	c.runFor(5 * time.Second)
	testutil.RequireValue(t, "the unavailable count", c.getStatus().PartitionsWithoutPrimary, 1)
	request := &keelsonv1.RemoveNodeRequest{Node: voters[0].heartbeat.Name}
	requireText(t, c.invokeMethod("RemoveNode", request, nil).Message, "has no quorum without")
	c.startNodes(voters[0])
	c.runUntilAvailable()
	c.requireWrite(0)
}

// startWithObsoleteReplicas returns a cluster of one partition with a lost voter, whose node stays down. Each of holders has
// an obsolete replica of it. spare is the only other node, and is down.
func startWithObsoleteReplicas(t *testing.T, holderCount int) (c *fakeCluster, holders []*fakeNode, spare *fakeNode) {
	t.Helper()
	nodeCount := 4 + holderCount
	c = startCluster(t, nodeCount, nodeCount, 1, view.Options{BalanceDelay: time.Hour, ReplaceDelay: time.Minute})
	for range holderCount {
		holder := c.listVoters(0)[1]
		holders = append(holders, holder)
		c.killNodes(holder)
		c.runUntil(2*time.Minute, "the voter is replaced", func() bool { return !slices.Contains(c.listVoters(0), holder) })
	}
	voters := c.listVoters(0)
	spare = c.listOthers(slices.Concat(voters, holders)...)[0]
	c.killNodes(voters[1])
	c.runFor(55 * time.Second)
	c.killNodes(spare)
	c.startNodes(holders...)
	return c, holders, spare
}

func TestObsoleteReplicaOutlivesRestartOfSpareNode(t *testing.T) {
	c, holders, spare := startWithObsoleteReplicas(t, 1)
	c.runFor(30 * time.Second)
	testutil.RequireValue(t, "the membership of the holder", slices.Contains(c.listVoters(0), holders[0]), false)
	testutil.RequireValue(t, "the obsolete replica count while the spare node is down", holders[0].countReplicas(), 1)
	c.startNodes(spare)
	c.runUntil(time.Minute, "the obsolete replica is deleted", func() bool { return holders[0].countReplicas() == 0 })
	testutil.RequireValue(t, "the membership of the spare node", slices.Contains(c.listVoters(0), spare), true)
}

func TestRepairDeletesOnlyOneObsoleteReplica(t *testing.T) {
	c, holders, _ := startWithObsoleteReplicas(t, 2)
	c.holdsCopies = true
	c.runUntil(2*time.Minute, "the repair begins", func() bool { return c.getPartition(0).HasLearner() })
	c.runFor(10 * time.Second)
	for _, holder := range holders {
		testutil.RequireValue(t, "the count of learners and obsolete replicas on "+holder.heartbeat.Name, holder.countReplicas(), 1)
	}
}
