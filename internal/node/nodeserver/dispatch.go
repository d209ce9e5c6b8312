package nodeserver

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/limits"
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
	// latestShare is that of the latest request.
	latestShare *tableShare
	hotKeys     hotKeyDetector
	// cyclePressure weights the costs that count against a quantum. It was computed at pressureTime.
	cyclePressure atomic.Int64
	pressureTime  time.Duration
	// grantedCost is the sum of the quanta of all cycles, the latest of which began at cycleStart.
	grantedCost atomic.Int64
	cycleStart  time.Duration
	// isCutOff is true if work waits for the next cycle's quantum.
	isCutOff atomic.Bool
}

// dispatchState is the part of a clientRequest that the dispatcher sets.
type dispatchState struct {
	queue *flowQueue
	// isMetered is true if the request has reserved delays that its response corrects.
	isMetered bool
	reserved  delays
	// inFlightCount is the result of inFlightCounter.addRequest, or nil.
	inFlightCount *atomic.Int64
	// windowCost is the result of costWindow.addCost, or nil.
	windowCost      *atomic.Int64
	startTime, cost time.Duration
	shedReason      *shedReason
}

// submitRequests queues requests, and returns those that it sheds in the same slice. Reading only decodes, so the queue
// shows the real backlog, and overload is shed before any work is spent on it (journal/request-dispatch.md).
func (l *eventLoop) submitRequests(requests []*clientRequest) (shed []*clientRequest) {
	now := requests[0].arrivalTime
	shed = requests[:0]
	l.mutex.Lock()
	for _, queued := range requests {
		if queued.shedReason = l.admitRequest(queued, now); queued.shedReason != nil {
			shed = append(shed, queued)
			continue
		}
		queued.countOperation()
		if queued.isLatencyMeasured() {
			queued.inFlightCount = queued.queue.flow.inFlight.addRequest()
		}
		queued.runner.queue.addRequest(queued)
		l.queuedBytes += queued.byteCount
		l.scheduleShard(queued.runner)
	}
	l.pacer.CountRequests(len(requests), l.unansweredCount.Add(int64(len(requests)-len(shed))) > 1)
	l.unlockAndWake()
	return shed
}

// scheduleShards makes a cycle run the posted events of shards.
func (l *eventLoop) scheduleShards(shards shardSet) {
	if shards == 0 {
		return
	}
	l.mutex.Lock()
	for index, runner := range l.node.shards {
		if shards&(1<<index) != 0 {
			l.scheduleShard(runner)
		}
	}
	l.unlockAndWake()
}

func (r *clientRequest) measureRequest() usage {
	return measureRequest(r.request, int(r.byteCount-requestOverheadBytes))
}

// chargeResponse replaces the reserved size of the response by its real one. It runs under the shard's lock.
func (r *clientRequest) chargeResponse(response *wire.Response) {
	r.recordDelay()
	if r.inFlightCount != nil {
		r.inFlightCount.Add(-1)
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

// The callers of the remaining methods of eventLoop in this file hold its mutex.

// admitRequest sets the request's dispatchState, or returns the reason for shedding it.
func (l *eventLoop) admitRequest(r *clientRequest, now time.Duration) *shedReason {
	used := r.measureRequest()
	queue := l.classifyRequest(r, used.cost)
	r.dispatchState = dispatchState{queue: queue, startTime: now, cost: used.cost}
	// The size of large responses must be known before another table arrives.
	r.isMetered = queue.share.isNodeShared || queue.share.hasQuota() || queue.flow == &queue.share.flows[flowLarge]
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
	isSpaced := queue.share.isNodeShared && (used.cost > maxSmallCost || queue.flow.limiter.getNextTime() > now)
	switch quotaTime := queue.share.quota.getNextTime(); {
	// A flow may take as much memory as it leaves free.
	case !isSpaced && queueAge > maxQueueDelay, queue.flow.queuedBytes > l.node.config.MemoryBytes/8-l.queuedBytes:
		return shedByQueue
	case queue.flow.inFlight.isFull(now, l.node.config.MemoryBytes):
		return shedByMemory
	case quotaTime > now+maxWait:
		return shedByQuota
	case isSpaced && max(queueAge, queue.share.computeFlowDelay(used.cost)*time.Duration(queue.flow.queuedCount)) > maxWait:
		return shedByShare
	case queue.share.hasQuota():
		r.startTime, r.reserved.quota = max(now, quotaTime), queue.share.computeDelays(used).quota
		queue.share.addDelays(&queue.flow.limiter, now, r.reserved)
	}
	return nil
}

func (l *eventLoop) classifyRequest(r *clientRequest, cost time.Duration) *flowQueue {
	request, table := r.request, id.Partition(r.request.Partition).GetTable()
	if l.latestShare == nil || l.latestShare.table != table {
		l.latestShare = l.shares.findShare(table)
	}
	if request.Locate || l.latestShare == &l.shares.other {
		return l.shares.other.getQueue(flowOrdinary, r.runner.index)
	}
	isLongScan := request.Scan != nil && cmp.Or(request.Scan.Limit, limits.DefaultScanItems) > maxOrdinaryScanLimit
	if cost > maxSmallCost || isLongScan || request.ScanTable != nil {
		return l.latestShare.getQueue(flowLarge, r.runner.index)
	}
	kind := flowOrdinary
	if l.hotKeys.recordRequest(request) {
		kind = flowHotKey
	}
	return l.latestShare.getQueue(kind, r.runner.index)
}

// getCycleLimit alone is also safe without the mutex.
func (l *eventLoop) getCycleLimit() cycleLimit {
	return cycleLimit{
		grantedCost: time.Duration(l.grantedCost.Load()), weight: l.cyclePressure.Load(),
		burstCost: burstPerCore * time.Duration(l.node.coreCount), windowCost: windowPerCore * time.Duration(l.node.coreCount),
	}
}

// beginCycle renews the quanta, and schedules the shards whose requests have waited for that or for their start time.
// The oldest request comes first, because the first shard can use all of a flow's quantum.
func (l *eventLoop) beginCycle(now time.Duration) {
	elapsed, quantum := now-l.cycleStart, quantumPerCore
	// Under pressure, short cycles must not grant more processor time than has elapsed.
	if weight := l.cyclePressure.Load(); weight != 0 && elapsed < quantum {
		quantum = min(quantum, elapsed*time.Duration(fullPressure)/time.Duration(weight))
	}
	l.grantedCost.Add(int64(max(quantum, elapsed/minShareDivisor)) * int64(l.node.coreCount))
	l.cycleStart = now
	l.updatePressures(now)
	l.isCutOff.Store(false)
	for _, runner := range l.node.shards {
		if resumeTime := runner.queue.resumeTime; resumeTime != 0 && resumeTime <= now {
			l.scheduleShard(runner)
		}
	}
	slices.SortStableFunc(l.shards, func(a, b *shardRunner) int {
		return cmp.Compare(cmp.Or(a.queue.oldestTime, noDeadline), cmp.Or(b.queue.oldestTime, noDeadline))
	})
}

func (l *eventLoop) scheduleShard(runner *shardRunner) {
	if !runner.queue.isScheduled {
		runner.queue.isScheduled = true
		l.shards = append(l.shards, runner)
	}
}

// takeShard prefers a shard that is not locked, because waiting for one parks the thread.
func (l *eventLoop) takeShard() *shardRunner {
	index := max(slices.IndexFunc(l.shards, func(runner *shardRunner) bool { return !runner.isLocked() }), 0)
	runner := l.shards[index]
	l.shards = slices.Delete(l.shards, index, index+1)
	return runner
}

// takeRequests fills slice.
func (l *eventLoop) takeRequests(runner *shardRunner, slice *timeSlice, now time.Duration) {
	l.queuedBytes -= runner.queue.takeSlice(slice, now, l.getCycleLimit())
}

// finishSlice follows the time slice that began at start.
func (l *eventLoop) finishSlice(runner *shardRunner, slice *timeSlice, start time.Duration) {
	limit, queue := l.getCycleLimit(), &runner.queue
	if slice.queue != nil {
		slice.queue.chargeSlice(slice, limit)
	}
	queue.isScheduled = false
	if queue.selectQueue(start, limit) != nil || runner.lock.inbox.hasEvents.Load() {
		l.scheduleShard(runner)
	} else if queue.resumeTime != 0 && queue.resumeTime <= start {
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
	for _, queued := range s.requests {
		queued.executeOnShard()
	}
	clear(s.requests)
	s.duration, s.loadCount = runner.node.getMonotonicTime()-start, len(runner.output.loads)-earlierLoadCount
}
