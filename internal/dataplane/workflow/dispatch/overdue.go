package dispatch

import "time"

// A sink that ignores its cancellation still runs a delivery that has timed out. Retries would join the end of its queue
// faster than that drains, so they wait for the answers, for a time that doubles.

const (
	// maxOverdueTasks bounds the unanswered deliveries whose late success is accepted.
	maxOverdueTasks = 4 * MaxPermits
	// Fewer than MinOverdueCount unanswered deliveries of a sink delay no retry.
	MinOverdueCount = 64
)

// overdueState belongs to a pool of retries.
type overdueState struct {
	// count is the number of the sink's deliveries that have timed out and have no answer.
	count         int
	wait, endTime time.Duration
}

func (s *overdueState) delaysRetries(now time.Duration) bool {
	return s.count >= MinOverdueCount && now < s.endTime
}

// CancelOverdue is Cancel for a delivery to a sink that has timed out. retries is the sink's pool of retries.
func (t *Task) CancelOverdue(retries *Pool) {
	if t.Cancel(); !t.stateLink.IsLinked() {
		return
	}
	d, state := t.dispatcher, &retries.overdue
	t.overdue = state
	if state.count++; state.count >= MinOverdueCount && t.since >= state.endTime {
		state.wait = min(max(2*state.wait, t.Timeout), windowTimeouts*t.Timeout)
		state.endTime = t.since + state.wait
	}
	if d.overdueTasks.PushLink(&t.stateLink, t); d.overdueTasks.GetLength() > maxOverdueTasks {
		d.overdueTasks.GetFirst().Finish()
	}
}

// EndOverdueWait follows a success within the timeout, which shows that the sink has no long queue.
func (p *Pool) EndOverdueWait() { p.overdue.wait, p.overdue.endTime = 0, 0 }
