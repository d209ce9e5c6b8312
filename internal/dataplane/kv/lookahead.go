package kv

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// A step whose items expire during every run would never be valid at its commit. With a lookahead, its reads omit the
// items that expire before a later time, and its result waits until those have expired. The reads are then valid at the
// commit, and nothing takes effect before its time.

// maxTimerLag is the lag, in the unit of id.Time, that the end of the wait may have. Without it, a step would never commit
// between items that expire at shorter intervals than the timer's precision.
const maxTimerLag = id.Time(10 * time.Millisecond / time.Microsecond)

// lookahead is the part of a ReadSet that evaluates reads at a later time.
type lookahead struct {
	duration id.Time
	// readTime is the earliest evaluation time of a read, or 0.
	readTime id.Time
	// omitted holds the highest fields of the items that were omitted ahead of their expiry.
	omitted   partition.ItemHeader
	hasWaited bool
	// timerLag is the time since the end of the wait, if the step can still take effect then.
	timerLag id.Time
}

// SetLookahead makes the reads of r omit the items that expire within duration from now. It precedes the first read, and
// ExpireOmittedItems must follow the last.
func (r *ReadSet) SetLookahead(primary partition.Primary, duration id.Time) {
	if duration > 0 {
		r.lookahead = lookahead{duration: duration, readTime: primary.ReadClock().ExpiryTime + duration}
	}
}

func (r *ReadSet) makeExpiryCheck(primary partition.Primary) expiryCheck {
	check := expiryCheck{primary: primary, evaluationTime: primary.ReadClock().ExpiryTime}
	if r.lookahead.readTime > check.evaluationTime {
		check.evaluationTime, check.lookahead = r.lookahead.readTime, &r.lookahead
	}
	return check
}

func (l *lookahead) addOmittedItem(item partition.ItemHeader) {
	l.omitted.Version, l.omitted.ExpireTime = max(l.omitted.Version, item.Version), max(l.omitted.ExpireTime, item.ExpireTime)
}

// ExpireOmittedItems returns the time until the items that the lookahead has omitted are due. If that is 0, it has proposed
// their expiry entry, or has made the set stale or refused. The step's result is valid only after that.
func (r *ReadSet) ExpireOmittedItems(primary partition.Primary) (delay time.Duration) {
	omitted := r.lookahead.omitted
	if omitted.ExpireTime == 0 || r.isStale || r.refusal != nil {
		return 0
	}
	remaining := omitted.ExpireTime - primary.ReadClock().ExpiryTime
	if remaining > r.lookahead.duration || r.firstExpiring.IsDue(omitted.ExpireTime) {
		// The time has moved back since the reads or between them, or the node has lost it.
		r.isStale = true
		return 0
	}
	if remaining > 0 {
		r.lookahead.hasWaited = true
		return time.Duration(remaining) * time.Microsecond
	}
	if r.lookahead.hasWaited && -remaining <= maxTimerLag && len(r.lateWrites) == 0 {
		// No write has followed the expiry of an item that was read, and IsStale finds an expiry entry. Every other
		// operation sees what it would if the step had been proposed on time and had not committed yet.
		r.lookahead.timerLag = -remaining
	}
	if !primary.GetHorizon().CoversItem(omitted) {
		check := expiryCheck{primary: primary}
		check.logExpiry(omitted.ExpireTime)
		r.refusal = check.refusal
	}
	return 0
}

// GetCommitTime returns the evaluation time of the step's commit. r may be nil.
func (r *ReadSet) GetCommitTime(primary partition.Primary) id.Time {
	if r == nil {
		return primary.ReadClock().ExpiryTime
	}
	return primary.ReadClock().ExpiryTime - r.lookahead.timerLag
}
