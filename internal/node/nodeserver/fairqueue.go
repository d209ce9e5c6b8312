package nodeserver

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/cpu"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/node/tuning"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Flows share a node by cost. Each has its own queue in each shard, which is shed by its own age, and the next time slice
// goes to the one that has cost least. While a light one is delayed, each starts at most a quantum of work in a cycle. Cycles
// then stay short for the others, and the node does not idle. journal/isolation.md has the figures.

const (
	// quantumPerCore is the estimated cost that a flow may start in one cycle.
	quantumPerCore = 250 * time.Microsecond
	// The quantum is at least the time since the previous cycle divided by minShareDivisor. Otherwise other threads that
	// take the loop's processor would reduce every flow to a few requests a second.
	minShareDivisor = 4
	// burstPerCore lets a flow that usually needs less than its quantum catch up at once after a stall.
	burstPerCore = 8 * time.Millisecond
	// Under pressure scheduled work has a smaller burst, because its results return together.
	scheduledBurstDivisor = 8
	// hotKeyLead is the number of sampled requests by which a hot key exceeds all other keys of the node together.
	hotKeyLead, hotKeySampleInterval = 32, 8
)

// flowKind divides the requests of a table.
type flowKind int

const (
	flowOrdinary flowKind = iota
	// flowLarge has the requests that are large, or that ask for many items.
	flowLarge
	flowHotKey
	// flowScheduled has no requests. It stands for messages, timers, effects and item reads.
	flowScheduled
	flowKindCount
)

// flow is one kind of requests of one table. What changes with each request is in its queues, so that shards share no
// cache line.
type flow struct {
	limiter  rateLimiter
	debt     cycleDebt
	window   costWindow
	activity flowActivity
	queues   [maxShardCount]atomic.Pointer[flowQueue]
}

func (f *flow) sumQueues(getValue func(*flowQueue) int64) (sum int64) {
	for index := range f.queues {
		if queue := f.queues[index].Load(); queue != nil {
			sum += getValue(queue)
		}
	}
	return sum
}

func (f *flow) countQueued() int64 {
	return f.sumQueues(func(q *flowQueue) int64 { return q.queuedCount.Load() })
}

// cycleDebt is the value of dispatcher.grantedCost that pays for all the work that a flow has started.
type cycleDebt = atomic.Int64

// cycleLimit lets a flow owe burstCost beyond grantedCost.
type cycleLimit struct {
	grantedCost, burstCost time.Duration
	// windowCost is the capacity of a costWindow.
	windowCost time.Duration
	// weight scales the costs. 0 is no limit.
	weight pressure
}

// getOwedCost allows for grantedCost to wrap around, which takes months on a node with many cores.
func (c cycleLimit) getOwedCost(debt int64) time.Duration {
	if owed := time.Duration(debt) - c.grantedCost; owed > 0 && owed < time.Hour {
		return owed
	}
	return 0
}

func (c cycleLimit) addCost(debt *cycleDebt, cost time.Duration) {
	for c.weight != 0 {
		previous := debt.Load()
		owed := c.getOwedCost(previous) + cost*time.Duration(c.weight)/time.Duration(fullPressure)
		if debt.CompareAndSwap(previous, int64(c.grantedCost+owed)) {
			return
		}
	}
}

func (c cycleLimit) isReached(debt *cycleDebt) bool {
	return c.weight != 0 && c.getOwedCost(debt.Load()) >= c.burstCost
}

// flowQueue holds one flow's requests for a shard. The mutex of the shard's requestQueue guards what is not atomic.
type flowQueue struct {
	share    *tableShare
	flow     *flow
	requests []*clientRequest
	// sliceLimit is the number of requests that fit into maxSliceDuration, or 0 before the first time slice.
	sliceLimit int
	// virtualTime is the sum of the queue's costs. It does not fall behind the shard's while the queue is empty.
	virtualTime              time.Duration
	queuedBytes, queuedCount atomic.Int64
	inFlight                 inFlightCounter
	// The recent size of a response, which a request reserves. They change under the shard's lock.
	responseCost, responseBytes atomic.Int64
	activity                    activityCounters
}

func (s *tableShare) getQueue(kind flowKind, shardIndex int) *flowQueue {
	owner := &s.flows[kind]
	if queue := owner.queues[shardIndex].Load(); queue != nil {
		return queue
	}
	created := &flowQueue{share: s, flow: owner}
	if kind == flowLarge {
		created.responseCost.Store(int64(initialResponseCost))
	}
	owner.queues[shardIndex].CompareAndSwap(nil, created)
	return owner.queues[shardIndex].Load()
}

// requestQueue holds the requests of a shard. Its mutex guards what is not atomic, and is never held during other work.
type requestQueue struct {
	mutex sync.Mutex
	// isScheduled is true while the shard is in dispatcher.scheduledShards or has its time slice.
	isScheduled bool
	// occupied has the queues with requests.
	occupied []*flowQueue
	// virtualTime is that of the queue of the latest time slice, at its start.
	virtualTime time.Duration
	latestShare shareCache
	// counts are those that the pacer has not taken, and classifiedCount numbers the requests for the hotKeyDetector.
	counts          tuning.RequestCounts
	classifiedCount uint64
	// unansweredCount is the number of admitted requests without a response.
	queuedBytes, unansweredCount atomic.Int64
	_                            cpu.CacheLinePad
	// resumeTime is when a later cycle can run a request if the present one cannot, and otherwise 0.
	resumeTime atomicDuration
	// oldestTime is the earliest start time of the requests that wait for resumeTime, and otherwise 0.
	oldestTime atomicDuration
}

func (q *requestQueue) takeCounts() (counts tuning.RequestCounts) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	counts, q.counts = q.counts, tuning.RequestCounts{}
	return counts
}

// selectQueue returns the queue whose time slice is next, or nil. It sets resumeTime.
func (q *requestQueue) selectQueue(now time.Duration, limit cycleLimit) (selected *flowQueue) {
	var earliestResumeTime, oldestTime time.Duration
	for _, candidate := range q.occupied {
		startTime := candidate.requests[0].startTime
		if resumeTime := max(startTime, candidate.flow.getResumeTime(now, limit)); resumeTime > now || limit.isReached(&candidate.flow.debt) {
			earliestResumeTime = min(cmp.Or(earliestResumeTime, noDeadline), resumeTime)
			oldestTime = min(cmp.Or(oldestTime, noDeadline), startTime)
		} else if selected == nil || candidate.virtualTime < selected.virtualTime {
			selected = candidate
		}
	}
	if selected != nil {
		earliestResumeTime, oldestTime = 0, 0
	}
	q.oldestTime.Store(oldestTime)
	q.resumeTime.Store(earliestResumeTime)
	return selected
}

func (q *requestQueue) addRequest(request *clientRequest) {
	target := request.queue
	if len(target.requests) == 0 {
		q.occupied = append(q.occupied, target)
		target.virtualTime = max(target.virtualTime, q.virtualTime)
	}
	target.requests = append(target.requests, request)
	q.addSize(target, 1, request.byteCount)
}

func (q *requestQueue) addSize(target *flowQueue, requestCount int, byteCount int64) {
	target.queuedCount.Add(int64(requestCount))
	target.queuedBytes.Add(byteCount)
	q.queuedBytes.Add(byteCount)
}

// takeSlice moves the requests of the next time slice, if there are any, to slice.
func (q *requestQueue) takeSlice(slice *timeSlice, now time.Duration, limit cycleLimit) {
	source := q.selectQueue(now, limit)
	*slice = timeSlice{requests: slice.requests[:0], queue: source}
	if source == nil {
		return
	}
	var byteCount int64
	for _, queued := range source.requests[:min(len(source.requests), max(source.sliceLimit, 1))] {
		if max(queued.startTime, source.flow.getResumeTime(now, limit)) > now || limit.isReached(&source.flow.debt) {
			break
		}
		if queued.isMetered {
			queued.reserveFlow(now)
		}
		slice.requests = append(slice.requests, queued)
		cost := queued.cost + source.share.takeGatewayCost()
		slice.cost += cost
		limit.addCost(&source.flow.debt, cost)
		byteCount += queued.byteCount
	}
	q.addSize(source, -len(slice.requests), -byteCount)
	if source.requests = fifo.DropPrefix(source.requests, len(slice.requests)); len(source.requests) == 0 {
		index := slices.Index(q.occupied, source)
		q.occupied = slices.Delete(q.occupied, index, index+1)
	}
	q.virtualTime = max(q.virtualTime, source.virtualTime)
}

// chargeSlice accounts for a finished time slice.
func (q *flowQueue) chargeSlice(slice *timeSlice, limit cycleLimit) {
	loadCost := time.Duration(slice.loadCount) * costPerLoad
	q.virtualTime += max(slice.cost, slice.duration) + loadCost
	q.activity.cost.Add(int64(slice.cost + loadCost))
	limit.addCost(&q.flow.debt, loadCost)
	// The limit spares a time slice the reading of the clock between its requests.
	if requestCount := len(slice.requests); slice.duration > maxSliceDuration {
		q.sliceLimit = max(int(time.Duration(requestCount)*maxSliceDuration/slice.duration), 1)
	} else if slice.duration <= maxSliceDuration/2 {
		q.sliceLimit = min(max(q.sliceLimit, 2*requestCount), maxRequestsPerSlice)
	}
}

// hotKeyDetector finds a partition key that has most of the recent requests, by Boyer and Moore's majority vote among
// one request in hotKeySampleInterval. It is goroutine-safe, but concurrent votes can be lost.
type hotKeyDetector struct {
	// hotHash is candidateHash while its lead is at least hotKeyLead, and otherwise 0.
	hotHash atomic.Uint64
	_       cpu.CacheLinePad

	candidateHash atomic.Uint64
	lead          atomic.Int64
}

// recordRequest takes consecutive numbers. Their hash selects the sample, because requests can have a period.
func (d *hotKeyDetector) recordRequest(request *wire.Request, number uint64) (isHot bool) {
	const goldenRatio = 0x9e3779b97f4a7c15
	hotHash, isSampled := d.hotHash.Load(), number*goldenRatio < math.MaxUint64/hotKeySampleInterval
	if hotHash == 0 && !isSampled {
		return false
	}
	var key string
	switch {
	case request.Get != nil:
		key = request.Get.PartitionKey
	case request.Write != nil:
		key = request.Write.PartitionKey
	case request.Scan != nil:
		key = request.Scan.PartitionKey
	case request.Call != nil:
		key = request.Call.Id
	case request.Send != nil:
		key = request.Send.Id
	default:
		return false
	}
	hash := xxh3.HashString(key) ^ request.Partition
	if isSampled {
		d.castVote(hash)
	}
	return hash == hotHash
}

func (d *hotKeyDetector) castVote(hash uint64) {
	candidateHash, lead := d.candidateHash.Load(), d.lead.Load()
	switch {
	case hash == candidateHash:
		lead = min(lead+1, 8*hotKeyLead)
	case lead > 0:
		lead--
	default:
		candidateHash, lead = hash, 1
		d.candidateHash.Store(hash)
	}
	d.lead.Store(lead)
	if lead < hotKeyLead {
		candidateHash = 0
	}
	if d.hotHash.Load() != candidateHash {
		d.hotHash.Store(candidateHash)
	}
}
