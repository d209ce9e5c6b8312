package leader

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (c *fakeCluster) markSlow(n *fakeNode) {
	c.leader.nodes.GetNode(n.getID()).PrimaryWeight = makeZeroWeight()
	c.runFor(time.Second)
}

// reportStall lets the primary of partition 0 report a stall for duration.
func (c *fakeCluster) reportStall(duration time.Duration) {
	p, primary := c.getPartition(0), c.listVoters(0)[0]
	response := &wire.ReplicaResponse{
		Type: wire.ResponseType_RESPONSE_TYPE_STALLED, Partition: uint64(p.ID), ReplicaId: uint64(p.GetPrimaryMember().Replica),
		Number: uint64(p.Number),
	}
	for end := c.now + duration; c.now < end; c.runFor(500 * time.Millisecond) {
		c.sendResponse(primary, response)
	}
}

func TestPrimaryThatWaitsForSlowVoterIsReplacedOnlyAfterLongStall(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.markSlow(voters[1])
	c.killNodes(voters[2])
	number := c.getPartition(0).Number
	for range 3 {
		c.reportStall(3 * time.Second)
		c.runFor(2 * time.Second)
	}
	testutil.RequireValue(t, "the number after short stalls", c.getPartition(0).Number, number)
	c.reportStall(6 * time.Second)
	testutil.RequireValue(t, "whether a long stall has changed the number", c.getPartition(0).Number != number, true)
}

func TestPromotionThatNeedsSlowVoterIsNotRepeated(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.markSlow(voters[1])
	voters[1].isCutOff = true
	c.killNodes(voters[0])
	c.runFor(1500 * time.Millisecond)
	voters[1].isCutOff = false
	c.runUntilAvailable()
	testutil.RequireValue(t, "the primary", c.getPartition(0).Primary, voters[2].getID())
}

func TestNoMoveFromSlowNodeThatQuorumNeeds(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.killNodes(voters[2])
	c.markSlow(voters[0])
	c.runFor(5 * time.Second)
	testutil.RequireValue(t, "the primary while a voter is down", c.getPartition(0).Primary, voters[0].getID())
	c.startNodes(voters[2])
	c.runUntil(10*time.Second, "the primary has moved", func() bool { return c.getPartition(0).Primary != voters[0].getID() })
}
