package leader

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/nodes"
	"github.com/dilworth-freight/keelson/internal/manager/promotion"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (c *fakeCluster) rebootNode(n *fakeNode) {
	c.cutPower(n)
	c.startNodes(n)
}

// startInterruptedWait restarts a voter beside a dead node after 15 s of its restart wait. In that time it has served the
// partitions whose primary is the third node.
func startInterruptedWait(t *testing.T) (c *fakeCluster, restarted *fakeNode) {
	t.Helper()
	c = startCluster(t, 3, 3, 6, view.Options{BalanceDelay: time.Hour})
	restarted = c.nodes[1]
	c.killNodes(c.nodes[0])
	c.runFor(5 * time.Second)
	c.rebootNode(restarted)
	c.runFor(15 * time.Second)
	testutil.RequireValue(t, "the count of partitions without a primary", c.getStatus().PartitionsWithoutPrimary, 3)
	c.rebootNode(restarted)
	return c, restarted
}

func TestServiceOfOtherPartitionsProlongsNoWait(t *testing.T) {
	c, restarted := startInterruptedWait(t)
	c.requireWaitEnd(5 * time.Second)

	// Every partition has had a primary since, so each needs the whole wait.
	c.killNodes(c.nodes[2])
	c.startNodes(c.nodes[2])
	c.rebootNode(restarted)
	c.runFor(18 * time.Second)
	testutil.RequireValue(t, "the count of partitions without a primary", c.getStatus().PartitionsWithoutPrimary, 6)
	c.requireWaitEnd(2 * time.Second)
}

func TestNewLeaderContinuesWaitOfSealedPartition(t *testing.T) {
	c, _ := startInterruptedWait(t)
	c.runFor(time.Second)
	c.replaceLeader()
	c.requireWaitEnd(4 * time.Second)
}

// The primary is cut off from the manager, and the SEAL does not reach the restarted voter, which acknowledges a write.
func TestUnacknowledgedSealContinuesNoWait(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	primary, restarted := voters[0], voters[1]
	c.killNodes(restarted)
	primary.isMuted = true
	c.leader.SetAlive(c.now, primary.getID(), false)
	c.dropsCommand = func(n *fakeNode, _ *wire.ReplicaCommand) bool { return n == restarted }
	c.rebootNode(restarted)
	c.runFor(15 * time.Second)
	c.requireWrite(0)
	c.killNodes(primary)
	c.dropsCommand = nil
	c.rebootNode(restarted)
	c.requireWaitEnd(nodes.UnprovenRestartTimeout)
}

// A promoted replica serves although the manager never learns that it is ready.
func TestUnfinalizedPromotionContinuesNoWait(t *testing.T) {
	for name, replacesLeader := range map[string]bool{"same leader": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3, 1, view.Options{})
			voters := c.listVoters(0)
			holder, restarted := voters[0], voters[1]
			c.killNodes(holder)
			c.killNodes(restarted)
			c.rebootNode(restarted)
			c.runFor(15 * time.Second)
			hasDropped := c.dropResponses(wire.ResponseType_RESPONSE_TYPE_READY)
			c.startNodes(holder)
			c.runUntil(time.Second, "the promoted replica is ready", hasDropped)
			c.requireWrite(0)
			c.killNodes(holder, restarted)
			if replacesLeader {
				c.replaceLeader()
			}
			c.dropsResponse = nil
			c.rebootNode(restarted)
			c.requireWaitEnd(nodes.UnprovenRestartTimeout)
		})
	}
}

// The directory of the sealed voter is restored to the state before its response, and a new leader admits it.
func TestSealedWaitIsCommittedWithHighWaterMark(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	restarted := voters[1]
	c.killNodes(voters[0], restarted)
	c.rebootNode(restarted)
	records := c.state.Tables[c.getPartition(0).ID.GetTable()].Records
	c.runFor(promotion.SealedWaitDelay / 2)
	c.leader.registry.NextHighWaterMarks = c.now + time.Hour
	c.leader.HandleResponses(c.now, &wire.ReplicaResponses{
		NodeId: restarted.heartbeat.NodeId, StoreId: restarted.heartbeat.StoreId, DurablePosition: 4096,
	})
	c.runUntil(2*promotion.SealedWaitDelay, "the wait is committed", func() bool { return len(records[0].SealedWaits) > 0 })
	c.killNodes(restarted)
	c.replaceLeader()
	testutil.RequireValue(t, "the admission", c.awaitVerdict(restarted.heartbeat, time.Minute), wire.Admission_ADMISSION_STORE_QUARANTINED)
}
