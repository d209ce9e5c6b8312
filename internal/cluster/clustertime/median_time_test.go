package clustertime

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestMedianTimeIgnoresEarlierSamples(t *testing.T) {
	const leaderID, now, maxSampleAge = 1, time.Minute, 300 * time.Millisecond
	estimator, nodes := NewEstimator(0, leaderID, nil, OriginWallClocks, StepDelay), []id.Node{1, 2, 3}
	findAfterSample := func(node id.Node, offset, delay time.Duration) id.Time {
		estimator.AddSample(now, node, &wire.ClockSample{
			WallTime:    (now - delay + offset).Microseconds(),
			LeaderClock: &wire.LeaderClock{LeaderId: leaderID, MonotonicTime: (now - delay).Microseconds()},
		})
		return estimator.FindMedianTime(now, maxSampleAge, nodes)
	}
	testutil.RequireValue(t, "the median of a minority", findAfterSample(1, time.Hour, 0), 0)
	testutil.RequireValue(t, "the median with a delayed sample", findAfterSample(2, time.Hour, 2*maxSampleAge), 0)
	testutil.RequireValue(t, "the median of clocks that disagree", findAfterSample(3, 2*time.Hour, 0), 0)
	testutil.RequireValue(t, "the median of a majority", findAfterSample(2, time.Hour, 0), ConvertDuration(now+time.Hour))
}
