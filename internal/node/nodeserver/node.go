// Package nodeserver runs a storage node: it connects the pure shards to the WAL, the store, the network, the manager
// and the gateway.
//
// A node has a few shards, each under a mutex. The goroutine that receives a peer's message or completes a sync runs
// the shard inline, or leaves that to the holder of the mutex. Only client requests are queued, so that they yield to
// both and can be shed. While the node is short of CPU time, a batch loop reads the connections.
package nodeserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/version"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	"github.com/dilworth-freight/keelson/internal/node/controlclient"
	"github.com/dilworth-freight/keelson/internal/node/workerhub"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/storage/store"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// handoverTimeout bounds the wait for the manager to move the primaries at shutdown.
	handoverTimeout = 30 * time.Second
	// minProcessorCount applies even on one core. A sync, a compaction and the garbage collector each keep a processor
	// for up to 10 ms, and the kernel switches between threads much sooner.
	minProcessorCount = 4
)

var errDiverged = errors.New("a quorum of replicas holds other data")

// node is a running node.
type node struct {
	config    Config
	id        id.Node
	storeID   id.Store
	clusterID atomic.Uint64
	// clusterVersion is the id.ClusterVersion that the directory has stored.
	clusterVersion atomic.Uint32
	logger         *slog.Logger
	registry       *prometheus.Registry
	metrics        *metrics
	// startTime is the origin of the monotonic time.
	startTime time.Time

	directory *datadir.Directory
	log       *wal.Log
	database  *store.DB
	disk      diskStatus

	shards         []*shardRunner
	dispatcher     dispatcher
	rateController rateController
	batchLoop      batchLoop
	prefetches     chan prefetch
	mesh           *transport.Mesh
	control        *controlclient.Control
	hub            *workerhub.Hub
	getClient      func() (*client.Client, error)
	// isActive is set once the disk has been checked. Until then the node answers no peer and appends nothing.
	isActive    atomic.Bool
	copyLimiter *rate.Limiter

	// Each signal wakes one goroutine.
	syncSignal, maintenanceSignal wait.Signal
	// failure receives the first error that stops the node.
	failure chan error
}

// Run serves until ctx is cancelled, then hands the node's primaries over and returns. It must be the only job of its
// process: it sets the memory limit, leaves resources open after an error, and replaces the process with a new
// instance of itself if the store has to be retired.
func Run(ctx context.Context, config Config) error {
	if err := config.validateFields(); err != nil {
		return err
	}
	heapBytes := config.MemoryBytes*7/8 - config.getStoreBytes()*store.ManualMemoryPercent/100
	adviseHugePages(heapBytes * 6 / 7)
	debug.SetMemoryLimit(heapBytes)
	debug.SetGCPercent(maxGarbagePercent)
	coreCount := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	if os.Getenv("GOMAXPROCS") == "" && coreCount < minProcessorCount {
		runtime.GOMAXPROCS(minProcessorCount)
	}
	directory, err := datadir.Open(config.DataDirectory, datadir.RoleNode, config.Name)
	if err != nil {
		return err
	}
	n := newNode(config, directory)
	n.rateController.coreCount, n.rateController.startTime = coreCount, n.startTime
	n.rateController.backgroundShare.Store(maxBackgroundShare)
	if err := n.batchLoop.initialize(n); err != nil {
		return err
	}
	// A failed disk read blocks its goroutine forever, so this goroutine only waits for the result.
	go func() { n.reportResult(n.servePorts(ctx)) }()
	if err = <-n.failure; requiresNewStore(err) {
		return n.restartWithNewStore(err)
	}
	return err
}

func newNode(config Config, directory *datadir.Directory) *node {
	identity := directory.GetIdentity()
	n := &node{
		config: config, id: id.HashNodeName(config.Name), storeID: identity.StoreID, logger: config.Logger, directory: directory,
		registry: prometheus.NewRegistry(), startTime: time.Now().Add(-time.Second), failure: make(chan error, 1),
		syncSignal: wait.NewSignal(), maintenanceSignal: wait.NewSignal(),
		copyLimiter: rate.NewLimiter(rate.Inf, 0), prefetches: make(chan prefetch, maxQueuedPrefetches),
	}
	if config.CopyBytesPerSecond > 0 {
		n.copyLimiter = rate.NewLimiter(rate.Limit(config.CopyBytesPerSecond), 2*replica.MaxChunkGrowth*n.getChunkBytes())
	}
	n.dispatcher.node, n.dispatcher.wakeups = n, make(chan struct{}, maxShardCount)
	n.clusterID.Store(identity.ClusterID)
	n.clusterVersion.Store(uint32(identity.FormatVersion))
	n.metrics = newMetrics(n)
	return n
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

func requiresNewStore(err error) bool {
	return errors.Is(err, wal.ErrCorrupt) || errors.Is(err, store.ErrCorrupt) || errors.Is(err, replica.ErrInconsistent) ||
		errors.Is(err, controlclient.ErrStoreRetired) || errors.Is(err, errDiverged)
}

// restartWithNewStore keeps the process ID, so that neither a supervisor nor an operator has to act.
func (n *node) restartWithNewStore(cause error) error {
	n.logger.Error("retiring the store and restarting with an empty one", "store", fmt.Sprintf("%016x", n.storeID), "cause", cause)
	if err := n.directory.RetireStore(); err != nil {
		return errors.Join(cause, err)
	}
	return errors.Join(cause, reexecuteProcess())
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
	n.createFrontEnds()
	if err := n.openStorage(); err != nil {
		return err
	}
	transportConfig, err := n.connectControlPlane()
	if err != nil {
		return err
	}
	n.logger.Info("node started", "name", n.config.Name, "address", n.config.Address, "store", fmt.Sprintf("%016x", n.storeID))

	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	var frontEnds sync.WaitGroup
	runTask := func(task func(context.Context) error) {
		if err := task(running); err != nil && running.Err() == nil {
			n.reportResult(err)
		}
	}
	go runTask(n.runSyncLoop)
	for range n.shards {
		go runTask(n.dispatcher.runExecutor)
	}
	for range prefetchersPerCore * n.rateController.coreCount {
		go runTask(n.runPrefetcher)
	}
	go runTask(n.batchLoop.runSupervisor)
	go runTask(n.runMaintenance)
	go runTask(n.runDiskMonitor)
	go runTask(n.control.Run)
	go runTask(n.hub.Run)
	go runTask(func(ctx context.Context) error {
		return transport.Serve(ctx, listener, transportConfig, n.serveConnection)
	})
	serving, stopServing := context.WithCancel(running)
	defer stopServing()
	frontEnds.Go(func() { runTask(func(context.Context) error { return n.serveGateway(serving, httpListener) }) })

	<-ctx.Done()
	n.handOverPrimaries(running)
	stopServing()
	frontEnds.Wait()
	// Everything acknowledged is in the WAL, so a clean exit needs no further disk work.
	return nil
}

func (n *node) handOverPrimaries(ctx context.Context) {
	if !n.isActive.Load() {
		return
	}
	n.logger.Info("handing primaries over")
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	if err := n.control.HandOverPrimaries(ctx); err != nil {
		n.logger.Warn("exiting without a complete handover", "error", err)
	}
}

func (n *node) connectControlPlane() (transport.Config, error) {
	retiredStores, err := n.directory.ListRetiredStores()
	if err != nil {
		return transport.Config{}, err
	}
	identity, adapter := n.directory.GetIdentity(), controlAdapter{n}
	n.control = controlclient.New(controlclient.Config{
		Identity: agent.Identity{
			Name: n.config.Name, Rack: n.config.Rack, Address: n.config.Address, HTTPAddress: n.config.HTTPAddress,
			SoftwareVersion: version.Get(), ManagerAddresses: n.config.ManagerAddresses,
			ClusterID: identity.ClusterID, Generation: identity.Generation, ClusterVersion: identity.FormatVersion, Store: n.storeID,
			RecoveredPosition: n.log.GetEnd(), RetiredStores: retiredStores,
		},
		DataPlane: adapter, Disk: adapter, Network: adapter, Logger: n.logger,
	})
	config := transport.Config{
		Hello: func() *wire.Hello {
			return &wire.Hello{
				Role: wire.Role_ROLE_NODE, ClusterId: n.clusterID.Load(), NodeId: uint64(n.id), StoreId: uint64(n.storeID), Address: n.config.Address,
				ClusterVersion: n.clusterVersion.Load(),
			}
		},
		Security: n.config.Security, Poller: n.batchLoop.poller, Logger: n.logger, Registerer: n.registry,
		Limits: transport.Limits{ClientMemoryBytes: max(n.config.MemoryBytes/16, 2*transport.MaxClientFrameBytes)},
	}
	n.mesh = transport.NewMesh(transport.MeshConfig{
		Config: config, Resolve: n.control.LookupAddress, OnFrames: n.handlePeerFrames, OnDisconnect: n.handleDisconnect,
	})
	return config, nil
}

// getMonotonicTime returns the positive monotonic time of the shards.
func (n *node) getMonotonicTime() time.Duration { return time.Since(n.startTime) }
