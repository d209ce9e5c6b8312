package activation

import "time"

// Reason tells why an activation ended.
type Reason int

// The reasons for a deactivation.
const (
	// ReasonIdle is the idle timeout, or the bound on idle activations.
	ReasonIdle Reason = iota
	// ReasonMoved is a move to another worker: for balance, for a new method, or because of a drain.
	ReasonMoved
	// ReasonEnded is the completion, deletion, cancellation or failure of the workflow.
	ReasonEnded
	// ReasonTimeout is a handler that exceeded its timeout.
	ReasonTimeout
	// ReasonWorkerLost is the end of the worker's connection.
	ReasonWorkerLost
	// ReasonPrimaryStopped is the end of the primary. Another primary may already have activated the workflow.
	ReasonPrimaryStopped
	// ReasonCount is the number of reasons.
	ReasonCount
)

func (r Reason) String() string {
	return [ReasonCount]string{"idle", "moved", "ended", "timeout", "worker_lost", "primary_stopped"}[r]
}

// Stats holds the counters and gauges of a Service.
type Stats struct {
	Activations   uint64
	Deactivations [ReasonCount]uint64
	// Steps counts accepted steps. FailedSteps counts errors, panics, timeouts and failed conditions.
	Steps, FailedSteps uint64
	// Conflicts counts steps that ran again because an item that they read had changed.
	Conflicts uint64
	// RejectedResults counts the results and step requests of fenced activations.
	RejectedResults   uint64
	ParkedWorkflows   uint64
	DiscardedMessages uint64
	FiredTimers       uint64
	// TimerLagSum adds up the time from each fired timer's due time to the proposal of its step.
	TimerLagSum                        time.Duration
	DeliveredEffects, FailedDeliveries uint64

	// The remaining fields are gauges.
	UndeliveredEffects uint64
	LiveActivations    int
	QueuedCalls        int
	// RunningTasks counts the steps, deliveries and transfers in progress.
	RunningTasks int
	// ScheduleLag is the age of the oldest due timer or message that waits for a worker or for capacity.
	ScheduleLag time.Duration
}

// GetStats returns the current statistics.
func (s *Service) GetStats() Stats {
	stats := s.stats
	stats.QueuedCalls = s.queuedCallCount
	stats.RunningTasks = s.timedTasks.length
	for candidate := range s.poolList.iterateValues() {
		if candidate.key.kind != poolOfType {
			continue
		}
		stats.LiveActivations += candidate.loadSum
		for due := range candidate.dueQueues.iterateValues() {
			stats.ScheduleLag = max(stats.ScheduleLag, time.Duration(due.getTime()-due.getDueTime(due.cursor))*time.Microsecond)
		}
	}
	return stats
}
