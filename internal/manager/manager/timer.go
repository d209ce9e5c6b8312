package manager

import (
	"container/heap"
	"time"
)

// wakeAt makes Flush reconcile p again no later than at deadline.
func (l *Leader) wakeAt(p *partitionState, deadline time.Duration) {
	if t := l.getTask(p); t.wakeTime <= l.now || deadline < t.wakeTime {
		t.wakeTime = deadline
		heap.Push(&l.timers, timer{deadline, p})
	}
}

func (l *Leader) fireTimers() {
	for len(l.timers) > 0 && l.timers[0].time <= l.now {
		fired := heap.Pop(&l.timers).(timer)
		if t := fired.partition.task; t != nil && t.wakeTime == fired.time {
			l.markDirty(fired.partition)
		}
	}
}

type timer struct {
	time      time.Duration
	partition *partitionState
}

type timerHeap []timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].time < h[j].time }
func (h timerHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *timerHeap) Push(value any)    { *h = append(*h, value.(timer)) }

func (h *timerHeap) Pop() any {
	index := len(*h) - 1
	last := (*h)[index]
	(*h)[index] = timer{}
	*h = (*h)[:index]
	return last
}
