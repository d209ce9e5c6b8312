package nodeserver

import (
	"context"
	"time"

	"github.com/dilworth-freight/keelson/internal/node/tuning"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
)

// maxPhaseDuration bounds the reading of clients in one cycle, and separately the execution, so that overload does
// not delay replication and liveness.
const maxPhaseDuration = 2 * time.Millisecond

// loopThread is one goroutine of the eventLoop. Except for runCycles, its methods are called with the loop's mutex, and
// release it around all work.
type loopThread struct {
	*eventLoop
	parker   *tuning.Parker
	activity tuning.Activity
	output   output
	slice    timeSlice
	// executeSlice is the method slice.executeRequests.
	executeSlice shardEvent
	// sources holds the result of a poll, or the sources that have input left for the next cycle.
	sources []*transport.Source
}

func newLoopThread(l *eventLoop) *loopThread {
	t := &loopThread{eventLoop: l, parker: tuning.NewParker(), output: output{node: l.node}}
	t.executeSlice = t.slice.executeRequests
	return t
}

func (t *loopThread) runCycles(ctx context.Context) {
	for t.parker.Wait(ctx) {
		t.mutex.Lock()
		for isNeeded := true; isNeeded && ctx.Err() == nil; {
			start := t.node.getMonotonicTime()
			t.executingCount++
			hadWork := t.readSources(start)
			if hadWork && t.interval != 0 && t.waiter == waiterAbsent {
				// What a peer has sent meanwhile would otherwise wait for a whole interval.
				t.pollWithoutWaiting()
				t.readSources(start)
			}
			hadWork = t.runShards() || hadWork
			t.executingCount--
			t.flushOutput()
			isNeeded = t.awaitCycle(start, hadWork)
		}
		t.activeCount--
		t.parked = append(t.parked, t)
		t.mutex.Unlock()
		// This thread's poll may have consumed a Wake for the waiter.
		t.reviewDeadline()
	}
}

func (t *loopThread) readSources(start time.Duration) (hadWork bool) {
	for now := start; ; now = t.node.getMonotonicTime() {
		queue := &t.urgentSources
		if queue.Len() == 0 {
			queue = &t.clientSources
			if queue.Len() == 0 || now-start > maxPhaseDuration {
				return hadWork
			}
		}
		source := queue.Pop()
		hadWork = true
		t.unlockForWork(now)
		if source.HandleInput() {
			t.sources = append(t.sources, source)
		}
		t.mutex.Lock()
	}
}

func (t *loopThread) runShards() (hadWork bool) {
	start := t.node.getMonotonicTime()
	for _, runner := range t.node.shards {
		if deadline := runner.getDeadline(); deadline != 0 && deadline <= start {
			t.scheduleShard(runner)
		}
	}
	t.beginCycle(start)
	for now := start; len(t.shards) > 0 && now-start <= maxPhaseDuration; now = t.node.getMonotonicTime() {
		runner := t.takeShard()
		t.takeRequests(runner, &t.slice, now)
		hadWork = true
		t.unlockForWork(now)
		runner.enterShard(&t.output, t.executeSlice)
		t.mutex.Lock()
		t.finishSlice(runner, &t.slice, now)
	}
	return hadWork
}

// unlockForWork wakes another thread if the queued work has waited for too long.
func (t *loopThread) unlockForWork(now time.Duration) {
	var helper *loopThread
	hasQueue := t.urgentSources.Len()+t.clientSources.Len()+len(t.shards) > 0
	if hasQueue && len(t.parked) > 1 && now-t.helpTime > t.pacer.GetHelpDelay() {
		t.helpTime = now
		helper = t.takeParkedThread()
	}
	t.mutex.Unlock()
	if helper != nil {
		helper.parker.Notify()
	}
}

// flushOutput leaves the peers' share of a paced cycle to the last thread that executes, unless that takes too long.
func (t *loopThread) flushOutput() {
	var peers peerOutput
	now := t.node.getMonotonicTime()
	if t.interval == 0 || t.executingCount == 0 || t.deferred.isPending() && now-t.deferTime > t.interval {
		t.output.peers.moveFrom(&t.deferred)
		peers, t.output.peers = t.output.peers, peerOutput{}
	}
	t.mutex.Unlock()
	if peers.links != nil || peers.wakesSyncLoop {
		peers.flushToNetwork(t.node)
		t.output.peers = peers
	}
	t.output.flushMessages()
	t.mutex.Lock()
	t.queueSources(t.sources)
	t.sources = t.sources[:0]
}

// awaitCycle returns when the next cycle is due, or false at once if this thread is not needed for it.
func (t *loopThread) awaitCycle(start time.Duration, hadWork bool) (isNeeded bool) {
	now := t.node.getMonotonicTime()
	if t.interval = t.pacer.GetInterval(t.node.startTime.Add(t.pollTime)); t.isCutOff.Load() {
		t.interval = 0
	}
	t.pacer.RecordCycle(now - start)
	t.node.metrics.load.RecordBusyTime(now - start)
	delay := t.pollTime + t.interval - now
	if delay <= 0 && t.waiter != waiterSleeping && (t.hasWork() || t.activeCount > 1 || t.interval != 0) {
		// The loop is behind. Threads that find work continue, and do not pay for a wake-up.
		if t.pollSources(waiterAbsent, 0); t.hasWork() {
			return true
		}
		hadWork = false
	}
	switch {
	case t.waiter == waiterSleeping, t.waiter == waiterBlocked && !t.hasWork():
		return false
	case t.waiter == waiterBlocked:
	case delay > 0 && (hadWork || t.hasWork()):
		t.pacedCycleCount.Add(1)
		t.pollSources(waiterSleeping, delay)
	case !t.hasWork():
		t.waitDeadline = t.findDeadline()
		t.pollSources(waiterBlocked, t.waitDeadline-now)
	}
	return true
}

// pollSources queues the sources that have input. Unless state is waiterAbsent, it first waits for up to timeout.
func (t *loopThread) pollSources(state waiterState, timeout time.Duration) {
	if state != waiterAbsent {
		t.waiter = state
		t.activeCount--
	}
	hasDeadline := t.waitDeadline != noDeadline
	t.mutex.Unlock()
	start, isActive := t.activity.BeginWait()
	var pollTimeout time.Duration
	switch {
	case state == waiterSleeping:
		tuning.SleepBriefly(timeout)
	case state == waiterAbsent || timeout <= 0:
	case isActive:
		timeout = min(timeout, tuning.MaxKernelWait)
		pollTimeout = timeout
	case hasDeadline:
		t.poller.Park(start.Add(timeout))
	default:
		t.poller.Park(time.Time{})
	}
	t.sources = t.poller.Poll(t.sources, pollTimeout)
	t.activity.EndWait(start)
	t.mutex.Lock()
	if state != waiterAbsent {
		t.waiter = waiterAbsent
		t.activeCount++
	}
	t.pollTime = t.node.getMonotonicTime()
	t.helpTime = t.pollTime
	if lateness := t.pollTime - start.Sub(t.node.startTime) - max(timeout, 0); lateness > 0 {
		t.node.metrics.load.RecordBusyTime(lateness)
	}
	t.queueSources(t.sources)
	t.sources = t.sources[:0]
}

func (t *loopThread) pollWithoutWaiting() {
	t.mutex.Unlock()
	unfinishedCount := len(t.sources)
	t.sources = t.poller.Poll(t.sources, 0)
	t.mutex.Lock()
	t.queueSources(t.sources[unfinishedCount:])
	t.sources = t.sources[:unfinishedCount]
}
