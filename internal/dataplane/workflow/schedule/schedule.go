// Package schedule visits the entries of a partition's schedule when they are due. It is pure logic.
//
// The schedule is the durable index of pending work (see record.Entry). It has separate queues for each pool, so that a
// missing worker or a failing sink blocks no other work. An entry is deleted by the log entry that finishes its work.
// Visiting an entry twice is harmless.
package schedule

import (
	"bytes"
	"container/heap"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// MaxMessageBackoff bounds the time from now to the due time of a wake entry.
	MaxMessageBackoff = time.Minute
	// TimePollInterval separates two readings of the cluster's time while a workflow waits for it.
	TimePollInterval = 500 * time.Millisecond
	// maxQueuesPerSlice bounds the queues that a new primary finds in one event.
	maxQueuesPerSlice = 64
)

// Kind selects one of the queues over the entries of a pool. Each passes over the entries of the others.
type Kind int

// The kinds of queues.
const (
	// QueueOfAges visits wake entries, or outboxes that have not failed.
	QueueOfAges Kind = iota
	// QueueOfTimers visits timers, by the cluster's time.
	QueueOfTimers
	// QueueOfRetries visits outboxes that have failed. An entry does not show that, so it passes over none.
	QueueOfRetries
	kindCount
)

func getKind(pool record.PoolKey, entry []byte) Kind {
	if record.IsTimerEntry(pool, entry) {
		return QueueOfTimers
	}
	return QueueOfAges
}

// Workflows receives the due entries of workflow types.
type Workflows interface {
	// TryReadInstance names the rows of WakeInstance.
	TryReadInstance(key record.Key) (isLoaded bool)
	// WakeInstance takes a timer without a name for a wake entry.
	WakeInstance(key record.Key, timer record.Timer)
	// CheckTimeStep follows the creation of a QueueOfTimers by LoadQueues, and precedes each of its runs.
	CheckTimeStep()
}

// Outboxes receives the other due entries.
type Outboxes interface {
	// VisitEntry may retain entry.
	VisitEntry(source *Queue, key record.OutboxKey, entry []byte)
}

// Engine orders the queues of one shard by their deadlines.
type Engine struct {
	dispatcher *dispatch.Dispatcher
	queues     queueHeap
}

// NewEngine returns an Engine without queues.
func NewEngine(dispatcher *dispatch.Dispatcher) *Engine { return &Engine{dispatcher: dispatcher} }

// WakeTimerQueues runs every queue of timers that waits for a deadline.
func (e *Engine) WakeTimerQueues() {
	for _, waiting := range slices.Clone(e.queues) {
		if waiting.kind == QueueOfTimers {
			waiting.runAfter(0)
		}
	}
}

// GetDeadline returns the monotonic time at which Tick must run next, or job.NoDeadline.
func (e *Engine) GetDeadline() time.Duration {
	if len(e.queues) == 0 {
		return job.NoDeadline
	}
	return e.queues[0].deadline
}

// Tick runs the queues that are due at now.
func (e *Engine) Tick(now time.Duration) {
	for count := len(e.queues); count > 0 && e.GetDeadline() <= now; count-- {
		heap.Pop(&e.queues).(*Queue).visitEntries(false)
	}
}

// queueSet holds the queues of a pool. Each may be nil.
type queueSet [kindCount]*Queue

type queueKey struct {
	pool record.PoolKey
	kind Kind
}

// Schedule holds the position of one primary in each queue.
type Schedule struct {
	// The visitors must be set before LoadQueues. VisitMarker takes the key of a marker, and returns the key at which the
	// search for markers continues.
	Workflows   Workflows
	Outboxes    Outboxes
	VisitMarker func(kind record.PoolKind, key []byte) (next []byte)
	// ReportPausedWork follows each entry that waits because the table's workflows are paused.
	ReportPausedWork func()
	// IsConfirmationOverdue is true while a quorum takes too long to confirm the primary. No entry starts then.
	IsConfirmationOverdue bool

	engine  *Engine
	records *record.Partition
	jobs    *job.Scope
	// queueList also holds the queues with a Filter.
	queues    map[record.PoolKey]queueSet
	queueList intrusive.List[*Queue]
	// skippedEntries holds the lowest argument of RevisitEntry for each queue.
	skippedEntries map[queueKey][]byte
}

// NewSchedule returns the schedule of a primary that has started.
func (e *Engine) NewSchedule(records *record.Partition, jobs *job.Scope) *Schedule {
	return &Schedule{engine: e, records: records, jobs: jobs}
}

// StopQueues follows the end of the primary.
func (s *Schedule) StopQueues() {
	for stopped := range s.queueList.IterateValues() {
		stopped.removeQueue()
	}
}

// CountPools returns the number of pools with pending work, and whether key is one of them.
func (s *Schedule) CountPools(key record.PoolKey) (count int, isIncluded bool) {
	_, isIncluded = s.queues[key]
	return len(s.queues), isIncluded
}

// checkCapacity returns CODE_OK if the primary can start the work of a pool. A sink needs only the space of a delete.
func (s *Schedule) checkCapacity(kind record.PoolKind) (code wire.Code) {
	if kind == record.PoolOfSink {
		code, _ = s.records.CheckDeleteCapacity()
	} else {
		code, _ = s.records.CheckCapacity()
	}
	return code
}

// IsStalled implements dispatch.PermitHolder.
func (s *Schedule) IsStalled(kind record.PoolKind) bool {
	code := s.checkCapacity(kind)
	return code == wire.Code_CODE_UNAVAILABLE || code == wire.Code_CODE_RESOURCE_EXHAUSTED || s.IsConfirmationOverdue
}

// LoadQueues finds the first entry of each queue, and the markers. Requests need not wait for it, because they schedule
// their own entries.
func (s *Schedule) LoadQueues() {
	s.loadQueueSlice(s.records.MakePrefix(record.KindSchedule), maxQueuesPerSlice)
}

func (s *Schedule) loadQueueSlice(start []byte, queueCount int) {
	prefix := s.records.MakePrefix(record.KindSchedule)
	end := keys.MakePrefixEnd(prefix)
	for ; queueCount > 0; queueCount-- {
		var first []byte
		query := partition.Query{Range: keys.Range{Start: start, End: end}, RowLimit: 1}
		isLoaded := s.records.GetCommitted().TryScan(query, func(key, _ []byte) bool {
			first = bytes.Clone(key)
			return false
		})
		if isLoaded && first == nil {
			return
		}
		if !isLoaded || !s.records.TryReadCounters() {
			s.jobs.LoadAndRetry(func() { s.loadQueueSlice(start, queueCount) })
			return
		}
		if kind := record.PoolKind(first[len(prefix)]); kind.IsMarker() {
			start = s.VisitMarker(kind, first)
			continue
		}
		pool := record.DecodeEntry(first).Pool
		s.RewindQueue(pool, QueueOfAges, first)
		if pool.Kind == record.PoolOfType {
			s.RewindQueue(pool, QueueOfTimers, first)
			if !s.records.IsPaused {
				s.Workflows.CheckTimeStep()
			}
		}
		start = keys.MakePrefixEnd(s.records.MakeQueuePrefix(pool))
	}
	s.jobs.DeferWork(0, func() { s.loadQueueSlice(start, maxQueuesPerSlice) })
}

// AddEntry arranges a visit of an entry when it is due. It retains entry.
func (s *Schedule) AddEntry(pool record.PoolKey, entry []byte) {
	s.RewindQueue(pool, getKind(pool, entry), entry)
}

// RewindQueue lowers the cursor of a queue to entry, and creates the queue if necessary. It retains entry.
func (s *Schedule) RewindQueue(pool record.PoolKey, kind Kind, entry []byte) {
	if s.records.IsPaused {
		s.ReportPausedWork()
	}
	set := s.queues[pool]
	if set[kind] != nil {
		set[kind].LowerCursor(entry)
		return
	}
	set[kind] = s.CreateQueue(pool, kind, entry, nil)
	if s.queues == nil {
		s.queues = map[record.PoolKey]queueSet{}
	}
	s.queues[pool] = set
}

// CreateQueue returns an additional queue for the due entries that filter selects. It retains cursor.
func (s *Schedule) CreateQueue(pool record.PoolKey, kind Kind, cursor []byte, filter Filter) *Queue {
	created := &Queue{schedule: s, kind: kind, filter: filter, cursor: cursor, heapIndex: -1}
	created.pool = s.engine.dispatcher.AcquirePool(s.records, pool, kind == QueueOfRetries)
	created.prefixLength = len(s.records.MakeQueuePrefix(pool))
	s.queueList.PushLink(&created.scheduleLink, created)
	created.ResumeWork()
	return created
}

// RecheckQueues follows the deletion of entries of pool without a worker's part in it.
func (s *Schedule) RecheckQueues(pool record.PoolKey) {
	for _, candidate := range s.queues[pool] {
		if candidate != nil && candidate.dueLink.IsLinked() {
			candidate.ResumeWork()
		}
	}
}

// RecheckAllQueues is RecheckQueues for every pool.
func (s *Schedule) RecheckAllQueues() {
	for pending := range s.queueList.IterateValues() {
		s.RecheckQueues(pending.pool.GetKey())
	}
}

// RevisitEntry returns to a due entry that a queue has passed without a change, after at least delay. Only the lowest entry
// is remembered. So that the queue reaches every other due entry first, it waits for those while mayWait returns true.
func (s *Schedule) RevisitEntry(pool record.PoolKey, kind Kind, entry []byte, delay time.Duration, mayWait func() bool) {
	if s.skippedEntries == nil {
		s.skippedEntries = map[queueKey][]byte{}
	}
	key := queueKey{pool, kind}
	lowest, found := s.skippedEntries[key]
	if !found || bytes.Compare(entry, lowest) < 0 {
		s.skippedEntries[key] = entry
	}
	if !found {
		s.rewindLater(key, delay, mayWait)
	}
}

func (s *Schedule) rewindLater(key queueKey, delay time.Duration, mayWait func() bool) {
	s.jobs.DeferWork(delay, func() {
		if target := s.queues[key.pool][key.kind]; target != nil && target.isCursorDue() && mayWait() {
			s.rewindLater(key, delay, mayWait)
			return
		}
		s.RewindQueue(key.pool, key.kind, s.skippedEntries[key])
		delete(s.skippedEntries, key)
	})
}

// loadAndWakeInstance visits a due entry with a load of its own, during which it holds a permit of the pool. It passes over
// a workflow whose rows are damaged.
func (s *Schedule) loadAndWakeInstance(entry []byte) {
	decoded := record.DecodeEntry(entry)
	if s.Workflows.TryReadInstance(decoded.GetWorkflowKey()) {
		s.Workflows.WakeInstance(decoded.GetWorkflowKey(), decoded.GetTimer())
		return
	}
	pool, permit := s.engine.dispatcher.AcquirePool(s.records, decoded.Pool, false), &dispatch.Permit{}
	pool.AcquirePermit(permit, s)
	s.records.LoadMisses(func(err *partition.LoadError) {
		pool.ReleasePermit(permit)
		pool.Release()
		if err == nil {
			s.loadAndWakeInstance(entry)
		} else if job.IsDamage(err) {
			deadline := s.jobs.GetTime() + job.MaxWait
			mayWait := func() bool { return s.jobs.GetTime() < deadline }
			s.RevisitEntry(decoded.Pool, getKind(decoded.Pool, entry), entry, job.LoadRetryDelay, mayWait)
		}
	})
}
