package view

import (
	"container/heap"
	"time"
)

// WorkQueue tracks which partitions need reconciliation and when, and when repair and balancing are due.
type WorkQueue struct {
	term *Term

	// BalanceTime is the earliest time of the next pass, and postponeTime that of the next effect of postponeBalancing.
	BalanceTime, postponeTime time.Duration
	Dirty                     []*Partition
	// Active lists the partitions that have a task.
	Active []*Partition
	Timers TimerHeap
	// IsRepairDue is true if a partition may have become repairable since the last pass.
	IsRepairDue bool
}

func NewWorkQueue(term *Term) *WorkQueue {
	return &WorkQueue{term: term}
}

// failoverDuration is the time after a verdict in which failovers should have the manager and the nodes to themselves.
const failoverDuration = time.Second

// postponeBalancing follows the failure of a node, which may be restarting. Beyond failoverDuration it stops balancing for at
// most half of the time, because a large cluster can have a failure every few seconds.
func (wq *WorkQueue) postponeBalancing() {
	if now, delay := wq.term.Now, wq.term.Options.BalanceDelay; now >= wq.postponeTime {
		wq.BalanceTime, wq.postponeTime = now+delay, now+2*delay
	} else {
		wq.BalanceTime = max(wq.BalanceTime, now+min(delay, failoverDuration))
	}
}

// WakeAt makes Flush reconcile p again no later than at deadline.
func (wq *WorkQueue) WakeAt(p *Partition, deadline time.Duration) {
	if t := wq.GetTask(p); t.wakeTime <= wq.term.Now || deadline < t.wakeTime {
		t.wakeTime = deadline
		heap.Push(&wq.Timers, timer{deadline, p})
	}
}

func (wq *WorkQueue) FireTimers() {
	for len(wq.Timers) > 0 && wq.Timers[0].Time <= wq.term.Now {
		fired := heap.Pop(&wq.Timers).(timer)
		if t := fired.partition.Task; t != nil && t.wakeTime == fired.Time {
			wq.MarkDirty(fired.partition)
		}
	}
}

type timer struct {
	Time      time.Duration
	partition *Partition
}

type TimerHeap []timer

func (h TimerHeap) Len() int { return len(h) }

func (h TimerHeap) Less(i, j int) bool { return h[i].Time < h[j].Time }

func (h TimerHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h *TimerHeap) Push(value any) { *h = append(*h, value.(timer)) }

func (h *TimerHeap) Pop() any {
	index := len(*h) - 1
	last := (*h)[index]
	(*h)[index] = timer{}
	*h = (*h)[:index]
	return last
}

func (wq *WorkQueue) MarkDirty(p *Partition) {
	if !p.IsDirty {
		p.IsDirty = true
		wq.Dirty = append(wq.Dirty, p)
	}
}

func (wq *WorkQueue) GetTask(p *Partition) *Task {
	if p.Task == nil {
		p.Task = &Task{activeIndex: len(wq.Active), wakeTime: Never, StallTime: Never, PollTime: Never, DeleteTime: Never}
		wq.Active = append(wq.Active, p)
	}
	return p.Task
}

func (wq *WorkQueue) ReleaseTask(p *Partition) {
	if p.Task == nil {
		return
	}
	last := wq.Active[len(wq.Active)-1]
	wq.Active[p.Task.activeIndex] = last
	last.Task.activeIndex = p.Task.activeIndex
	wq.Active[len(wq.Active)-1] = nil
	wq.Active = wq.Active[:len(wq.Active)-1]
	p.Task = nil
}

func (wq *WorkQueue) MarkTableDirty(t *Table) {
	for _, p := range t.Partitions {
		wq.MarkDirty(p)
	}
}
