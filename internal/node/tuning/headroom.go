package tuning

import runtimemetrics "runtime/metrics"

// headroomDivisor divides the heap's limit into the least room for garbage. With less, the collector runs several times a
// second, which empties the pools and so causes more garbage (journal/overload.md).
const headroomDivisor = 7

// heapState holds sizes in bytes. The next collection ends at goal.
type heapState struct{ live, goal, limit int64 }

func readHeapState() heapState {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	runtimemetrics.Read(samples)
	return heapState{int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()), int64(samples[2].Value.Uint64())}
}

// cacheShrinker holds the size by which the caches are reduced.
type cacheShrinker struct{ byteCount, maxBytes, previousLive int64 }

// adjustBytes returns the next byteCount. The caches shrink at once, but only once for a collection, and grow slowly.
func (c *cacheShrinker) adjustBytes(h heapState) int64 {
	const growthDivisor = 256
	// The minimum excludes a small heap, whose goal does not come from the limit.
	if deficit := min(h.limit/headroomDivisor, h.live*minGarbagePercent/100) - (h.goal - h.live); deficit <= 0 {
		c.byteCount = max(c.byteCount-h.limit/growthDivisor, 0)
	} else if h.live != c.previousLive {
		c.byteCount = min(c.byteCount+deficit, c.maxBytes)
	}
	c.previousLive = h.live
	return c.byteCount
}
