package view

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxStallSampleGap is the time without a sample after which a stall starts again. Samples pause while the partition has no
	// primary, when no copy has to make progress.
	maxStallSampleGap = 15 * time.Second
	// maxStallConfirmation bounds the time for which a leader observes the failures that a replica reports. Its sources may
	// just have returned.
	maxStallConfirmation = 10 * time.Second
)

// stallTimer measures for how long consecutive samples have shown no progress.
type stallTimer struct{ startTime, sampleTime time.Duration }

func (s *stallTimer) addSample(now time.Duration, isStalled bool) {
	if !isStalled || s.sampleTime == 0 || now > s.sampleTime+maxStallSampleGap {
		s.startTime = now
	}
	s.sampleTime = now
}

// GetDuration returns 0 if the latest sample has shown progress.
func (s *stallTimer) GetDuration() time.Duration { return s.sampleTime - s.startTime }

// CopyProgress is the latest state of the copy of a learner, or of a voter that is rebuilt in place.
type CopyProgress struct {
	// IsLost means that the learner has acknowledged entries and no longer exists. Its primary never creates it again.
	IsLost bool
	// IsAbsent is true if the learner's node had no such replica at the latest inspection. AwaitsCreation is true if it has also told
	// the primary so, whose messages therefore arrive.
	IsAbsent, AwaitsCreation bool
	StartTime                time.Duration
	// ReservedBytes is the estimated size with which the copy has started. It is 0 once IsMeasured is true.
	ReservedBytes float64
	// IsMeasured is true once the learner has reported the size. IsTooLarge is true if that did not fit on its node.
	IsMeasured, IsTooLarge bool
	// LogStall runs while the learner acknowledges no further entry of its primary, and ChunkStall while it installs no chunk.
	LogStall, ChunkStall stallTimer
	matchIndex           uint64
	// TriedPrimaries are the nodes that have handed the primary over during LogStall, the latest at a duration of HandoverStall.
	TriedPrimaries []id.Node
	HandoverStall  time.Duration
	// FailureDuration is wire.ReplicaResponse.CopyFailureDuration, and failures runs while that is not 0.
	FailureDuration time.Duration
	failures        stallTimer

	CopiedBytes, TotalBytes uint64
	// The first sample, from which the rate is measured.
	firstTime  time.Duration
	firstBytes uint64
	// BytesPerSecond is 0 until two samples differ.
	BytesPerSecond float64
}

func (c *CopyProgress) ApplyResponse(now time.Duration, response *wire.ReplicaResponse) {
	c.ChunkStall.addSample(now, !response.Consistent && response.CopiedBytes == c.CopiedBytes)
	c.FailureDuration = time.Duration(response.CopyFailureDuration)
	c.failures.addSample(now, c.FailureDuration != 0)
	c.CopiedBytes = response.CopiedBytes
	c.TotalBytes = max(response.TotalBytes, response.CopiedBytes)
	if response.Consistent {
		c.CopiedBytes = c.TotalBytes
	}
	if c.firstTime == 0 || c.CopiedBytes < c.firstBytes {
		c.firstTime = now
		c.firstBytes = c.CopiedBytes
	} else if now > c.firstTime {
		c.BytesPerSecond = float64(c.CopiedBytes-c.firstBytes) / (now - c.firstTime).Seconds()
	}
}

// HasSample reports whether the replica has answered an inspection.
func (c *CopyProgress) HasSample() bool { return c.firstTime != 0 }

// HasFailedFor reports whether the requests of the copy have had no result for duration. A copy that waits for its rate,
// for memory or for its disk sends none.
func (c *CopyProgress) HasFailedFor(duration time.Duration) bool {
	return c.FailureDuration >= duration && c.failures.GetDuration() >= min(duration/2, maxStallConfirmation)
}

// UpdateLogStall takes a status of the primary. While a voter copies, the primary may have to wait before it creates a learner.
func (c *CopyProgress) UpdateLogStall(now time.Duration, status *wire.ReplicaResponse, hasCopyingVoter bool) {
	for _, f := range status.Followers {
		if !f.Learner {
			continue
		}
		isStalled := f.MatchIndex <= c.matchIndex && (f.Unresponsive || f.MatchIndex < status.LastIndex) && (!f.Missing || !hasCopyingVoter)
		c.LogStall.addSample(now, isStalled)
		c.matchIndex, c.AwaitsCreation = max(c.matchIndex, f.MatchIndex), f.Missing
		if c.LogStall.GetDuration() == 0 {
			c.TriedPrimaries, c.HandoverStall = nil, 0
		}
	}
}

func (c *CopyProgress) UpdateLoss(learner state.Member, status *wire.ReplicaResponse) {
	c.IsLost = slices.ContainsFunc(status.Followers, func(f *wire.FollowerStatus) bool {
		return f.Missing && f.MatchIndex != 0 && state.DecodeMember(f.Member) == learner
	})
}

// EstimateSecondsLeft returns 0 if the rate is unknown.
func (c *CopyProgress) EstimateSecondsLeft() float64 {
	if c.BytesPerSecond == 0 {
		return 0
	}
	return float64(c.TotalBytes-c.CopiedBytes) / c.BytesPerSecond
}
