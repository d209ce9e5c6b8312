package nodeserver

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/node/tuning"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
)

const (
	// A loop that has not polled for blockedTimeout blocks in a handler. Another thread then serves liveness messages.
	blockedTimeout = 40 * time.Millisecond
	noDeadline     = time.Duration(math.MaxInt64)
)

// waiterState tells what the one thread does that waits for the next cycle.
type waiterState int

const (
	// waiterAbsent means that a thread is in a cycle, and will look for work before it waits.
	waiterAbsent waiterState = iota
	// waiterSleeping starts a cycle within the pacer's interval.
	waiterSleeping
	// waiterBlocked waits for input, for the shards' next deadline or for Poller.Wake.
	waiterBlocked
)

// eventLoop serves all connections in cycles, and wakes no goroutine for a message. A cycle (cycle.go) reads the
// sources that have input, runs each shard that has events or requests, starts one sync, submits the new disk reads,
// and writes once to each peer and client. The next cycle starts as soon as there is work, or after the pacer's
// interval on a busy node. journal/event-loop.md has the alternatives.
//
// The loop has a thread for each core, but uses as few as keep up. The invariants:
//  1. Some thread is in a cycle or is the waiter. At most one is the waiter, and the rest are parked.
//  2. Queued work is seen: a thread becomes a blocked waiter only if nothing is queued, and whoever queues work while
//     no thread is in a cycle wakes that waiter.
type eventLoop struct {
	node   *node
	poller *transport.Poller
	// submitReads is the argument of attachDiskReader.
	submitReads func()
	// unansweredCount is the number of admitted requests without a response.
	unansweredCount                    atomic.Int64
	pacedCycleCount, blockedCycleCount atomic.Uint64

	// mutex guards the fields below, and the requestQueue of each shard.
	mutex sync.Mutex
	pacer *tuning.Pacer
	// interval is the pacer's at the end of the last cycle.
	interval time.Duration
	// The queued work: sources with input, and shards with events or requests.
	urgentSources, clientSources fifo.Queue[*transport.Source]
	shards                       []*shardRunner
	queuedBytes                  int64
	dispatcher
	// deferred is the output that waits for the end of a paced cycle's execution, since deferTime.
	deferred  peerOutput
	deferTime time.Duration

	// activeCount is the number of threads in a cycle, and executingCount of those that have not reached its output.
	activeCount, executingCount int
	waiter                      waiterState
	// waitDeadline is the time at which a blocked waiter wakes by itself.
	waitDeadline time.Duration
	parked       []*loopThread
	// pollTime is the time of the last poll, and helpTime that of the last poll or wake-up of a parked thread.
	pollTime, helpTime time.Duration
}

func newEventLoop(n *node) (*eventLoop, error) {
	poller, err := transport.NewPoller()
	return &eventLoop{node: n, poller: poller, pacer: tuning.NewPacer(n.coreCount), submitReads: func() {}}, err
}

// attachDiskReader connects asynchronous disk reads to the loop, before startThreads. Neither function may block.
//
// submit runs after each call of startLoads: once in a cycle that has new loads, and after the loads of an event outside
// the loop. Its calls can overlap. reap runs at the start of a cycle after the eventfd descriptor was signalled, on one
// thread at a time. It passes finished loads to finishInShard, and they run and are flushed with that cycle.
func (l *eventLoop) attachDiskReader(descriptor int, submit, reap func()) error {
	if err := l.poller.AddDescriptor(descriptor, reap); err != nil {
		return err
	}
	l.submitReads = submit
	return nil
}

// startThreads serves until ctx ends.
func (l *eventLoop) startThreads(ctx context.Context) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	threadCount := min(l.node.coreCount, len(l.node.shards))
	l.node.metrics.load.ThreadCount = threadCount
	// The additional thread is for checkProgress.
	for range threadCount + 1 {
		thread := newLoopThread(l)
		l.parked = append(l.parked, thread)
		go thread.runCycles(ctx)
	}
	l.pollTime = l.node.getMonotonicTime()
	l.takeParkedThread().parker.Notify()
	context.AfterFunc(ctx, l.poller.Wake)
}

// isCycleExpected reports whether posted events would run without a wake-up.
func (l *eventLoop) isCycleExpected() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.activeCount > 0 || l.waiter == waiterSleeping
}

// deferOutput moves peers to the output of the present or the next cycle, if the loop is paced.
func (l *eventLoop) deferOutput(peers *peerOutput) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.interval != 0 && (l.activeCount > 0 || l.waiter == waiterSleeping) {
		if !l.deferred.isPending() {
			l.deferTime = l.node.getMonotonicTime()
		}
		l.deferred.moveFrom(peers)
	}
}

// reviewDeadline follows a change of a shard's deadline to an earlier time.
func (l *eventLoop) reviewDeadline() {
	l.mutex.Lock()
	isLate := l.waiter == waiterBlocked && l.findDeadline() < l.waitDeadline
	l.mutex.Unlock()
	if isLate {
		l.poller.Wake()
	}
}

// handleTick runs about ten times a second.
func (l *eventLoop) handleTick() {
	l.checkProgress()
	l.poller.ReleaseInput()
}

// checkProgress starts another thread if those in a cycle have not polled for blockedTimeout.
func (l *eventLoop) checkProgress() {
	now := l.node.getMonotonicTime()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.waiter == waiterAbsent && now-l.pollTime > blockedTimeout && len(l.parked) > 0 {
		l.blockedCycleCount.Add(1)
		l.takeParkedThread().parker.Notify()
	}
}

// The callers of the remaining methods hold the mutex.

// unlockAndWake follows the queueing of work.
func (l *eventLoop) unlockAndWake() {
	needsWake := l.activeCount == 0 && l.waiter == waiterBlocked
	l.mutex.Unlock()
	if needsWake {
		l.poller.Wake()
	}
}

func (l *eventLoop) hasWork() bool {
	return l.urgentSources.Len() > 0 || l.clientSources.Len() > 0 || len(l.shards) > 0 || l.deferred.isPending()
}

func (l *eventLoop) findDeadline() time.Duration {
	earliest := noDeadline
	for _, runner := range l.node.shards {
		if deadline := runner.getDeadline(); deadline != 0 {
			earliest = min(earliest, deadline)
		}
		if resumeTime := runner.queue.resumeTime; resumeTime != 0 {
			earliest = min(earliest, resumeTime)
		}
	}
	return earliest
}

// takeParkedThread returns the thread that parked last, which is the most likely to wait in the kernel. The caller
// must notify it.
func (l *eventLoop) takeParkedThread() *loopThread {
	thread := l.parked[len(l.parked)-1]
	l.parked = l.parked[:len(l.parked)-1]
	l.activeCount++
	return thread
}

func (l *eventLoop) queueSources(sources []*transport.Source) {
	for _, source := range sources {
		if source.IsUrgent() {
			l.urgentSources.Push(source)
		} else {
			l.clientSources.Push(source)
		}
	}
}
