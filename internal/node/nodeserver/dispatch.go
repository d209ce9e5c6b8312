package nodeserver

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/node/tuning"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxQueueDelay is the age of a flow's oldest request for a shard above which new ones are shed.
	maxQueueDelay = 50 * time.Millisecond
	// maxRequestsPerSlice bounds the requests that a shard executes before the next shard's time slice.
	maxRequestsPerSlice = 64
	// maxSliceDuration is the duration of a time slice above which the shard's next time slice has fewer requests. Work that was accepted
	// earlier waits for the shard's lock during a time slice, and a workflow does so for each step (journal/request-dispatch.md).
	maxSliceDuration = time.Millisecond
	// maxOrdinaryScanLimit is the highest limit of a scan outside flowLarge.
	maxOrdinaryScanLimit = 100
	// sizeSmoothing is the inverse weight of one response in the recent size.
	sizeSmoothing = 4
	// A request waits for a rateLimiter for at most its timeout divided by timeoutDivisor.
	timeoutDivisor = 4
)

// shedReason is the content of the response to a shed request.
type shedReason struct {
	message string
	reason  wire.Reason
}

var (
	shedByQueue  = &shedReason{message: "too many requests are queued"}
	shedByMemory = &shedReason{message: "too many requests are in progress for the node's memory"}
	shedByShare  = &shedReason{message: "the table's large operations exceed its share of the node"}
	shedByQuota  = &shedReason{wire.QuotaMessage, wire.Reason_REASON_QUOTA}
)

// dispatcher is the part of an eventLoop that divides the node among tables. The loop's mutex guards what is not atomic.
type dispatcher struct {
	shares tableShares
	// cyclePressure weights the costs that count against a quantum. It was computed at pressureTime.
	cyclePressure atomic.Int64
	pressureTime  time.Duration
	// grantedCost is the sum of the quanta of all full cycles, the latest of which began at cycleStart.
	grantedCost atomic.Int64
	cycleStart  time.Duration
	// isCutOff is true if work waits for the next cycle's quantum.
	isCutOff atomic.Bool
	// needsAllRequests suspends the readBudget. It is true while flows compete, because only requests that have been read
	// can be ordered fairly, and while workers have tasks, whose results must not wait behind new requests.
	needsAllRequests atomic.Bool
	// hasTasks is true if a worker has had a task since pressureTime.
	hasTasks atomic.Bool
	hotKeys  hotKeyDetector

	_ cpu.CacheLinePad
	// scheduledShards is the shardSet of the shards that wait for a time slice.
	scheduledShards atomic.Uint64
	_               cpu.CacheLinePad
}

// dispatchState is the part of a clientRequest that the dispatcher sets.
type dispatchState struct {
	queue *flowQueue
	// isMetered is true if the request has reserved delays that its response corrects.
	isMetered bool
	reserved  delays
	// windowCost is the result of costWindow.addCost, or nil.
	windowCost      *atomic.Int64
	startTime, cost time.Duration
	shedReason      *shedReason
}

// submitRequests queues the requests of one read, and returns those that it sheds in the same slice. Reading only decodes,
// so the queue shows the real backlog, and overload is shed before any work is spent on it (journal/request-dispatch.md).
// It locks the queue of each shard once.
func (l *eventLoop) submitRequests(requests []*clientRequest) (shed []*clientRequest) {
	shed = requests[:0]
	counts := tuning.RequestCounts{RequestCount: len(requests), ReadCount: 1}
	if len(requests) > 1 || l.hasUnansweredRequest(requests[0].runner) {
		counts.OverlappingCount = len(requests)
	}
	for len(requests) > 0 {
		// An admitted request belongs to its shard, so the others move to the front, behind those that were shed.
		runner, rest := requests[0].runner, requests[:0]
		queue, firstShed := &runner.queue, len(shed)
		queue.mutex.Lock()
		for _, queued := range requests {
			if queued.runner != runner {
				rest = append(rest, queued)
			} else if queued.shedReason = l.admitRequest(queued, queued.arrivalTime); queued.shedReason != nil {
				rest = slices.Insert(rest, len(shed)-firstShed, queued)
				shed = shed[:len(shed)+1]
			} else {
				queued.countOperation()
				queue.addRequest(queued)
			}
		}
		queue.counts.Add(counts)
		l.scheduleShardLocked(runner)
		queue.mutex.Unlock()
		requests, counts = rest[len(shed)-firstShed:], tuning.RequestCounts{}
	}
	l.wakeIfIdle()
	return shed
}

// hasUnansweredRequest looks at likeliest first, so that a busy node reads the counter of no other shard.
func (l *eventLoop) hasUnansweredRequest(likeliest *shardRunner) bool {
	hasRequest := func(runner *shardRunner) bool { return runner.queue.unansweredCount.Load() > 0 }
	return hasRequest(likeliest) || slices.ContainsFunc(l.node.shards, hasRequest)
}

// scheduleShards makes a cycle run the posted events of shards.
func (l *eventLoop) scheduleShards(shards shardSet) {
	if shards == 0 {
		return
	}
	for index, runner := range l.node.shards {
		if shards&(1<<index) != 0 {
			l.scheduleShard(runner)
		}
	}
	l.wakeIfIdle()
}

func (r *clientRequest) measureRequest() usage {
	return measureRequest(r.request, int(r.byteCount-requestOverheadBytes))
}

// chargeResponse replaces the reserved size of the response by its real one. It runs under the shard's lock.
func (r *clientRequest) chargeResponse(response *wire.Response) {
	r.recordDelay()
	r.runner.queue.unansweredCount.Add(-1)
	if r.isLatencyMeasured() {
		r.queue.inFlight.addCount(r.arrivalTime, -1)
	}
	if !r.isMetered {
		return
	}
	if r.windowCost != nil {
		r.windowCost.Add(-int64(r.cost))
	}
	queue, requested := r.queue, r.measureRequest()
	used := requested
	used.addResponse(response)
	updateAverage := func(average *atomic.Int64, sample int64) { average.Add((sample - average.Load()) / sizeSmoothing) }
	if response.Code == wire.Code_CODE_OK {
		updateAverage(&queue.responseCost, int64(used.cost-requested.cost))
		updateAverage(&queue.responseBytes, int64(used.byteCount-requested.byteCount))
	}
	actual := queue.share.computeDelays(used)
	now := r.runner.getLockTime()
	queue.share.addDelays(&queue.flow.limiter, now, delays{actual.flow - r.reserved.flow, actual.quota - r.reserved.quota})
}

// admitRequest sets the request's dispatchState, or returns the reason for shedding it. It runs under the mutex of the
// shard's queue.
func (l *eventLoop) admitRequest(r *clientRequest, now time.Duration) *shedReason {
	used := r.measureRequest()
	queue := l.classifyRequest(r, used.cost)
	r.dispatchState = dispatchState{queue: queue, startTime: now, cost: used.cost}
	// The size of large responses must be known before another table arrives.
	isNodeShared := queue.share.isNodeShared.Load()
	r.isMetered = isNodeShared || queue.share.hasQuota() || queue.flow == &queue.share.flows[flowLarge]
	maxWait := maxDelay
	if timeout := time.Duration(r.request.TimeoutMs) * time.Millisecond; timeout != 0 {
		maxWait = min(maxWait, timeout/timeoutDivisor)
	}
	var queueAge time.Duration
	if len(queue.requests) > 0 {
		queueAge = now - queue.requests[0].startTime
	}
	used.cost += time.Duration(queue.responseCost.Load())
	used.byteCount += int(queue.responseBytes.Load())
	isSpaced := isNodeShared && (used.cost > maxSmallCost || queue.flow.limiter.getNextTime() > now)
	switch quotaTime := queue.share.quota.getNextTime(); {
	case !isSpaced && queueAge > maxQueueDelay, l.isQueueMemoryFull(queue):
		return shedByQueue
	case l.isInFlightLimitReached(queue, now):
		return shedByMemory
	case quotaTime > now+maxWait:
		return shedByQuota
	case isSpaced && max(queueAge, queue.share.computeFlowDelay(used.cost)*time.Duration(queue.flow.countQueued())) > maxWait:
		return shedByShare
	case queue.share.hasQuota():
		r.startTime, r.reserved.quota = max(now, quotaTime), queue.share.computeDelays(used).quota
		queue.share.addDelays(&queue.flow.limiter, now, r.reserved)
	}
	return nil
}

// isQueueMemoryFull lets a flow take as much memory as it leaves free.
func (l *eventLoop) isQueueMemoryFull(queue *flowQueue) bool {
	limit := l.node.config.MemoryBytes / 8
	if l.isBelowShardShare(queue.queuedBytes.Load(), limit/2) {
		return false
	}
	for _, runner := range l.node.shards {
		limit -= runner.queue.queuedBytes.Load()
	}
	return queue.flow.sumQueues(func(q *flowQueue) int64 { return q.queuedBytes.Load() }) > limit
}

func (l *eventLoop) isInFlightLimitReached(queue *flowQueue, now time.Duration) bool {
	limit := max(l.node.config.MemoryBytes/memoryPerRequest, minInFlightLimit)
	return !l.isBelowShardShare(queue.inFlight.countRequests(now), limit) &&
		queue.flow.sumQueues(func(q *flowQueue) int64 { return q.inFlight.countRequests(now) }) >= limit
}

// isBelowShardShare reports whether a shard uses so little of a limit of the node that it need not read the counters of
// the other shards. Such shards can exceed the limit by a quarter in all.
func (l *eventLoop) isBelowShardShare(used, limit int64) bool {
	return 4*used*int64(len(l.node.shards)) < limit
}

func (l *eventLoop) classifyRequest(r *clientRequest, cost time.Duration) *flowQueue {
	request, shardQueue := r.request, &r.runner.queue
	share := shardQueue.latestShare.findShare(id.Partition(request.Partition).GetTable(), l.shares.findShare)
	if request.Locate || share == &l.shares.other {
		return l.shares.other.getQueue(flowOrdinary, r.runner.index)
	}
	isLongScan := request.Scan != nil && cmp.Or(request.Scan.Limit, limits.DefaultScanItems) > maxOrdinaryScanLimit
	if cost > maxSmallCost || isLongScan || request.ScanTable != nil {
		return share.getQueue(flowLarge, r.runner.index)
	}
	shardQueue.classifiedCount++
	if l.hotKeys.recordRequest(request, shardQueue.classifiedCount) {
		return share.getQueue(flowHotKey, r.runner.index)
	}
	return share.getQueue(flowOrdinary, r.runner.index)
}

func (l *eventLoop) getCycleLimit() cycleLimit {
	return cycleLimit{
		grantedCost: time.Duration(l.grantedCost.Load()), weight: l.cyclePressure.Load(),
		burstCost: burstPerCore * time.Duration(l.node.coreCount), windowCost: windowPerCore * time.Duration(l.node.coreCount),
	}
}

// beginCycle runs under the loop's mutex. It renews the quanta, and schedules the shards whose requests have waited for
// that or for their start time. It returns the shard with the oldest of those requests, because the first shard can use
// all of a flow's quantum, and otherwise nextShard.
func (l *eventLoop) beginCycle(now time.Duration, nextShard int) (firstShard int) {
	elapsed, quantum := max(now-l.cycleStart, 0), quantumPerCore
	// Under pressure, short cycles must not grant more processor time than has elapsed.
	if weight := l.cyclePressure.Load(); weight != 0 && elapsed < quantum {
		quantum = min(quantum, elapsed*time.Duration(fullPressure)/time.Duration(weight))
	}
	l.grantedCost.Add(int64(max(quantum, elapsed/minShareDivisor)) * int64(l.node.coreCount))
	l.cycleStart += elapsed
	l.updatePressures(now)
	l.isCutOff.Store(false)
	firstShard, firstTime := nextShard, noDeadline
	for _, runner := range l.node.shards {
		if resumeTime := runner.queue.resumeTime.Load(); resumeTime != 0 && resumeTime <= now {
			l.scheduleShard(runner)
			if oldestTime := runner.queue.oldestTime.Load(); oldestTime < firstTime {
				firstShard, firstTime = runner.index, oldestTime
			}
		}
	}
	return firstShard
}

func (l *eventLoop) getScheduledShards() shardSet { return shardSet(l.scheduledShards.Load()) }

func (l *eventLoop) scheduleShard(runner *shardRunner) {
	runner.queue.mutex.Lock()
	defer runner.queue.mutex.Unlock()
	l.scheduleShardLocked(runner)
}

func (l *eventLoop) scheduleShardLocked(runner *shardRunner) {
	if !runner.queue.isScheduled {
		runner.queue.isScheduled = true
		l.scheduledShards.Or(1 << runner.index)
	}
}

// takeShard returns the first scheduled one of shards from the index nextShard on, cyclically, or nil. The caller must
// call takeRequests and finishSlice. It prefers a shard that is not locked, because waiting for one parks the thread.
func (l *eventLoop) takeShard(shards shardSet, nextShard int) *shardRunner {
	for candidates := l.getScheduledShards() & shards; candidates != 0; candidates = l.getScheduledShards() & shards {
		index := l.node.selectUnlockedShard(candidates, nextShard)
		if l.scheduledShards.And(^uint64(1<<index))&(1<<index) != 0 {
			return l.node.shards[index]
		}
	}
	return nil
}

// takeRequests fills slice.
func (l *eventLoop) takeRequests(runner *shardRunner, slice *timeSlice, now time.Duration) {
	runner.queue.mutex.Lock()
	defer runner.queue.mutex.Unlock()
	runner.queue.takeSlice(slice, now, l.getCycleLimit())
}

// finishSlice follows the time slice that began at start.
func (l *eventLoop) finishSlice(runner *shardRunner, slice *timeSlice, start time.Duration) {
	limit, queue := l.getCycleLimit(), &runner.queue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if slice.queue != nil {
		slice.queue.chargeSlice(slice, limit)
	}
	queue.isScheduled = false
	if queue.selectQueue(start, limit) != nil || runner.lock.inbox.hasEvents.Load() {
		l.scheduleShardLocked(runner)
	} else if resumeTime := queue.resumeTime.Load(); resumeTime != 0 && resumeTime <= start {
		l.isCutOff.Store(true)
	}
}

// timeSlice is the requests that a thread runs in one hold of a shard's lock.
type timeSlice struct {
	requests []*clientRequest
	queue    *flowQueue
	// cost is estimated, and duration is measured.
	cost, duration time.Duration
	loadCount      int
}

func (s *timeSlice) executeRequests(runner *shardRunner) {
	start, earlierLoadCount := runner.node.getMonotonicTime(), len(runner.output.loads)
	for group := range slices.Chunk(s.requests, activation.CallGroupSize) {
		bodies := make([]*wire.Request, 0, activation.CallGroupSize)
		for _, queued := range group {
			bodies = append(bodies, queued.request)
		}
		runner.shard.Workflows.PrefetchCalls(bodies)
		for _, queued := range group {
			queued.executeOnShard()
		}
	}
	clear(s.requests)
	s.duration, s.loadCount = runner.node.getMonotonicTime()-start, len(runner.output.loads)-earlierLoadCount
}
