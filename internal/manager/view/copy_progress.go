package view

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/state"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// CopyProgress is the latest state of a learner's copy.
type CopyProgress struct {
	// IsLost means that the learner has acknowledged entries and no longer exists. Its primary never creates it again.
	IsLost    bool
	StartTime time.Duration
	// SilentSince is when the primary first reported that the learner does not answer, or 0.
	SilentSince             time.Duration
	CopiedBytes, TotalBytes uint64
	// The first sample, from which the rate is measured.
	firstTime  time.Duration
	firstBytes uint64
	// BytesPerSecond is 0 until two samples differ.
	BytesPerSecond float64
}

func (c *CopyProgress) ApplyResponse(now time.Duration, response *wire.ReplicaResponse) {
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

func (c *CopyProgress) UpdateSilence(now time.Duration, status *wire.ReplicaResponse) {
	if !slices.ContainsFunc(status.Followers,
		func(f *wire.FollowerStatus) bool { return f.Learner && f.Unresponsive }) {
		c.SilentSince = 0
	} else if c.SilentSince == 0 {
		c.SilentSince = now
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
