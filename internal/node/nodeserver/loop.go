package nodeserver

import (
	"context"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/dilworth-freight/keelson/internal/node/tuning"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
)

const (
	// A loop that has not polled for blockedTimeout blocks in a handler. Another thread then serves liveness messages.
	blockedTimeout = 40 * time.Millisecond
	noDeadline     = time.Duration(math.MaxInt64)
)

// waiterState tells what the one thread does that waits for the next cycle.
type waiterState = int32

const (
	// waiterAbsent means that a thread is in a cycle, and will look for work before it waits.
	waiterAbsent waiterState = iota
	// waiterSleeping starts a cycle within the pacer's interval.
	waiterSleeping
	// waiterBlocked waits for input, for the shards' next deadline or for Poller.Wake.
	waiterBlocked
)

// atomicDuration is a time.Duration with atomic access.
type atomicDuration struct{ value atomic.Int64 }

func (d *atomicDuration) Load() time.Duration { return time.Duration(d.value.Load()) }

// Store leaves the cache line shared if the value is unchanged.
func (d *atomicDuration) Store(value time.Duration) {
	if d.Load() != value {
		d.value.Store(int64(value))
	}
}

// eventLoop serves all connections in cycles, and wakes no goroutine for a message. A cycle (cycle.go) reads the
// sources that have input, runs each shard that has events or requests, starts one sync, submits the new disk reads,
// and writes once to each peer and client. The next cycle starts as soon as there is work, or after the pacer's
// interval on a busy node. journal/event-loop.md and journal/loop-on-many-cores.md have the alternatives.
//
// The loop has a thread for each core, but uses as few as keep up. A thread in a cycle has a slot, and with it a group
// of connections with an epoll instance of its own, and some shards. Busy threads run local cycles, which serve only
// their own group and shards. A full cycle serves everything, so no work depends on one thread. A request takes no lock
// of the whole loop: it goes from the queue of its group to that of its shard.
//
// The invariants:
//  1. Some thread is in a cycle or is the waiter. At most one is the waiter, and the rest are parked.
//  2. Queued work is seen: whoever schedules a shard wakes a blocked waiter if no thread is in a cycle, and a thread
//     looks for work after it has given up its slot.
type eventLoop struct {
	node   *node
	poller *transport.Poller
	// submitReads is the argument of attachDiskReader.
	submitReads func()
	// groups has an element for each slot, except for that of the additional thread of checkProgress.
	groups                             []sourceQueue
	pacedCycleCount, blockedCycleCount atomic.Uint64
	gate                               *tuning.BackgroundGate
	dispatcher

	// These change under mutex. activeSlots has a bit for each thread in a cycle.
	activeSlots         atomic.Uint64
	waiter, parkedCount atomic.Int32
	// interval and helpDelay are the pacer's at the end of the last full cycle.
	interval, helpDelay atomicDuration
	// helpTime is the time of the last poll of all groups, or wake-up of a parked thread.
	helpTime atomicDuration
	// fullCycleTime is the time at which a thread last decided on a full cycle.
	fullCycleTime atomicDuration
	hasDeferred   atomic.Bool

	_ cpu.CacheLinePad
	// executingCount is the number of threads in a full cycle that have not reached its output.
	executingCount atomic.Int32
	// mutex guards the fields below. A local cycle does not take it.
	mutex sync.Mutex
	pacer *tuning.Pacer
	// isGated is true while gate is open only between cycles.
	isGated bool
	// deferred is the output that waits for the end of a paced cycle's execution, since deferTime.
	deferred  peerOutput
	deferTime time.Duration
	// waitDeadline is the time at which a blocked waiter wakes by itself.
	waitDeadline time.Duration
	parked       []*loopThread
	// pollTime is the time of the last poll of all groups.
	pollTime time.Duration
}

func newEventLoop(n *node) (*eventLoop, error) {
	threadCount := min(n.coreCount, n.getShardCount())
	poller, err := transport.NewPoller(threadCount)
	return &eventLoop{
		node: n, poller: poller, groups: make([]sourceQueue, threadCount), pacer: tuning.NewPacer(n.coreCount), submitReads: func() {},
		gate: tuning.NewBackgroundGate(),
	}, err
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
	l.node.metrics.load.ThreadCount = len(l.groups)
	// The additional thread is for checkProgress.
	for range len(l.groups) + 1 {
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
	return l.activeSlots.Load() != 0 || l.waiter.Load() == waiterSleeping
}

// wakeIfIdle follows the queueing of work.
func (l *eventLoop) wakeIfIdle() {
	if l.activeSlots.Load() == 0 && l.waiter.Load() == waiterBlocked {
		l.poller.Wake()
	}
}

// deferOutput moves peers to the output of the present or the next cycle, if the loop is paced.
func (l *eventLoop) deferOutput(peers *peerOutput) {
	if l.interval.Load() == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.interval.Load() != 0 && l.isCycleExpected() {
		if !l.hasDeferred.Swap(true) {
			l.deferTime = l.node.getMonotonicTime()
		}
		l.deferred.moveFrom(peers)
	}
}

// reviewDeadline follows a change of a shard's deadline to an earlier time.
func (l *eventLoop) reviewDeadline() {
	if l.waiter.Load() != waiterBlocked {
		return
	}
	l.mutex.Lock()
	isLate := l.waiter.Load() == waiterBlocked && l.findDeadline() < l.waitDeadline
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
	if l.waiter.Load() == waiterAbsent && now-l.pollTime > blockedTimeout && len(l.parked) > 0 {
		l.blockedCycleCount.Add(1)
		l.takeParkedThread().parker.Notify()
	}
}

func (l *eventLoop) hasWork() bool {
	for index := range l.groups {
		if l.groups[index].hasSources() {
			return true
		}
	}
	return l.getScheduledShards() != 0 || l.hasDeferred.Load()
}

func (l *eventLoop) findDeadline() time.Duration {
	earliest := noDeadline
	for _, runner := range l.node.shards {
		if deadline := runner.getDeadline(); deadline != 0 {
			earliest = min(earliest, deadline)
		}
		if resumeTime := runner.queue.resumeTime.Load(); resumeTime != 0 {
			earliest = min(earliest, resumeTime)
		}
	}
	return earliest
}

func (l *eventLoop) countActiveThreads() int { return bits.OnesCount64(l.activeSlots.Load()) }

// takeParkedThread runs under the mutex. It returns the thread that parked last, which is the most likely to wait in the
// kernel. The caller must notify it.
func (l *eventLoop) takeParkedThread() *loopThread {
	thread := l.parked[len(l.parked)-1]
	l.parked = l.parked[:len(l.parked)-1]
	l.parkedCount.Store(int32(len(l.parked)))
	thread.takeSlot()
	return thread
}
