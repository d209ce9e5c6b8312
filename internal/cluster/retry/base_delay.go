package retry

import "time"

const (
	// The base delay is the minimum of the last one or two periods.
	basePeriod = 30 * time.Second
	// minSteadyCount cuts that leave the delay steady show a longer path, once they span minSteadyDuration or differ by
	// less than one part in flatDivisor. They would have emptied a queue of the clients' making.
	minSteadyCount    = 5
	minSteadyDuration = 2 * time.Second
	flatDivisor       = 20
)

// baseDelay estimates a path's delay without a queue. The zero value is ready.
type baseDelay struct {
	// minDelays has the minima of the current and the previous period.
	minDelays [2]time.Duration
	periodEnd time.Duration
	// raisedDelay replaces a lower minimum after the path has become longer.
	raisedDelay time.Duration
}

// addSample returns the base delay, which is at most delay. A period ends only without congestion, because the
// minimum would otherwise follow a standing queue.
func (b *baseDelay) addSample(now, delay time.Duration, isUncongested bool) time.Duration {
	if b.periodEnd == 0 {
		b.minDelays[0] = delay
	}
	if now >= b.periodEnd && isUncongested || b.periodEnd == 0 {
		b.minDelays, b.periodEnd = [2]time.Duration{delay, b.minDelays[0]}, now+basePeriod
	}
	b.minDelays[0] = min(b.minDelays[0], delay)
	b.raisedDelay = min(b.raisedDelay, delay)
	return max(min(b.minDelays[0], b.minDelays[1]), b.raisedDelay)
}

// steadyRun describes consecutive rounds whose delays are within a factor of 2. The zero value is empty.
type steadyRun struct {
	count                         int
	startTime, minDelay, maxDelay time.Duration
}

// addCut records a round above the target, and reports whether the path has turned out to be longer.
func (r *steadyRun) addCut(now, delay time.Duration) bool {
	r.minDelay, r.maxDelay = min(r.minDelay, delay), max(r.maxDelay, delay)
	if r.count == 0 || r.maxDelay > 2*r.minDelay {
		*r = steadyRun{startTime: now, minDelay: delay, maxDelay: delay}
	}
	r.count++
	return r.count >= minSteadyCount && (r.maxDelay-r.minDelay < r.minDelay/flatDivisor || now-r.startTime >= minSteadyDuration)
}

const (
	// Clients drain a queue of their own making below minStandingDelay well within standingDuration.
	minStandingDelay = 120 * time.Millisecond
	standingDuration = 4 * time.Second
)

// standingDelay detects a RoundSample.QuorumDelay that no limit lowers. TCP reports a path between nodes that has become
// longer as a queue, until its minimum expires after minutes. The zero value is ready.
type standingDelay struct {
	// All measurements from startTime until standingDuration before endTime were at least minStandingDelay.
	startTime, endTime time.Duration
}

// addSample reports whether the delay is standing. A delay of 0 is no measurement, as on a link that pauses have left idle.
func (s *standingDelay) addSample(now, delay time.Duration, hasBacklog bool) (isStanding bool) {
	// A backlog shows a real queue, but later only the growth of TCP's congestion window.
	if now >= s.endTime || delay != 0 && delay < minStandingDelay || hasBacklog && now-s.startTime < standingDuration {
		s.startTime, s.endTime = now, now
	}
	if delay >= minStandingDelay {
		s.endTime = now + standingDuration
	}
	return now-s.startTime >= standingDuration
}
