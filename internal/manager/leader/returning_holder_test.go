package leader

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/manager/nodes"
	"github.com/dilworth-freight/keelson/internal/manager/promotion"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// sendStartingHeartbeat registers the next process of the killed node n, which does not become active yet.
func (c *fakeCluster) sendStartingHeartbeat(n *fakeNode) {
	c.leader.HandleHeartbeat(c.now, proto.CloneOf(n.heartbeat), func(*wire.HeartbeatResponse) {})
	c.leader.SetAlive(c.now, n.getID(), true)
}

// requirePromotionAwaitsHolders requires that no PROMOTE is sent for delay, and a verified one once holders have started.
func (c *fakeCluster) requirePromotionAwaitsHolders(delay time.Duration, holders ...*fakeNode) {
	c.t.Helper()
	c.replicaCommands = nil
	c.runFor(delay)
	if c.findLastCommand(wire.CommandType_COMMAND_TYPE_PROMOTE) != nil {
		c.t.Fatalf("PROMOTE was sent within %v of the return of a holder that had not answered", delay)
	}
	c.dropsCommand = nil
	c.startNodes(holders...)
	c.runUntilAvailable()
	testutil.RequireValue(c.t, "unverified of the PROMOTE", c.findLastCommand(wire.CommandType_COMMAND_TYPE_PROMOTE).Unverified, false)
}

func TestFailoverWaitsForHolderThatIsStartingAtDeadline(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.rebootWithLeader(voters[0], voters[1])
	c.runFor(nodes.UnprovenRestartTimeout - 500*time.Millisecond)
	c.sendStartingHeartbeat(voters[0])
	c.requirePromotionAwaitsHolders(2*time.Second, voters[0])
}

func TestFailoverWaitsForSecondHolderThatReturnsBeforeDeadline(t *testing.T) {
	c := startCluster(t, 5, 5, 1, view.Options{BootstrapReplicaCount: 5})
	voters := c.listVoters(0)
	c.killNodes(voters[1])
	c.rebootWithLeader(voters[0], voters[2:]...)
	c.dropsCommand = func(n *fakeNode, _ *wire.ReplicaCommand) bool { return n == voters[0] || n == voters[1] }
	c.runFor(10 * time.Second)
	c.startNodes(voters[1])
	c.runFor(nodes.UnprovenRestartTimeout - 10500*time.Millisecond)
	c.startNodes(voters[0])
	c.runFor(1300 * time.Millisecond)
	testutil.RequireValue(t, "the count of partitions without a primary before the second holder answers",
		c.getStatus().PartitionsWithoutPrimary, 1)
	c.requireWaitEnd(1700 * time.Millisecond)
}

// runUntilSealedWaitsEnd stops before the commit that a PROMOTE waits for.
func (c *fakeCluster) runUntilSealedWaitsEnd() {
	c.t.Helper()
	c.runUntil(time.Minute, "the waits are recorded", func() bool { return len(c.getPartition(0).SealedWaits) > 0 })
	c.runUntil(time.Minute, "the waits are cleared", func() bool { return len(c.getPartition(0).SealedWaits) == 0 })
}

func TestFailoverWaitsForHolderThatReturnsDuringCommitBeforePromotion(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.rebootWithLeader(voters[0], voters[1])
	c.runUntilSealedWaitsEnd()
	c.sendStartingHeartbeat(voters[0])
	c.requirePromotionAwaitsHolders(2*time.Second, voters[0])
}

// The node's own restart wait lasts 15 s longer than the partition's.
func TestHolderThatNeverBecomesActiveDelaysPromotionByOneTimeout(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.killNodes(voters[0])
	c.rebootNode(voters[1])
	c.runFor(15 * time.Second)
	c.rebootNode(voters[1])
	c.runUntilSealedWaitsEnd()
	c.sendStartingHeartbeat(voters[0])
	c.runUntil(promotion.HolderTimeout+time.Second, "the partition has a primary", func() bool {
		c.sendStartingHeartbeat(voters[0])
		return c.getStatus().PartitionsWithoutPrimary == 0
	})
}

// The holder acknowledges a write 2.5 s after the last heartbeat that reaches the manager.
func TestWaitForHolderStartsAtItsVerdict(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	holder := voters[0]
	holder.isMuted = true
	c.runFor(2500 * time.Millisecond)
	c.requireWrite(0)
	c.cutPower(holder, voters[1])
	holder.isMuted = false
	c.startNodes(voters[1])
	c.requirePromotionAwaitsHolders(promotion.HolderTimeout-300*time.Millisecond, holder)
}

// The restart wait has long ended when the holder, which is down for the manager, stops serving.
func TestHolderThatIsLongDownGetsTimeToAnswer(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.dropCommands(wire.CommandType_COMMAND_TYPE_SEAL)
	c.rebootWithLeader(voters[0], voters[1])
	c.runFor(time.Minute)
	c.dropsCommand = nil
	c.replaceLeader()
	c.requirePromotionAwaitsHolders(promotion.HolderTimeout-300*time.Millisecond, voters[0])
}
