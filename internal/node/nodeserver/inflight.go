package nodeserver

import (
	"sync/atomic"
	"time"
)

const (
	// A flow may have one unanswered request for each memoryPerRequest of the node's memory, and at least minInFlightLimit.
	// A scan that waits for its confirmation takes about a twentieth of that (journal/overload.md).
	memoryPerRequest, minInFlightLimit = 128 << 10, 1024
	// inFlightPeriod is the duration of one generation of an inFlightCounter.
	inFlightPeriod = 250 * time.Millisecond
)

// inFlightCounter counts the unanswered requests of the last two periods. Older ones wait for a partition without a
// quorum, and must not limit the other partitions. It is goroutine-safe.
type inFlightCounter struct {
	// generations holds, at the parity of a period, that period in the upper 32 bits and its count in the lower.
	generations [2]atomic.Uint64
}

func getInFlightPeriod(now time.Duration) uint32 { return uint32(now / inFlightPeriod) }

func (c *inFlightCounter) countRequests(now time.Duration) (count int64) {
	for index := range c.generations {
		if generation := c.generations[index].Load(); int32(getInFlightPeriod(now)-uint32(generation>>32)) < 2 {
			count += int64(uint32(generation))
		}
	}
	return count
}

// addCount adds delta to the generation of arrivalTime, unless a later one has replaced that.
func (c *inFlightCounter) addCount(arrivalTime time.Duration, delta int64) {
	period := getInFlightPeriod(arrivalTime)
	for generation := &c.generations[period%2]; ; {
		previous := generation.Load()
		next := previous
		if age := int32(period - uint32(previous>>32)); age < 0 {
			return
		} else if age > 0 {
			next = uint64(period) << 32
		}
		if generation.CompareAndSwap(previous, next+uint64(delta)) {
			return
		}
	}
}
