package tuning

import (
	"runtime/debug"
	"time"
)

const memoryCheckInterval = time.Second

// ConfigureHeap limits the Go heap to heapBytes. It must be called before the heap grows.
func ConfigureHeap(heapBytes int64) {
	adviseHugePages(heapBytes * 6 / 7)
	debug.SetMemoryLimit(heapBytes)
	debug.SetGCPercent(maxGarbagePercent)
}

// NewMemoryMonitor returns the function of a timer, which keeps the garbage near garbageBytes and returns that of an
// idle process. It passes to shrinkCaches the bytes that the caches must give up, at most maxShrinkBytes.
func NewMemoryMonitor(garbageBytes uint64, maxShrinkBytes int64, shrinkCaches func(byteCount int64)) (checkMemory func() (delay time.Duration)) {
	shrinker := cacheShrinker{maxBytes: maxShrinkBytes}
	var memory idleMemoryReleaser
	garbage := garbageLimiter{limitBytes: garbageBytes, percent: maxGarbagePercent}
	return func() time.Duration {
		memory.releaseIfIdle()
		garbage.adjustPercent()
		shrinkCaches(shrinker.adjustBytes(readHeapState()))
		return memoryCheckInterval
	}
}
