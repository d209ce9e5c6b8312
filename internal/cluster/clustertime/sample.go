package clustertime

import (
	"math"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
)

const (
	// sampleLifetime keeps clocks that were wrong at different times from forming a majority.
	sampleLifetime = 5 * time.Second
	// unbounded is the upper bound of a sample that has none. Sums of offsets do not overflow it.
	unbounded = id.Time(math.MaxInt64 / 4)
)

// interval bounds a wall clock minus the leader's monotonic clock. Message delays widen it and never shift it.
type interval struct{ lower, upper id.Time }

// isNear reports whether offset is within StepThreshold of the interval. That confirms offset only if isNarrow is true.
func (i interval) isNear(offset id.Time) bool {
	return i.lower-stepThreshold <= offset && offset <= i.upper+stepThreshold
}

func (i interval) isNarrow() bool { return i.upper-i.lower <= stepThreshold }

type sample struct {
	interval
	receiveTime time.Duration
	// isRunning is true if the node's copy of the cluster's time had no gap.
	isRunning bool
}

// listRecentSamples returns the samples of nodes that are younger than sampleLifetime.
func (e *Estimator) listRecentSamples(now time.Duration, nodes []id.Node) []sample {
	var recent []sample
	for _, node := range nodes {
		if latest, exists := e.samples[node]; exists && now-latest.receiveTime <= sampleLifetime {
			recent = append(recent, latest)
		}
	}
	return recent
}

// isSupportedByMajority reports whether a majority of nodeCount nodes has a bounded sample that differs from offset only
// by the delay of its heartbeat.
func isSupportedByMajority(offset id.Time, samples []sample, nodeCount int) bool {
	supportCount := 0
	for _, current := range samples {
		if current.upper != unbounded && current.isNear(offset) {
			supportCount++
		}
	}
	return supportCount >= quorum.CountMajority(nodeCount)
}

// findMedian returns the bounds that a majority of nodeCount nodes supports. found is false if samples are no majority.
func findMedian(samples []sample, nodeCount int) (median interval, found bool) {
	majority := nodeCount/2 + 1
	if len(samples) < majority {
		return interval{}, false
	}
	lowers, uppers := make([]id.Time, len(samples)), make([]id.Time, len(samples))
	for index, current := range samples {
		lowers[index], uppers[index] = current.lower, current.upper
	}
	slices.Sort(lowers)
	slices.Sort(uppers)
	return interval{lower: lowers[len(lowers)-majority], upper: uppers[majority-1]}, true
}
