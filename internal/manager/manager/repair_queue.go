package manager

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

const (
	// minRepairInterval is the least time between two passes over the repair queue.
	minRepairInterval = 20 * time.Millisecond
	// maxRepairMissCount bounds the partitions of a table for which one pass searches a target in vain.
	maxRepairMissCount = 256
	// Copies that end within briefCopyDuration spend that time on round trips and syncs, which many can share. While only
	// such copies are queued, a node takes briefCopyFactor times Options.CopiesPerNode.
	briefCopyDuration = 500 * time.Millisecond
	briefCopyFactor   = 8
)

// repairListCount is the number of repair priorities.
const repairListCount = (int(id.MaxInitialReplica) + 1) * weightClassCount

// repairQueue holds the partitions that wait for a learner. Those with the fewest live voters go first, and among them
// the tables share the learners equally. A table of a few large partitions therefore never waits for one of many small ones.
// Within a table, large and busy partitions go first (repair_weight.go).
type repairQueue struct {
	// tables have entries in their lists.
	tables []*table
	// unweighed holds the queued partitions whose primaries have not been asked for their weight.
	unweighed []*partitionState
	// isDue is true if a partition may have become repairable since the last pass.
	isDue    bool
	passTime time.Duration
	// meanDuration is a moving average of the time that a copy takes.
	meanDuration time.Duration
}

// tableRepairs is a table's part of the repairQueue.
type tableRepairs struct {
	// lists is ordered by the count of live voters, and then by descending weight class. An entry of lists[i] counts only
	// if its repairPriority is i.
	lists        [repairListCount][]*partitionState
	learnerCount int
	// meanDuration is 0 until a copy has ended since the table was queued.
	meanDuration time.Duration
}

func (t *tableRepairs) isEmpty() bool {
	return !slices.ContainsFunc(t.lists[:], func(list []*partitionState) bool { return len(list) > 0 })
}

// refillCredit adds the credit for copies and moves that has accrued since the last call.
func (l *Leader) refillCredit() { l.rateController.refillCredit(l.now, len(l.nodes)) }

// RecordPlannedDuration implements reconfigure.Observer.
func (l *Leader) RecordPlannedDuration(duration time.Duration) {
	l.rateController.recordDuration(duration)
}

// RecordCompletedCopy implements reconfigure.Observer.
func (l *Leader) RecordCompletedCopy(p *partitionState) {
	q := &l.repairs
	now := l.now
	startTime := p.task.copy.startTime
	if startTime == 0 {
		return // An earlier Leader started the copy.
	}
	for _, mean := range []*time.Duration{&q.meanDuration, &p.table.repairs.meanDuration} {
		if *mean == 0 {
			*mean = now - startTime
		}
		*mean += (now - startTime - *mean) / 16
	}
}

func (q *repairQueue) setPriority(p *partitionState, isQueued bool, liveCount int) {
	priority := uint8(0)
	if isQueued {
		priority = uint8((min(max(liveCount, 1), int(id.MaxInitialReplica))+1)*weightClassCount-1) - p.weightClass
	}
	if repairs := &p.table.repairs; priority != p.repairPriority && isQueued {
		if repairs.isEmpty() {
			repairs.meanDuration = 0
			q.tables = append(q.tables, p.table)
		}
		repairs.lists[priority] = append(repairs.lists[priority], p)
		q.isDue = true
		if p.repairPriority == 0 {
			q.unweighed = append(q.unweighed, p)
		}
	}
	p.repairPriority = priority
}

func (q *repairQueue) countQueued() (count int) {
	for _, t := range q.tables {
		for priority, list := range t.repairs.lists {
			for _, p := range list {
				if int(p.repairPriority) == priority && !t.isDropped {
					count++
				}
			}
		}
	}
	return count
}

// getDeadline returns the time of the next pass, or fallback if none is due.
func (q *repairQueue) getDeadline(fallback time.Duration) time.Duration {
	if q.isDue && len(q.tables) > 0 {
		return q.passTime + minRepairInterval
	}
	return fallback
}

// scheduleRepairs starts copies.
func (l *Leader) scheduleRepairs() {
	q := &l.repairs
	if len(q.tables) == 0 || l.now < q.passTime+minRepairInterval || !q.isDue && l.now < q.passTime+pollInterval {
		return
	}
	copyLimit := l.options.CopiesPerNode
	if !slices.ContainsFunc(q.tables, func(t *table) bool { return t.repairs.meanDuration == 0 || t.repairs.meanDuration > briefCopyDuration }) {
		copyLimit *= briefCopyFactor
	}
	slices.SortStableFunc(q.tables, func(a, b *table) int { return a.repairs.learnerCount - b.repairs.learnerCount })
	for firstPriority := 0; firstPriority < repairListCount; firstPriority += weightClassCount {
		for _, t := range q.tables {
			for offset := range weightClassCount {
				l.scheduleList(t, firstPriority+offset, copyLimit)
			}
		}
	}
	l.requestWeights()
	q.tables = slices.DeleteFunc(q.tables, func(t *table) bool { return t.repairs.isEmpty() })
	q.isDue = !l.rateController.hasCredit() || len(q.unweighed) > 0
	q.passTime = l.now
}

// scheduleList stops at the end of the credit, so that a pass does not visit all of a long list.
func (l *Leader) scheduleList(t *table, priority, copyLimit int) {
	list := t.repairs.lists[priority]
	var missed []*partitionState
	visitedCount, waitingCount := 0, 0
	for ; visitedCount < len(list) && len(missed) < maxRepairMissCount && l.rateController.hasCredit(); visitedCount++ {
		switch p := list[visitedCount]; {
		case int(p.repairPriority) != priority || t.isDropped:
		case !l.canStartCopy(p, copyLimit):
			list[waitingCount] = p
			waitingCount++
		case !l.startRepair(p, copyLimit):
			missed = append(missed, p)
		}
	}
	start := visitedCount - waitingCount
	copy(list[start:], list[:waitingCount])
	clear(list[:start])
	// The misses go last, so that every partition gets its turn.
	t.repairs.lists[priority] = append(list[start:], missed...)
}
