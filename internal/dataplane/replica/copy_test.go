package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
	"github.com/dilworth-freight/keelson/internal/testing/memstore"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestCopyFromOldVoterFinishesWithoutPrimary(t *testing.T) {
	c := newTestCluster(t)
	c.requireOutcome(c.putValue(0, "a", "1"), outcomeSucceeded)
	addCaughtUpLearner(c)
	c.reconfigurePartition(0, 0, initialVoters, []int{0, 1, 3})
	c.requireOutcome(c.putValue(0, "a", "2"), outcomeSucceeded)
	c.advanceTime(time.Second)

	// Node 3 loses its applied data, and its WAL does not record the last commit. Only node 2, a voter of Old, is reachable.
	c.nodes[0].isCutOff = true
	c.nodes[1].isCutOff = true
	c.nodes[3].flushedStore = memstore.New()
	c.nodes[3].restartHost()
	rebuilt := c.nodes[3].host.listReplicas()[0]
	if !rebuilt.data.IsCopying() || rebuilt.commit >= rebuilt.log.GetLastIndex() {
		t.Fatalf("node 3 has IsCopying %v and commit index %d, expected true and an index below %d",
			rebuilt.data.IsCopying(), rebuilt.commit, rebuilt.log.GetLastIndex())
	}

	const timeout = 3 * transfer.ChunkTimeout
	c.advanceTime(timeout)
	if rebuilt.data.IsCopying() {
		t.Fatalf("node 3 is still copying after %v, with progress %v", timeout, c.nodes[3].store.LoadProgress(testPartition))
	}
	c.requireValue(3, "a", "2")
	c.requireSameData(2, 3)
}

func TestCopyKeepsNoChunkOfDiscardedHistory(t *testing.T) {
	for name, test := range map[string]struct{ isPartial, restarts, isShorter bool }{
		"all chunks": {}, "all chunks and a restart": {restarts: true}, "first chunk": {isPartial: true},
		"all chunks and a shorter history": {isShorter: true}, "first chunk and a shorter history": {isPartial: true, isShorter: true},
		"a restart and a shorter history": {restarts: true, isShorter: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			rolledBack, copying := c.nodes[1], c.nodes[2]
			for index := range 50 {
				c.putValue(0, fmt.Sprint("row-", index), strings.Repeat("x", 100))
			}
			c.advanceTime(time.Second)
			snapshotCount, snapshotStore := rolledBack.syncCount, rolledBack.flushedStore.Clone()

			// The copy gets chunks with a write that its log lacks.
			c.nodes[0].onSend = func(message *wire.PeerMessage) {
				if message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND &&
					message.ToReplica == copying.member.ReplicaId {
					message.Partition = 0
				}
			}
			copying.onSend = func(message *wire.PeerMessage) {
				if test.isPartial && copying.store.LoadProgress(testPartition).GetCopyIndex() != 0 &&
					message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REQUEST {
					message.Partition = 0
				}
			}
			c.requireOutcome(c.putValue(0, "a", "discarded"), outcomeSucceeded)
			if test.isShorter {
				for range 10 {
					c.requireOutcome(c.putValue(0, "a", "discarded"), outcomeSucceeded)
				}
			}
			c.advanceTime(time.Second)
			copying.runCheckpoint(true)
			copying.hasLostProgress = true
			copying.restartHost()
			copying.hasLostProgress = false
			c.advanceTime(time.Second)
			c.requireValue(2, "a", "discarded")
			if test.restarts {
				copying.flushedStore = copying.store.Clone()
				copying.restartHost()
			}

			c.nodes[0].isCutOff = true
			rolledBack.syncCount, rolledBack.flushedStore = snapshotCount, snapshotStore
			rolledBack.restartHost()
			c.promoteInDoubt(0)
			copying.onSend = nil
			c.requireOutcome(c.putValue(1, "later", "value"), outcomeSucceeded)
			c.advanceTime(5 * transfer.ChunkTimeout)
			if copying.getReplica().data.IsCopying() {
				t.Fatalf("node 2 is still copying, with progress %v", copying.store.LoadProgress(testPartition))
			}
			c.requireValue(2, "a", "")
			c.requireSameData(1, 2)
		})
	}
}
