package nodeserver

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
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
	// hotKeyLead is the number of requests by which a hot key exceeds all other keys of the node together.
	hotKeyLead = 128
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

// flow is one kind of requests of one table. The event loop's mutex guards it, except for what is atomic.
type flow struct {
	limiter     rateLimiter
	debt        cycleDebt
	window      costWindow
	activity    flowActivity
	queuedBytes int64
	queuedCount int
	inFlight    inFlightCounter
	queues      [maxShardCount]*flowQueue
}

// cycleDebt is the value of dispatcher.grantedCost that pays for all the work that a flow has started.
type cycleDebt time.Duration

// cycleLimit lets a flow owe burstCost beyond grantedCost.
type cycleLimit struct {
	grantedCost, burstCost time.Duration
	// windowCost is the capacity of a costWindow.
	windowCost time.Duration
	// weight scales the costs. 0 is no limit.
	weight pressure
}

// getOwedCost allows for grantedCost to wrap around, which takes months on a node with many cores.
func (c cycleLimit) getOwedCost(debt *cycleDebt) time.Duration {
	if owed := time.Duration(*debt) - c.grantedCost; owed > 0 && owed < time.Hour {
		return owed
	}
	return 0
}

func (c cycleLimit) addCost(debt *cycleDebt, cost time.Duration) {
	if c.weight != 0 {
		*debt = cycleDebt(c.grantedCost + c.getOwedCost(debt) + cost*time.Duration(c.weight)/time.Duration(fullPressure))
	}
}

func (c cycleLimit) isReached(debt *cycleDebt) bool {
	return c.weight != 0 && c.getOwedCost(debt) >= c.burstCost
}

// flowQueue holds one flow's requests for a shard.
type flowQueue struct {
	share    *tableShare
	flow     *flow
	requests []*clientRequest
	// sliceLimit is the number of requests that fit into maxSliceDuration, or 0 before the first time slice.
	sliceLimit int
	// virtualTime is the sum of the queue's costs. It does not fall behind the shard's while the queue is empty.
	virtualTime time.Duration
	// The recent size of a response, which a request reserves. They change under the shard's lock.
	responseCost, responseBytes atomic.Int64
}

func (s *tableShare) getQueue(kind flowKind, shardIndex int) *flowQueue {
	owner := &s.flows[kind]
	if owner.queues[shardIndex] == nil {
		owner.queues[shardIndex] = &flowQueue{share: s, flow: owner}
		if kind == flowLarge {
			owner.queues[shardIndex].responseCost.Store(int64(initialResponseCost))
		}
	}
	return owner.queues[shardIndex]
}

// requestQueue holds the requests of a shard. The event loop's mutex guards it.
type requestQueue struct {
	// isScheduled is true while the shard is in eventLoop.shards or has its time slice.
	isScheduled bool
	// occupied has the queues with requests.
	occupied []*flowQueue
	// virtualTime is that of the queue of the latest time slice, at its start.
	virtualTime time.Duration
	// resumeTime is when a later cycle can run a request if the present one cannot, and otherwise 0.
	resumeTime time.Duration
	// oldestTime is the earliest start time of the requests that wait for resumeTime, and otherwise 0.
	oldestTime time.Duration
}

// selectQueue returns the queue whose time slice is next, or nil. It sets resumeTime.
func (q *requestQueue) selectQueue(now time.Duration, limit cycleLimit) (selected *flowQueue) {
	q.resumeTime, q.oldestTime = 0, 0
	for _, candidate := range q.occupied {
		startTime := candidate.requests[0].startTime
		if resumeTime := max(startTime, candidate.flow.getResumeTime(now, limit)); resumeTime > now || limit.isReached(&candidate.flow.debt) {
			q.resumeTime = min(cmp.Or(q.resumeTime, noDeadline), resumeTime)
			q.oldestTime = min(cmp.Or(q.oldestTime, noDeadline), startTime)
		} else if selected == nil || candidate.virtualTime < selected.virtualTime {
			selected = candidate
		}
	}
	if selected != nil {
		q.resumeTime, q.oldestTime = 0, 0
	}
	return selected
}

func (q *requestQueue) addRequest(request *clientRequest) {
	target := request.queue
	if len(target.requests) == 0 {
		q.occupied = append(q.occupied, target)
		target.virtualTime = max(target.virtualTime, q.virtualTime)
	}
	target.requests = append(target.requests, request)
	target.flow.queuedBytes += request.byteCount
	target.flow.queuedCount++
}

// takeSlice moves the requests of the next time slice, if there are any, to slice. It returns their size.
func (q *requestQueue) takeSlice(slice *timeSlice, now time.Duration, limit cycleLimit) (byteCount int64) {
	source := q.selectQueue(now, limit)
	*slice = timeSlice{requests: slice.requests[:0], queue: source}
	if source == nil {
		return 0
	}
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
	source.flow.queuedBytes -= byteCount
	source.flow.queuedCount -= len(slice.requests)
	if source.requests = fifo.DropPrefix(source.requests, len(slice.requests)); len(source.requests) == 0 {
		index := slices.Index(q.occupied, source)
		q.occupied = slices.Delete(q.occupied, index, index+1)
	}
	q.virtualTime = max(q.virtualTime, source.virtualTime)
	return byteCount
}

// chargeSlice accounts for a finished time slice.
func (q *flowQueue) chargeSlice(slice *timeSlice, limit cycleLimit) {
	loadCost := time.Duration(slice.loadCount) * costPerLoad
	q.virtualTime += max(slice.cost, slice.duration) + loadCost
	q.flow.activity.recentCost += slice.cost + loadCost
	limit.addCost(&q.flow.debt, loadCost)
	// The limit spares a time slice the reading of the clock between its requests.
	if requestCount := len(slice.requests); slice.duration > maxSliceDuration {
		q.sliceLimit = max(int(time.Duration(requestCount)*maxSliceDuration/slice.duration), 1)
	} else if slice.duration <= maxSliceDuration/2 {
		q.sliceLimit = min(max(q.sliceLimit, 2*requestCount), maxRequestsPerSlice)
	}
}

// hotKeyDetector finds a partition key that has most of the recent requests, by Boyer and Moore's majority vote.
type hotKeyDetector struct {
	candidateHash uint64
	lead          int
}

func (d *hotKeyDetector) recordRequest(request *wire.Request) (isHot bool) {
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
	switch hash := xxh3.HashString(key) ^ request.Partition; {
	case hash == d.candidateHash:
		d.lead = min(d.lead+1, 8*hotKeyLead)
		return d.lead >= hotKeyLead
	case d.lead > 0:
		d.lead--
	default:
		d.candidateHash, d.lead = hash, 1
	}
	return false
}
