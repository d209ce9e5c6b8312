package leader

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestNewLeaderKeepsOrderOfDrains(t *testing.T) {
	for index := range 2 {
		c := startCluster(t, 3, 3, 3, view.Options{})
		first, second := c.nodes[index], c.nodes[1-index]
		c.drainNode(first, true)
		c.drainNode(second, true)
		c.replaceLeader()
		c.runFor(5 * time.Second)
		testutil.RequireValue(t, "the completion of the second drain", c.drainNode(second, true).Complete, false)
		testutil.RequireValue(t, "the completion of the first drain", c.drainNode(first, true).Complete, true)
	}
}

func TestDrainCountsNoVoterThatBeganToStopLater(t *testing.T) {
	c := startCluster(t, 3, 3, 3, view.Options{})
	c.drainNode(c.nodes[0], true)
	c.nodes[1].heartbeat.Stopping = true
	c.runUntil(10*time.Second, "the handover is complete", func() bool { return c.nodes[1].response.HandoverComplete })
	testutil.RequireValue(t, "the completion of the drain", c.drainNode(c.nodes[0], true).Complete, false)
}

func TestPollRestartsNoEndedDrain(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.drainNode(c.nodes[0], false)
	poll := &keelsonv1.DrainNodeRequest{Node: "node-0", PollOnly: true}
	c.invokeMethod("DrainNode", poll, &keelsonv1.DrainNodeResponse{})
	c.invokeMethod("UndrainNode", &keelsonv1.UndrainNodeRequest{Node: "node-0"}, &keelsonv1.UndrainNodeResponse{})
	testutil.RequireValue(t, "the code of the poll", c.invokeMethod("DrainNode", poll, nil).Code, wire.Code_CODE_FAILED_PRECONDITION)
	testutil.RequireValue(t, "draining of the node", c.leader.nodeHandler.ListNodes().Nodes[0].Draining, false)
}
