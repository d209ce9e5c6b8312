package nodeserver

import (
	"context"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
)

const (
	maintenanceInterval = 10 * time.Second
	// scrubPeriod is the time in which the primaries of a node compare all their data once.
	scrubPeriod = 14 * 24 * time.Hour
	// minScrubInterval limits the rate of scrub entries on a very large store.
	minScrubInterval = 20 * time.Millisecond
	// maxScrubInterval applies to a small store. A scrub can force a write-back, so it is not free on an idle node.
	maxScrubInterval = 5 * time.Minute
)

// runMaintenance runs checkpoints and paces scrubbing.
func (n *node) runMaintenance(ctx context.Context) error {
	ticker, scrubTimer := time.NewTicker(maintenanceInterval), time.NewTimer(maintenanceInterval)
	defer ticker.Stop()
	defer scrubTimer.Stop()
	for scrubCount := 0; ; {
		isDue := false
		select {
		case <-ctx.Done():
			return nil
		case <-scrubTimer.C:
			runner := n.shards[scrubCount%len(n.shards)]
			runner.runAction(runner.shard.StartScrub)
			scrubCount++
			scrubTimer.Reset(n.getScrubInterval())
		case <-ticker.C:
			n.disk.usedBytes.Store(n.database.RebalanceMemory() + uint64(n.log.GetEnd()-n.log.GetFirst()))
			isDue = n.disk.isFull.Load() && n.log.GetEnd()-n.log.GetFirst() > n.disk.checkpointBytes
		case <-n.maintenanceSignal:
		}
		isDue = isDue || n.disk.needsCheckpoint.Load() || n.log.GetEnd()-id.Position(n.disk.checkpointPosition.Load()) >= n.disk.checkpointBytes
		if isDue && n.isActive.Load() {
			if err := n.runCheckpoint(ctx); err != nil {
				return fmt.Errorf("checkpoint: %w", err)
			}
		}
	}
}

// getScrubInterval assumes that the node is the primary of a third of its data.
func (n *node) getScrubInterval() time.Duration {
	entryCount := n.disk.usedBytes.Load()/3/replica.ScrubBytes + 1
	return min(max(scrubPeriod/time.Duration(entryCount), minScrubInterval), maxScrubInterval)
}

// runCheckpoint flushes the store and recycles the WAL segments that no replica needs afterwards.
func (n *node) runCheckpoint(ctx context.Context) error {
	disk, start := &n.disk, n.log.GetEnd()
	disk.checkpointPosition.Store(uint64(start))
	disk.needsCheckpoint.Store(false)
	for _, runner := range n.shards {
		n.beginCheckpoint(runner)
	}
	if err := n.database.Flush(); err != nil {
		return err
	}
	// Recent entries stay for a learner whose new primary has not been told of it yet.
	oldPosition, limitPosition := start-min(start, disk.checkpointBytes/8), start-min(start, disk.retentionBytes)
	needed, flushEnd := start, n.log.GetEnd()
	for _, runner := range n.shards {
		runner.runAction(func() { needed = min(needed, runner.shard.FinishCheckpoint(oldPosition, limitPosition)) })
	}
	// Rewritten entries must not count towards the next checkpoint, which would rewrite them again.
	end := n.log.GetEnd()
	disk.checkpointPosition.Store(uint64(start + end - flushEnd))
	// The sync loop is the only caller of Sync.
	for n.log.GetDurable() < end {
		n.syncSignal.Notify()
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Millisecond):
		}
	}
	n.metrics.checkpoints.Inc()
	return n.log.Release(needed)
}

// beginCheckpoint hands the shard's data to Pebble one partition at a time, so that requests meet neither a long hold of
// the lock nor a burst of background work.
func (n *node) beginCheckpoint(runner *shardRunner) {
	var dirtyCount int
	runner.runAction(func() {
		runner.shard.BeginCheckpoint()
		dirtyCount = runner.store.CountDirtyPartitions()
	})
	for range dirtyCount {
		var waitForWriteBack func()
		if runner.runAction(func() { waitForWriteBack = runner.store.WriteBackOldest() }); waitForWriteBack == nil {
			return
		}
		waitForWriteBack()
	}
}
