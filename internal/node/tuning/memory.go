package tuning

import (
	"context"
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

// RunMemoryMonitor keeps the garbage near garbageBytes, and returns that of an idle process, until ctx ends.
func RunMemoryMonitor(ctx context.Context, garbageBytes uint64) {
	ticker := time.NewTicker(memoryCheckInterval)
	defer ticker.Stop()
	var memory idleMemoryReleaser
	garbage := garbageLimiter{limitBytes: garbageBytes, percent: maxGarbagePercent}
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			memory.releaseIfIdle()
			garbage.adjustPercent()
		}
	}
}
