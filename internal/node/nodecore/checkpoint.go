package nodecore

import (
	"fmt"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
)

// checkpointer decides when a checkpoint starts. A checkpoint flushes the store and recycles the WAL segments that no
// replica needs afterwards. Each step is a task of QueueMaintenance, and the shards handle other events between steps.
type checkpointer struct {
	*resources
	// runCheckpoint starts a checkpoint, which ends with leaveCheckpoint.
	runCheckpoint func(start id.Position) error

	// position is the WAL position from which the growth towards the next checkpoint is measured.
	position atomic.Uint64
	// neededPosition is the position before which the latest checkpoint has released the WAL.
	neededPosition atomic.Uint64
	// isRequested asks for a checkpoint regardless of the WAL's growth.
	isRequested atomic.Bool
	// isBusy is set from the scheduling of a review until the end of that review or of its checkpoint.
	isBusy         atomic.Bool
	completedCount atomic.Uint64
	// flushedPosition is the start of the latest completed checkpoint. It belongs to QueueMaintenance.
	flushedPosition id.Position
}

// checkpoint is one running checkpoint.
type checkpoint struct {
	node *Node
	// start is the end of the WAL before any shard began the checkpoint.
	start id.Position
}

// CountCheckpoints returns the number of checkpoints that this process has completed.
func (n *Node) CountCheckpoints() uint64 { return n.checkpoints.completedCount.Load() }

func (c *checkpointer) isCheckpointDue(end id.Position) bool {
	return c.isRequested.Load() || end >= id.Position(c.position.Load())+c.config.Limits.CheckpointBytes
}

// requestCheckpoint causes a checkpoint to start after the call.
func (c *checkpointer) requestCheckpoint() {
	c.isRequested.Store(true)
	c.requestCheckpointReview()
}

// requestCheckpointReview starts a checkpoint if one is due. A running one repeats the review when it ends.
func (c *checkpointer) requestCheckpointReview() {
	if !c.IsActive() {
		return
	}
	wasBusy := c.isBusy.Swap(true)
	if !wasBusy {
		c.driver.ScheduleTask(QueueMaintenance, 0, c.reviewCheckpoint)
	}
}

func (c *checkpointer) reviewCheckpoint() error {
	start := c.log.GetEnd()
	if !c.isCheckpointDue(start) {
		c.leaveCheckpoint()
		return nil
	}
	c.position.Store(uint64(start))
	c.isRequested.Store(false)
	return c.runCheckpoint(start)
}

// leaveCheckpoint looks for a request that arrived while isBusy was set.
func (c *checkpointer) leaveCheckpoint() {
	c.isBusy.Store(false)
	if c.isCheckpointDue(c.log.GetEnd()) {
		c.requestCheckpointReview()
	}
}

func (c checkpoint) scheduleStep(step func() error) {
	c.node.driver.ScheduleTask(QueueMaintenance, 0, step)
}

// beginShard notes the applied indexes and the memtables of a shard. All shards do that before any writes back, so under
// a load that fills memtables faster than the write-back's steps, the usual flushes finish the checkpoint.
func (c checkpoint) beginShard(index int) error {
	if index == len(c.node.shards) {
		return c.writeBackShard(0)
	}
	s := c.node.shards[index]
	s.runAction(func() {
		s.BeginCheckpoint()
		s.store.BeginWriteBack()
	})
	c.scheduleStep(func() error { return c.beginShard(index + 1) })
	return nil
}

// writeBackShard hands the shard's data to the database in small steps, so that requests meet neither a long
// hold of the lock nor a burst of background work.
func (c checkpoint) writeBackShard(index int) error {
	if index == len(c.node.shards) {
		return c.flushDatabase()
	}
	s := c.node.shards[index]
	var waitForWriteBack func()
	s.runAction(func() { waitForWriteBack = s.store.ContinueWriteBack() })
	if waitForWriteBack == nil {
		return c.writeBackShard(index + 1)
	}
	waitForWriteBack()
	c.scheduleStep(func() error { return c.writeBackShard(index) })
	return nil
}

func (c checkpoint) flushDatabase() error {
	if err := c.node.database.Flush(); err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	c.scheduleStep(c.truncateLogs)
	return nil
}

// truncateLogs lets the replicas drop the entries that the flush has covered, and rewrite what they keep in old segments.
func (c checkpoint) truncateLogs() error {
	n := c.node
	limits := c.node.config.Limits
	// Recent entries stay for a learner whose new primary has not been told of it yet.
	oldPosition := c.start - min(c.start, limits.CheckpointBytes/8)
	released := max(n.eraser.releasedPosition.Load(), n.logReclaimer.releasedPosition.Load())
	oldPosition = max(oldPosition, min(id.Position(released), c.start))
	limitPosition := c.limitEntryCount(c.start - min(c.start, limits.RetentionBytes))
	if n.CountCheckpoints() == 0 {
		// The WAL of a migrated directory has no stable indexes, so the limit would rewrite all of it.
		limitPosition = 0
	}
	flushEnd := n.log.GetEnd()
	rewriters := make([]*replica.LogRewriter, len(n.shards))
	for index, s := range n.shards {
		s.runAction(func() { rewriters[index] = s.FinishCheckpoint(oldPosition, limitPosition) })
		rewriters[index].LimitForcedBytes(limits.RewriteBytes)
	}
	return c.rewriteLogs(rewriters, flushEnd)
}

// limitEntryCount returns a position from first on after which the logs have about Limits.MaxLogEntries at most.
func (c checkpoint) limitEntryCount(first id.Position) id.Position {
	const searchStepCount = 12
	maxCount := c.node.config.Limits.MaxLogEntries
	isWithinLimit := func(position id.Position) bool {
		count := 0
		for _, s := range c.node.shards {
			s.runAction(func() { count += s.GetLogs().CountEntriesFrom(position) })
		}
		return count <= maxCount
	}
	if maxCount == 0 || isWithinLimit(first) {
		return first
	}
	low, high := first, c.start
	for range searchStepCount {
		if middle := low + (high-low)/2; isWithinLimit(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return high
}

// rewriteLogs reads outside the shards, and rewrites one log in each step.
func (c checkpoint) rewriteLogs(rewriters []*replica.LogRewriter, flushEnd id.Position) error {
	n := c.node
	for index, rewriter := range rewriters {
		rewriter.ReadEntries()
		var hasWork bool
		n.shards[index].runAction(func() { hasWork = rewriter.Continue() })
		if hasWork {
			// The rewritten records stay in memory until they are synced.
			end := n.log.GetEnd()
			position := end - min(end, id.Position(n.config.Limits.BacklogBytes/2))
			n.commit.scheduleWhenDurable(position, QueueMaintenance, func() error { return c.rewriteLogs(rewriters, flushEnd) })
			return nil
		}
	}
	needed := c.start
	for _, s := range n.shards {
		s.runAction(func() { needed = min(needed, s.GetLogs().FindNeededPosition()) })
	}
	// Rewritten entries must not count towards the next checkpoint, which would rewrite them again.
	end := n.log.GetEnd()
	n.checkpoints.position.Store(uint64(c.start + end - flushEnd))
	// Until the rewritten records are durable, the old segments hold their only copy.
	n.commit.scheduleWhenDurable(end, QueueMaintenance, func() error { return c.releaseLog(needed) })
	return nil
}

func (c checkpoint) releaseLog(needed id.Position) error {
	// The disk's reserve must count the flushed data in the store before it is gone from the WAL.
	c.node.checkpoints.flushedPosition = c.start
	c.node.updateStoreBytes()
	if err := c.node.log.Release(needed); err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	c.node.checkpoints.neededPosition.Store(uint64(needed))
	c.node.checkpoints.completedCount.Add(1)
	c.node.checkpoints.leaveCheckpoint()
	return nil
}
