package activation

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The schedule is the durable index of a partition's pending work. It has one lane for each pool, so that a missing
// worker or a failing sink blocks no other work. An entry's key is
//
//	pool kind | pool name | due time | workflow ID | rest
//
// In the lane of a workflow type, rest is a timer name, or empty for the workflow's wake entry, which stands for its
// inbox, its Run function or the end of a backoff. In the other lanes, rest names an outbox.
//
// An entry is deleted by the log entry that finishes its work. Visiting an entry twice is harmless.

const (
	// laneBatchSize bounds the entries that one scan of a lane starts.
	laneBatchSize = 256
	// maxLaneWait bounds the error of a deadline when the partition time steps forward.
	maxLaneWait = 30 * time.Second
)

// lane is the position of a primary in one lane. It exists only while the lane has entries to visit.
type lane struct {
	primary *primaryState
	pool    *pool
	// cursor is at most the key of every entry that no instance or outbox in memory is responsible for.
	cursor       []byte
	prefixLength int
	// A lane is either in Service.timedLanes until deadline, or in pool.dueLanes.
	deadline  time.Duration
	heapIndex int
	dueLink   link[*lane]
}

func (l *lane) getDueTime(key []byte) id.Time {
	return id.Time(binary.BigEndian.Uint64(key[l.prefixLength:]))
}

func makeLanePrefix(primary *primaryState, key poolKey, extraBytes int) []byte {
	const fixedBytes = 32
	prefix := keys.AppendPartitionPrefix(make([]byte, 0, fixedBytes+len(key.name)+extraBytes), primary.GetRange(), kindSchedule)
	return appendName(append(prefix, byte(key.kind)), key.name)
}

func makeEntry(primary *primaryState, key poolKey, dueTime id.Time, workflowID, rest string) []byte {
	entry := binary.BigEndian.AppendUint64(makeLanePrefix(primary, key, len(workflowID)+len(rest)), uint64(dueTime))
	return append(appendID(entry, workflowID), rest...)
}

func makeWorkflowEntry(workflow *instance, dueTime id.Time, timerName string) []byte {
	return makeEntry(workflow.primary, workflow.pool.key, dueTime, workflow.key.workflowID, timerName)
}

// loadLanes finds the first entry of each lane.
func (s *Service) loadLanes(primary *primaryState) {
	prefix := keys.AppendPartitionPrefix(nil, primary.GetRange(), kindSchedule)
	for start, end := prefix, keys.MakePrefixEnd(prefix); ; {
		var first []byte
		primary.GetCommitted().Scan(start, end, false, func(key, _ []byte) bool {
			first = bytes.Clone(key)
			return false
		})
		if first == nil {
			return
		}
		name, _ := splitName(first[len(prefix)+1:])
		key := poolKey{poolKind(first[len(prefix)]), name}
		s.scheduleEntry(primary, key, first)
		start = keys.MakePrefixEnd(makeLanePrefix(primary, key, 0))
	}
}

// scheduleEntry arranges a visit of an entry when it is due. It retains entry.
func (s *Service) scheduleEntry(primary *primaryState, key poolKey, entry []byte) {
	index := slices.IndexFunc(primary.lanes, func(candidate *lane) bool { return candidate.pool.key == key })
	if index < 0 {
		created := &lane{primary: primary, pool: s.loadPool(primary, key), cursor: entry, heapIndex: -1}
		created.prefixLength = len(makeLanePrefix(primary, key, 0))
		created.pool.referenceCount++
		primary.lanes = append(primary.lanes, created)
		s.delayLane(created, 0)
	} else if existing := primary.lanes[index]; bytes.Compare(entry, existing.cursor) < 0 {
		existing.cursor = entry
		if existing.dueLink.owner == nil {
			s.delayLane(existing, 0)
		}
	}
}

// delayLane runs the lane when its cursor is due, but not before minDelay.
func (s *Service) delayLane(target *lane, minDelay time.Duration) {
	wait := min(target.getDueTime(target.cursor)-target.primary.GetTime(), convertDuration(maxLaneWait))
	target.deadline = s.config.Now() + max(time.Duration(max(wait, 0))*time.Microsecond, minDelay)
	target.dueLink.unlinkEntry()
	if target.heapIndex >= 0 {
		heap.Fix(&s.timedLanes, target.heapIndex)
	} else {
		heap.Push(&s.timedLanes, target)
	}
}

func (s *Service) removeLane(target *lane) {
	target.dueLink.unlinkEntry()
	if target.heapIndex >= 0 {
		heap.Remove(&s.timedLanes, target.heapIndex)
	}
	target.primary.lanes = slices.DeleteFunc(target.primary.lanes, func(candidate *lane) bool { return candidate == target })
	s.releasePool(target.pool)
}

// runLane starts the work of up to laneBatchSize due entries.
func (s *Service) runLane(target *lane) {
	primary, now := target.primary, target.primary.GetTime()
	if target.getDueTime(target.cursor) > now {
		s.delayLane(target, time.Millisecond)
		return
	}
	if !target.pool.hasCapacity(s.config.Now()) {
		target.pool.dueLanes.pushEntry(&target.dueLink, target)
		s.reportWaiting(target.pool)
		return
	}
	if code, _ := primary.CheckCapacity(); code != wire.Code_CODE_OK {
		s.delayLane(target, sweepInterval)
		return
	}
	var entries [][]byte
	start := target.cursor
	target.cursor = nil
	primary.Scan(start, keys.MakePrefixEnd(start[:target.prefixLength]), false, func(key, _ []byte) bool {
		if len(entries) == laneBatchSize || target.getDueTime(key) > now {
			target.cursor = bytes.Clone(key)
			return false
		}
		entries = append(entries, bytes.Clone(key))
		return true
	})
	key := target.pool.key
	if target.cursor == nil {
		s.removeLane(target)
	} else {
		s.delayLane(target, 0)
	}
	for _, entry := range entries {
		workflowID, rest := splitID(entry[target.prefixLength+8:])
		if key.kind == poolOfType {
			s.wakeInstance(primary, instanceKey{key.name, workflowID}, dueTimer{target.getDueTime(entry), string(rest)})
		} else {
			workflowType, destinationID := splitName(rest)
			s.startOutbox(primary, outboxKey{instanceKey{workflowType, workflowID}, key, string(destinationID)})
		}
	}
}

// laneHeap orders lanes by deadline. It implements heap.Interface.
type laneHeap []*lane

func (h laneHeap) Len() int           { return len(h) }
func (h laneHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h laneHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *laneHeap) Push(value any) {
	value.(*lane).heapIndex = len(*h)
	*h = append(*h, value.(*lane))
}

func (h *laneHeap) Pop() any {
	index := len(*h) - 1
	last := (*h)[index]
	(*h)[index], *h, last.heapIndex = nil, (*h)[:index], -1
	return last
}
