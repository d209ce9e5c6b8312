// Package workerhub connects the workers of a node to the activation services of its shards. It owns the worker
// connections and their liveness, and it makes sure that the node finds a worker for each type and sink that it needs.
package workerhub

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Flusher is a connection with queued frames.
type Flusher = interface{ Flush() }

// Config holds the dependencies of a Hub. The hub calls none of the functions under a shard's lock.
type Config struct {
	Node id.Node
	// GetTime reads the clock of workflowcore.Config.Now.
	GetTime func() time.Duration
	// RunOnShards runs action under the lock of each shard whose index has its bit set in mask, and then performs the
	// resulting I/O. Bits above the shard count are ignored.
	RunOnShards func(mask uint64, action func(*workflowcore.Service))
	// PostToShards is RunOnShards for an action that may run later, so that its I/O is shared with other work.
	PostToShards func(mask uint64, action func(*workflowcore.Service))
	// ListNodes returns the nodes of the routing table in ID order.
	ListNodes func() []*wire.NodeRoute
	// FindTable returns the table with a name in the routing table, or nil.
	FindTable func(name string) *wire.Table
	// CopyLeaves returns those of a table in the routing table.
	CopyLeaves func(table id.Table) layout.Leaves
	// FindPartition returns the leaf of partitionKey in the routing table.
	FindPartition func(table id.Table, partitionKey string) id.Partition
	// SendDiscoveryRequest sends request to another node in a WORKER frame, whose payload that node passes to HandleDiscoveryRequest.
	SendDiscoveryRequest func(to id.Node, request *wire.WorkerDiscoveryRequest)
	// Invoke runs an idempotent wire.Request.Workflow invocation on the primary of workflowID, until ctx ends.
	Invoke     func(ctx context.Context, table, workflowID, method string, body []byte) ([]byte, error)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

const (
	allShards = ^uint64(0)
	// tickInterval is the unit of all liveness timeouts. They count ticks, so a paused node suspects nobody.
	tickInterval   = 100 * time.Millisecond
	ticksPerSecond = int(time.Second / tickInterval)
	// stuckDuration is the time after its fence at which a handler is reported as stuck.
	stuckDuration    = time.Second
	maxStuckHandlers = 4
)

// Hub is the worker endpoint of one node. Its methods are goroutine-safe.
type Hub struct {
	auditor *security.CallAuditor
	config  Config
	// lifetime ends when Run returns.
	lifetime context.Context //nolint:containedctx // Transfers start under a shard's lock, where there is no caller context.
	stop     context.CancelFunc
	wake     wait.Signal
	metrics  *metrics
	problems *problemTracker
	outages  outageSet

	// sessions maps an dispatch.WorkerID to its *session.
	sessions      sync.Map
	stuckHandlers atomic.Pointer[[]string]
	isRefreshing  atomic.Bool

	mutex        sync.Mutex
	lastWorkerID dispatch.WorkerID
	sessionCount int
	demands      map[workerDemand]*demandState
	// methodDemandCount counts the demands that have a method.
	methodDemandCount int
	// requestCount discovery requests were sent in the discoveryInterval that ends at intervalEnd.
	requestCount int
	intervalEnd  time.Time
}

// New returns a Hub. It calls no function of config until Run or a connection.
func New(config Config) *Hub {
	h := &Hub{config: config, wake: wait.NewSignal(), demands: map[workerDemand]*demandState{}, problems: newProblemTracker()}
	h.lifetime, h.stop = context.WithCancel(context.Background())
	h.metrics = newMetrics(h)
	h.auditor = security.NewCallAuditor(config.Logger)
	return h
}

// Run checks liveness and discovers workers until ctx ends. It does not wake up while the node has and needs no worker.
func (h *Hub) Run(ctx context.Context) error {
	defer h.stop()
	group, ctx := errgroup.WithContext(ctx)
	tickSignal := wait.NewSignal()
	group.Go(func() error { return h.runTicks(ctx, tickSignal) })
	for {
		select {
		case <-ctx.Done():
			return group.Wait()
		case <-h.wake:
			h.discoverWorkers()
			tickSignal.Notify()
		}
	}
}

// runTicks waits for resumeSignal while the node has and needs no worker. It keeps its timer meanwhile, because a new
// one needs a file descriptor, and none may be left.
func (h *Hub) runTicks(ctx context.Context, resumeSignal wait.Signal) error {
	var topology *topology
	tickCount := 0
	return transport.RunTimer(ctx, func() (delay time.Duration) {
		tickCount++
		if tickCount%ticksPerSecond == 0 {
			topology = h.refreshAssignments(topology)
			h.refreshStuckHandlers()
		}
		h.forEachSession(func(s *workerSession) { s.checkLiveness() })
		h.discoverWorkers()
		h.mutex.Lock()
		isIdle := h.sessionCount == 0 && len(h.demands) == 0 && h.ListStuckHandlers() == nil
		h.mutex.Unlock()
		if isIdle {
			select {
			case <-ctx.Done():
			case <-resumeSignal:
			}
		}
		return tickInterval
	})
}

func (h *Hub) wakeLoop() {
	h.wake.Notify()
}

func (h *Hub) forEachSession(visit func(*workerSession)) {
	h.sessions.Range(func(_, value any) bool {
		visit(value.(*workerSession))
		return true
	})
}

// ListStuckHandlers describes a few of the fenced handlers that have not returned, as of about a second ago. It never blocks.
func (h *Hub) ListStuckHandlers() []string {
	if descriptions := h.stuckHandlers.Load(); descriptions != nil {
		return *descriptions
	}
	return nil
}

// refreshStuckHandlers does not wait for the shards, because a stalled disk can hold their locks.
func (h *Hub) refreshStuckHandlers() {
	hasTasks := false
	h.forEachSession(func(s *workerSession) { hasTasks = hasTasks || s.unansweredCount.Load() > 0 })
	if !hasTasks {
		h.stuckHandlers.Store(nil)
		return
	}
	if h.isRefreshing.Swap(true) {
		return
	}
	go func() {
		defer h.isRefreshing.Store(false)
		var descriptions []string
		retryCounts := map[dispatch.DelayedRetries]int{}
		h.config.RunOnShards(allShards, func(service *workflowcore.Service) {
			for _, delayed := range service.ListDelayedRetries() {
				retryCounts[dispatch.DelayedRetries{Table: delayed.Table, Type: delayed.Type}] += delayed.Count
			}
			for _, stuck := range service.ListStuckHandlers(stuckDuration) {
				if len(descriptions) < maxStuckHandlers {
					descriptions = append(descriptions, fmt.Sprintf("Handler %q of workflow %.128q (type %q) on worker %q was fenced and has not returned.",
						stuck.Method, stuck.ID, stuck.Type, stuck.Worker))
				}
			}
		})
		descriptions = append(describeDelayedRetries(retryCounts), descriptions...)
		h.stuckHandlers.Store(&descriptions)
	}()
}

func describeDelayedRetries(counts map[dispatch.DelayedRetries]int) (descriptions []string) {
	for key, count := range counts {
		descriptions = append(descriptions, fmt.Sprintf(
			"Handlers of type %q in table %q keep timing out, and at least %d messages wait for their retries.", key.Type, key.Table, count))
	}
	slices.Sort(descriptions)
	return descriptions[:min(len(descriptions), maxStuckHandlers)]
}

// output is the workflowcore.Output of one shard. Its methods run under that shard's lock.
type output struct {
	hub        *Hub
	addFlusher func(Flusher)
}

// NewOutput returns the workflowcore.Output for one shard. addFlusher is called under that shard's lock, and must
// arrange a Flush soon after the unlock.
func (h *Hub) NewOutput(addFlusher func(Flusher)) workflowcore.Output { return &output{h, addFlusher} }

// MeasureWorkerQueue is for workflowcore.Config.
func (h *Hub) MeasureWorkerQueue(worker dispatch.WorkerID) int {
	if value, found := h.sessions.Load(worker); found {
		return value.(*workerSession).stream.GetQueuedBytes()
	}
	return 0
}

// GetWorkerTime is for workflowcore.Config.
func (h *Hub) GetWorkerTime(worker dispatch.WorkerID, nodeTime time.Duration) (microseconds int64) {
	if value, found := h.sessions.Load(worker); found && value.(*workerSession).hasClock.Load() {
		return max(nodeTime.Microseconds()+value.(*workerSession).clockOffsetUs.Load(), 1)
	}
	return 0
}

func (o *output) SendToWorker(worker dispatch.WorkerID, batch *keelsonv1.NodeBatch) {
	if value, found := o.hub.sessions.Load(worker); found {
		receiver := value.(*workerSession)
		receiver.enqueueBatch(batch)
		o.addFlusher(receiver.stream)
	}
}

func (o *output) ReportDrained(worker dispatch.WorkerID) {
	if value, found := o.hub.sessions.Load(worker); found && value.(*workerSession).undrainedCount.Add(-1) == 0 {
		o.SendToWorker(worker, &keelsonv1.NodeBatch{Drained: true})
	}
}

func (o *output) RequestWorker(table string, pool record.PoolKey) {
	demand := workerDemand{table: table}
	switch pool.Kind {
	case record.PoolOfType:
		demand.workflowType = pool.Name
	case record.PoolOfSubscription:
		demand.subscription = pool.Name
	default:
		demand.sink = pool.Name
	}
	o.hub.problems.recordWorkerRequest(demand)
	o.hub.addDemand(demand)
}
