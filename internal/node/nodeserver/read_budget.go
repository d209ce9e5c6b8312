package nodeserver

import "time"

const (
	// targetCycleDuration is the longest cycle that reads all clients. A request passes three or four cycles.
	targetCycleDuration = 3 * time.Millisecond
	// toleratedCycleCount long cycles in a row can be the effect of one pause, whose backlog is best read at once.
	toleratedCycleCount = 2
	// maxSocketDelay is the time after which a connection is read whatever the budget, so that an overload reaches the
	// shards' queues and is shed.
	maxSocketDelay = 40 * time.Millisecond
	// minReadBudget lets a cycle read at least one batch of clients.
	minReadBudget = 20 * time.Microsecond
)

// readBudget is the time for which one thread's cycle reads clients.
//
// A node that is behind leaves its backlog in the sockets. A connection then collects several requests, which share a read
// and mostly a write, so an operation gets cheaper exactly when the node is short of time. In the shards' queues the same
// backlog would save nothing (journal/one-core-request-path.md).
type readBudget struct {
	// reduction is the distance from maxPhaseDuration.
	reduction time.Duration
	// longCycleCount counts the cycles above targetCycleDuration since the thread last had no backlog.
	longCycleCount int
	// These describe the present cycle: its time for clients, and the longest wait of one of them.
	usedDuration, socketDelay time.Duration
	hasUnreadClients          bool
}

func (b *readBudget) isExhausted() bool { return b.usedDuration > maxPhaseDuration-b.reduction }

// finishCycle sets the budget of the next cycle.
func (b *readBudget) finishCycle(cycleDuration time.Duration) {
	budget, longCycleCount := maxPhaseDuration-b.reduction, b.longCycleCount
	switch {
	case cycleDuration > targetCycleDuration:
		if longCycleCount++; longCycleCount > toleratedCycleCount {
			budget = min(budget, b.usedDuration) * 7 / 8
		}
	case b.hasUnreadClients:
		// After a pause the budget can be a small part of what a cycle has time for.
		fitting := time.Duration(float64(b.usedDuration) / float64(max(cycleDuration, 1)) * float64(targetCycleDuration))
		budget = min(2*budget, max(budget+budget/8, fitting))
	default:
		budget, longCycleCount = maxPhaseDuration, 0
	}
	*b = readBudget{reduction: maxPhaseDuration - min(max(budget, minReadBudget), maxPhaseDuration), longCycleCount: longCycleCount}
}
