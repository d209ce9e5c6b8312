package nodeserver

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/node/tuning"
)

const (
	// maxQueueDelay is the age of a shard's oldest request above which new ones are shed.
	maxQueueDelay = 50 * time.Millisecond
	// maxRequestsPerSlice bounds the requests that a shard executes before the next shard's time slice.
	maxRequestsPerSlice = 64
	// maxSliceDuration is the duration of a time slice above which the shard's next time slice has fewer requests. Work that was accepted
	// earlier waits for the shard's lock during a time slice, and a workflow does so for each step (journal/request-dispatch.md).
	maxSliceDuration = time.Millisecond
	// flushInterval bounds the time for which an executor delays its messages to batch them.
	flushInterval = 250 * time.Microsecond
	// yieldInterval bounds the time for which an executor keeps replication and liveness from its processor.
	yieldInterval = time.Millisecond
)

// requestQueue is the part of a shardRunner that the dispatcher's mutex guards.
type requestQueue struct {
	requests []*clientRequest
	// isScheduled is true while the shard is in dispatcher.ready or has its time slice.
	isScheduled bool
	// sliceLimit is the number of requests that fit into maxSliceDuration, or 0 before the first time slice.
	sliceLimit int
}

// recordSlice sets sliceLimit from the last time slice, so that a time slice need not read the clock between its requests.
func (q *requestQueue) recordSlice(requestCount int, duration time.Duration) {
	if duration > maxSliceDuration {
		q.sliceLimit = max(int(time.Duration(requestCount)*maxSliceDuration/duration), 1)
	} else if duration <= maxSliceDuration/2 {
		q.sliceLimit = min(max(q.sliceLimit, 2*requestCount), maxRequestsPerSlice)
	}
}

// dispatcher queues client requests and executes them on as few goroutines as keep up.
//
// Connection goroutines only decode, so the queue shows the real backlog and overload is shed before any work is
// spent on it. One executor serves the requests of all connections, and one socket write per peer carries the result.
// Another executor starts only when one is slow: on a node with several cores, or while a thread is preempted.
// journal/request-dispatch.md has the alternatives.
type dispatcher struct {
	node *node
	// unansweredCount is the number of admitted requests without a response.
	unansweredCount atomic.Int64
	wakeups         chan struct{}

	mutex       sync.Mutex
	ready       []*shardRunner
	queuedBytes int64
	// activeCount is the number of executors that are awake, and sliceCount of those in a shard's time slice.
	activeCount, sliceCount int
	// busySince is the time from which some executor has been in a time slice without a pause or a new executor.
	busySince time.Duration
}

// submitRequests queues requests, and returns those that it sheds in the same slice.
func (d *dispatcher) submitRequests(requests []*clientRequest) (shed []*clientRequest) {
	n := d.node
	now := requests[0].arrivalTime
	shed = requests[:0]
	d.mutex.Lock()
	for _, queued := range requests {
		runner := queued.runner
		queue := &runner.queue
		if len(queue.requests) > 0 && (now-queue.requests[0].arrivalTime > maxQueueDelay || d.queuedBytes > n.config.MemoryBytes/16) {
			shed = append(shed, queued)
			continue
		}
		queue.requests = append(queue.requests, queued)
		d.queuedBytes += queued.byteCount
		if !queue.isScheduled {
			queue.isScheduled = true
			d.ready = append(d.ready, runner)
		}
	}
	admittedCount := int64(len(requests) - len(shed))
	isIdle := d.unansweredCount.Add(admittedCount) == 1 && d.activeCount == 0
	startsExecutor := !n.batchLoop.IsRunning() && d.reserveExecutor(now)
	d.mutex.Unlock()
	n.batchLoop.StartIfUseful(now)
	switch {
	case startsExecutor && isIdle:
		// Nothing can be batched with this request, so it saves the wake-up.
		d.runReserved(1)
	case startsExecutor:
		d.runReserved(0)
	}
	return shed
}

// runQueued is runReserved if the queued requests need another executor.
func (d *dispatcher) runQueued(inlineRunCount int) {
	d.mutex.Lock()
	isReserved := d.reserveExecutor(d.node.getMonotonicTime())
	d.mutex.Unlock()
	if isReserved {
		d.runReserved(inlineRunCount)
	}
}

// runReserved acts as the reserved executor for up to inlineRunCount runs, and wakes one if requests remain.
func (d *dispatcher) runReserved(inlineRunCount int) {
	for range inlineRunCount {
		if !d.executeRequests() {
			return
		}
	}
	d.wakeups <- struct{}{}
}

// reserveExecutor reports whether the caller must wake an executor. The caller holds the mutex.
func (d *dispatcher) reserveExecutor(now time.Duration) bool {
	isBehind := d.sliceCount == d.activeCount && now-d.busySince > flushInterval
	if len(d.ready) == 0 || (d.activeCount > 0 && !isBehind) {
		return false
	}
	d.activeCount++
	d.busySince = now
	return true
}

// runExecutor is one of as many goroutines as there are shards.
func (d *dispatcher) runExecutor(ctx context.Context) error {
	var yielder tuning.NetworkYielder
	defer yielder.Close()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-d.wakeups:
		}
		// The other connections that are ready submit their requests first.
		runtime.Gosched()
		for d.executeRequests() {
			if err := yielder.YieldToNetwork(); err != nil {
				return err
			}
		}
	}
}

// timeSlice is the requests that one executor runs in one hold of a shard's lock. It is pooled.
type timeSlice struct {
	requests []*clientRequest
	duration time.Duration
	// event is the method executeRequests.
	event shardEvent
}

var timeSlicePool = sync.Pool{New: func() any {
	slice := &timeSlice{requests: make([]*clientRequest, 0, maxRequestsPerSlice)}
	slice.event = slice.executeRequests
	return slice
}}

func (s *timeSlice) executeRequests(runner *shardRunner) {
	start := runner.node.getMonotonicTime()
	for _, queued := range s.requests {
		queued.executeOnShard()
	}
	clear(s.requests)
	s.duration = runner.node.getMonotonicTime() - start
}

// executeRequests runs time slices for up to yieldInterval. It returns false if it has found no work and is no longer active.
func (d *dispatcher) executeRequests() (isActive bool) {
	n := d.node
	slice := timeSlicePool.Get().(*timeSlice)
	defer timeSlicePool.Put(slice)
	out := acquireOutput(n)
	defer out.flushAndRelease()
	start := n.getMonotonicTime()
	var runner *shardRunner
	for flushTime := start; ; {
		now := n.getMonotonicTime()
		d.mutex.Lock()
		if runner != nil {
			runner.queue.recordSlice(len(slice.requests), slice.duration)
			d.endSlice(runner)
		} else if d.sliceCount == 0 {
			d.busySince = now
		}
		isActive = len(d.ready) > 0
		if !isActive {
			d.activeCount--
		}
		if !isActive || now-start > yieldInterval {
			d.mutex.Unlock()
			return isActive
		}
		runner = d.beginSlice()
		slice.requests = d.takeRequests(runner, slice.requests[:0])
		d.mutex.Unlock()

		runner.enterShard(out, slice.event, waitForLock)
		if now-flushTime > flushInterval {
			flushTime = now
			out.flushMessages()
		}
	}
}

// beginSlice prefers a shard that is not locked, because waiting for one parks the thread.
func (d *dispatcher) beginSlice() *shardRunner {
	index := max(slices.IndexFunc(d.ready, func(runner *shardRunner) bool { return !runner.isLocked() }), 0)
	runner := d.ready[index]
	d.ready = slices.Delete(d.ready, index, index+1)
	d.sliceCount++
	return runner
}

func (d *dispatcher) takeRequests(runner *shardRunner, buffer []*clientRequest) []*clientRequest {
	queue := &runner.queue
	count := min(len(queue.requests), max(queue.sliceLimit, 1))
	buffer = append(buffer, queue.requests[:count]...)
	queue.requests = fifo.DropPrefix(queue.requests, count)
	for _, queued := range buffer {
		d.queuedBytes -= queued.byteCount
	}
	return buffer
}

func (d *dispatcher) endSlice(runner *shardRunner) {
	d.sliceCount--
	runner.queue.isScheduled = len(runner.queue.requests) > 0
	if runner.queue.isScheduled {
		d.ready = append(d.ready, runner)
	}
}
