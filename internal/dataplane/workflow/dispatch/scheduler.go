package dispatch

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// Scheduler divides a node among tables. Messages, timers, effects and item reads arrive in no request, so the node's
// queues of requests cannot limit them. Its methods must not call back.
type Scheduler interface {
	// AdmitWork reports whether the table may start work now. If not, the shard asks again after delay, which may be 0.
	AdmitWork(table id.Table, isCall bool) (delay time.Duration, isAdmitted bool)
	ChargeWork(table id.Table, work Usage)
}

// Usage is the size of some work.
type Usage struct {
	// IsForCall is true if the work belongs to a client's request.
	IsForCall bool
	// TaskCount counts the steps, deliveries and item reads that no request stands for.
	TaskCount                 int
	ReadRows, ReadBytes       int
	WrittenRows, WrittenBytes int
}

// unlimitedScheduler admits everything.
type unlimitedScheduler struct{}

func (unlimitedScheduler) AdmitWork(id.Table, bool) (time.Duration, bool) { return 0, true }
func (unlimitedScheduler) ChargeWork(id.Table, Usage)                     {}

// AdmitWork asks the Scheduler whether the pool's table may start work that belongs to no call.
func (p *Pool) AdmitWork() (delay time.Duration, isAdmitted bool) {
	return p.dispatcher.config.Scheduler.AdmitWork(p.usage.tableID, false)
}

// ChargeWork accounts for work of the pool's table.
func (p *Pool) ChargeWork(work Usage) {
	p.dispatcher.config.Scheduler.ChargeWork(p.usage.tableID, work)
}
