package replica

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestRepairRestartsAfterReconfiguration(t *testing.T) {
	c := newTestCluster(t)
	c.requireOutcome(c.putValue(0, "a", "1"), outcomeSucceeded)
	c.advanceTime(time.Second)
	c.nodes[1].isCutOff = true
	c.nodes[2].isCutOff = true
	damaged := c.nodes[0].host.listReplicas()[0]
	damaged.data.Damage.AddRanges(damaged.data.GetRange())
	c.advanceTime(time.Minute)

	// Node 1 returns just after a request to node 2, whose timeout has reached transfer.MaxRepairTimeout.
	isRequestSent := false
	c.nodes[0].onSend = func(message *wire.PeerMessage) {
		if message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REQUEST &&
			message.ToReplica == c.nodes[2].member.ReplicaId {
			isRequestSent = true
		}
	}
	for deadline := c.now + time.Minute; !isRequestSent; c.advanceTime(transfer.ChunkRetryDelay) {
		if c.now > deadline {
			t.Fatal("node 0 sent no chunk request to node 2 within 1m")
		}
	}
	c.nodes[1].isCutOff = false
	c.reconfigurePartition(0, 0, []int{0, 1, 2}, []int{0, 1, 2})
	c.finalizeConfiguration(0)

	const timeout = transfer.MaxRepairTimeout / 4
	c.advanceTime(timeout)
	if len(damaged.data.Damage.GetRanges()) > 0 {
		t.Fatalf("node 0 has damaged ranges %v at %v after the reconfiguration, expected none", damaged.data.Damage.GetRanges(), timeout)
	}
	c.requireSameData(0, 1)
}
