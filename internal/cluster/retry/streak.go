package retry

import (
	"math/rand/v2"
	"time"
)

const (
	// maxStreakBackoff equals MaxThrottleTime, so that it does not lengthen the backlog after an overload.
	maxStreakBackoff = MaxThrottleTime
	// streakDivisor relates the backoff to the duration of the streak.
	streakDivisor = 2
	// streakTimeout is the time without a shed call that ends a streak.
	streakTimeout = 2 * maxStreakBackoff
)

// ShedStreak is a period in which a client's calls are shed and none succeeds. It carries the backoff over from one
// operation to the next. Otherwise a caller that repeats each failed operation starts at the shortest backoff every time.
// The zero value is valid. It is not goroutine-safe.
type ShedStreak struct {
	startTime, lastShedTime time.Duration
	successCount            uint64
	isActive                bool
}

// RecordShed returns the shortest backoff for a call that was shed at now. successCount is the client's total.
func (s *ShedStreak) RecordShed(now time.Duration, successCount uint64, random *rand.Rand) time.Duration {
	if !s.isActive || successCount != s.successCount || now-s.lastShedTime > streakTimeout {
		*s = ShedStreak{startTime: now, successCount: successCount, isActive: true}
	}
	s.lastShedTime = now
	return ComputeBackoff(1, min((now-s.startTime)/streakDivisor, maxStreakBackoff), maxStreakBackoff, random)
}
