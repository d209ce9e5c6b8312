package activation

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Scheduler divides a node among tables. Messages, timers, effects and item reads arrive in no request, so the node's
// queues of requests cannot limit them. Its methods must not call the Service.
type Scheduler interface {
	// AdmitWork reports whether the table may start work now. If not, the service asks again after delay, which may be 0.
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

// isAdmitted asks the Scheduler for a budget's next work, and arranges the next attempt after a refusal.
func (s *Service) isAdmitted(target *budget) bool {
	delay, isAdmitted := s.config.Scheduler.AdmitWork(target.usage.tableID, target.isForCalls)
	if !isAdmitted {
		s.resumeDeadline = min(s.resumeDeadline, s.config.Now()+delay)
	}
	return isAdmitted
}

// chargeOutput accounts for a task, a delivery or the result of an item read.
func (s *Service) chargeOutput(source *budget, rowCount, byteCount int) {
	source.recordSize(byteCount)
	s.config.Scheduler.ChargeWork(source.usage.tableID, Usage{IsForCall: source.isForCalls, ReadRows: rowCount, ReadBytes: byteCount})
}

func (s *Service) chargeResult(step *task, result *keelsonv1.TaskResult) {
	// A timer and an effect each have a record, an entry in the schedule, and later their deletions.
	const rowsPerScheduledWork = 4
	s.config.Scheduler.ChargeWork(step.instance.pool.usage.tableID, Usage{
		IsForCall: step.call != nil, WrittenBytes: result.SizeVT() - len(result.Output),
		WrittenRows: len(result.Conditions) + len(result.Mutations) + rowsPerScheduledWork*(len(result.Timers)+len(result.Effects)),
	})
}
