package tuning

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

// BatchConfig connects a BatchLoop to its node.
type BatchConfig struct {
	CoreCount int
	// StartTime is the origin of the monotonic times that the node passes.
	StartTime time.Time
	// RunRequests executes the queued client requests, in at most inlineRunCount runs on the calling goroutine.
	RunRequests func(inlineRunCount int)
	// FlushPeerOutput performs the output that DeferOutput has taken.
	FlushPeerOutput func(links []*transport.Link, wakesSyncLoop bool)
}

// BatchLoop serves a node that is short of CPU time in cycles: it reads all connections, executes their requests, starts
// one sync, sends one packet to each peer, and sleeps for the rest of the rate controller's interval. Each core has one loop.
// journal/batch-loop.md has the measurements.
type BatchLoop struct {
	config         BatchConfig
	rateController rateController
	// poller is nil on a system that has none.
	poller      *transport.Poller
	startSignal wait.Signal
	// isRunning changes under mutex.
	isRunning                atomic.Bool
	cycleCount, blockedCount atomic.Uint64

	mutex sync.Mutex
	// The output that waits for the end of a cycle.
	links         map[*transport.Link]struct{}
	wakesSyncLoop bool
}

// NewBatchLoop returns a BatchLoop that does nothing until RunSupervisor.
func NewBatchLoop(config BatchConfig) (*BatchLoop, error) {
	poller, err := transport.NewPoller(config.CoreCount)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return nil, err
	}
	b := &BatchLoop{config: config, poller: poller, startSignal: wait.NewSignal(), links: map[*transport.Link]struct{}{}}
	b.rateController.coreCount = config.CoreCount
	b.rateController.startTime = config.StartTime
	b.rateController.backgroundShare.Store(maxBackgroundShare)
	return b, nil
}

// GetPoller returns the value for transport.Config.Poller, which may be nil.
func (b *BatchLoop) GetPoller() *transport.Poller { return b.poller }

// IsRunning reports whether the loops call RunRequests.
func (b *BatchLoop) IsRunning() bool { return b.isRunning.Load() }

// GetBackgroundCores returns the cores that the store's background work may use, or 0 for no limit.
func (b *BatchLoop) GetBackgroundCores() float64 { return b.rateController.getBackgroundCores() }

// CountCycles returns the number of cycles so far.
func (b *BatchLoop) CountCycles() uint64 { return b.cycleCount.Load() }

// CountBlockedCycles returns the number of times that a loop made no progress and was stopped.
func (b *BatchLoop) CountBlockedCycles() uint64 { return b.blockedCount.Load() }

func (b *BatchLoop) isUseful(now time.Duration) bool {
	rateController := &b.rateController
	return rateController.getDelay(now) > 0 && b.poller != nil && b.poller.CountConnections() >= minBatchedConnections*rateController.coreCount
}

// StartIfUseful is called for each batch of client requests, so an idle node needs no timer.
func (b *BatchLoop) StartIfUseful(now time.Duration) {
	if !b.isRunning.Load() && b.isUseful(now) {
		b.startSignal.Notify()
	}
}

// RunSupervisor starts and stops the loops until ctx ends.
func (b *BatchLoop) RunSupervisor(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-b.startSignal:
		}
		if b.isUseful(b.rateController.getTime()) {
			b.runLoops(ctx)
		}
	}
}

// runLoops returns when the loops are no longer useful, or after one of them has blocked.
func (b *BatchLoop) runLoops(ctx context.Context) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), b.rateController.coreCount+spareProcessorCount)))
	var loops sync.WaitGroup
	defer loops.Wait()
	b.setRunning(true)
	defer b.setRunning(false)
	hasProgressed := make([]atomic.Bool, b.rateController.coreCount)
	for index := range hasProgressed {
		loops.Go(func() { b.runCycles(index, &hasProgressed[index]) })
	}
	for wait.Sleep(ctx, cycleTimeout) && b.isUseful(b.rateController.getTime()) {
		for index := range hasProgressed {
			if !hasProgressed[index].Swap(false) {
				b.blockedCount.Add(1)
				return
			}
		}
	}
}

func (b *BatchLoop) setRunning(isRunning bool) {
	b.mutex.Lock()
	b.isRunning.Store(isRunning)
	b.mutex.Unlock()
	if isRunning {
		b.poller.Start()
		return
	}
	b.poller.Stop()
	b.rateController.backgroundShare.Store(maxBackgroundShare)
	b.flushOutput(nil)
	b.config.RunRequests(0)
}

func (b *BatchLoop) runCycles(groupIndex int, hasProgressed *atomic.Bool) {
	var buffer []*transport.Link
	for b.isRunning.Load() {
		start := b.rateController.getTime()
		b.poller.ReadReady(groupIndex, hasProgressed)
		b.config.RunRequests(maxInlineRuns)
		buffer = b.flushOutput(buffer[:0])
		hasProgressed.Store(true)
		b.cycleCount.Add(1)
		now := b.rateController.getTime()
		b.rateController.recordCycle(now - start)
		transport.SleepBriefly(b.rateController.getDelay(now) - (now - start))
	}
}

// DeferOutput leaves the flush of links and the start of a sync to the end of a cycle. It returns false if no loop runs.
func (b *BatchLoop) DeferOutput(links []*transport.Link, wakesSyncLoop bool) bool {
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
func (b *BatchLoop) flushOutput(buffer []*transport.Link) []*transport.Link {
	b.mutex.Lock()
	for link := range b.links {
		buffer = append(buffer, link)
	}
	clear(b.links)
	wakesSyncLoop := b.wakesSyncLoop
	b.wakesSyncLoop = false
	b.mutex.Unlock()
	b.config.FlushPeerOutput(buffer, wakesSyncLoop)
	return buffer
}
