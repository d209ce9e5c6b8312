package nodecore

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

const (
	diskFullRetryDelay = 100 * time.Millisecond
	// A disk is judged by sustainedSyncCount consecutive syncs, and an idle period of maxSyncGap discards them.
	sustainedSyncCount = 3
	maxSyncGap         = 3 * time.Second
	// Two syncs suffice once they have taken sustainedPairDuration together, even if the second has not ended.
	sustainedPairDuration = 600 * time.Millisecond
)

// groupCommit is the state of the WAL's syncs. Each sync covers the records that all shards appended during the previous one.
type groupCommit struct {
	*resources
	// durable is the position that the latest FinishSync has seen.
	durable atomic.Uint64
	// admissionEnd is the WAL position above which a shard sheds writes.
	admissionEnd atomic.Uint64
	// syncStart is the monotonic time at which the running sync began, or 0.
	syncStart atomic.Int64
	// syncDuration is that of the last sync that made progress.
	syncDuration atomic.Int64
	// sustainedDuration is the judgement of recentDurations, the latest of which ended at syncEnd.
	sustainedDuration, syncEnd atomic.Int64
	// recentDurations belongs to the caller of FinishSync.
	recentDurations [sustainedSyncCount]time.Duration
	// requestedEnd is the end of the WAL at BeginSync. It belongs to the caller of BeginSync.
	requestedEnd id.Position

	mutex   sync.Mutex
	waiters []durabilityWaiter
}

// durabilityWaiter is a task that waits until the WAL is durable up to position.
type durabilityWaiter struct {
	position id.Position
	queue    Queue
	task     func() error
}

// BeginSync precedes a call of SyncBatch on the WAL. Syncs do not overlap.
func (n *Node) BeginSync() {
	n.log.EnableStartCheck()
	n.commit.requestedEnd = n.log.GetEnd()
	n.commit.setAdmissionEnd(n.commit.requestedEnd)
	n.commit.syncStart.Store(int64(n.driver.GetTime()))
}

// FinishSync takes the results of SyncBatch. An error stops the node.
func (n *Node) FinishSync(durable id.Position, syncErr error) error {
	commit := &n.commit
	start := time.Duration(commit.syncStart.Swap(0))
	switch {
	case errors.Is(syncErr, wal.ErrDiskFull):
		n.space.isFull.Store(true)
		n.driver.ScheduleTask(QueueMonitor, diskFullRetryDelay, func() error {
			n.driver.RequestSync()
			return nil
		})
	case syncErr != nil:
		return fmt.Errorf("sync the WAL: %w", syncErr)
	case durable < commit.requestedEnd:
		n.driver.RequestSync()
	}
	if uint64(durable) == commit.durable.Load() {
		return nil
	}
	commit.durable.Store(uint64(durable))
	commit.recordSync(start, n.driver.GetTime())
	n.commit.setAdmissionEnd(durable)
	n.commit.announceDurable(durable)
	n.commit.scheduleDurableWaiters()
	if n.checkpoints.isCheckpointDue(durable) {
		n.checkpoints.requestCheckpointReview()
	}
	if uint64(durable) >= n.space.nextCheckPosition.Load() {
		return n.space.checkSpace()
	}
	return nil
}

func (c *groupCommit) recordSync(start, end time.Duration) {
	c.syncDuration.Store(int64(end - start))
	recent := c.recentDurations[:]
	if start-time.Duration(c.syncEnd.Swap(int64(end))) > maxSyncGap {
		clear(recent)
	}
	copy(recent[1:], recent)
	recent[0] = max(end-start, 1)
	c.sustainedDuration.Store(int64(max(slices.Min(recent), judgeSyncPair(recent[0], recent[1]))))
}

func judgeSyncPair(first, second time.Duration) (sustainedDuration time.Duration) {
	if first+second < sustainedPairDuration {
		return 0
	}
	return min(first, second)
}

// getSustainedSyncDuration returns the shortest duration of the latest syncs, or 0 if there were too few recently.
func (c *groupCommit) getSustainedSyncDuration(now time.Duration) time.Duration {
	if now-time.Duration(c.syncEnd.Load()) > maxSyncGap {
		return 0
	}
	duration := time.Duration(c.sustainedDuration.Load())
	if start := time.Duration(c.syncStart.Load()); start != 0 {
		duration = max(duration, judgeSyncPair(time.Duration(c.syncDuration.Load()), now-start))
	}
	return duration
}

// GetSyncDuration returns the duration of the last sync that made progress.
func (n *Node) GetSyncDuration() time.Duration { return time.Duration(n.commit.syncDuration.Load()) }

// announceDurable visits only the shards that wait for a sync.
func (c *groupCommit) announceDurable(durable id.Position) {
	var shards ShardSet
	for _, s := range c.shards {
		if id.Position(s.writtenEnd.Load()) > s.announcedDurable {
			s.announcedDurable = durable
			shards |= 1 << s.index
		}
	}
	c.driver.PostToShards(shards, func(s *Shard) { s.HandleDurable(durable) })
}

// scheduleWhenDurable appends task to queue once every WAL record before position is durable.
func (c *groupCommit) scheduleWhenDurable(position id.Position, queue Queue, task func() error) {
	c.mutex.Lock()
	c.waiters = append(c.waiters, durabilityWaiter{position, queue, task})
	c.mutex.Unlock()
	c.scheduleDurableWaiters()
	c.driver.RequestSync()
}

func (c *groupCommit) scheduleDurableWaiters() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	durable := id.Position(c.durable.Load())
	isDurable := func(waiter durabilityWaiter) bool { return waiter.position <= durable }
	for _, waiter := range c.waiters {
		if isDurable(waiter) {
			c.driver.ScheduleTask(waiter.queue, 0, waiter.task)
		}
	}
	c.waiters = slices.DeleteFunc(c.waiters, isDurable)
}
