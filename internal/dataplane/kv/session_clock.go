package kv

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// sessionClock relates the issue times of sessions to the partition's age.
//
// Clients state issue times in the cluster's time, which is the same for all partitions. The horizon must follow the age
// instead: a step forward may move it only SessionRetention later, and a step back never does, since a retry below an
// earlier horizon could execute twice. The offsets are times minus ages.
type sessionClock struct {
	// confirmedOffset has been valid for at least SessionRetention, or was set by raiseIssueTime. It never decreases.
	confirmedOffset id.Time
	// pendingOffset was the offset of the cluster's time at pendingAge.
	pendingOffset, pendingAge id.Time
}

func makeSessionClock(clock partition.Clock, horizon id.Time) sessionClock {
	age := clock.GetAge()
	return sessionClock{confirmedOffset: horizon + SessionRetention - age, pendingOffset: clock.ReadClock().Time - age, pendingAge: age}
}

// getIssueTime returns the issue time that a new operation should have. It exceeds the cluster's time only after a step back.
func (c *sessionClock) getIssueTime(clock partition.Clock) id.Time {
	return max(clock.ReadClock().Time, clock.GetAge()+c.confirmedOffset)
}

// raiseIssueTime makes getIssueTime continue from minimum if it is lower. The horizon follows, which only refuses more retries.
func (c *sessionClock) raiseIssueTime(clock partition.Clock, minimum id.Time) {
	if c.getIssueTime(clock) < minimum {
		c.confirmedOffset = minimum - clock.GetAge()
	}
}

// advanceHorizon returns the highest issue time that is at least SessionRetention old.
func (c *sessionClock) advanceHorizon(clock partition.Clock, age id.Time) id.Time {
	if age-c.pendingAge >= SessionRetention && clock.ReadClock().IsKnown {
		offset := clock.ReadClock().Time - age
		c.confirmedOffset = max(c.confirmedOffset, min(c.pendingOffset, offset))
		c.pendingOffset = offset
		c.pendingAge = age
	}
	return age + c.confirmedOffset - SessionRetention
}
