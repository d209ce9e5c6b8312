package state

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// CommittedTime is the latest cluster time in State.
type CommittedTime struct {
	Reading *wire.ClusterTime
	// Clock continues reading from the moment at which this member applied it. It is not replicated.
	Clock *clustertime.Clock
}

func (t *CommittedTime) applyReading(reading *wire.ClusterTime) {
	if reading != nil {
		*t = CommittedTime{Reading: reading}
	}
}

// AnchorClusterTime notes the monotonic time at which Apply has run, so that a new Leader loses no time to the
// election.
func (s *State) AnchorClusterTime(now time.Duration) {
	if s.Time.Clock == nil {
		s.Time.Clock = clustertime.ResumeClock(now, s.Time.Reading)
	}
}
