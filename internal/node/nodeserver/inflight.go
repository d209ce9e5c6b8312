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

// inFlightCounter counts a flow's unanswered requests of the last two periods. Older ones wait for a partition without
// a quorum, and must not limit the other partitions. The event loop's mutex guards it.
type inFlightCounter struct {
	current, previous *atomic.Int64
	endTime           time.Duration
}

func (c *inFlightCounter) isFull(now time.Duration, memoryBytes int64) bool {
	if now >= c.endTime {
		if c.previous = c.current; c.previous == nil || now >= c.endTime+inFlightPeriod {
			c.previous = new(atomic.Int64)
		}
		c.current, c.endTime = new(atomic.Int64), now+inFlightPeriod
	}
	return c.current.Load()+c.previous.Load() >= max(memoryBytes/memoryPerRequest, minInFlightLimit)
}

// addRequest follows isFull. It returns the counter that the response must decrement.
func (c *inFlightCounter) addRequest() *atomic.Int64 {
	c.current.Add(1)
	return c.current
}
