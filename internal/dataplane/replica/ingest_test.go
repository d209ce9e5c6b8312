package replica

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (c *testCluster) proposeExtent(name, value string) *outcome {
	var encoder run.PortableEncoder
	encoder.Reset(1, 0)
	encoder.AddPut(makeKey(name), []byte(value))
	result, done := trackOutcome()
	chunk := &wire.Chunk{StartKey: makeKey(name), EndKey: makeKey(name + "z"), Extent: encoder.Finish()}
	c.nodes[0].getPrimary().ProposeExtent(mustMarshal(chunk), done)
	return result
}

func TestExtentsReachCopyingAndRestartedReplicas(t *testing.T) {
	c := newTestCluster(t)
	c.putValue(0, "a-replaced", "1")
	c.advanceTime(time.Second)
	c.nodes[2].isCutOff = true
	first := c.proposeExtent("a", "2")
	c.runUntilIdle()
	c.nodes[0].runCheckpoint(true)
	c.nodes[2].isCutOff = false
	// Every source refuses a request for an index that it has not applied.
	c.nodes[2].onSend = func(message *wire.PeerMessage) {
		if message.Chunk != nil {
			message.Index = 1 << 40
		}
	}
	c.advanceTime(3 * time.Second)
	second := c.proposeExtent("b", "3")
	c.advanceTime(3 * time.Second)
	c.requireValue(2, "b", "3")
	testutil.RequireValue(t, "the copy is complete", c.nodes[2].host.ListReplicas()[0].Consistent, false)
	c.nodes[2].onSend = nil
	c.advanceTime(30 * time.Second)
	c.nodes[1].restartHost()
	expected := *c.putValue(0, "c", "4")
	c.advanceTime(time.Second)
	c.requireOutcome(first, expected)
	c.requireOutcome(second, expected)
	for index := range 3 {
		for name, value := range map[string]string{"a-replaced": "", "a": "2", "b": "3", "c": "4"} {
			c.requireValue(index, name, value)
		}
	}
}

func TestLostExtentIsSavedAsSuffix(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[0].isCutOff = true
	c.proposeExtent("a", "discarded")
	c.runUntilIdle()
	c.promoteInDoubt(0)
	c.reconnectNode()
	testutil.RequireValue(t, "the number of suffixes", len(c.nodes[0].suffixes), 1)
	c.requireRejoin()
}
