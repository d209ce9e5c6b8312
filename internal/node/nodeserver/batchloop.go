package nodeserver

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
)

const (
	// With fewer connections for each core than minBatchedConnections, requests share packets without a batch loop.
	minBatchedConnections = 32
	// spareProcessorCount is for the other goroutines, because a loop keeps its processor while it sleeps.
	spareProcessorCount = 2
	// maxInlineRuns bounds the runs of the dispatcher in one cycle. An executor takes the remaining requests.
	maxInlineRuns = 3
	// A loop that makes no progress for one to two cycleTimeouts blocks in a handler. The connections then return to their
	// goroutines, so that liveness messages pass.
	cycleTimeout = 40 * time.Millisecond
)

// batchLoop serves a node that is short of CPU time in cycles: it reads all connections, executes their requests, starts
// one sync, sends one packet to each peer, and sleeps for the rest of the rate controller's interval. Each core has one loop.
// journal/batch-loop.md has the measurements.
type batchLoop struct {
	node *node
	// poller is nil on a system that has none.
	poller      *transport.Poller
	startSignal wait.Signal
	// isRunning changes under mutex.
	isRunning atomic.Bool

	mutex sync.Mutex
	// The output that waits for the end of a cycle.
	links         map[*transport.Link]struct{}
	wakesSyncLoop bool
}

func (b *batchLoop) initialize(n *node) (err error) {
	b.node, b.startSignal, b.links = n, wait.NewSignal(), map[*transport.Link]struct{}{}
	if b.poller, err = transport.NewPoller(n.rateController.coreCount); errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

func (b *batchLoop) isUseful(now time.Duration) bool {
	rateController := &b.node.rateController
	return rateController.getDelay(now) > 0 && b.poller != nil && b.poller.CountConnections() >= minBatchedConnections*rateController.coreCount
}

// startIfUseful is called for each batch of client requests, so an idle node needs no timer.
func (b *batchLoop) startIfUseful(now time.Duration) {
	if !b.isRunning.Load() && b.isUseful(now) {
		b.startSignal.Notify()
	}
}

func (b *batchLoop) runSupervisor(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-b.startSignal:
		}
		if b.isUseful(b.node.getMonotonicTime()) {
			b.runLoops(ctx)
		}
	}
}

// runLoops returns when the loops are no longer useful, or after one of them has blocked.
func (b *batchLoop) runLoops(ctx context.Context) {
	n := b.node
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), n.rateController.coreCount+spareProcessorCount)))
	var loops sync.WaitGroup
	defer loops.Wait()
	b.setRunning(true)
	defer b.setRunning(false)
	hasProgressed := make([]atomic.Bool, n.rateController.coreCount)
	for index := range hasProgressed {
		loops.Go(func() { b.runCycles(index, &hasProgressed[index]) })
	}
	for wait.Sleep(ctx, cycleTimeout) && b.isUseful(n.getMonotonicTime()) {
		for index := range hasProgressed {
			if !hasProgressed[index].Swap(false) {
				n.metrics.blockedCycles.Inc()
				return
			}
		}
	}
}

func (b *batchLoop) setRunning(isRunning bool) {
	b.mutex.Lock()
	b.isRunning.Store(isRunning)
	b.mutex.Unlock()
	if isRunning {
		b.poller.Start()
		return
	}
	b.poller.Stop()
	b.node.rateController.backgroundShare.Store(maxBackgroundShare)
	b.flushOutput(nil)
	b.node.dispatcher.runQueued(0)
}

func (b *batchLoop) runCycles(groupIndex int, hasProgressed *atomic.Bool) {
	n := b.node
	var buffer []*transport.Link
	for b.isRunning.Load() {
		start := n.getMonotonicTime()
		b.poller.ReadReady(groupIndex, hasProgressed)
		n.dispatcher.runQueued(maxInlineRuns)
		buffer = b.flushOutput(buffer[:0])
		hasProgressed.Store(true)
		n.metrics.batchCycles.Inc()
		now := n.getMonotonicTime()
		n.rateController.recordCycle(now - start)
		transport.SleepBriefly(n.rateController.getDelay(now) - (now - start))
	}
}

// deferOutput leaves the flush of links and the start of a sync to the end of a cycle. It returns false if no loop runs.
func (b *batchLoop) deferOutput(links []*transport.Link, wakesSyncLoop bool) bool {
	if !b.isRunning.Load() {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isRunning.Load() {
		return false
	}
	for _, link := range links {
		b.links[link] = struct{}{}
	}
	b.wakesSyncLoop = b.wakesSyncLoop || wakesSyncLoop
	return true
}

// flushOutput performs the deferred output. It returns buffer, its scratch space, for reuse.
func (b *batchLoop) flushOutput(buffer []*transport.Link) []*transport.Link {
	b.mutex.Lock()
	for link := range b.links {
		buffer = append(buffer, link)
	}
	clear(b.links)
	wakesSyncLoop := b.wakesSyncLoop
	b.wakesSyncLoop = false
	b.mutex.Unlock()
	b.node.flushPeerOutput(buffer, wakesSyncLoop)
	return buffer
}
