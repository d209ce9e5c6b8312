package nodeserver

import (
	"context"
	"crypto/rand"
	"net"
	"sync"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
	"github.com/dilworth-freight/keelson/internal/node/workerhub"
	"github.com/dilworth-freight/keelson/internal/rpc/dashboard"
	"github.com/dilworth-freight/keelson/internal/rpc/gateway"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// bytesPerIdleActivation is the part of the memory budget that one idle workflow in memory stands for.
const bytesPerIdleActivation = 16 << 10

// createFrontEnds creates the worker hub, and the client with which the hub and the gateway reach other primaries. That
// client connects on its first use, so an idle node does not hold it.
func (n *node) createFrontEnds() {
	n.getClient = sync.OnceValues(func() (*client.Client, error) {
		return client.New([]string{n.config.Address}, client.WithTLSConfig(n.config.Security.MakeClientTLS))
	})
	n.hub = workerhub.New(workerhub.Config{
		Node: n.id, RunOnShards: n.runOnWorkflowServices, PostToShards: n.postToWorkflowServices, Logger: n.logger, Registerer: n.registry,
		FindTable: n.findTable, CopyLeaves: n.copyLeaves, FindPartition: n.findPartition, GetTime: n.coreClock.GetTime,
		ListNodes: func() []*wire.NodeRoute { return n.control.ListNodes() },
		SendDiscoveryRequest: func(to id.Node, request *wire.WorkerDiscoveryRequest) {
			n.mesh.GetNodeLink(to, wire.TrafficClass_TRAFFIC_CLASS_DEFAULT).Send(wire.FrameType_FRAME_TYPE_WORKER, request)
		},
		Invoke: func(ctx context.Context, table, workflowID, method string, body []byte) ([]byte, error) {
			forwarder, err := n.getClient()
			if err != nil {
				return nil, err
			}
			return forwarder.InvokeWorkflow(ctx, table, workflowID, method, body)
		},
	})
}

func (n *node) findTable(name string) (found *wire.Table) {
	n.control.ReadRouting(func(table *routing.Table) { found = table.FindTable(name) })
	return found
}

func (n *node) copyLeaves(tableID id.Table) (leaves layout.Leaves) {
	n.control.ReadRouting(func(table *routing.Table) { leaves = table.GetLeaves(tableID).Clone() })
	return leaves
}

func (n *node) findPartition(tableID id.Table, partitionKey string) (partition id.Partition) {
	n.control.ReadRouting(func(table *routing.Table) {
		if table.GetTable(tableID) != nil {
			partition = id.MakePartition(tableID, table.GetLeaves(tableID).FindKey(partitionKey))
		}
	})
	return partition
}

// isSplitInRouting also knows of the splits on other nodes, whose children may have moved here.
func (n *node) isSplitInRouting(partition id.Partition) (isSplit bool) {
	n.control.ReadRouting(func(table *routing.Table) {
		isSplit = table.GetLeaves(partition.GetTable()).IsSplit(partition.GetIndex())
	})
	return isSplit
}

func (n *node) findTableID(name string) id.Table { return id.Table(n.findTable(name).GetId()) }

func (n *node) countGatewayCall(table string) {
	if share := n.loop.shares.findShare(n.findTableID(table)); share != &n.loop.shares.other {
		share.gatewayCallCount.Add(1)
	}
}

func (n *node) configureWorkflows(runner *shardRunner, shardCount int) workflowcore.Config {
	return workflowcore.Config{
		ShardIndex:         uint8(runner.index),
		Output:             n.hub.NewOutput(func(target workerhub.Flusher) { runner.output.addFlusher(target) }),
		MeasureWorkerQueue: n.hub.MeasureWorkerQueue,
		GetWorkerTime:      n.hub.GetWorkerTime,
		Scheduler:          runner,
		Entropy:            rand.Reader,
		MaxCallBytes:       int(n.config.MemoryBytes/4) / shardCount,
		MaxIdleActivations: int(n.config.MemoryBytes/bytesPerIdleActivation) / shardCount,

		DiscoverHandler:      n.hub.DiscoverHandler,
		ReportStuckPartition: n.hub.ReportStuckPartition,
		ReportSubscription:   n.hub.ReportSubscription,
	}
}

func (n *node) runOnWorkflowServices(mask uint64, action func(*workflowcore.Service)) {
	n.enterShards(shardSet(mask), func(runner *shardRunner) { action(runner.shard.Workflows) })
}

func (n *node) postToWorkflowServices(mask uint64, action func(*workflowcore.Service)) {
	n.postToShards(shardSet(mask), func(runner *shardRunner) { action(runner.shard.Workflows) })
}

func (n *node) serveGateway(ctx context.Context, listener net.Listener) error {
	return gateway.Serve(ctx, listener, gateway.Config{
		Security: n.config.Security, Logger: n.logger, Gatherer: n.registry, Registerer: n.registry,
		AllowedHosts: append([]string{n.config.HTTPAddress}, n.config.AllowedHosts...),
		CheckReady:   n.core.CheckReady, GetClient: n.getClient, Dashboard: dashboard.NewHandler(), Worker: n.hub,
		BodyMemoryBytes: n.config.getClientBytes(),
		GetClusterID:    n.core.GetClusterID,
		OnCall:          n.countGatewayCall,
	})
}
