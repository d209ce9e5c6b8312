package activation

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The schedule is the durable index of a partition's pending work. It has one queue for each pool, so that a missing
// worker or a failing sink blocks no other work. An entry's key is
//
//	pool kind | pool name | due time | workflow ID | rest
//
// In the queue of a workflow type, rest is a timer name, or empty for the workflow's wake entry, which stands for its
// inbox, its Run function or the end of a backoff. In the other queues, rest names an outbox.
//
// The due time of a timer is in the cluster's time. All other due times are ages, so that no step of the cluster's time
// delays a message or an effect. The entries of a workflow type therefore have two queues, one for each clock, and each
// passes over the entries of the other.
//
// An entry is deleted by the log entry that finishes its work. Visiting an entry twice is harmless.

const (
	// One scan of a queue passes at most queueBatchSize entries, and starts at most maxStartedEntries.
	queueBatchSize, maxStartedEntries = 256, 32
	// rowsPerEntry approximates the rows that the start of an entry reads.
	rowsPerEntry = 6
	dueTimeBytes = 8
	// expectedDueEntries sizes the first load of a scan. Most scans find few entries due.
	expectedDueEntries = 8
	// maxQueuesPerSlice bounds the queues that a new primary finds in one event.
	maxQueuesPerSlice = 64
	// maxQueueWait bounds the error of a deadline when the cluster's time steps forward. maxUncertainWait applies
	// while a step is pending or the time is unknown.
	maxQueueWait     = 30 * time.Second
	maxUncertainWait = 500 * time.Millisecond
)

// queue is the position of a primary in one queue. It exists only while the queue has entries to visit.
type queue struct {
	primary     *primaryState
	pool        *pool
	primaryLink link[*queue]
	// receiver is nil unless the queue visits only the due entries of one receiver (see receiver.go).
	receiver *receiver
	kind     queueKind
	// cursor is at most the key of every entry that no instance or outbox in memory is responsible for.
	cursor       []byte
	prefixLength int
	// A queue is either in Service.timedQueues until deadline, or in pool.dueQueues, or waits for its receiver.
	deadline  time.Duration
	heapIndex int
	dueLink   link[*queue]
	// isLoading is true while a run waits for a load. Meanwhile the queue need be in neither.
	isLoading bool
	// loadsSeparately is true from a failed load until the next scan, whose workflows then get one load each.
	loadsSeparately bool
}

// queueKind selects one of the queues over the entries of a workflow type or a sink.
type queueKind int

const (
	// queueOfAges visits wake entries, or outboxes that have not failed.
	queueOfAges queueKind = iota
	// queueOfTimers visits timers, by the cluster's time.
	queueOfTimers
	// queueOfRetries visits outboxes that have failed.
	queueOfRetries
	queueKindCount
)

// queueSet holds the queues of a workflow type or a sink. Each may be nil.
type queueSet [queueKindCount]*queue

// hasDueEntry is false for a nil queue.
func (l *queue) hasDueEntry() bool { return l != nil && l.getDueTime(l.cursor) <= l.getTime() }

// ownsEntry reports whether the queue visits entry, or passes over it.
func (l *queue) ownsEntry(entry []byte) bool {
	if l.receiver != nil {
		return l.decodeOutboxKey(entry).destinationID == l.receiver.key.workflowID
	}
	return l.kind == queueOfRetries || getQueueKind(l.pool.key, entry) == l.kind
}

func (l *queue) decodeOutboxKey(entry []byte) outboxKey {
	return decodeOutboxSubject(l.pool.key, entry[l.prefixLength+dueTimeBytes:])
}

// decodeOutboxSubject takes the part of an outbox's entry that follows the due time.
func decodeOutboxSubject(destination poolKey, subject []byte) outboxKey {
	workflowID, rest := splitID(subject)
	workflowType, destinationID := splitName(rest)
	return outboxKey{instanceKey{workflowType, workflowID}, destination, string(destinationID)}
}

func (l *queue) getDueTime(key []byte) id.Time {
	return id.Time(binary.BigEndian.Uint64(key[l.prefixLength:]))
}

func (l *queue) getTime() id.Time {
	if l.kind == queueOfTimers {
		return getTimerTime(l.primary)
	}
	return l.primary.GetAge()
}

// getQueueKind returns queueOfTimers if entry, in the queue of key, has a timer name, and otherwise queueOfAges.
func getQueueKind(key poolKey, entry []byte) queueKind {
	const idLengthBytes = 2
	subject := entry[keys.MeasurePrefix(entry)+2+len(key.name)+dueTimeBytes:]
	if key.kind == poolOfType && len(subject) > idLengthBytes+int(binary.BigEndian.Uint16(subject)) {
		return queueOfTimers
	}
	return queueOfAges
}

// isExhausted reports whether no entry from the cursor on can belong to the queue.
func (l *queue) isExhausted() bool {
	if l.cursor == nil {
		return true
	}
	if l.receiver != nil {
		return l.getDueTime(l.cursor) > l.getTime() // The pool's queue has not passed those entries.
	}
	// No wake entry is due later than the longest backoff.
	return l.kind == queueOfAges && l.pool.key.kind == poolOfType && l.getDueTime(l.cursor) > l.getTime()+convertDuration(maxMessageBackoff)
}

func makeQueuePrefix(primary *primaryState, key poolKey, extraBytes int) []byte {
	const fixedBytes = 32
	prefix := keys.AppendPartitionPrefix(make([]byte, 0, fixedBytes+len(key.name)+extraBytes), primary.GetRange(), kindSchedule)
	return appendName(append(prefix, byte(key.kind)), key.name)
}

func makeEntry(primary *primaryState, key poolKey, dueTime id.Time, workflowID, rest string) []byte {
	entry := binary.BigEndian.AppendUint64(makeQueuePrefix(primary, key, len(workflowID)+len(rest)), uint64(dueTime))
	return append(appendID(entry, workflowID), rest...)
}

func makeWorkflowEntry(workflow *instance, dueTime id.Time, timerName string) []byte {
	return makeEntry(workflow.primary, workflow.pool.key, dueTime, workflow.key.workflowID, timerName)
}

// loadQueues finds the first entry of each queue from the key start on. Requests need not wait for it, because they
// schedule their own entries.
func (s *Service) loadQueues(primary *primaryState, start []byte) {
	s.loadQueueSlice(primary, start, maxQueuesPerSlice)
}

func (s *Service) loadQueueSlice(primary *primaryState, start []byte, queueCount int) {
	prefix := keys.AppendPartitionPrefix(nil, primary.GetRange(), kindSchedule)
	for ; queueCount > 0; queueCount-- {
		var first []byte
		query := partition.Query{Range: keys.Range{Start: start, End: keys.MakePrefixEnd(prefix)}, RowLimit: 1}
		isLoaded := primary.GetCommitted().TryScan(query, func(key, _ []byte) bool {
			first = bytes.Clone(key)
			return false
		})
		if isLoaded && first == nil {
			return
		}
		if !isLoaded || !s.tryReadCounters(primary) {
			s.loadAndRetry(primary, func() { s.loadQueueSlice(primary, start, queueCount) })
			return
		}
		if poolKind(first[len(prefix)]) == reindexPoolKind {
			s.startReindex(primary)
			s.startPruning(primary)
			return
		}
		if poolKind(first[len(prefix)]) == stuckPoolKind {
			s.loadStuckMarker(primary, first)
			start = keys.MakeSuccessor(first)
			continue
		}
		if poolKind(first[len(prefix)]) == erasurePoolKind {
			s.startErasure(primary)
			start = keys.MakePrefixEnd(makeErasurePrefix(primary))
			continue
		}
		name, _ := splitName(first[len(prefix)+1:])
		key := poolKey{poolKind(first[len(prefix)]), name}
		s.rewindQueue(primary, key, queueOfAges, first)
		if key.kind == poolOfType {
			s.rewindQueue(primary, key, queueOfTimers, first)
		}
		start = keys.MakePrefixEnd(makeQueuePrefix(primary, key, 0))
	}
	s.deferWork(primary, 0, func() { s.loadQueues(primary, start) })
}

// scheduleEntry arranges a visit of an entry when it is due. It retains entry.
func (s *Service) scheduleEntry(primary *primaryState, key poolKey, entry []byte) {
	s.rewindQueue(primary, key, getQueueKind(key, entry), entry)
}

// rewindQueue lowers the cursor of a queue to entry, and creates the queue if necessary. It retains entry.
func (s *Service) rewindQueue(primary *primaryState, key poolKey, kind queueKind, entry []byte) {
	set := primary.queues[key]
	if set[kind] != nil {
		s.lowerCursor(set[kind], entry)
		return
	}
	set[kind] = s.createQueue(primary, key, kind, entry)
	if primary.queues == nil {
		primary.queues = map[poolKey]queueSet{}
	}
	primary.queues[key] = set
}

func (s *Service) createQueue(primary *primaryState, key poolKey, kind queueKind, cursor []byte) *queue {
	created := &queue{primary: primary, pool: s.loadPool(primary, key, kind == queueOfRetries), kind: kind, cursor: cursor, heapIndex: -1}
	created.prefixLength = len(makeQueuePrefix(primary, key, 0))
	created.pool.referenceCount++
	primary.queueList.pushEntry(&created.primaryLink, created)
	s.delayQueue(created, 0)
	return created
}

func (s *Service) lowerCursor(target *queue, entry []byte) {
	if bytes.Compare(entry, target.cursor) < 0 {
		target.cursor = entry
		if target.dueLink.owner == nil {
			s.delayQueue(target, 0)
		}
	}
}

// delayQueue runs the queue when its cursor is due, but not before minDelay.
func (s *Service) delayQueue(target *queue, minDelay time.Duration) {
	maxWait := maxQueueWait
	if target.kind == queueOfTimers && expectsTimeChange(target.primary) {
		maxWait = maxUncertainWait
	}
	wait := min(target.getDueTime(target.cursor)-target.getTime(), convertDuration(maxWait))
	target.deadline = s.config.Now() + max(time.Duration(max(wait, 0))*time.Microsecond, minDelay)
	target.dueLink.unlinkEntry()
	if target.heapIndex >= 0 {
		heap.Fix(&s.timedQueues, target.heapIndex)
	} else {
		heap.Push(&s.timedQueues, target)
	}
}

func (s *Service) removeQueue(target *queue) {
	target.dueLink.unlinkEntry()
	if target.heapIndex >= 0 {
		heap.Remove(&s.timedQueues, target.heapIndex)
	}
	target.primaryLink.unlinkEntry()
	primary, key := target.primary, target.pool.key
	if target.receiver != nil {
		target.receiver.queue = nil
		primary.removeUnusedReceiver(target.receiver)
	} else {
		set := primary.queues[key]
		set[target.kind] = nil
		if primary.queues[key] = set; set == (queueSet{}) {
			delete(primary.queues, key)
		}
	}
	s.releasePool(target.pool)
}

// runQueue starts the work of up to maxStartedEntries due entries. isRetry is true after a load, whose rows must be used.
func (s *Service) runQueue(target *queue, isRetry bool) {
	if target.isLoading {
		return
	}
	if target.isExhausted() || target.primary.isPaused {
		s.removeQueue(target)
		return
	}
	primary := target.primary
	now := target.getTime()
	if target.kind == queueOfTimers {
		s.startSweepAfterStepBack(primary)
	}
	if target.getDueTime(target.cursor) > now {
		s.delayQueue(target, time.Millisecond)
		return
	}
	if target.receiver != nil && target.receiver.countRoom(s.config.Now()) == 0 {
		if pause := target.receiver.getPause(s.config.Now()); pause > 0 {
			s.delayQueue(target, pause)
		}
		return
	}
	if target.pool.lacksWorker() && !s.seekDueEntry(target, now) {
		return
	}
	if !target.pool.hasCapacity(s.config.Now()) {
		target.pool.dueQueues.pushEntry(&target.dueLink, target)
		s.reportWaiting(target.pool)
		return
	}
	if target.pool.checkPrimaryCapacity(primary) != wire.Code_CODE_OK || primary.isConfirmationOverdue {
		s.delayQueue(target, sweepInterval)
		return
	}
	if delay, isAdmitted := s.config.Scheduler.AdmitWork(target.pool.usage.tableID, false); !isAdmitted && !isRetry {
		s.delayQueue(target, delay)
		return
	}
	entries, cursor, isLoaded := s.readDueEntries(target, now)
	s.config.Scheduler.ChargeWork(target.pool.usage.tableID, Usage{ReadRows: rowsPerEntry * len(entries)})
	if !isLoaded {
		s.suspendQueue(target)
		return
	}
	target.cursor = cursor
	key, loadsSeparately := target.pool.key, target.loadsSeparately
	target.loadsSeparately = false
	if target.isExhausted() {
		s.removeQueue(target)
	} else {
		s.delayQueue(target, 0)
	}
	for _, entry := range entries {
		switch {
		case key.kind != poolOfType:
			s.visitOutboxEntry(target, entry)
		case loadsSeparately:
			s.loadAndWakeInstance(primary, entry)
		default:
			workflowID, rest := splitID(entry[target.prefixLength+dueTimeBytes:])
			s.wakeInstance(primary, instanceKey{key.name, workflowID}, dueTimer{target.getDueTime(entry), string(rest)})
		}
	}
}

// readDueEntries also names the rows with which their workflows are loaded. cursor is nil at the end of the queue.
func (s *Service) readDueEntries(target *queue, now id.Time) (entries [][]byte, cursor []byte, isLoaded bool) {
	query := partition.Query{RowLimit: expectedDueEntries}
	query.Range = keys.Range{Start: target.cursor, End: keys.MakePrefixEnd(target.cursor[:target.prefixLength])}
	scannedCount, entryLimit := 0, maxStartedEntries
	if target.receiver != nil {
		entryLimit = target.receiver.countRoom(s.config.Now())
	}
	isLoaded = target.primary.TryScan(query, func(key, _ []byte) bool {
		if scannedCount == queueBatchSize || len(entries) == entryLimit || target.getDueTime(key) > now {
			cursor = bytes.Clone(key)
			return false
		}
		if scannedCount++; target.ownsEntry(key) {
			entries = append(entries, bytes.Clone(key))
		}
		return true
	})
	if key := target.pool.key; key.kind == poolOfType && !target.loadsSeparately {
		for _, entry := range entries {
			workflowID, _ := splitID(entry[target.prefixLength+dueTimeBytes:])
			isLoaded = s.tryReadInstanceRows(target.primary, instanceKey{key.name, workflowID}) && isLoaded
		}
	}
	return entries, cursor, isLoaded
}

// suspendQueue runs the queue again when the primary's misses are loaded.
func (s *Service) suspendQueue(target *queue) {
	target.isLoading = true
	retry := func() {
		target.isLoading = false
		if target.heapIndex >= 0 {
			heap.Remove(&s.timedQueues, target.heapIndex)
		}
		s.runQueue(target, true)
	}
	target.primary.LoadMisses(func(err *partition.LoadError) {
		if isDamage(err) && !target.loadsSeparately {
			target.loadsSeparately = true
			s.deferWork(target.primary, 0, retry)
		} else {
			s.retryAfterLoad(target.primary, err, retry)
		}
	})
}

// queueHeap orders queues by deadline. It implements heap.Interface.
type queueHeap []*queue

func (h queueHeap) Len() int           { return len(h) }
func (h queueHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h queueHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex = i
	h[j].heapIndex = j
}

func (h *queueHeap) Push(value any) {
	value.(*queue).heapIndex = len(*h)
	*h = append(*h, value.(*queue))
}

func (h *queueHeap) Pop() any {
	index := len(*h) - 1
	last := (*h)[index]
	(*h)[index] = nil
	*h = (*h)[:index]
	last.heapIndex = -1
	return last
}
