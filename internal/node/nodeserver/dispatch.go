package nodeserver

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxQueueDelay is the age of a table's oldest request for a shard above which new ones are shed.
	maxQueueDelay = 50 * time.Millisecond
	// maxRequestsPerSlice bounds the requests that a shard executes before the next shard's time slice.
	maxRequestsPerSlice = 64
	// maxSliceDuration is the duration of a time slice above which the shard's next time slice has fewer requests. Work that was accepted
	// earlier waits for the shard's lock during a time slice, and a workflow does so for each step (journal/request-dispatch.md).
	maxSliceDuration = time.Millisecond
)

// submitRequests queues requests, and returns those that it sheds in the same slice. Reading only decodes, so the queue
// shows the real backlog, and overload is shed before any work is spent on it (journal/request-dispatch.md).
func (l *eventLoop) submitRequests(requests []*clientRequest) (shed []*clientRequest) {
	now := requests[0].arrivalTime
	shed = requests[:0]
	l.mutex.Lock()
	for _, queued := range requests {
		queue, index := &queued.runner.queue, findQueueIndex(queued.request)
		l.recordTable(queued.request, now)
		queued.table = &queue.tables[index]
		waiting, maxBytes := queued.table.requests, l.node.config.MemoryBytes/16
		if len(waiting) > 0 && (now-waiting[0].arrivalTime > maxQueueDelay || l.queuedBytes > maxBytes) ||
			queue.occupied != 0 && l.queuedBytes > 2*maxBytes {
			shed = append(shed, queued)
			continue
		}
		queue.addRequest(index, queued)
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

// recordTable detects that tables share the node. Any node answers a locate request, at nearly no cost.
func (l *eventLoop) recordTable(request *wire.Request, now time.Duration) {
	if table := id.Partition(request.Partition).GetTable(); table != l.latestTable && !request.Locate {
		if l.latestTable != 0 {
			l.contentionEnd = now + contentionDuration
		}
		l.latestTable = table
	}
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
	runner.queue.takeSlice(slice, now)
	for _, queued := range slice.requests {
		l.queuedBytes -= queued.byteCount
	}
}

// finishSlice follows the time slice that began at start.
func (l *eventLoop) finishSlice(runner *shardRunner, slice *timeSlice, start time.Duration) {
	if len(slice.requests) > 0 {
		var pauseFactor int
		if start < l.contentionEnd {
			// With all shards that share its core, a table gets half of that core.
			pauseFactor = 2 * max(len(l.node.shards)/l.node.coreCount, 1)
		}
		slice.table.chargeSlice(slice, start, pauseFactor)
	}
	runner.queue.isScheduled = false
	if runner.queue.selectTable(start) >= 0 || runner.lock.inbox.hasEvents.Load() {
		l.scheduleShard(runner)
	}
}

// timeSlice is the requests that a thread runs in one hold of a shard's lock.
type timeSlice struct {
	requests []*clientRequest
	table    *tableQueue
	duration time.Duration
	// estimatedBytes is the expected size of the requests with their responses.
	estimatedBytes int64
}

func (s *timeSlice) estimateBytes() {
	if len(s.requests) > 0 {
		s.estimatedBytes = int64(len(s.requests)) * s.table.averageBytes
	}
}

func (s *timeSlice) executeRequests(runner *shardRunner) {
	start := runner.node.getMonotonicTime()
	for _, queued := range s.requests {
		queued.executeOnShard()
	}
	s.estimateBytes()
	clear(s.requests)
	s.duration = runner.node.getMonotonicTime() - start
}
