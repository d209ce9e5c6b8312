package clustertime

import (
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// GetEarliestSendTime returns a lower bound of the leader's monotonic time at which report was made. found is false if
// the node had no response from this leader by then.
func (e *Estimator) GetEarliestSendTime(report *wire.ClockSample) (sendTime time.Duration, found bool) {
	leaderClock := report.GetLeaderClock()
	return time.Duration(leaderClock.GetMonotonicTime()) * time.Microsecond, leaderClock.GetLeaderId() == e.leaderID
}
