package nodeserver

import (
	"context"
	"time"
)

const memoryCheckInterval = time.Second

func (n *node) runMemoryMonitor(ctx context.Context) error {
	ticker := time.NewTicker(memoryCheckInterval)
	defer ticker.Stop()
	var memory idleMemoryReleaser
	garbage := garbageLimiter{limitBytes: uint64(n.config.MemoryBytes / 6), percent: maxGarbagePercent}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			memory.releaseIfIdle()
			garbage.adjustPercent()
		}
	}
}
