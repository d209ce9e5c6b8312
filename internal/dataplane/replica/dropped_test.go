package replica

import (
	"runtime"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/memstore"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// dropPartitions creates and drops every partition of table 2 on the node, and returns the first command of the last one.
func (n *testNode) dropPartitions(partitionCount uint32) (seal *wire.ReplicaCommand) {
	for index := range partitionCount {
		seal = &wire.ReplicaCommand{
			Type: wire.CommandType_COMMAND_TYPE_SEAL, Partition: uint64(id.MakePartition(2, index)), ReplicaId: 1,
			Number: uint64(n.cluster.number),
			Configuration: &wire.Configuration{
				Table:     &wire.Table{Id: 2, Name: "dropped", PartitionCount: partitionCount, ReplicaCount: 3},
				NewVoters: []*wire.Member{{NodeId: 1, ReplicaId: 1}, {NodeId: 2, ReplicaId: 2}, {NodeId: 3, ReplicaId: 3}},
			},
		}
		n.host.HandleCommand(seal)
		n.host.HandleCommand(&wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_DROP, Partition: seal.Partition})
	}
	n.cluster.runUntilIdle()
	return seal
}

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestTombstoneOfDroppedPartitionIsSmall(t *testing.T) {
	const partitionCount, maxTombstoneBytes = 4096, 250
	node := newTestCluster(t).nodes[3]
	node.dropPartitions(partitionCount)
	node.records, node.replicaResponses = nil, nil
	withHostBytes := measureLiveHeap()
	node.host = NewHost(Config{Store: memstore.New()})
	tombstoneBytes := (withHostBytes - measureLiveHeap()) / partitionCount
	runtime.KeepAlive(node)
	t.Logf("a tombstone has %d bytes", tombstoneBytes)
	if tombstoneBytes <= 0 || tombstoneBytes > maxTombstoneBytes {
		t.Errorf("a tombstone has %d bytes, expected 1 to %d", tombstoneBytes, maxTombstoneBytes)
	}
}

func TestCompactedTombstonesSurviveWALReleaseAndRestart(t *testing.T) {
	const partitionCount = 4
	node := newTestCluster(t).nodes[3]
	seal := node.dropPartitions(partitionCount)
	for range 2 {
		node.runCheckpoint(true)
		if len(node.host.dropped) != partitionCount || node.releasedCount != len(node.records)-partitionCount {
			t.Fatalf("%d tombstones are compacted and %d records remain, expected %d of each",
				len(node.host.dropped), len(node.records)-node.releasedCount, partitionCount)
		}
		node.restartHost()
		node.host.HandleCommand(seal)
		responses := node.host.ListReplicas()
		for _, response := range responses {
			if !response.TableDropped || response.ReplicaId != 1 || len(responses) != partitionCount {
				t.Fatalf("the inventory is %v, expected %d tombstones of a dropped table", responses, partitionCount)
			}
		}
		if len(node.host.FindRange(id.MakePartition(2, 0)).End) == 0 {
			t.Fatal("the tombstone has no key range")
		}
	}
}
