package rig

import (
	"math"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

// FindRecoverySeconds returns the time after end from which the rest of the run has a p99 of at most normalP99 in its
// first interval and as a whole. It returns infinity if there is no such time, or if normalP99 is infinite, which means
// that operations failed before the overload.
func FindRecoverySeconds(result *loadgen.Result, end time.Duration, normalP99 loadgen.Milliseconds) float64 {
	if math.IsInf(float64(normalP99), 1) {
		return math.Inf(1)
	}
	for offset := end; offset < result.Duration; offset += result.Interval {
		if result.SummarizeRange(offset, offset+result.Interval).SuccessCount == 0 {
			continue // An interval without operations has a p99 of 0.
		}
		if max(result.GetWorstP99(offset, offset+result.Interval), result.GetWorstP99(offset, result.Duration)) <= normalP99 {
			return (offset - end).Seconds()
		}
	}
	return math.Inf(1)
}
