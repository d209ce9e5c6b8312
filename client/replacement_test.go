package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/fakecluster"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestClientFollowsClusterThatWasRestored(t *testing.T) {
	t.Parallel()
	var hint atomic.Pointer[wire.PrimaryHint]
	cluster, c := startCluster(t, func(node int, _ *wire.Request) *wire.Response {
		if uint64(node+1) != hint.Load().NodeId {
			return &wire.Response{Code: wire.Code_CODE_NOT_PRIMARY, Primary: hint.Load()}
		}
		return makeWriteResponse()
	}, client.WithDefaultTimeout(time.Minute))
	for _, primary := range []*wire.PrimaryHint{{Number: 9, NodeId: 2}, {Number: 2, NodeId: 3}} {
		hint.Store(primary)
		cluster.Hint.Store(primary)
		_, err := c.Put(t.Context(), findKey(), "", nil)
		testutil.RequireNoError(t, err)
	}
}

// The only replica that the client's endpoint knows is gone, so no hint leads to the new one.
func TestClientLeavesEndpointWithOutdatedRouting(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.Start(t, func(int, *wire.Request) *wire.Response { return makeWriteResponse() })
	moveReplica := func(nodeID uint64) {
		cluster.PublishRouting(t, &wire.RoutingUpdate{Partitions: []*wire.PartitionRoute{
			{Partition: uint64(id.MakePartition(fakecluster.TableID, 0)), Number: nodeID, Primary: nodeID, Voters: []uint64{nodeID}},
		}})
	}
	moveReplica(2)
	cluster.FreezeRouting(t, 0)
	moveReplica(3)
	cluster.Nodes[1].Stop()
	c, err := client.New(cluster.ListEndpoints()[:1], client.WithDefaultTimeout(time.Minute))
	testutil.RequireNoError(t, err)
	defer c.Close()
	_, err = c.Put(t.Context(), findKey(), "", nil)
	testutil.RequireNoError(t, err)
}

// Three responsive nodes have outdated routing, and no route leads to the fourth.
func TestClientLeavesSeveralNodesWithOutdatedRouting(t *testing.T) {
	t.Parallel()
	outdated := fakecluster.Start(t, func(int, *wire.Request) *wire.Response { return &wire.Response{Code: wire.Code_CODE_NOT_PRIMARY} })
	current := fakecluster.Start(t, func(int, *wire.Request) *wire.Response { return makeWriteResponse() })
	outdated.PublishRouting(t, &wire.RoutingUpdate{Nodes: []*wire.NodeRoute{{Id: 4, Name: "node-3", Address: current.Nodes[0].Address, Alive: true}}})
	c, err := client.New(outdated.ListEndpoints(), client.WithDefaultTimeout(time.Minute))
	testutil.RequireNoError(t, err)
	defer c.Close()
	_, err = c.Put(t.Context(), findKey(), "", nil)
	testutil.RequireNoError(t, err)
}
