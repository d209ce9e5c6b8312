package retry

import (
	"math"
	"time"
)

// journal/saturated-links.md has the measurements behind these values.
const (
	// The target is the time that a call may spend in the queues of the network, plus half of the path's base delay. It is
	// idleTarget, which tolerates jitter and pauses, until the link proves saturated: by saturationCutCount rounds in a row
	// above it, or by a primary's backlog. It is then saturatedTarget, which a switch's buffer holds without loss, for
	// saturationMemory, and takes as long again to return.
	idleTarget, saturatedTarget = 100 * time.Millisecond, 20 * time.Millisecond
	saturationCutCount          = 3
	saturationMemory            = 5 * time.Second
	// The limit stays between these bounds. Below 1, the connection pauses after each response.
	minWindowLimit, maxWindowLimit = 1.0 / 32, 16384
	maxWindowPause                 = 500 * time.Millisecond
	// A cut goes below minUnconfirmedLimit only within confirmationMemory after a primary's backlog has confirmed a queue.
	// A longer path delays calls too, and so do a process that waits for a processor and the transmission of a large call.
	// A quorum delay only renews a confirmation.
	minUnconfirmedLimit = 4
	confirmationMemory  = 30 * time.Second
	// TCP has a short backlog while it adapts to a longer path. A confirmation therefore needs minConfirmingBacklog, or a
	// backlog in minConfirmingBacklogCount rounds of a streak.
	minConfirmingBacklog, minConfirmingBacklogCount = 200 * time.Millisecond, 2
	// Without a confirmation, the limit yields so that a call waits for at most maxWaitRoundCount round trips. If the delay
	// has another cause, a lower limit only divides the throughput. If it is a queue, that stays below a sixteenth of the
	// timeout times the overload factor, because only the arrivals of an eighth count.
	maxWaitRoundCount = 2
	// A lower QuorumDelay than minQuorumDelay may be a delayed acknowledgement.
	minQuorumDelay = 45 * time.Millisecond
	// reconnectLimit bounds the burst of the calls that have waited for a new connection.
	reconnectLimit = 256
	// A round above the target multiplies the limit by minCutFactor to maxCutFactor.
	minCutFactor, maxCutFactor = 0.5, 0.8
	// A round below the target adds limitIncrement, which equalizes the connections, and up to maxGrowth of the limit.
	limitIncrement, maxGrowth = 0.05, 0.5
	// A limit of unusedLimitFactor times the calls in flight has not been cut for many rounds.
	unusedLimitFactor = 8
	// tightLimit is the limit below which a connection counts as congested, for congestionMemory after a cut.
	tightLimit       = 2
	congestionMemory = time.Second
)

// Window limits the calls in flight on one connection, so that an overload queues in the clients and not in the network.
// A node cannot shed that queue, and it would delay replication and heartbeats too.
//
// The signal is a call's round-trip time minus its time in the node, so slow disks, handlers and quotas do not lower
// the limit. The first response to a call that began in a round ends that round. It is not goroutine-safe.
type Window struct {
	limit float64
	base  baseDelay
	// nodeBase is the base of RoundSample.NodeDuration.
	nodeBase baseDelay
	standing standingDelay
	// saturatedUntil is the time at which the target has returned to idleTarget.
	saturatedUntil time.Duration
	// confirmedUntil is confirmationMemory after the latest confirmation of a queue.
	confirmedUntil time.Duration
	streak         cutStreak
	roundStart     time.Duration
	// resumeTime ends the pause of a limit below 1.
	resumeTime time.Duration
	// congestedUntil is congestionMemory after the latest cut below tightLimit.
	congestedUntil time.Duration
}

// cutStreak is a run of rounds above the target.
type cutStreak struct {
	count, backlogCount int
	// mayBePath is true if nothing but the streak's own delays shows saturation. Otherwise clients that each took the
	// others' queue for a longer path would fill the link.
	mayBePath bool
	// limit is what the Window used before the first cut.
	limit  float64
	steady steadyRun
}

// RoundSample describes a response.
type RoundSample struct {
	StartTime time.Duration
	// NetworkDelay is the round-trip time minus the time in the node.
	NetworkDelay time.Duration
	// NodeDuration is the time in the node, or 0 if the call may not have waited for a quorum.
	NodeDuration time.Duration
	// QuorumDelay is the part of TCP's smoothed round-trip time from the primary to a quorum that exceeds its minimum.
	QuorumDelay time.Duration
	// Backlog is the time for which the primary's messages wait before they leave for a quorum.
	Backlog time.Duration
	// InFlightCount includes the answered call.
	InFlightCount int
	// IsLarge is true if the request or the response has many packets.
	IsLarge bool
}

// MakeWindow returns the Window of a first connection, which limits nothing until it has measured a queue.
func MakeWindow() Window { return Window{limit: maxWindowLimit} }

// MakeSuccessor returns the Window of the connection that replaces this one's.
func (w *Window) MakeSuccessor() Window {
	return Window{
		limit: min(w.limit, reconnectLimit), base: w.base, nodeBase: w.nodeBase,
		saturatedUntil: w.saturatedUntil, confirmedUntil: w.confirmedUntil,
	}
}

// WaitingCalls describes the calls that wait for room in a Window.
type WaitingCalls struct {
	Count int
	// OldestAge is the time for which the first has waited, and OldestTimeout what remained to its deadline before that.
	OldestAge, OldestTimeout time.Duration
}

// countRecent estimates the arrivals of the last OldestTimeout divided by rejectionDivisor.
func (c WaitingCalls) countRecent() float64 {
	if period := c.OldestTimeout / rejectionDivisor; c.OldestAge > period {
		return float64(c.Count) * float64(period) / float64(c.OldestAge)
	}
	return float64(c.Count)
}

// HasRoom reports whether another call may start.
func (w *Window) HasRoom(now time.Duration, inFlightCount int, waiting WaitingCalls) bool {
	return float64(inFlightCount) < w.limit && (w.limit >= 1 || now >= w.resumeTime) ||
		now >= w.confirmedUntil && waiting.countRecent() > float64(maxWaitRoundCount*inFlightCount)
}

// IsCongested reports whether a queue has recently held the limit down. Silence then suggests lost packets, not a failure.
func (w *Window) IsCongested(now time.Duration) bool { return now < w.congestedUntil }

// NeedsSample reports whether AddSample should follow the response to a call with startTime. The first cut and the
// confirmation do not wait for the end of the round, because a queue grows by several times in each.
func (w *Window) NeedsSample(now, startTime time.Duration) bool {
	return startTime >= w.roundStart || (w.streak.count == 0 || now >= w.confirmedUntil) && now-startTime > idleTarget
}

// AddSample adjusts the limit.
func (w *Window) AddSample(now time.Duration, sample RoundSample) {
	if w.standing.addSample(now, sample.QuorumDelay, sample.Backlog > saturatedTarget) {
		sample.QuorumDelay = 0
	} else if sample.QuorumDelay < minQuorumDelay {
		sample.QuorumDelay = 0 // It would exceed saturatedTarget without any queue.
	}
	isUncongested := w.limit == maxWindowLimit
	if sample.NodeDuration != 0 {
		// TCP's estimate includes delayed acknowledgements, a delay that has ended, and a path that became longer minutes
		// ago. Fewer calls lower none of these, so only the part that has delayed this call counts.
		nodeBase := w.nodeBase.addSample(now, sample.NodeDuration, isUncongested)
		sample.QuorumDelay = min(sample.QuorumDelay, sample.NodeDuration-nodeBase)
	}
	sample.NetworkDelay = max(sample.NetworkDelay, sample.QuorumDelay)
	if sample.Backlog >= minConfirmingBacklog || now < w.confirmedUntil && max(sample.Backlog, sample.QuorumDelay) > saturatedTarget {
		w.confirmedUntil = now + confirmationMemory
	}
	if sample.StartTime < w.roundStart && w.streak.count != 0 {
		return
	}
	base := w.base.addSample(now, sample.NetworkDelay, isUncongested)
	wasSaturated := now < w.saturatedUntil
	if sample.Backlog > saturatedTarget {
		w.recordSaturation(now)
	}
	switch load := float64(sample.NetworkDelay-base+sample.Backlog) / float64(w.getTarget(now)+base/2); {
	case load > 1:
		w.cutLimit(now, load, sample, wasSaturated)
	case sample.StartTime >= w.roundStart:
		w.raiseLimit(load)
	default:
		return
	}
	w.roundStart = now
	w.resumeTime = now + min(time.Duration(float64(sample.NetworkDelay+sample.Backlog)*(1/w.limit-1)), maxWindowPause)
}

// AddUnmeasuredSample is AddSample for a response that does not state its time in the node, as those of release 0.4.0.
func (w *Window) AddUnmeasuredSample(now, startTime time.Duration) {
	if startTime >= w.roundStart {
		w.raiseLimit(0)
		w.roundStart, w.resumeTime = now, now
	}
}

func (w *Window) raiseLimit(load float64) {
	w.streak.count = 0
	w.limit = min(w.limit*(1+maxGrowth*(1-load))+limitIncrement, maxWindowLimit)
}

func (w *Window) cutLimit(now time.Duration, load float64, sample RoundSample, wasSaturated bool) {
	s, used := &w.streak, min(w.limit, float64(max(sample.InFlightCount, minUnconfirmedLimit)))
	if s.count == 0 {
		*s = cutStreak{mayBePath: !wasSaturated && w.limit >= min(unusedLimitFactor*used, maxWindowLimit), limit: used}
	}
	if s.count++; s.count == saturationCutCount && w.getTarget(now) > idleTarget/2 {
		w.recordSaturation(now)
	}
	if sample.Backlog > saturatedTarget {
		s.steady = steadyRun{}
		if s.backlogCount++; s.backlogCount >= minConfirmingBacklogCount {
			s.mayBePath, w.confirmedUntil = false, now+confirmationMemory
		}
	} else if s.mayBePath && s.steady.addCut(now, sample.NetworkDelay) {
		w.base.raisedDelay, w.limit = s.steady.minDelay, s.limit
		w.saturatedUntil, w.congestedUntil, s.count = 0, 0, 0
		return
	}
	floor := minWindowLimit
	if sample.IsLarge || now >= w.confirmedUntil {
		floor = min(w.limit, minUnconfirmedLimit)
	}
	w.limit = max(used*min(max(1/math.Sqrt(load), minCutFactor), maxCutFactor), floor)
	if w.limit < tightLimit {
		w.congestedUntil = now + congestionMemory
	}
}

func (w *Window) recordSaturation(now time.Duration) {
	w.saturatedUntil, w.base.raisedDelay = now+2*saturationMemory, 0
}

func (w *Window) getTarget(now time.Duration) time.Duration {
	saturation := min(max(float64(w.saturatedUntil-now)/float64(saturationMemory), 0), 1)
	return idleTarget - time.Duration(saturation*float64(idleTarget-saturatedTarget))
}
