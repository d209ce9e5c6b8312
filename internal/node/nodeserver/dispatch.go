package nodeserver

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
)

const (
	// maxQueueDelay is the age of a shard's oldest request above which new ones are shed.
	maxQueueDelay = 50 * time.Millisecond
	// maxRequestsPerSlice bounds the requests that a shard executes before the next shard's time slice.
	maxRequestsPerSlice = 64
	// maxSliceDuration is the duration of a time slice above which the shard's next time slice has fewer requests. Work that was accepted
	// earlier waits for the shard's lock during a time slice, and a workflow does so for each step (journal/request-dispatch.md).
	maxSliceDuration = time.Millisecond
)

// requestQueue is the part of a shardRunner that the event loop's mutex guards.
type requestQueue struct {
	requests []*clientRequest
	// isScheduled is true while the shard is in eventLoop.shards or has its time slice.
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

// submitRequests queues requests, and returns those that it sheds in the same slice. Reading only decodes, so the queue
// shows the real backlog, and overload is shed before any work is spent on it (journal/request-dispatch.md).
func (l *eventLoop) submitRequests(requests []*clientRequest) (shed []*clientRequest) {
	now := requests[0].arrivalTime
	shed = requests[:0]
	l.mutex.Lock()
	for _, queued := range requests {
		queue := &queued.runner.queue
		if len(queue.requests) > 0 && (now-queue.requests[0].arrivalTime > maxQueueDelay || l.queuedBytes > l.node.config.MemoryBytes/16) {
			shed = append(shed, queued)
			continue
		}
		queue.requests = append(queue.requests, queued)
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

// The callers of the remaining methods of eventLoop in this file hold its mutex.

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

func (l *eventLoop) takeRequests(runner *shardRunner, buffer []*clientRequest) []*clientRequest {
	queue := &runner.queue
	count := min(len(queue.requests), max(queue.sliceLimit, 1))
	buffer = append(buffer, queue.requests[:count]...)
	queue.requests = fifo.DropPrefix(queue.requests, count)
	for _, queued := range buffer {
		l.queuedBytes -= queued.byteCount
	}
	return buffer
}

func (l *eventLoop) finishSlice(runner *shardRunner, slice *timeSlice) {
	if len(slice.requests) > 0 {
		runner.queue.recordSlice(len(slice.requests), slice.duration)
	}
	runner.queue.isScheduled = false
	if len(runner.queue.requests) > 0 || runner.lock.inbox.hasEvents.Load() {
		l.scheduleShard(runner)
	}
}

// timeSlice is the requests that a thread runs in one hold of a shard's lock.
type timeSlice struct {
	requests []*clientRequest
	duration time.Duration
}

func (s *timeSlice) executeRequests(runner *shardRunner) {
	start := runner.node.getMonotonicTime()
	for _, queued := range s.requests {
		queued.executeOnShard()
	}
	clear(s.requests)
	s.duration = runner.node.getMonotonicTime() - start
}
