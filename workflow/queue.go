package workflow

import (
	"cmp"
	"maps"
	"runtime"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Handlers that compute must start a few at a time: together they would all time out, and delay the streams. Handlers that
// block must all start, because one may wait for another. Each method, sink and subscription therefore has a window, which
// limits its executions that have started since its last turn and have not returned. Turns are frequent unless they raise the
// latency of the scheduler. journal/start-queue.md has the alternatives.
const (
	turnInterval = 10 * time.Millisecond
	// A turn doubles a window, by at most maxWindowGrowth.
	minWindowPerProcessor, maxWindowGrowth = 2, 32
	// Handlers may compute after they have blocked, which shows only then. A lane of steps or deliveries therefore has a capacity,
	// of burstFactor minimum windows at first, which grows with each return at a low latency. Beyond it, the number of running
	// executions doubles in about rampDuration.
	burstFactor, rampDuration = 32, time.Second
	// From graceFactor minimum windows of such executions on, and above maxLatency, a backlog renews pingGracePeriod once in each
	// rampDuration.
	graceFactor, pingGracePeriod = 8, 10 * time.Second
	// A turn after which the latency has risen by maxLatencyRise has started handlers that compute.
	maxLatencyRise = 15 * time.Millisecond
	// Above idleLatency, only one lane has a turn at a time, so that a rise has one cause. Above maxLatency, no window grows.
	idleLatency, maxLatency = 5 * time.Millisecond, 100 * time.Millisecond
	// The turn after a rise waits for the latency, doubled for each of up to maxRiseCount rises, and at most for maxTurnDelay.
	// An idle latency ends that wait.
	maxRiseCount, maxTurnDelay = 6, 10 * time.Second
	// laneIdleTimeout without a new execution resets a window.
	laneIdleTimeout = time.Second
	// defaultTimeout is that of a delivery, and of a step without Type.HandlerTimeout.
	defaultTimeout = 30 * time.Second
	// maxLaneCount is the number of lanes at which the idle ones are deleted.
	maxLaneCount = 1024
)

type laneKey struct {
	kind                                     keelsonv1.TaskKind
	workflowType, method, sink, subscription string
}

// lane has the executions of one laneKey, from all streams.
type lane struct {
	// late has the executions that have waited for maxWait, and start only if no other waits. In a full queue, each would
	// otherwise start just before its timeout, and be cancelled.
	waiting, late intrusive.List[*execution]
	maxWait       time.Duration
	// link is in startQueue.backlogged from the first waiting execution until a turn finds none.
	link intrusive.Link[*lane]
	// activeCount counts the executions that have started in the turn with turnNumber, and have not returned.
	window, activeCount, riseCount int
	// runningCount also counts those of earlier turns. finishedCount counts the returns since the last turn.
	runningCount, finishedCount, capacity int
	isForRuns                             bool
	turnNumber                            uint64
	useTime, turnTime, nextTurnTime       time.Time
}

// startQueue decides when the executions of a worker start.
type startQueue struct {
	runners runnerPool
	// sessions has the registered streams as keys.
	sessions sync.Map
	// measureLatency returns the time that a runnable goroutine waits for a processor.
	measureLatency func() time.Duration

	mutex      sync.Mutex
	lanes      map[laneKey]*lane
	backlogged intrusive.List[*lane]
	// isTakingTurns is true while runTurns runs.
	isTakingTurns bool
	minWindow     int
}

func newStartQueue() *startQueue {
	return &startQueue{lanes: map[laneKey]*lane{}, minWindow: minWindowPerProcessor * runtime.GOMAXPROCS(0), measureLatency: func() time.Duration {
		startTime := time.Now()
		runtime.Gosched()
		return time.Since(startTime)
	}}
}

// addExecutions never blocks.
func (q *startQueue) addExecutions(executions []*execution) {
	now := time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, next := range executions {
		if next.task.GetConcurrencyLimit()+next.delivery.GetConcurrencyLimit() != 0 {
			q.runners.startTask(next) // It waits in the concurrencyLimiter instead.
			continue
		}
		next.lane, next.arrivalTime = q.findLane(next, now), now
		next.lane.waiting.PushLink(&next.laneLink, next)
		q.startWaiting(next.lane)
		if next.laneLink.IsLinked() && !next.lane.link.IsLinked() {
			q.backlogged.PushLink(&next.lane.link, next.lane)
		}
	}
	if q.backlogged.GetLength() > 0 && !q.isTakingTurns {
		q.isTakingTurns = true
		go q.runTurns()
	}
}

func (q *startQueue) findLane(next *execution, now time.Time) *lane {
	key := laneKey{next.task.GetKind(), next.task.GetType(), next.task.GetMethod(), next.delivery.GetSink(), next.delivery.GetSubscription()}
	found := q.lanes[key]
	if found == nil {
		if len(q.lanes) >= maxLaneCount {
			maps.DeleteFunc(q.lanes, func(_ laneKey, other *lane) bool { return !other.link.IsLinked() })
		}
		found = &lane{isForRuns: key.kind == keelsonv1.TaskKind_TASK_KIND_RUN}
		timeout := defaultTimeout
		if definition := next.session.worker.types[key.workflowType]; definition != nil {
			timeout = cmp.Or(time.Duration(definition.describeType().HandlerTimeoutMs)*time.Millisecond, timeout)
		}
		found.maxWait, q.lanes[key] = timeout/8*7, found
	}
	if now.Sub(found.useTime) > laneIdleTimeout && !found.link.IsLinked() {
		found.window, found.capacity, found.riseCount, found.finishedCount = q.minWindow, burstFactor*q.minWindow, 0, 0
		found.turnTime = now
	}
	found.useTime = now
	return found
}

func (l *lane) countWaiting() int { return l.waiting.GetLength() + l.late.GetLength() }

// takeNext returns nil unless an execution waits and the window has room for it.
func (l *lane) takeNext() *execution {
	if l.activeCount >= l.window || l.countWaiting() == 0 {
		return nil
	}
	for l.link.IsLinked() && l.waiting.GetLength() > 0 && time.Since(l.waiting.GetFirst().arrivalTime) >= l.maxWait {
		first := l.waiting.PopFirst()
		l.late.PushLink(&first.laneLink, first)
	}
	source := &l.waiting
	if source.GetLength() == 0 || l.late.GetLength() > 0 && l.late.GetFirst().cancelled.Load() {
		source = &l.late
	}
	next := source.PopFirst()
	next.turnNumber = l.turnNumber
	l.activeCount++
	l.runningCount++
	return next
}

func (q *startQueue) startWaiting(l *lane) {
	for next := l.takeNext(); next != nil; next = l.takeNext() {
		q.runners.startTask(next)
	}
}

// finishExecution returns the execution that the caller must run next, or nil.
func (q *startQueue) finishExecution(finished *execution) *execution {
	l := finished.lane
	if l == nil {
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	l.runningCount--
	l.finishedCount++
	if finished.turnNumber == l.turnNumber {
		l.activeCount--
	}
	return l.takeNext()
}

// runTurns returns when no execution waits.
func (q *startQueue) runTurns() {
	var served []*lane
	for previousLatency, isBacklogged := time.Duration(0), true; isBacklogged; {
		time.Sleep(turnInterval)
		latency := q.measureLatency()
		q.mutex.Lock()
		if latency > maxLatency {
			q.renewGracePeriod(time.Now())
		}
		for _, l := range served {
			q.adaptWindow(l, latency, latency-previousLatency)
		}
		served, previousLatency = q.startTurns(served[:0], latency), latency
		isBacklogged = q.backlogged.GetLength() > 0 || len(served) > 0
		q.isTakingTurns = isBacklogged
		q.mutex.Unlock()
	}
}

// adaptWindow takes the latency after the lane's turn, and its rise since before that turn.
func (q *startQueue) adaptWindow(l *lane, latency, rise time.Duration) {
	if rise >= maxLatencyRise {
		l.window, l.riseCount = max(l.window/2, q.minWindow), min(l.riseCount+1, maxRiseCount)
		l.capacity = max(l.capacity/2, burstFactor*q.minWindow)
		l.nextTurnTime = time.Now().Add(min(latency<<l.riseCount, maxTurnDelay))
		return
	}
	if l.riseCount = max(l.riseCount-1, 0); latency < maxLatency && l.riseCount == 0 {
		l.window += min(l.window, maxWindowGrowth)
	}
}

// startTurns appends the lanes that get a turn to served.
func (q *startQueue) startTurns(served []*lane, latency time.Duration) []*lane {
	now := time.Now()
	for range q.backlogged.GetLength() {
		l := q.backlogged.PopFirst()
		if l.countWaiting() == 0 {
			continue
		}
		q.backlogged.PushLink(&l.link, l)
		if now.Before(l.nextTurnTime) && latency > idleLatency {
			continue
		}
		if !l.isForRuns {
			q.applyCapacity(l, latency, now)
		}
		l.turnNumber++
		l.activeCount, l.finishedCount, l.turnTime = 0, 0, now
		q.startWaiting(l)
		if served = append(served, l); latency > idleLatency {
			break
		}
	}
	return served
}

// applyCapacity precedes a turn.
func (q *startQueue) applyCapacity(l *lane, latency time.Duration, now time.Time) {
	if latency <= idleLatency {
		l.capacity = max(l.capacity, min(l.capacity+l.finishedCount, 2*l.runningCount))
	}
	rampCount := int(time.Duration(l.runningCount) * min(now.Sub(l.turnTime), rampDuration) / rampDuration)
	l.window = min(l.window, max(l.capacity-l.runningCount, l.finishedCount+rampCount, q.minWindow))
	if l.runningCount >= graceFactor*q.minWindow && l.runningCount > 2*l.finishedCount && l.countWaiting() > l.window {
		q.renewGracePeriod(now)
	}
}

func (q *startQueue) renewGracePeriod(now time.Time) {
	for key := range q.sessions.Range {
		if session := key.(*streamSession); now.Sub(session.graceTime) >= rampDuration {
			session.graceTime = now
			go session.stream.Send(&keelsonv1.WorkerBatch{PingGracePeriodMs: uint32(pingGracePeriod.Milliseconds())})
		}
	}
}
