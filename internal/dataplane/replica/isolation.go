package replica

import "time"

// A primary without a quorum keeps its unapplied entries until a voter returns. They must not use up the limit of its Host, but
// neither may each further primary without a quorum take that limit again. So only one that has reached its quorum since may.

// isolatedPrimaries describes the primaries of a Host whose writes wait for a quorum that does not answer.
type isolatedPrimaries struct {
	unappliedBytes int
	// latestTime is the time at which the latest of them was found.
	latestTime time.Duration
}

// isolation is one primary's part of isolatedPrimaries.
type isolation struct {
	primary *Primary
	// countedBytes is its part of isolatedPrimaries.unappliedBytes.
	countedBytes int
	// quorumTime is the start of the latest probe that a quorum has confirmed.
	quorumTime time.Duration
	isProbing  bool
}

// updateCount follows each tick. Ticks continue while entries are unapplied.
func (i *isolation) updateCount() {
	p, h := i.primary, i.primary.host
	byteCount := 0
	if h.hasExceededStallTimeout(p.writeWaitStart) &&
		!p.members.hasQuorum(func(f *follower) bool { return !h.hasExceededStallTimeout(f.waitStart) }) {
		byteCount = p.unappliedBytes
	}
	if i.countedBytes == 0 && byteCount != 0 {
		h.isolated.latestTime = h.now
	}
	i.setCount(byteCount)
}

func (i *isolation) setCount(byteCount int) {
	i.primary.host.isolated.unappliedBytes += byteCount - i.countedBytes
	i.countedBytes = byteCount
}

// hasAllowance reports whether the primary may write although its Host exceeds limitBytes. If only the proof of its quorum is
// missing, it starts a probe.
func (i *isolation) hasAllowance(limitBytes int) bool {
	h := i.primary.host
	if i.countedBytes != 0 || h.unappliedBytes-h.isolated.unappliedBytes > limitBytes {
		return false
	}
	if i.quorumTime >= h.isolated.latestTime {
		return true
	}
	if startTime := h.now; !i.isProbing && i.primary.isServing() {
		i.isProbing = true
		i.primary.Confirm(func(bool) { i.isProbing, i.quorumTime = false, startTime })
	}
	return false
}
