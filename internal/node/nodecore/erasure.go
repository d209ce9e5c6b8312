package nodecore

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
)

// promptRoundCount rounds are enough unless a log is kept for another replica or a backup. Later ones back off.
const promptRoundCount = 4

// eraser removes the bytes of purged keys and of dropped or replaced replicas from the disk. A pass begins
// Limits.ErasureDelay after the first such deletion, and serves all that precede it. One also follows each start, because
// only the store's list of files is durable.
//
// The store rewrites its files by itself. The WAL takes rounds: each retires all segments, and has a checkpoint release
// them. That checkpoint copies the entries that it cannot drop, so the last round is one that began with all logs truncated.
//
// Only QueueCleanup uses the fields that are not atomic.
type eraser struct {
	*resources
	space       *spaceMonitor
	checkpoints *checkpointer

	// dueTime is the start of the next pass, or 0. It covers the store's deletions up to deletionCount.
	dueTime       time.Duration
	deletionCount atomic.Uint64
	// truncationChecks has a result of WatchTruncation for each shard during a pass, and is otherwise nil.
	truncationChecks []func() bool
	roundCount       int
	isLastRound      bool
	nextRoundTime    time.Duration
	// retiredPosition is the end of the retired segments. Checkpoints keep nothing before releasedPosition.
	retiredPosition  id.Position
	releasedPosition atomic.Uint64
	isIdle           atomic.Bool
}

// IsErasurePending reports whether the disk may still hold the bytes of a purged key, apart from quarantined data.
func (n *Node) IsErasurePending() bool {
	status := n.database.GetErasureStatus()
	return status.IsPending || status.DeletionCount != n.eraser.deletionCount.Load() || !n.eraser.isIdle.Load()
}

func (e *eraser) getErasureInterval() time.Duration {
	return min(maintenanceInterval, e.config.Limits.ErasureDelay/2)
}

func (e *eraser) startErasure() {
	e.dueTime = e.driver.GetTime() + e.config.Limits.ErasureDelay
	e.driver.ScheduleTask(QueueCleanup, e.getErasureInterval(), e.continueErasure)
}

func (e *eraser) continueErasure() error {
	e.driver.ScheduleTask(QueueCleanup, e.getErasureInterval(), e.continueErasure)
	now := e.driver.GetTime()
	if count := e.database.GetErasureStatus().DeletionCount; count != e.deletionCount.Load() {
		e.isIdle.Store(false)
		e.deletionCount.Store(count)
		if e.dueTime == 0 {
			e.dueTime = now + e.config.Limits.ErasureDelay
		}
	}
	switch {
	case id.Position(e.releasedPosition.Load()) < e.retiredPosition:
		// By now the replicas have usually committed the entries before that position.
		e.releasedPosition.Store(uint64(e.retiredPosition))
		e.checkpoints.requestCheckpoint()
	case e.space.isFull.Load() && !e.space.acceptsDeletes.Load():
		// The WAL may get no space for a new file.
	case e.dueTime != 0 && now >= e.dueTime:
		return e.beginErasurePass()
	case e.truncationChecks == nil:
		e.isIdle.Store(e.dueTime == 0)
	case e.isLastRound && e.log.GetFirst() >= e.retiredPosition:
		e.truncationChecks = nil
	case now >= e.nextRoundTime && !e.checkpoints.isBusy.Load():
		return e.beginErasureRound()
	}
	return nil
}

func (e *eraser) beginErasurePass() error {
	e.dueTime, e.roundCount, e.truncationChecks = 0, 0, make([]func() bool, len(e.shards))
	for index, s := range e.shards {
		s.runAction(func() { e.truncationChecks[index] = s.WatchTruncation() })
	}
	e.database.EraseFiles()
	return e.beginErasureRound()
}

func (e *eraser) beginErasureRound() (err error) {
	e.isLastRound = true
	for index, s := range e.shards {
		s.runAction(func() { e.isLastRound = e.isLastRound && e.truncationChecks[index]() })
	}
	e.roundCount++
	delay := retry.DoubleDelay(2*e.getErasureInterval(), max(e.roundCount-promptRoundCount, 0), e.config.Limits.ErasureDelay)
	e.nextRoundTime = e.driver.GetTime() + delay
	if e.retiredPosition, err = e.log.RetireSegments(); err != nil {
		return fmt.Errorf("retire the WAL's segments: %w", err)
	}
	return nil
}
