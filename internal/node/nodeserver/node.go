// Package nodeserver runs a storage node: it gives package nodecore its goroutines, its disk and its network, and
// serves clients, workers and the gateway.
//
// A node has a few shards, each under a mutex that only entry.go takes. The event loop of loop.go reads the connections
// and runs the shards. Other goroutines post their events to it, or enter a shard themselves.
package nodeserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/backupserver"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/monotonic"
	"github.com/dilworth-freight/keelson/internal/base/offheap"
	"github.com/dilworth-freight/keelson/internal/base/version"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	"github.com/dilworth-freight/keelson/internal/node/backlog"
	"github.com/dilworth-freight/keelson/internal/node/controlclient"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
	"github.com/dilworth-freight/keelson/internal/node/tuning"
	"github.com/dilworth-freight/keelson/internal/node/workerhub"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	"github.com/dilworth-freight/keelson/internal/rpc/transport/transportmetrics"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/storage/runengine"
	"github.com/dilworth-freight/keelson/internal/storage/store"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// handoverTimeout bounds the wait for the manager to move the primaries at shutdown.
	handoverTimeout = 30 * time.Second
	// closeTimeout bounds the wait for the connections to close after that.
	closeTimeout = time.Second

	minShardCount, maxShardCount = 4, 16
	// minBytesPerShard limits the shards of a small node, because each must have memory for the largest page.
	minBytesPerShard = 64 << 20
)

// node is a running node.
type node struct {
	config   Config
	id       id.Node
	core     *nodecore.Node
	logger   *slog.Logger
	registry *prometheus.Registry
	metrics  *metrics
	// startTime is the origin of getMonotonicTime. The core, whose time drives ages and timers, uses coreClock.
	startTime time.Time
	coreClock monotonic.Clock

	directory *datadir.Directory
	arena     *offheap.Arena
	log       *wal.Log
	logReads  wait.StallDetector
	database  *store.DB
	engine    *runengine.Engine

	shards    []*shardRunner
	loop      *eventLoop
	coreCount int
	// The I/O pool.
	foregroundLoads, backgroundLoads loadPool
	largeLoads                       loadPool
	sendingLinks, receivingLinks     activeLinks
	// unsentChunkBytes is the size of the extents that sendLarge has queued.
	unsentChunkBytes atomic.Int64
	// diskReader is nil if the system has no asynchronous I/O.
	diskReader *diskReader

	mesh      *transport.Mesh
	backlog   *backlog.Monitor
	control   *controlclient.Control
	hub       *workerhub.Hub
	backups   *backupserver.Service
	getClient func() (*client.Client, error)

	auditor             *security.CallAuditor
	auditedRequestBytes atomic.Int64

	queues     [nodecore.QueueCount]taskQueue
	syncSignal *tuning.Parker
	// failure receives the first error that stops the node.
	failure chan error
	// stopSignal is closed once the process has been asked to stop.
	stopSignal <-chan struct{}
}

// Run serves until ctx is cancelled, then hands the node's primaries over and returns. It must be the only job of its
// process: it sets the memory limit, leaves resources open after an error, and replaces the process with a new
// instance of itself if the store has to be quarantined.
func Run(ctx context.Context, config Config) error {
	if err := config.validateFields(); err != nil {
		return err
	}
	tuning.ConfigureHeap(config.getMemoryBudget())
	directory, err := datadir.Open(config.DataDirectory, datadir.RoleNode, config.Name)
	if err != nil {
		return err
	}
	if stored := directory.GetIdentity().ClusterID; config.ClusterID != 0 && stored != 0 && stored != config.ClusterID {
		return fmt.Errorf("the data directory belongs to cluster %016x, but --cluster-id is %016x", stored, config.ClusterID)
	}
	n := newNode(config, directory)
	n.stopSignal = ctx.Done()
	if err := n.arena.ReserveAddresses(config.getStoreBytes()); err != nil {
		return fmt.Errorf("reserve the store's part of --memory: %w", err)
	}
	n.coreCount = tuning.ConfigureProcessors()
	n.loop, err = newEventLoop(n)
	if err != nil {
		return err
	}
	// A failed disk read blocks its goroutine forever, so this goroutine only waits for the result.
	go func() { n.reportResult(n.servePorts(ctx)) }()
	cause := <-n.failure
	if cause == nil || n.core == nil {
		return cause
	}
	if err := n.recordStopCause(cause); err != nil {
		return err
	}
	if err := n.core.HandleStop(cause); err != nil {
		return err
	}
	config.FlushLog()
	return errors.Join(cause, reexecuteProcess())
}

func newNode(config Config, directory *datadir.Directory) *node {
	n := &node{
		config: config, id: id.HashNodeName(config.Name), logger: config.Logger, directory: directory,
		registry: prometheus.NewRegistry(), startTime: time.Now().Add(-time.Second), failure: make(chan error, 1),
		coreClock: monotonic.NewClock(time.Second), syncSignal: tuning.NewParker(),
		auditor: security.NewCallAuditor(config.Logger), arena: offheap.NewArena(),
	}
	for queue := range n.queues {
		n.queues[queue].signal = wait.NewSignal()
	}
	n.metrics = newMetrics(n)
	return n
}

func (n *node) getShardCount() int {
	return max(min(2*n.coreCount, maxShardCount, int(n.config.MemoryBytes/minBytesPerShard)), minShardCount)
}

// recoverCore creates the core, once the node's addresses are known.
func (n *node) recoverCore() error {
	directory, err := n.newNodeDirectory()
	if err != nil {
		return err
	}
	limits := nodecore.ComputeLimits(n.id, n.getShardCount(), uint64(n.config.MemoryBytes), directory.retentionBytes, n.config.CopyBytesPerSecond)
	limits.ScrubBytesPerSecond = n.config.ScrubBytesPerSecond
	limits.ErasureDelay = n.config.ErasureDelay
	n.core = nodecore.New(nodecore.Config{
		Identity: agent.Identity{
			Name: n.config.Name, Zone: n.config.Zone, Rack: n.config.Rack, Address: n.config.Address, HTTPAddress: n.config.HTTPAddress,
			SoftwareVersion: version.Get(), ManagerAddresses: n.config.ManagerAddresses, AwaitsDownVoters: n.config.QuorumWait > 0,
			Boot:              clustertime.Boot(n.coreClock.DescribeBoot()),
			ExpectedClusterID: n.config.ClusterID,
		},
		ShardCount: n.getShardCount(), Driver: coreDriver{n}, Directory: directory, Logger: n.logger,
		GetUtilization: n.loop.pacer.GetUtilization,
		Limits:         limits, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	})
	return n.core.Recover()
}

func (n *node) reportResult(err error) {
	select {
	case n.failure <- err:
	default:
	}
}

// failProcess stops the node and never returns, so that the caller uses no result of the failed operation.
func (n *node) failProcess(err error) {
	n.reportResult(err)
	select {}
}

func (n *node) servePorts(ctx context.Context) error {
	var listenConfig net.ListenConfig
	listener, err := listenConfig.Listen(ctx, "tcp", n.config.ListenAddress)
	if err != nil {
		return err
	}
	httpListener, err := listenConfig.Listen(ctx, "tcp", n.config.HTTPListenAddress)
	if err != nil {
		return err
	}
	n.config.Address = cmp.Or(n.config.Address, listener.Addr().String())
	n.config.HTTPAddress = cmp.Or(n.config.HTTPAddress, httpListener.Addr().String())
	if err := transport.VerifyAddress(ctx, listener, n.config.Address, n.logger); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	stopClosing := transport.CloseNewConnections(listener)
	if err := n.attachDiskReader(); err != nil {
		return err
	}
	n.createFrontEnds()
	n.createBackupService()
	if err := errors.Join(n.recoverCore(), stopClosing()); err != nil {
		return err
	}
	transportConfig := n.connectControlPlane()
	n.logger.Info("node started", "name", n.config.Name, "address", n.config.Address, "store", fmt.Sprintf("%016x", n.core.GetStoreID()))

	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	var frontEnds sync.WaitGroup
	runTask := func(task func(context.Context) error) {
		if err := task(running); err != nil && running.Err() == nil {
			n.reportResult(err)
		}
	}
	n.startBackgroundTasks(running, runTask)
	closed := make(chan struct{})
	go runTask(func(ctx context.Context) error {
		defer close(closed)
		defer n.mesh.Close()
		return transport.Serve(ctx, listener, transportConfig, n.serveConnection)
	})
	serving, stopServing := context.WithCancel(running)
	defer stopServing()
	frontEnds.Go(func() { runTask(func(context.Context) error { return n.serveGateway(serving, httpListener) }) })

	<-ctx.Done()
	n.handOverPrimaries(running)
	stopServing()
	frontEnds.Wait()
	// The kernel closes the sockets of an exiting process only after its memory and its AIO context.
	stop()
	select {
	case <-closed:
	case <-time.After(closeTimeout):
	}
	// Everything acknowledged is in the WAL, so a clean exit needs no further disk work.
	return nil
}

func (n *node) startLoaders(ctx context.Context) {
	n.foregroundLoads.startWorkers(ctx, foregroundLoadersPerCore*n.coreCount)
	n.backgroundLoads.startWorkers(ctx, backgroundLoadersPerCore*n.coreCount)
	n.largeLoads.startWorkers(ctx, max(n.coreCount/coresPerLargeLoader, 1))
}

func (n *node) startBackgroundTasks(running context.Context, runTask func(func(context.Context) error)) {
	go runTask(n.runSyncLoop)
	n.loop.startThreads(running)
	n.startLoaders(running)
	for queue := range n.queues {
		go runTask(n.queues[queue].runTasks)
	}
	go runTask(func(ctx context.Context) error {
		return transport.RunTimer(ctx, tuning.NewMemoryMonitor(n.config.getMemoryBudget(), n.arena, n.database.GetBufferBudget))
	})
	go runTask(func(ctx context.Context) error { return n.control.Run(ctx, n.loop.handleTick) })
	go runTask(n.hub.Run)
	n.scheduleRescan(minRescanDelay)
}

func (n *node) handOverPrimaries(ctx context.Context) {
	if !n.core.IsActive() {
		return
	}
	n.logger.Info("handing primaries over")
	ctx, cancel := context.WithTimeout(ctx, max(handoverTimeout, n.config.QuorumWait))
	defer cancel()
	if err := n.control.HandOverPrimaries(ctx); err != nil {
		n.logger.Warn("exiting without a complete handover", "error", err)
	}
}

func (n *node) connectControlPlane() transport.Config {
	n.control = controlclient.New(n.core, n.logger, func() { n.mesh.SelectConnections() })
	config := transport.Config{
		WaitForMemory: tuning.WaitForCollection, AllocateExtent: store.AcquireExtentBuffer, AwaitCore: n.awaitCopyStep,
		Hello: func() *wire.Hello {
			return &wire.Hello{
				Role: wire.Role_ROLE_NODE, ClusterId: n.core.GetClusterID(), NodeId: uint64(n.id), StoreId: uint64(n.core.GetStoreID()), Address: n.config.Address,
				ClusterVersion: uint32(n.core.GetClusterVersion()),
			}
		},
		Security: n.config.Security, Poller: n.loop.poller, Logger: n.logger, Metrics: transportmetrics.New(n.registry),
		Limits: transport.Limits{ClientMemoryBytes: n.config.getClientBytes()},
	}
	n.mesh = transport.NewMesh(transport.MeshConfig{
		Config: config, Resolve: n.control.LookupAddress, IsSuperseded: n.control.IsSuperseded,
		OnFrames: n.handlePeerFrames, OnDisconnect: n.handleDisconnect,
	})
	n.backlog = backlog.NewMonitor(n.mesh)
	return config
}

// getMonotonicTime returns the positive time of the dispatcher and the metrics. NTP slews it.
func (n *node) getMonotonicTime() time.Duration { return time.Since(n.startTime) }
