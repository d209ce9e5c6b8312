package dispatch

import "time"

// A node does not know how many tasks a worker can run. With too many, they queue in the worker, for a CPU or for whatever
// their handlers share, and time out there. Handlers that hang time out too, but must not slow down the others. A queue
// yields slow answers, which take over half of their timeout, and no fast ones to the tasks behind it.
//
// A window therefore limits the number of a budget's tasks only once most of them time out beside slow answers. Messages that
// have timed out have a budget of their own, which always has a window. A timeout parks a workflow only if no window can
// lower its concurrency. journal/backlog-window.md has the alternatives.

const (
	// RetryWindow is the initial window of Member.Retries, and its minimum without slow answers.
	RetryWindow = 16
	// A worker has many budgets, so their windows alone can exceed its capacity. OverloadLimit is the concurrency limit of the
	// steps of a window of 1. Unless the window has grown, a Task.IsLateRetry has it beside slow answers, and RetryLimit otherwise.
	OverloadLimit, RetryLimit = 4, 16
	// MaxWaitingRetries bounds the waiters of Member.Retries, which hold no permit.
	MaxWaitingRetries = MaxPermits
	// A slow answer starts a window for slowAnswerTimeouts times the timeout, and sustains one for windowTimeouts.
	slowAnswerTimeouts, windowTimeouts = 2, 16
	// A late retry waits for up to startDelayTimeouts times its timeout for the worker's queue to drain.
	startDelayTimeouts = 3
	// TimeoutText is part of the message of Owner.AbortTask for ReasonTimeout. Control records store it.
	TimeoutText = "no result within the timeout of"
)

// outcomeCounts holds the numbers of a budget's tasks that were answered in time, and that have timed out.
// fastSurplus is the number of answers within an eighth of the timeout, minus that of the slow ones.
type outcomeCounts struct{ answerCount, timeoutCount, fastSurplus int }

// window limits the number of a budget's tasks and reservations.
type window struct {
	// size is 0 for no limit.
	size int
	// shrinkTime is that of the last timeout that has applied the limit, and fullTime the last time at which work waited.
	shrinkTime, fullTime time.Duration
	// timeout is that of the tasks, and minRunTime the shortest time to an answer since shrinkTime, or 0.
	timeout, minRunTime time.Duration
}

// slowAnswer is the time of the last slow answer.
type slowAnswer struct {
	time    time.Duration
	isKnown bool
}

func (a slowAnswer) isAfter(startTime time.Duration) bool { return a.isKnown && a.time >= startTime }

func (b *Budget) isForRetries() bool { return b.member != nil && b == &b.member.Retries }

func (b *Budget) getDefaultWindow() int {
	if b.isForRetries() {
		return RetryWindow
	}
	return 0
}

// hasSlowAnswer considers any work of the worker for retries, and only that of the member for first attempts.
func (b *Budget) hasSlowAnswer(startTime time.Duration) bool {
	if b.isForRetries() {
		return b.member.Worker.slowAnswer.isAfter(startTime)
	}
	return b.member.slowAnswer.isAfter(startTime) || b.member.Worker.forgottenAnswer.isAfter(startTime)
}

// expireWindow ends the limit once no work has waited for one timeout.
func (b *Budget) expireWindow(now time.Duration) {
	if w := &b.window; b.waiters.GetLength() > 0 {
		w.fullTime = now
	} else if now-w.fullTime > w.timeout {
		w.size = b.getDefaultWindow()
	}
}

// RecordAnswer must precede Finish for each answer of a worker, also to a fenced task.
func (t *Task) RecordAnswer() {
	b := t.budget
	if t.hasResult || t.IsWaitingToStart || t.Timeout == 0 || t.member == nil || b != nil && b.isForCalls {
		return
	}
	now := t.dispatcher.config.Now()
	runTime := now - t.since
	// A handler that watches for its cancellation answers that at once.
	if b != nil && runTime > t.Timeout/2 || t.hasTimedOut && runTime > t.Timeout/8 {
		t.member.slowAnswer = slowAnswer{now, true}
		t.Worker.slowAnswer = t.member.slowAnswer
	}
	if b == nil {
		return
	}
	b.outcomes.answerCount++
	if runTime <= t.Timeout/8 {
		b.outcomes.fastSurplus++
		b.lastFastStartTime = max(b.lastFastStartTime, t.since)
	} else if runTime > t.Timeout/2 {
		b.outcomes.fastSurplus--
	}
	if w := &b.window; w.size != 0 && t.since >= w.shrinkTime {
		if w.minRunTime == 0 || runTime < w.minRunTime {
			w.minRunTime = runTime
		}
		// The window doubles in each round trip, until the tasks wait in the worker for a quarter of their timeout.
		if b.waiters.GetLength() > 0 && runTime <= max(t.Timeout/4, w.minRunTime/4*5) {
			w.size++
		}
	}
}

// RecordForgottenAnswer takes a successful answer to an unknown task, which has been fenced before maxFencedTasks others.
func (w *Worker) RecordForgottenAnswer() {
	w.forgottenAnswer = slowAnswer{w.dispatcher.config.Now(), true}
	w.slowAnswer = w.forgottenAnswer
}

// recordTimeout sets the window to half of the answers during the task's timeout, if most outcomes in that time were timeouts.
func (t *Task) recordTimeout(now time.Duration) {
	b := t.budget
	if t.hasTimedOut = true; b == nil || b.member == nil {
		return
	}
	b.outcomes.timeoutCount++
	answerCount, timeoutCount := b.outcomes.answerCount-t.startOutcomes.answerCount, b.outcomes.timeoutCount-t.startOutcomes.timeoutCount
	t.MayHaveQueued = t.canLowerConcurrency(now, b.taskCount-1+timeoutCount-1)
	if b != &b.member.Messages && !b.isForRetries() || timeoutCount <= answerCount {
		return
	}
	w := &b.window
	size, evidenceTimeouts := max(answerCount/2, 1), slowAnswerTimeouts
	if w.size != 0 && w.size != b.getDefaultWindow() {
		size = min(size, w.size)
		if b.isForRetries() || t.hasAbandonedPeer(now) {
			evidenceTimeouts = windowTimeouts
		}
	}
	if !b.hasSlowAnswer(now-time.Duration(evidenceTimeouts)*t.Timeout) || !b.isForRetries() && t.wasOvertaken() {
		size = b.getDefaultWindow()
	}
	*w = window{size: size, shrinkTime: now, fullTime: now, timeout: t.Timeout}
}

// wasOvertaken reports whether a later task has got a fast answer. A pool that wakes its waiters at random gives some of those
// too, but more slow ones.
func (t *Task) wasOvertaken() bool {
	return t.budget.lastFastStartTime > t.since && t.budget.outcomes.fastSurplus > t.startOutcomes.fastSurplus
}

// canLowerConcurrency takes the number of the budget's other tasks that run, or have timed out since the task's start.
func (t *Task) canLowerConcurrency(now time.Duration, peerCount int) bool {
	switch b := t.budget; {
	case !t.isAtMinimum && t.Worker.slowAnswer.isAfter(now-slowAnswerTimeouts*t.Timeout):
		return true
	case b == &b.member.Messages:
		return peerCount > 0
	case b.isForRetries() && t.ConcurrencyLimit != 0:
		// A shard whose tasks all queue behind those of other shards gets no slow answer.
		return t.IsFirstRetry && !t.isAtMinimum && peerCount > 0
	default:
		return peerCount >= 2*RetryWindow
	}
}

// applyWindow precedes the start of a task that has a budget.
func (t *Task) applyWindow() {
	b := t.budget
	isLimitedRetry := t.IsLateRetry && b.isForRetries() && b.window.size <= RetryWindow
	// The window of a single message expires during its backoff.
	t.isAtMinimum = b.window.size == 1 || isLimitedRetry && b.hasSlowAnswer(t.dispatcher.config.Now()-windowTimeouts*t.Timeout)
	t.startOutcomes = b.outcomes
	if _, isStep := t.Owner.(Handler); !isStep || t.ConcurrencyLimit != 0 || !t.Worker.registration.SupportsConcurrencyLimits {
		return
	}
	if t.isAtMinimum {
		t.ConcurrencyLimit = OverloadLimit
	} else if isLimitedRetry {
		t.ConcurrencyLimit = RetryLimit
	}
	t.IsWaitingToStart = t.ConcurrencyLimit != 0
}

// startOrDelay passes the worker's start request to the owner, or leaves it to the next sweep. The task holds its permit
// meanwhile, so that no other task of its concurrency limit joins the worker's queue.
func (t *Task) startOrDelay() {
	if d := t.dispatcher; t.mustDelayStart(d.config.Now()) {
		d.delayedTasks.PushLink(&t.stateLink, t)
		d.requestSweep()
	} else {
		t.Owner.(LimitedOwner).HandleStartRequest(t.startRequestID)
	}
}

// mustDelayStart reports whether a late retry would queue behind tasks that have timed out and still run, which its
// concurrency limit does not count.
func (t *Task) mustDelayStart(now time.Duration) bool {
	if !t.IsNearLastAttempt || !t.isAtMinimum || t.budget != &t.member.Retries || t.ConcurrencyLimit != OverloadLimit ||
		t.member.isRemoved || now-t.since >= startDelayTimeouts*t.Timeout {
		return false
	}
	return t.hasAbandonedPeer(now)
}

// hasAbandonedPeer reports whether another task of the member has timed out and still runs.
func (t *Task) hasAbandonedPeer(now time.Duration) bool {
	for fenced := range t.dispatcher.fencedTasks.IterateValues() {
		if fenced.member == t.member && fenced.hasTimedOut && now-fenced.since < windowTimeouts*t.Timeout {
			return true
		}
	}
	return false
}

// DelayedRetries describes the messages of a type that have timed out, and wait for the window of one worker.
type DelayedRetries struct {
	Table, Type string
	Count       int
}

// ListDelayedRetries returns the waiters of the windows that a timeout has limited within the last two timeouts.
func (d *Dispatcher) ListDelayedRetries() (delayed []DelayedRetries) {
	for pool := range d.poolList.IterateValues() {
		for _, member := range pool.members {
			w, count := &member.Retries.window, member.Retries.waiters.GetLength()
			if count > 0 && d.config.Now()-w.shrinkTime < 2*w.timeout {
				delayed = append(delayed, DelayedRetries{pool.table, pool.key.Name, count})
			}
		}
	}
	return delayed
}
