package clustertime

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// After a long gap, the cluster's time continues from the stored one until the gap is accepted, so that clocks that are
// wrong at the start fire no earlier timer. Handlers meanwhile see the present time, which is the median.

// minPresentSampleCount keeps the first node that starts from setting the present time alone.
const minPresentSampleCount = 2

// updatePresentTime takes the median over the nodes that have reported. A partition can serve before a majority of all
// nodes has, and its handlers must not see the stored time.
func (e *Estimator) updatePresentTime(now time.Duration) {
	clock := e.clock
	if clock == nil {
		return
	}
	if !clock.hasGap || now < e.runningUntil {
		clock.presentOffset = 0
		return
	}
	var nodes []id.Node
	for node, latest := range e.samples {
		if now-latest.receiveTime <= sampleLifetime {
			nodes = append(nodes, node)
		}
	}
	median, _, found := e.findMedian(now, nodes)
	switch {
	case !found || len(nodes) < min(minPresentSampleCount, e.nodeCount):
	case median.lower > e.resumedOffset+ConvertDuration(MaxRestartGap):
		clock.presentOffset = clampOffset(clock.presentOffset, median.lower, median.upper)
	case median.upper < clock.presentOffset:
		clock.presentOffset = 0
	}
}
