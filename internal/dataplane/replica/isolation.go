package replica

import (
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A primary whose writes have stalled keeps its unapplied entries until a voter or its disk returns. They must not use up the limit
// of its Host, but neither may each further such primary take that limit again. So only one that has committed a probe since may.

// isolatedPrimaries describes the primaries of a Host whose writes have stalled.
type isolatedPrimaries struct {
	unappliedBytes int
	// latestTime is the time at which the latest of them was found, other than by its probe.
	latestTime time.Duration
}

// isolation is one primary's part of isolatedPrimaries.
type isolation struct {
	primary *Primary
	// countedBytes is its part of isolatedPrimaries.unappliedBytes.
	countedBytes int
	// quorumTime is the start of the latest probe that has been committed. A probe is an empty write, because a voter with a
	// stalled disk still confirms reads.
	quorumTime            time.Duration
	needsProbe, isProbing bool
}

// handleTick relies on the ticks that continue while entries are unapplied.
func (i *isolation) handleTick() {
	p, h := i.primary, i.primary.host
	byteCount := 0
	if p.areWritesStalled() {
		byteCount = p.unappliedBytes
	}
	if i.countedBytes == 0 && byteCount != 0 && !i.isProbing {
		h.isolated.latestTime = h.now
	}
	i.setCount(byteCount)
	if startTime := h.now; i.needsProbe && p.isServing() {
		i.needsProbe, i.isProbing = false, true
		index := p.appendEntry(wire.EntryKind_ENTRY_KIND_WRITE, nil)
		p.completions = append(p.completions, indexedCompletion{index, func(bool) { i.isProbing, i.quorumTime = false, startTime }})
	}
}

func (i *isolation) setCount(byteCount int) {
	i.primary.host.isolated.unappliedBytes += byteCount - i.countedBytes
	i.countedBytes = byteCount
}

// hasAllowance reports whether the primary may write although its Host exceeds limitBytes. If only the proof of its quorum is
// missing, the next tick starts a probe: the caller may already have used the next index.
func (i *isolation) hasAllowance(limitBytes int) bool {
	p, h := i.primary, i.primary.host
	if i.countedBytes != 0 || h.unappliedBytes-h.isolated.unappliedBytes > limitBytes {
		return false
	}
	if i.quorumTime >= h.isolated.latestTime {
		return true
	}
	if !i.isProbing && p.isServing() {
		i.needsProbe = true
		p.replica.scheduleTick(h.now)
	}
	return false
}
