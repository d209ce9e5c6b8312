// Package fakecluster runs scripted nodes on loopback for the tests of the client and the gateway. The nodes speak the
// native protocol and serve routing and locate requests; a test's handler answers everything else.
package fakecluster

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The cluster has NodeCount nodes, and the table "default" with PartitionCount partitions, each on all nodes.
const (
	NodeCount      = 3
	PartitionCount = 6
	TableID        = 7
)

// Handler answers a request on the node with the given index. nil leaves it unanswered.
type Handler func(node int, request *wire.Request) *wire.Response

// Node is one scripted node. Its ID is its index plus 1.
type Node struct {
	Address string
	// Silent makes the node ignore all requests, like a paused process.
	Silent atomic.Bool
	// Stop closes the node's listener and connections.
	Stop func()

	// frozenTable replaces the cluster's routing unless it is nil. Cluster.mutex guards it.
	frozenTable *routing.Table
}

// Cluster is a set of scripted nodes. Partition i starts with node i%NodeCount as its primary, under number 1.
type Cluster struct {
	Nodes [NodeCount]Node
	// Hint is the answer to locate requests.
	Hint                      atomic.Pointer[wire.PrimaryHint]
	LocateCount, RoutingCount atomic.Int64
	// DownloadCount is the part of RoutingCount that asks for the whole table.
	DownloadCount atomic.Int64
	// RoutingDelay is the time.Duration before the answer to a routing request.
	RoutingDelay atomic.Int64

	handle Handler
	mutex  sync.Mutex
	table  *routing.Table
}

// Start runs a cluster until the test ends.
func Start(t testing.TB, handle Handler) *Cluster {
	t.Helper()
	c := &Cluster{handle: handle, table: routing.New()}
	update := MakeTableUpdate(TableID)
	for index := range c.Nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		c.startNode(t, index, listener)
		update.Nodes = append(update.Nodes,
			&wire.NodeRoute{Id: uint64(index + 1), Name: fmt.Sprint("node-", index), Address: c.Nodes[index].Address, Alive: true})
	}
	c.PublishRouting(t, update)
	return c
}

// MakeTableUpdate returns an update that creates the table "default" with the given ID.
func MakeTableUpdate(table id.Table) *wire.RoutingUpdate {
	update := &wire.RoutingUpdate{Tables: []*wire.Table{{Id: uint64(table), Name: routing.DefaultTableName, PartitionCount: PartitionCount}}}
	for index := range uint32(PartitionCount) {
		update.Partitions = append(update.Partitions, &wire.PartitionRoute{
			Partition: uint64(id.MakePartition(table, index)), Number: 1, Primary: uint64(index%NodeCount + 1), Voters: []uint64{1, 2, 3},
		})
	}
	return update
}

// PublishRouting applies update as the next version.
func (c *Cluster) PublishRouting(t testing.TB, update *wire.RoutingUpdate) {
	t.Helper()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update.Generation = 1
	update.BaseVersion = c.table.GetVersion()
	update.Version = c.table.GetVersion() + 1
	if err := c.table.Apply(update); err != nil {
		t.Error(err)
	}
}

// FreezeRouting makes a node keep the present routing, like one that is cut off from the manager.
func (c *Cluster) FreezeRouting(t testing.TB, node int) {
	t.Helper()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.Nodes[node].frozenTable = routing.New()
	if err := c.Nodes[node].frozenTable.Apply(c.table.MakeUpdate(0, 0)); err != nil {
		t.Error(err)
	}
}

// ListEndpoints returns the addresses of all nodes.
func (c *Cluster) ListEndpoints() (endpoints []string) {
	for index := range c.Nodes {
		endpoints = append(endpoints, c.Nodes[index].Address)
	}
	return endpoints
}

func (c *Cluster) startNode(t testing.TB, index int, listener net.Listener) {
	ctx, cancel := context.WithCancel(context.Background())
	config := transport.Config{Hello: func() *wire.Hello {
		return &wire.Hello{Role: wire.Role_ROLE_NODE, ClusterId: 1, NodeId: uint64(index + 1)}
	}}
	var server sync.WaitGroup
	server.Go(func() {
		if err := transport.Serve(ctx, listener, config, func(conn *transport.Conn) { c.serveConnection(index, conn) }); err != nil {
			t.Error(err)
		}
	})
	c.Nodes[index].Address = listener.Addr().String()
	c.Nodes[index].Stop = func() {
		cancel()
		server.Wait()
	}
	t.Cleanup(c.Nodes[index].Stop)
}

func (c *Cluster) serveConnection(node int, conn *transport.Conn) {
	_ = conn.ReadFrames(func(frames []transport.Frame) { // Every reason for closing is acceptable to a script.
		for _, frame := range frames {
			request := &wire.Request{}
			if request.UnmarshalVT(frame.Payload) != nil || c.Nodes[node].Silent.Load() {
				continue
			}
			if response := c.answerRequest(node, request); response != nil {
				response.Id = request.Id
				conn.Respond(response)
			}
		}
		conn.Flush()
	})
}

func (c *Cluster) answerRequest(node int, request *wire.Request) *wire.Response {
	switch {
	case request.Locate:
		c.LocateCount.Add(1)
		return &wire.Response{Primary: c.Hint.Load()}
	case request.ResolveTable != "":
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.table.FindTable(request.ResolveTable) == nil {
			return &wire.Response{Code: wire.Code_CODE_NOT_FOUND}
		}
		return &wire.Response{}
	case request.Routing != nil:
		c.RoutingCount.Add(1)
		if request.Routing.Version == 0 {
			c.DownloadCount.Add(1)
		}
		time.Sleep(time.Duration(c.RoutingDelay.Load()))
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return &wire.Response{Routing: cmp.Or(c.Nodes[node].frozenTable, c.table).MakeUpdate(request.Routing.Generation, request.Routing.Version)}
	}
	return c.handle(node, request)
}
