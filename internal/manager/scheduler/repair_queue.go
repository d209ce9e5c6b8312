package scheduler

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

const (
	// minRepairInterval is the least time between two passes over the repair queue.
	minRepairInterval = 20 * time.Millisecond
	// maxRepairMissCount bounds the partitions of a table for which one pass searches a target in vain.
	maxRepairMissCount = 256
	// remeasureInterval lets a partition that fitted on no node start its copy once it has shrunk.
	remeasureInterval = 10 * time.Second
	// Copies that end within briefCopyDuration spend that time on round trips and syncs, which many can share. While
	// only such copies are queued, a node takes briefCopyFactor times Options.CopiesPerNode.
	briefCopyDuration = 500 * time.Millisecond
	briefCopyFactor   = 8
)

// RepairQueue holds the partitions that wait for a learner. Those with the fewest live voters go first, and among them
// the tables share the learners equally. A table of a few large partitions therefore never waits for one of many small
// ones. Within a table, large and busy partitions go first (repair_weight.go).
type RepairQueue struct {
	term  *view.Term
	work  *view.WorkQueue
	nodes *view.NodeSet

	rateController changeRateController
	// queuedTables have entries in their lists.
	queuedTables []*view.Table
	// unweighed holds the queued partitions whose primaries have not been asked for their weight.
	unweighed []*view.Partition
	passTime  time.Duration
	// remeasureTime is the earliest time at which the partitions without a target are inspected again.
	remeasureTime time.Duration
	// MeanDuration is a moving average of the time that a copy takes.
	MeanDuration time.Duration
	Backlog      RepairBacklog
}

func NewRepairQueue(term *view.Term, work *view.WorkQueue, nodeSet *view.NodeSet) *RepairQueue {
	return &RepairQueue{term: term, work: work, nodes: nodeSet}
}

// RefillCredit adds the credit for copies and moves that has accrued since the last call.
func (rq *RepairQueue) RefillCredit() { rq.rateController.refillCredit(rq.term.Now, len(rq.nodes.All)) }

// RecordPlannedDuration implements reconfigure.Observer.
func (rq *RepairQueue) RecordPlannedDuration(duration time.Duration) {
	rq.rateController.recordDuration(duration)
}

// RecordCompletedCopy implements reconfigure.Observer.
func (rq *RepairQueue) RecordCompletedCopy(p *view.Partition) {
	now := rq.term.Now
	rq.nodes.GetNode(p.Learner.Node).CopyProgressTime = now
	startTime := p.Task.Copy.StartTime
	if startTime == 0 {
		return // An earlier Leader started the copy.
	}
	for _, mean := range []*time.Duration{&rq.MeanDuration, &p.Table.Repairs.MeanDuration} {
		if *mean == 0 {
			*mean = now - startTime
		}
		*mean += (now - startTime - *mean) / 16
	}
}

func (rq *RepairQueue) setPriority(p *view.Partition, isQueued bool, liveCount int) {
	priority := uint8(0)
	if isQueued {
		priority = uint8((min(max(liveCount, 1), int(id.MaxInitialReplica))+1)*view.WeightClassCount-1) - p.WeightClass
	}
	if repairs := &p.Table.Repairs; priority != p.RepairPriority && isQueued {
		if repairs.IsEmpty() {
			repairs.MeanDuration = 0
			rq.queuedTables = append(rq.queuedTables, p.Table)
		}
		repairs.Lists[priority] = append(repairs.Lists[priority], p)
		rq.work.IsRepairDue = true
		if p.RepairPriority == 0 {
			rq.nodes.ExpireSize(p)
			rq.unweighed = append(rq.unweighed, p)
		}
	}
	p.RepairPriority = priority
}

func (rq *RepairQueue) CountQueued() (count int) {
	for _, t := range rq.queuedTables {
		for priority, list := range t.Repairs.Lists {
			for _, p := range list {
				if int(p.RepairPriority) == priority && !t.IsDropped {
					count++
				}
			}
		}
	}
	return count
}

// GetDeadline returns the time of the next pass, or fallback if none is due.
func (rq *RepairQueue) GetDeadline(fallback time.Duration) time.Duration {
	if rq.work.IsRepairDue && len(rq.queuedTables) > 0 {
		return rq.passTime + minRepairInterval
	}
	return fallback
}

// ScheduleRepairs starts copies.
func (rp *Repairer) ScheduleRepairs() {
	rp.updateBacklog()
	if len(rp.repairQueue.queuedTables) == 0 || rp.term.Now < rp.repairQueue.passTime+minRepairInterval ||
		!rp.work.IsRepairDue && rp.term.Now < rp.repairQueue.passTime+PollInterval {
		return
	}
	copyLimit := rp.term.Options.CopiesPerNode
	if !slices.ContainsFunc(rp.repairQueue.queuedTables, func(t *view.Table) bool {
		return t.Repairs.MeanDuration == 0 || t.Repairs.MeanDuration > briefCopyDuration
	}) {
		copyLimit *= briefCopyFactor
	}
	slices.SortStableFunc(rp.repairQueue.queuedTables,
		func(a, b *view.Table) int { return a.Repairs.LearnerCount - b.Repairs.LearnerCount })
	for firstPriority := 0; firstPriority < view.RepairListCount; firstPriority += view.WeightClassCount {
		for _, t := range rp.repairQueue.queuedTables {
			for offset := range view.WeightClassCount {
				rp.scheduleList(t, firstPriority+offset, copyLimit)
			}
		}
	}
	rp.requestWeights()
	if rp.term.Now >= rp.repairQueue.remeasureTime {
		rp.repairQueue.remeasureTime = rp.term.Now + remeasureInterval
	}
	rp.repairQueue.queuedTables = slices.DeleteFunc(rp.repairQueue.queuedTables,
		func(t *view.Table) bool { return t.Repairs.IsEmpty() })
	rp.work.IsRepairDue = !rp.repairQueue.rateController.hasCredit() || len(rp.repairQueue.unweighed) > 0
	rp.repairQueue.passTime = rp.term.Now
}

// scheduleList stops at the end of the credit, so that a pass does not visit all of a long list.
func (rp *Repairer) scheduleList(t *view.Table, priority, copyLimit int) {
	list := t.Repairs.Lists[priority]
	var missed []*view.Partition
	visitedCount, waitingCount := 0, 0
	for ; visitedCount < len(list) && len(missed) < maxRepairMissCount &&
		rp.repairQueue.rateController.hasCredit(); visitedCount++ {
		switch p := list[visitedCount]; {
		case int(p.RepairPriority) != priority || t.IsDropped:
		case !rp.canStartCopy(p, copyLimit):
			list[waitingCount] = p
			waitingCount++
		case !rp.startRepair(p, copyLimit):
			missed = append(missed, p)
		}
	}
	if rp.term.Now >= rp.repairQueue.remeasureTime && len(rp.repairQueue.unweighed) < maxWeightRequestCount {
		rp.repairQueue.unweighed = append(rp.repairQueue.unweighed, missed...)
	}
	start := visitedCount - waitingCount
	copy(list[start:], list[:waitingCount])
	clear(list[:start])
	// The misses go last, so that every partition gets its turn.
	t.Repairs.Lists[priority] = append(list[start:], missed...)
}
