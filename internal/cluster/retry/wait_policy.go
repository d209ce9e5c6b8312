package retry

import "time"

const (
	// waitDivisor leaves a call that has waited half of its time.
	waitDivisor = 2
	// rejectionDivisor bounds the backlog of a lasting overload, and so the time of the recovery.
	rejectionDivisor = 8
)

// WaitPolicy decides how long calls wait in the client for a limit on calls in flight. A short stall of a node fails no
// call: each waits for up to GetMaxWait. A call that has waited so long in vain proves a lasting overload, and later ones then
// fail at once behind a long queue. journal/rehearsal-with-balancing.md has the measurements. It is not goroutine-safe.
type WaitPolicy struct {
	// overloadedUntil is one timeout after the latest failure.
	overloadedUntil time.Duration
}

// GetMaxWait returns the longest wait of a call with the remaining time to its deadline.
func GetMaxWait(remaining time.Duration) time.Duration { return remaining / waitDivisor }

// RecordFailure follows the end of GetMaxWait(remaining) without a permit.
func (p *WaitPolicy) RecordFailure(now, remaining time.Duration) {
	p.overloadedUntil = max(p.overloadedUntil, now+remaining)
}

// RejectCall reports whether a call with the remaining time fails at once behind one that has waited for oldestAge.
func (p *WaitPolicy) RejectCall(now, oldestAge, remaining time.Duration) bool {
	if now >= p.overloadedUntil || oldestAge <= remaining/rejectionDivisor {
		return false
	}
	p.RecordFailure(now, remaining)
	return true
}
