package liveness

import "time"

const (
	// PauseThreshold is the delay of a timer above which the process may have unread messages.
	PauseThreshold = 50 * time.Millisecond
	// Pauses stop postponing a timeout once they have done so maxPostponementCount times and for maxPostponement. The process
	// has run between them, so it has read what the silent party had sent.
	maxPostponementCount = 4
	maxPostponement      = 3 * time.Second
)

// PauseLimiter bounds how long the pauses of this process postpone one timeout. Its owner zeroes it with each answer.
type PauseLimiter struct {
	count     int
	firstTime time.Duration
}

// TryPostpone takes the delay of a timer, and reports whether the timeout restarts because of it.
func (l *PauseLimiter) TryPostpone(now, delay time.Duration) bool {
	if delay <= PauseThreshold || l.count >= maxPostponementCount && now >= l.firstTime+maxPostponement {
		return false
	}
	if l.count++; l.count == 1 {
		l.firstTime = now
	}
	return true
}
