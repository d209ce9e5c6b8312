package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// startRebuildOfNode2 leaves node 2 behind the primary's log. The first source of its copy is node 1.
func startRebuildOfNode2(t *testing.T) *testCluster {
	t.Helper()
	c := newTestCluster(t)
	c.nodes[2].isCutOff = true
	for index := range 40 {
		c.requireOutcome(c.putValue(0, fmt.Sprint("key", index), "value"), outcomeSucceeded)
	}
	c.advanceTime(time.Second)
	c.nodes[0].runCheckpoint(true)
	c.nodes[2].isCutOff = false
	return c
}

func TestDamagedExtentIsNotInstalled(t *testing.T) {
	c := startRebuildOfNode2(t)
	flipCount := 0
	c.nodes[1].onSend = func(message *wire.PeerMessage) {
		if extent := message.Chunk.GetExtent(); len(extent) > 0 {
			extent[20] ^= 1
			flipCount++
		}
	}
	c.advanceTime(transfer.ChunkTimeout)
	statistics := c.nodes[2].host.GetStatistics()
	if flipCount != 1 || statistics.UnreadableMessages != 1 || statistics.Copying != 0 {
		t.Fatalf("after %d damaged extents the statistics are %+v, expected 1 that is refused, and a complete copy", flipCount, statistics)
	}
	c.requireSameData(0, 2)
}

// Each fault leaves a well-formed chunk, whose blocks have valid checksums.
func TestChunkThatDiffersFromItsSnapshotIsNotInstalled(t *testing.T) {
	for name, damageChunk := range map[string]func(chunk *wire.Chunk, puts partition.Batch){
		"rows": func(chunk *wire.Chunk, puts partition.Batch) { chunk.Extent, chunk.Data = nil, puts },
		"extent": func(chunk *wire.Chunk, puts partition.Batch) {
			var encoder run.PortableEncoder
			encoder.Reset(1, len(puts))
			for put := range puts.IterateMutations() {
				encoder.AddPut(put.Key, put.Value)
			}
			chunk.Extent = encoder.Finish()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startRebuildOfNode2(t)
			c.nodes[1].onSend = func(message *wire.PeerMessage) {
				if extent := message.Chunk.GetExtent(); len(extent) > 0 {
					puts := run.DecodePortable(extent)
					puts[len(puts)-1] ^= 1
					damageChunk(message.Chunk, puts)
				}
			}
			c.advanceTime(transfer.ChunkTimeout)
			c.requireSameData(0, 2)
			testutil.RequireValue(t, "the number of refused chunks", c.nodes[2].host.GetStatistics().UnreadableMessages, 1)
		})
	}
}

// countRequestsOfNode2 returns the counts of later chunk requests, by the replica ID of their source.
func countRequestsOfNode2(c *testCluster) map[uint64]int {
	requestCounts := map[uint64]int{}
	c.nodes[2].onSend = func(message *wire.PeerMessage) {
		if message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REQUEST {
			requestCounts[message.ToReplica]++
		}
	}
	return requestCounts
}

func TestSourceThatAsksForDelayIsRelieved(t *testing.T) {
	c := startRebuildOfNode2(t)
	c.nodes[1].onSend = func(message *wire.PeerMessage) {
		if message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK {
			message.Chunk.DelayMicros = uint64(transfer.MaxSourceDelay.Microseconds())
		}
	}
	requestCounts := countRequestsOfNode2(c)
	c.advanceTime(transfer.ChunkTimeout)
	testutil.RequireValue(t, "the count of requests to node 1", requestCounts[c.nodes[1].member.ReplicaId], 1)
	c.requireSameData(0, 2)
}

func TestDisconnectedSourceCostsNoTimeout(t *testing.T) {
	c := startRebuildOfNode2(t)
	c.nodes[1].isCutOff = true
	c.nodes[2].host.HandleDisconnect(id.Node(c.nodes[1].member.NodeId))
	requestCounts := countRequestsOfNode2(c)
	c.advanceTime(transfer.ChunkTimeout)
	testutil.RequireValue(t, "the count of requests to node 1", requestCounts[c.nodes[1].member.ReplicaId], 0)
	c.requireSameData(0, 2)
}

func TestSilentSourceCostsOneTimeout(t *testing.T) {
	c := startRebuildOfNode2(t)
	c.nodes[1].isCutOff = true
	requestCounts := countRequestsOfNode2(c)
	c.advanceTime(2 * transfer.ChunkTimeout)
	if requestCounts[c.nodes[1].member.ReplicaId] != 1 || requestCounts[c.nodes[0].member.ReplicaId] < 2 {
		t.Fatalf("the request counts by replica are %v, expected 1 for node 1 and several for node 0", requestCounts)
	}
	c.requireSameData(0, 2)
}

func TestChunkThatFindsSendQueueFullCostsNoTimeout(t *testing.T) {
	c := startRebuildOfNode2(t)
	source, refusedCount := c.nodes[1], 0
	source.configureHost = func(config *Config) {
		config.SendLarge = func(to id.Node, _, message *wire.PeerMessage, done func()) bool {
			defer done()
			refusedCount++
			return refusedCount > 1 && source.Send(to, wire.TrafficClass_TRAFFIC_CLASS_BULK, message)
		}
	}
	source.restartHost()
	c.advanceTime(transfer.ChunkTimeout * 2 / 3)
	if copyingCount := c.nodes[2].host.GetStatistics().Copying; refusedCount < 2 || copyingCount != 0 {
		t.Fatalf("%d copies are incomplete after %d large chunks, expected none after several", copyingCount, refusedCount)
	}
	c.requireSameData(0, 2)
}
