package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/testing/fakecluster"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func findDescendant(key string, depth int) id.Partition {
	return id.MakePartition(fakecluster.TableID, layout.New(fakecluster.PartitionCount).FindAtDepth(layout.HashKey(key), depth))
}

func makeSplitUpdate() *wire.RoutingUpdate {
	update := &wire.RoutingUpdate{}
	for _, child := range layout.New(fakecluster.PartitionCount).GetChildren(0) {
		update.Partitions = append(update.Partitions, &wire.PartitionRoute{
			Partition: uint64(id.MakePartition(fakecluster.TableID, child)), Number: 3, Primary: 2, Voters: []uint64{1, 2, 3},
		})
	}
	return update
}

func TestUncertainWriteFollowsTwoSplitsWithoutRouting(t *testing.T) {
	key := findKey()
	var sequence atomic.Uint64
	var ancestorRequestCount atomic.Int32
	_, c := startCluster(t, func(node int, request *wire.Request) *wire.Response {
		switch {
		case sequence.CompareAndSwap(0, request.Session.Sequence):
			return &wire.Response{Code: wire.Code_CODE_INTERRUPTED}
		case id.Partition(request.Partition) != findDescendant(key, 2):
			ancestorRequestCount.Add(1)
			return &wire.Response{Code: wire.Code_CODE_NOT_PRIMARY, IsSplit: true}
		case node != 2:
			return &wire.Response{Code: wire.Code_CODE_NOT_PRIMARY, Primary: &wire.PrimaryHint{Number: 5, NodeId: 3}}
		case request.Retry != (request.Session.Sequence == sequence.Load()):
			t.Errorf("sequence %d has retry = %t at the grandchild", request.Session.Sequence, request.Retry)
		}
		return makeWriteResponse()
	})
	for range 3 {
		if _, err := c.Put(t.Context(), key, "", nil); err != nil {
			t.Fatal(err)
		}
	}
	testutil.RequireValue(t, "the requests to split partitions", ancestorRequestCount.Load(), 2)
}

func TestWaitingWriteFollowsSplitInRouting(t *testing.T) {
	key := findKey()
	var started atomic.Pointer[fakecluster.Cluster]
	cluster, c := startCluster(t, func(node int, request *wire.Request) *wire.Response {
		if id.Partition(request.Partition) == findDescendant(key, 1) && node == 1 {
			return makeWriteResponse()
		}
		if splitting := started.Swap(nil); splitting != nil {
			splitting.PublishRouting(t, makeSplitUpdate())
		}
		return nil
	})
	started.Store(cluster)
	if _, err := c.Put(t.Context(), key, "", nil); err != nil {
		t.Fatal(err)
	}
	leaves, err := c.GetLayout(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	testutil.RequireValue(t, "the route count", len(leaves.Routes), fakecluster.PartitionCount+1)
	testutil.RequireValue(t, "the key's partition", leaves.FindRoute(key).Index, findDescendant(key, 1).GetIndex())

}
