package retry

import "time"

// These rules apply to the calls that wait in the client for a limit on calls in flight. None predicts that a call will
// fail, so a stall or a burst fails no call that can still meet its deadline. journal/overload-signals.md has the measurements.

// GetMaxWait returns the longest wait of a call with the remaining time to its deadline. A call that was sent later would
// probably end with an unknown outcome.
func GetMaxWait(remaining time.Duration) time.Duration { return remaining - remaining/8 }

// ShouldServeNewest reports whether the newest waiting call is next, given the age and the timeout of the oldest.
// Otherwise the oldest is, which meets the most deadlines behind a short backlog. Behind a long one, that order would
// delay every call to its deadline, also after the overload has ended.
func ShouldServeNewest(oldestAge, oldestTimeout time.Duration) bool {
	return oldestAge > oldestTimeout/2
}
