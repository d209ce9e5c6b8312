package managercore

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

const (
	// maxLeaderGap is less than the wait of a member that may have been rolled back, so no such member has ended a gap with its vote.
	maxLeaderGap = 3 * time.Second
	// minContinuityDuration lets the leaders commit a mark of each running node, or declare the node down.
	minContinuityDuration = 5 * time.Second
)

// continuity is the period in which a member's process has had a leader at cluster version 6 or later, apart from elections.
type continuity struct{ start, end time.Duration }

func (m *Member) trackContinuity() {
	if m.state == nil || m.state.GetClusterVersion() < id.ClusterVersion6 || m.term == nil && m.consensus.GetLeaderAddress() == "" {
		return
	}
	if m.continuity.end == 0 || m.now-m.continuity.end > maxLeaderGap {
		m.continuity.start = m.now
	}
	m.continuity.end = m.now
}

// hasCompleteMarks returns view.Options.HasCompleteMarks for a term that starts at now.
func (c continuity) hasCompleteMarks(now time.Duration) bool {
	return now-c.end <= maxLeaderGap && c.end-c.start >= minContinuityDuration
}
