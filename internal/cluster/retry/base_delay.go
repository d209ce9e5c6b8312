package retry

import (
	"math"
	"time"
)

// The base delay is the minimum of the last one or two periods.
const basePeriod = 5 * time.Second

// baseDelay estimates a path's delay without a queue.
type baseDelay struct {
	minDelay, previousMinDelay, periodEnd time.Duration
}

func makeBaseDelay() baseDelay {
	return baseDelay{minDelay: math.MaxInt64, previousMinDelay: math.MaxInt64}
}

// addSample returns the base delay, which is at most delay. A period ends only without congestion, because the
// minimum would otherwise follow a standing queue.
func (b *baseDelay) addSample(now, delay time.Duration, isUncongested bool) time.Duration {
	if now >= b.periodEnd && isUncongested {
		*b = baseDelay{minDelay: delay, previousMinDelay: b.minDelay, periodEnd: now + basePeriod}
	}
	b.minDelay = min(b.minDelay, delay)
	return min(b.minDelay, b.previousMinDelay)
}
