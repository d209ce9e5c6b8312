package nodeserver

import (
	"context"
	"math/bits"
	"time"

	"github.com/dilworth-freight/keelson/internal/node/tuning"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
)

const (
	// maxPhaseDuration bounds the reading of clients in one cycle, and separately the execution, so that overload does
	// not delay replication and liveness.
	maxPhaseDuration = 2 * time.Millisecond
	// While threads run local cycles, one of them starts a full cycle after each fullCycleInterval. It bounds the wait of
	// the work whose own thread is parked, or has lost its processor.
	fullCycleInterval = 250 * time.Microsecond
)

// loopThread is one goroutine of the eventLoop.
type loopThread struct {
	*eventLoop
	parker   *tuning.Parker
	activity tuning.Activity
	// slot is the thread's bit in activeSlots, and the index of its group.
	slot int
	// nextShard is the index at which the search for a scheduled shard starts.
	nextShard int
	output    output
	slice     timeSlice
	budget    readBudget
	// executeSlice is the method slice.executeRequests.
	executeSlice shardEvent
	// batch is scratch space. unfinished holds the sources that have input left for the next cycle.
	batch, unfinished []*transport.Source
}

func newLoopThread(l *eventLoop) *loopThread {
	t := &loopThread{eventLoop: l, parker: tuning.NewParker(), output: output{node: l.node}}
	t.executeSlice = t.slice.executeRequests
	return t
}

// takeSlot runs under the loop's mutex. It keeps the previous slot if that is free, because its state is in the cache.
func (t *loopThread) takeSlot() {
	if active := t.activeSlots.Load(); active&(1<<t.slot) != 0 || t.slot >= len(t.groups) {
		t.slot = bits.TrailingZeros64(^active)
	}
	t.activeSlots.Or(1 << t.slot)
}

// releaseSlot runs under the loop's mutex.
func (t *loopThread) releaseSlot() { t.activeSlots.And(^uint64(1 << t.slot)) }

func (t *loopThread) runCycles(ctx context.Context) {
	for t.parker.Wait(ctx) {
		for isNeeded := true; isNeeded; {
			start := t.node.getMonotonicTime()
			hadWork := t.runFullCycle(start)
			for ctx.Err() == nil && t.pollOwnGroup() {
				start = t.finishCycle(start)
				t.runLocalCycle(start)
			}
			t.mutex.Lock()
			if isNeeded = ctx.Err() == nil && t.awaitCycle(start, hadWork) && ctx.Err() == nil; !isNeeded {
				t.releaseSlot()
				t.parked = append(t.parked, t)
				t.parkedCount.Store(int32(len(t.parked)))
			}
			t.mutex.Unlock()
		}
		if t.hasWork() {
			t.wakeIfIdle()
		}
		// This thread's poll may have consumed a Wake for the waiter.
		t.reviewDeadline()
	}
}

func (t *loopThread) runFullCycle(start time.Duration) (hadWork bool) {
	t.executingCount.Add(1)
	hadWork = t.readSources(start, len(t.groups))
	if hadWork && t.interval.Load() != 0 && t.waiter.Load() == waiterAbsent {
		// What a peer has sent meanwhile would otherwise wait for a whole interval.
		t.queueSources(t.pollAllGroups(0))
		t.readSources(start, len(t.groups))
	}
	start = t.node.getMonotonicTime()
	t.mutex.Lock()
	t.nextShard = t.beginCycle(start, t.nextShard)
	t.mutex.Unlock()
	hadWork = t.runShards(start, allShards) || hadWork
	t.executingCount.Add(-1)
	t.flushOutput()
	return hadWork
}

func (t *loopThread) runLocalCycle(start time.Duration) {
	t.readSources(start, 1)
	t.runShards(t.node.getMonotonicTime(), t.selectLocalShards())
	t.flushOutput()
}

// finishCycle accounts for the cycle that began at start, and returns its end.
func (t *loopThread) finishCycle(start time.Duration) time.Duration {
	now := t.node.getMonotonicTime()
	t.node.metrics.load.RecordBusyTime(now - start)
	if t.budget.hasUnreadClients {
		t.node.metrics.load.RecordBacklog(now-start, t.budget.socketDelay)
	}
	t.budget.finishCycle(now - start)
	return now
}

// pollOwnGroup reports whether the next cycle is a local one. A paced loop has none, because its cycles are few.
func (t *loopThread) pollOwnGroup() bool {
	if t.countActiveThreads() < 2 || t.slot >= len(t.groups) || t.interval.Load() != 0 {
		return false
	}
	now, previous := t.node.getMonotonicTime(), t.fullCycleTime.Load()
	if now-previous > fullCycleInterval && t.fullCycleTime.value.CompareAndSwap(int64(previous), int64(now)) {
		return false
	}
	t.batch = t.poller.PollGroup(t.batch[:0], t.slot)
	t.queueSources(t.batch)
	return t.groups[t.slot].hasSources() || t.getScheduledShards()&t.selectLocalShards() != 0
}

func (t *loopThread) pollAllGroups(timeout time.Duration) []*transport.Source {
	t.batch = t.poller.Poll(t.batch[:0], timeout)
	return t.batch
}

// selectLocalShards returns the shards that do not belong to the slot of another thread in a cycle.
func (t *loopThread) selectLocalShards() shardSet {
	otherSlots := shardSet(t.activeSlots.Load()) &^ (1 << t.slot) & (1<<len(t.groups) - 1)
	local := allShards
	for first := 0; first < len(t.node.shards); first += len(t.groups) {
		local &^= otherSlots << first
	}
	return local
}

// readSources reads the queues of groupCount groups, from the thread's own on.
func (t *loopThread) readSources(start time.Duration, groupCount int) (hadWork bool) {
	for offset := range groupCount {
		queue := &t.groups[(t.slot+offset)%len(t.groups)]
		for t.readBatch(queue, true, noDeadline) {
			hadWork = true
		}
	}
	for offset := range groupCount {
		queue := &t.groups[(t.slot+offset)%len(t.groups)]
		hadWork = t.readClients(queue, start) || hadWork
	}
	return hadWork
}

func (t *loopThread) readClients(queue *sourceQueue, start time.Duration) (hadWork bool) {
	for ; queue.clientCount.Load() > 0; hadWork = true {
		now, latestTime := t.node.getMonotonicTime(), noDeadline
		if t.budget.isExhausted() && !t.needsAllRequests.Load() {
			latestTime = now - maxSocketDelay
		}
		if now-start > maxPhaseDuration || !t.readBatch(queue, false, latestTime) {
			t.budget.hasUnreadClients = t.budget.hasUnreadClients || queue.clientCount.Load() > 0
			break
		}
		t.budget.usedDuration += t.node.getMonotonicTime() - now
	}
	return hadWork
}

// readBatch handles the result of sourceQueue.takeSources, and reports whether there was one.
func (t *loopThread) readBatch(queue *sourceQueue, isUrgent bool, latestTime time.Duration) bool {
	var queueTime time.Duration
	if t.batch, queueTime = queue.takeSources(t.batch[:0], isUrgent, latestTime); len(t.batch) == 0 {
		return false
	}
	now := t.node.getMonotonicTime()
	if !isUrgent {
		t.budget.socketDelay = max(t.budget.socketDelay, now-queueTime)
	}
	t.requestHelp(now)
	t.unfinished = transport.HandleInputs(t.batch, t.unfinished, now-queueTime)
	return true
}

// runShards runs those of shards that are scheduled or due, and its own first.
func (t *loopThread) runShards(start time.Duration, shards shardSet) (hadWork bool) {
	for _, runner := range t.node.shards {
		if shards&(1<<runner.index) == 0 {
			continue
		}
		if deadline := runner.getDeadline(); deadline != 0 && deadline <= start {
			t.scheduleShard(runner)
		}
	}
	for now := start; now-start <= maxPhaseDuration; now = t.node.getMonotonicTime() {
		runner := t.takeShard(shards&t.selectLocalShards(), t.nextShard)
		if runner == nil {
			if runner = t.takeShard(shards, t.nextShard); runner == nil {
				break
			}
		}
		t.nextShard, hadWork = runner.index+1, true
		t.takeRequests(runner, &t.slice, now)
		t.requestHelp(now)
		runner.enterShard(&t.output, t.executeSlice)
		t.finishSlice(runner, &t.slice, now)
	}
	return hadWork
}

// requestHelp wakes another thread if the queued work has waited for too long.
func (t *loopThread) requestHelp(now time.Duration) {
	if t.parkedCount.Load() < 2 || now-t.helpTime.Load() <= t.helpDelay.Load() || !t.hasWork() {
		return
	}
	t.helpTime.Store(now)
	t.wakeThreads(t.countActiveThreads() + 1)
}

// wakeThreads wakes parked threads, but not the last, until threadCount are in a cycle.
func (t *loopThread) wakeThreads(threadCount int) {
	for range threadCount - t.countActiveThreads() {
		t.mutex.Lock()
		if len(t.parked) < 2 {
			t.mutex.Unlock()
			return
		}
		helper := t.takeParkedThread()
		t.mutex.Unlock()
		helper.parker.Notify()
	}
}

// flushOutput leaves the peers' share of a paced cycle to the last thread that executes, unless that takes too long.
func (t *loopThread) flushOutput() {
	interval := t.interval.Load()
	isLast := interval == 0 || t.executingCount.Load() == 0
	if t.hasDeferred.Load() {
		t.mutex.Lock()
		if isLast = isLast || t.node.getMonotonicTime()-t.deferTime > interval; isLast {
			t.output.peers.moveFrom(&t.deferred)
			t.hasDeferred.Store(false)
		}
		t.mutex.Unlock()
	}
	if isLast {
		t.output.peers.flushToNetwork(t.node)
	}
	t.output.flushMessages()
	t.queueSources(t.unfinished)
	t.unfinished = t.unfinished[:0]
}

// awaitCycle returns when the next cycle is due, or false at once if this thread is not needed for it. It is called
// with the loop's mutex, and releases it while it waits.
func (t *loopThread) awaitCycle(start time.Duration, hadWork bool) (isNeeded bool) {
	isBehind := t.budget.hasUnreadClients
	now := t.finishCycle(start)
	interval := t.updatePace()
	t.pacer.RecordCycle(now-start, isBehind)
	delay := t.pollTime + interval - now
	if isBehind && len(t.groups) == 1 {
		delay = 0
	}
	t.isGated = t.node.coreCount == 1 && (t.pacer.IsPaced() || t.pacer.Copies.IsCopying(t.node.startTime.Add(now)))
	if !t.isGated {
		t.gate.Open()
	} else if slot := t.gate.GetOwedSlot(now - start); slot > 0 && !t.canPauseBackground(isBehind, now-start) {
		delay = max(delay, slot)
	}
	if delay <= 0 && t.waiter.Load() != waiterSleeping && (t.hasWork() || t.countActiveThreads() > 1 || interval != 0) {
		// The loop is behind. Threads that find work continue, and do not pay for a wake-up.
		if t.pollSources(waiterAbsent, 0); t.hasWork() {
			return true
		}
		hadWork = false
	}
	switch waiter := t.waiter.Load(); {
	case waiter == waiterSleeping, waiter == waiterBlocked && !t.hasWork():
		return false
	case waiter == waiterBlocked:
	case delay > 0 && (hadWork || t.hasWork()):
		t.pacedCycleCount.Add(1)
		t.pollSources(waiterSleeping, delay)
	case !t.hasWork():
		t.pollSources(waiterBlocked, 0)
	}
	return true
}

// canPauseBackground runs under the loop's mutex, after a cycle of cycleDuration.
func (t *loopThread) canPauseBackground(isBehind bool, cycleDuration time.Duration) bool {
	return (isBehind || cycleDuration > targetCycleDuration) && t.pacer.HasPauseCredit()
}

// updatePace runs under the loop's mutex, and returns the interval.
func (t *loopThread) updatePace() time.Duration {
	pollTime := t.node.startTime.Add(t.pollTime)
	if t.pacer.IsWindowOver(pollTime) {
		for _, runner := range t.node.shards {
			t.pacer.CountRequests(runner.queue.takeCounts())
		}
	}
	interval := t.pacer.GetInterval(pollTime)
	if t.isCutOff.Load() {
		interval = 0
	}
	t.interval.Store(interval)
	t.helpDelay.Store(t.pacer.GetHelpDelay())
	return interval
}

// pollSources queues the sources that have input. It first sleeps for timeout if state is waiterSleeping, and waits for
// work if it is waiterBlocked. It is called with the loop's mutex, and releases it meanwhile.
func (t *loopThread) pollSources(state waiterState, timeout time.Duration) {
	if state != waiterAbsent {
		t.waiter.Store(state)
		t.releaseSlot()
	}
	hasDeadline := true
	// Whoever has queued work or set a deadline before those two changes has not woken this thread.
	if state == waiterBlocked && !t.hasWork() {
		t.waitDeadline = t.findDeadline()
		timeout, hasDeadline = t.waitDeadline-t.node.getMonotonicTime(), t.waitDeadline != noDeadline
	}
	isGated := t.isGated
	t.mutex.Unlock()
	start, isActive := t.activity.BeginWait()
	if isGated && state == waiterSleeping {
		t.gate.OpenSlot(timeout)
	} else if isGated && timeout > 0 || !hasDeadline {
		t.gate.Open()
	}
	var pollTimeout time.Duration
	switch {
	case state == waiterSleeping:
		tuning.SleepBriefly(timeout - time.Since(start))
	case timeout <= 0:
	case isActive:
		timeout = min(timeout, tuning.MaxKernelWait)
		pollTimeout = timeout
	case hasDeadline:
		t.poller.Park(start.Add(timeout))
	default:
		t.poller.Park(time.Time{})
	}
	t.queueSources(t.pollAllGroups(pollTimeout))
	t.activity.EndWait(start)
	t.mutex.Lock()
	if state != waiterAbsent {
		t.takeSlot()
		t.waiter.Store(waiterAbsent)
	}
	if t.isGated && t.waiter.Load() == waiterAbsent {
		t.gate.Close()
	}
	if isActive && t.waiter.Load() == waiterAbsent {
		t.poller.LeaveScheduler()
	}
	t.pollTime = t.node.getMonotonicTime()
	t.helpTime.Store(t.pollTime)
	if lateness := t.pollTime - start.Sub(t.node.startTime) - max(timeout, 0); lateness > 0 {
		t.node.metrics.load.RecordBusyTime(lateness)
	}
	// One wake-up for each helpDelay would stretch a paced cycle on many cores to several intervals.
	if threadCount := t.pacer.GetBusyCoreCount(); t.interval.Load() != 0 && threadCount > t.countActiveThreads() && t.hasWork() {
		t.mutex.Unlock()
		t.wakeThreads(threadCount)
		t.mutex.Lock()
	}
}
