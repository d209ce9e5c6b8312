package loading

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/fairshare"
	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/intrusive"
)

// The size of a load is unknown until it has run. A load therefore reserves an allowance and stops there. If that was
// too little, the event's next round reserves more. Large loads have a queue of their own, so they delay no small one.
//
// An event keeps the rows of its earlier rounds while it waits. That cannot deadlock, because an event that has begun
// precedes new ones, and a queue without a running load admits one in any case. So the budget is exceeded by one event.

const (
	// smallLoadBytes is the allowance of a first round. It grows by allowanceGrowth up to maxLoadBytes, and beyond
	// that only for the buffers of a read.
	smallLoadBytes, maxLoadBytes = 64 << 10, 4 << 20
	allowanceGrowth              = 8
	// maxWaitingLargeLoads is the length of the queue at which clients' requests for large loads are shed.
	maxWaitingLargeLoads = 16
	// A table with a small part of a queue's last shareWindowLoads waits first in it, and is not shed.
	shareWindowLoads = 512
	// DefaultBudgetBytes is the budget of a driver that sets none.
	DefaultBudgetBytes = 128 << 20
)

// Budget bounds the memory of the running loads and pinned rows of one shard's Loaders.
type Budget struct {
	small, large   loadQueue
	smallAllowance int
}

// NewBudget returns a Budget of limitBytes, half of which is for small loads.
func NewBudget(limitBytes int) *Budget {
	half := max(limitBytes/2, 1)
	return &Budget{
		small: loadQueue{limitBytes: half}, large: loadQueue{limitBytes: half}, smallAllowance: min(smallLoadBytes, half),
	}
}

// GetUsedBytes returns the sum of the allowances of running loads and the sizes of pinned rows.
func (b *Budget) GetUsedBytes() int { return b.small.usedBytes + b.large.usedBytes }

// CountWaitingSmallLoads returns the number of small loads that have not started.
func (b *Budget) CountWaitingSmallLoads() int { return len(b.small.continued) + len(b.small.waiting) }

// loadQueue admits the loads of one size class.
type loadQueue struct {
	limitBytes, usedBytes int
	running               intrusive.List[*load]
	// continued is a stack of loads whose events have bytes of this queue. They precede those in waiting.
	continued, waiting []*load
	shares             fairshare.Tracker
}

func (q *loadQueue) hasRoom(candidate *load) bool {
	return q.running.GetLength() == 0 || q.usedBytes+candidate.allowance <= q.limitBytes
}

// submitLoad starts the load, or queues it.
func (b *Budget) submitLoad(submitted *load) {
	parent := submitted.parent
	queue, isContinued := &b.small, parent != nil
	submitted.allowance = b.smallAllowance
	if isContinued {
		submitted.followsLargeLoad = parent.followsLargeLoad || parent.queue == &b.large
		if parent.nextAllowance != 0 {
			queue, isContinued = &b.large, submitted.followsLargeLoad
			submitted.allowance = parent.nextAllowance
		}
	}
	submitted.queue = queue
	queue.shares.AddUsage(submitted.loader.table, 1, shareWindowLoads)
	switch {
	case len(queue.continued) == 0 && (isContinued || len(queue.waiting) == 0) && queue.hasRoom(submitted):
		submitted.startLoad()
	case isContinued:
		queue.continued = append(queue.continued, submitted)
	default:
		// A long wait must not hold the memory of small loads. Later rounds read those rows again.
		parent.releaseReference()
		submitted.parent = nil
		position := len(queue.waiting)
		if queue.shares.IsLight(submitted.loader.table) {
			position = 0
		}
		queue.waiting = slices.Insert(queue.waiting, position, submitted)
	}
}

// admitLoads starts the queued loads that fit.
func (q *loadQueue) admitLoads() {
	for {
		var next *load
		if last := len(q.continued) - 1; last >= 0 && q.hasRoom(q.continued[last]) {
			next, q.continued[last] = q.continued[last], nil
			q.continued = q.continued[:last]
		} else if last < 0 && len(q.waiting) > 0 && q.hasRoom(q.waiting[0]) {
			next = q.waiting[0]
			q.waiting = fifo.DropPrefix(q.waiting, 1)
		} else {
			return
		}
		if next.loader.isStopped {
			next.releaseReference()
		} else {
			next.removeCachedParts()
			next.startLoad()
		}
	}
}

// IsQueueFull reports whether the running event needs its first large load, and too many of those wait.
func (l *Loader) IsQueueFull() bool {
	last, large := l.current, &l.budget.large
	return last != nil && last.nextAllowance != 0 && !last.followsLargeLoad && last.queue != large &&
		len(large.waiting) >= maxWaitingLargeLoads && !large.shares.IsLight(l.table)
}

// SetTable names the table whose share of the Budget the loads use.
func (l *Loader) SetTable(table id.Table) { l.table = table }

// IsLight reports whether the table has a small part of the shard's recent small loads.
func (l *Loader) IsLight() bool { return l.budget.small.shares.IsLight(l.table) }
