package schedule

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// MaxScannedEntries bounds the entries that one scan passes.
	MaxScannedEntries = 256
	// MaxStartedEntries bounds the entries that one scan starts.
	MaxStartedEntries = 32
	// ExpectedDueEntries sizes the first load of a scan. Most scans find few entries due.
	ExpectedDueEntries = 8
	// rowsPerEntry approximates the rows that the start of an entry reads.
	rowsPerEntry = 6
)

// Filter restricts a Queue to some of the due outboxes that another queue has passed.
type Filter interface {
	OwnsOutbox(key record.OutboxKey) bool
	// CountRoom returns the number of outboxes that may start. At 0, the queue waits for pause, or for Queue.Wake if
	// that is 0.
	CountRoom() (count int, pause time.Duration)
	// ForgetQueue follows the end of the queue.
	ForgetQueue()
}

// Queue is a position in the entries of one pool. It exists only while there are entries to visit.
type Queue struct {
	schedule     *Schedule
	scheduleLink intrusive.Link[*Queue]
	pool         *dispatch.Pool
	kind         Kind
	// filter may be nil.
	filter Filter
	// cursor is at most the key of every entry that no instance or outbox in memory is responsible for.
	cursor       []byte
	prefixLength int
	// A queue is either in Engine.queues until deadline, or waits for its pool through dueLink, or for its filter.
	deadline  time.Duration
	heapIndex int
	dueLink   intrusive.Link[dispatch.DueQueue]
	// isLoading is true while a run waits for a load. Meanwhile the queue need be in neither.
	isLoading bool
	// loadsSeparately is true from a failed load until the next scan, whose workflows then get one load each.
	loadsSeparately bool
}

// GetKind returns the kind of the queue.
func (q *Queue) GetKind() Kind { return q.kind }

// HasFilter reports whether the queue is a result of CreateQueue.
func (q *Queue) HasFilter() bool { return q.filter != nil }

// LowerCursor retains entry.
func (q *Queue) LowerCursor(entry []byte) {
	if bytes.Compare(entry, q.cursor) < 0 {
		q.cursor = entry
		q.Wake()
	}
}

// Wake runs the queue when its cursor is due, unless it waits for its pool.
func (q *Queue) Wake() {
	if !q.dueLink.IsLinked() {
		q.ResumeWork()
	}
}

// ResumeWork implements dispatch.DueQueue.
func (q *Queue) ResumeWork() { q.delayRun(0) }

// GetLag implements dispatch.DueQueue.
func (q *Queue) GetLag() time.Duration {
	return time.Duration(q.getTime()-q.getDueTime(q.cursor)) * time.Microsecond
}

func (q *Queue) decodeEntry(entry []byte) record.Entry {
	return record.DecodePosition(q.pool.GetKey(), entry[q.prefixLength:])
}

// ownsEntry reports whether the queue visits entry, or passes over it.
func (q *Queue) ownsEntry(entry []byte) bool {
	if q.filter != nil {
		return q.filter.OwnsOutbox(q.decodeEntry(entry).GetOutboxKey())
	}
	return q.kind == QueueOfRetries || getKind(q.pool.GetKey(), entry) == q.kind
}

func (q *Queue) getDueTime(entry []byte) id.Time {
	return id.Time(binary.BigEndian.Uint64(entry[q.prefixLength:]))
}

func (q *Queue) getTime() id.Time {
	if q.kind == QueueOfTimers {
		return q.schedule.records.GetTimerTime()
	}
	return q.schedule.records.GetAge()
}

func (q *Queue) isCursorDue() bool { return q.getDueTime(q.cursor) <= q.getTime() }

// isExhausted reports whether no entry from the cursor on can belong to the queue.
func (q *Queue) isExhausted() bool {
	switch {
	case q.cursor == nil:
		return true
	case q.filter != nil:
		return !q.isCursorDue() // The pool's queue has not passed those entries.
	default:
		return q.kind == QueueOfAges && q.pool.GetKey().Kind == record.PoolOfType &&
			q.getDueTime(q.cursor) > q.getTime()+clustertime.ConvertDuration(MaxMessageBackoff)
	}
}

// delayRun runs the queue when its cursor is due, but not before minDelay.
func (q *Queue) delayRun(minDelay time.Duration) {
	q.runAfter(max(job.ComputeWait(q.getDueTime(q.cursor)-q.getTime()), minDelay))
}

func (q *Queue) runAfter(delay time.Duration) {
	q.deadline = q.schedule.jobs.GetTime() + delay
	q.dueLink.Unlink()
	if q.heapIndex >= 0 {
		heap.Fix(&q.schedule.engine.queues, q.heapIndex)
	} else {
		heap.Push(&q.schedule.engine.queues, q)
	}
}

func (q *Queue) cancelDeadline() {
	if q.heapIndex >= 0 {
		heap.Remove(&q.schedule.engine.queues, q.heapIndex)
	}
}

func (q *Queue) removeQueue() {
	q.dueLink.Unlink()
	q.cancelDeadline()
	q.scheduleLink.Unlink()
	if q.filter != nil {
		q.filter.ForgetQueue()
	} else {
		queues, key := q.schedule.queues, q.pool.GetKey()
		set := queues[key]
		set[q.kind] = nil
		if queues[key] = set; set == (queueSet{}) {
			delete(queues, key)
		}
	}
	q.pool.Release()
}

// admitRun returns the number of entries that may start. If that is 0, it has removed, delayed or suspended the queue.
func (q *Queue) admitRun(isRetry bool) (entryLimit int) {
	s := q.schedule
	if q.isExhausted() || s.records.IsPaused {
		q.removeQueue()
		return 0
	}
	if q.kind == QueueOfTimers {
		s.Workflows.CheckTimeStep()
	}
	if !q.isCursorDue() {
		q.delayRun(time.Millisecond)
		return 0
	}
	entryLimit, pause := MaxStartedEntries, time.Duration(0)
	if q.filter != nil {
		entryLimit, pause = q.filter.CountRoom()
	}
	switch {
	case pause > 0:
		q.delayRun(pause)
	case entryLimit == 0 || q.pool.LacksWorker() && !q.seekDueEntry():
	case !q.pool.HasCapacity():
		q.pool.WaitForCapacity(&q.dueLink, q)
	case s.checkCapacity(q.pool.GetKey().Kind) != wire.Code_CODE_OK || s.IsConfirmationOverdue:
		q.delayRun(job.PollInterval)
	default:
		delay, isAdmitted := q.pool.AdmitWork()
		if isAdmitted || isRetry {
			return entryLimit
		}
		q.delayRun(delay)
	}
	return 0
}

// visitEntries starts the work of some due entries. isRetry is true after a load, whose rows must be used.
func (q *Queue) visitEntries(isRetry bool) {
	if q.isLoading {
		return
	}
	entryLimit := q.admitRun(isRetry)
	if entryLimit == 0 {
		return
	}
	entries, cursor, isLoaded := q.readDueEntries(entryLimit)
	q.pool.ChargeWork(dispatch.Usage{ReadRows: rowsPerEntry * len(entries)})
	if !isLoaded {
		q.suspendForLoad()
		return
	}
	loadsSeparately := q.loadsSeparately
	q.cursor, q.loadsSeparately = cursor, false
	if q.isExhausted() {
		q.removeQueue()
	} else {
		q.ResumeWork()
	}
	for _, entry := range entries {
		switch decoded := q.decodeEntry(entry); {
		case decoded.Pool.Kind != record.PoolOfType:
			q.schedule.Outboxes.VisitEntry(q, decoded.GetOutboxKey(), entry)
		case loadsSeparately:
			q.schedule.loadAndWakeInstance(entry)
		default:
			q.schedule.Workflows.WakeInstance(decoded.GetWorkflowKey(), decoded.GetTimer())
		}
	}
}

func (q *Queue) makeQuery() partition.Query {
	remaining := keys.Range{Start: q.cursor, End: keys.MakePrefixEnd(q.cursor[:q.prefixLength])}
	return partition.Query{Range: remaining, RowLimit: ExpectedDueEntries}
}

// readDueEntries also names the rows with which their workflows are loaded. cursor is nil at the end of the queue.
func (q *Queue) readDueEntries(entryLimit int) (entries [][]byte, cursor []byte, isLoaded bool) {
	now, scannedCount := q.getTime(), 0
	isLoaded = q.schedule.records.TryScan(q.makeQuery(), func(key, _ []byte) bool {
		if scannedCount == MaxScannedEntries || len(entries) == entryLimit || q.getDueTime(key) > now {
			cursor = bytes.Clone(key)
			return false
		}
		if scannedCount++; q.ownsEntry(key) {
			entries = append(entries, bytes.Clone(key))
		}
		return true
	})
	if q.pool.GetKey().Kind == record.PoolOfType && !q.loadsSeparately {
		for _, entry := range entries {
			isLoaded = q.schedule.records.TryReadWorkflow(q.decodeEntry(entry).GetWorkflowKey()) && isLoaded
		}
	}
	return entries, cursor, isLoaded
}

// seekDueEntry advances the cursor to the queue's first entry, and reports whether that is due. If not, it has removed,
// delayed or suspended the queue.
//
// A cursor is only a lower bound: its entry may have been deleted. A queue that waits for a worker can wait
// indefinitely, and meanwhile reports a lag and requests that worker, so its cursor has to be an existing entry.
func (q *Queue) seekDueEntry() (isDue bool) {
	var cursor []byte
	now, scannedCount := q.getTime(), 0
	isLoaded := q.schedule.records.TryScan(q.makeQuery(), func(key, _ []byte) bool {
		isInFuture := q.getDueTime(key) > now
		isDue = !isInFuture && q.ownsEntry(key)
		if scannedCount++; isDue || isInFuture || scannedCount == MaxScannedEntries {
			cursor = bytes.Clone(key)
		}
		return cursor == nil
	})
	if !isLoaded {
		q.suspendForLoad()
		return false
	}
	if q.cursor = cursor; q.isExhausted() {
		q.removeQueue()
	} else if !isDue {
		q.ResumeWork()
	}
	return isDue
}

// suspendForLoad runs the queue again when the primary's misses are loaded.
func (q *Queue) suspendForLoad() {
	q.isLoading = true
	retry := func() {
		q.isLoading = false
		q.cancelDeadline()
		q.visitEntries(true)
	}
	q.schedule.records.LoadMisses(func(err *partition.LoadError) {
		if job.IsDamage(err) && !q.loadsSeparately {
			q.loadsSeparately = true
			q.schedule.jobs.DeferWork(0, retry)
		} else {
			q.schedule.jobs.RetryAfterLoad(err, retry)
		}
	})
}

// queueHeap orders queues by deadline. It implements heap.Interface.
type queueHeap []*Queue

func (h queueHeap) Len() int           { return len(h) }
func (h queueHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h queueHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex = i
	h[j].heapIndex = j
}

func (h *queueHeap) Push(value any) {
	value.(*Queue).heapIndex = len(*h)
	*h = append(*h, value.(*Queue))
}

func (h *queueHeap) Pop() any {
	index := len(*h) - 1
	last := (*h)[index]
	(*h)[index] = nil
	*h = (*h)[:index]
	last.heapIndex = -1
	return last
}
