package clustertime

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// FindMedianTime returns an upper bound of the median of the wall clocks of nodes. It returns 0 unless samples that were
// certainly taken within maxSampleAge bound the median to StepThreshold.
func (e *Estimator) FindMedianTime(now, maxSampleAge time.Duration, nodes []id.Node) id.Time {
	samples := slices.DeleteFunc(e.listRecentSamples(now, nodes), func(s sample) bool {
		// The width of a sample bounds the delay of its heartbeat.
		return ConvertDuration(now-s.receiveTime)+s.upper-s.lower > ConvertDuration(maxSampleAge)
	})
	median, found := findMedian(samples, len(nodes))
	if !found || !median.isNarrow() {
		return 0
	}
	return ConvertDuration(now) + median.upper
}
