package nodeserver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/storage/store"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	minShardCount, maxShardCount = 4, 16
	// diskStallTimeout is the duration of one sync, or of one event of a shard, after which the disk counts as stalled.
	diskStallTimeout   = time.Second
	diskFullRetryDelay = 100 * time.Millisecond
	spaceCheckInterval = time.Second
	// maxBacklogDelay bounds the expected duration of the syncs that wait behind the running one.
	maxBacklogDelay = 200 * time.Millisecond
	// admittedBatchBytes leaves room in a batch for the last admitted write and for the records of other shards.
	admittedBatchBytes = wal.MaxBatchSize * 7 / 8
)

// diskStatus is what the node's goroutines know about its disk and its peers' disks.
type diskStatus struct {
	durable atomic.Uint64
	// admissionEnd is the WAL position above which a shard sheds writes.
	admissionEnd atomic.Uint64
	// syncStart is the monotonic time at which the running sync began, or 0.
	syncStart atomic.Int64
	// syncDuration is that of the last completed sync.
	syncDuration atomic.Int64
	// sizes are set before any goroutine starts.
	checkpointBytes, retentionBytes id.Position
	// checkpointPosition is the end of the WAL at the start of the last checkpoint.
	checkpointPosition atomic.Uint64
	needsCheckpoint    atomic.Bool

	spaceMutex sync.Mutex
	space      *datadir.SpaceMonitor
	// nextSpaceCheck is the WAL position at which the free space is measured again, so that fast writes cannot use
	// up the reserve between two periodic checks.
	nextSpaceCheck atomic.Uint64
	isFull         atomic.Bool
	usedBytes      atomic.Uint64

	// peerMarks maps id.Store to *peerMark.
	peerMarks sync.Map
}

// openStorage opens the store, replays the WAL into the shards, and applies what the store had not flushed.
func (n *node) openStorage() error {
	n.disk.space = n.directory.NewSpaceMonitor()
	space, err := n.checkSpace()
	if err != nil {
		return err
	}
	n.disk.retentionBytes = id.Position(min(uint64(n.config.LogRetentionBytes), space.TotalBytes/4))
	// The interval differs between nodes, so that the replicas of a partition do not flush at the same time.
	n.disk.checkpointBytes = n.disk.retentionBytes / 8 * id.Position(40+n.id%25) / 64
	n.database, err = store.Open(n.directory.GetPebblePath(), store.Options{
		MemoryBytes: n.config.getStoreBytes(), OnFailure: n.failProcess, GetBackgroundCores: n.rateController.getBackgroundCores, Logger: n.logger,
	})
	if err != nil {
		return err
	}
	shardCount := min(max(2*n.rateController.coreCount, minShardCount), maxShardCount)
	for index := range shardCount {
		n.shards = append(n.shards, n.newShardRunner(index, shardCount))
	}
	options := wal.Options{SegmentSize: min(wal.DefaultSegmentSize, int64(n.disk.retentionBytes/8))}
	n.log, err = wal.Open(n.directory.GetWALPath(), options, func(start id.Position, data []byte) error {
		record := &wire.LogRecord{}
		if err := record.UnmarshalVT(data); err != nil {
			return fmt.Errorf("%w: record at position %d: %w", wal.ErrCorrupt, start, err)
		}
		n.findShard(record.Partition).shard.Replay(start, record)
		return nil
	})
	if err != nil {
		return err
	}
	n.disk.durable.Store(uint64(n.log.GetDurable()))
	n.setAdmissionEnd(n.log.GetDurable())
	n.disk.checkpointPosition.Store(uint64(n.log.GetFirst()))
	errs := make([]error, len(n.shards))
	var group sync.WaitGroup
	for index, runner := range n.shards {
		group.Go(func() { runner.runAction(func() { errs[index] = runner.shard.Recover(n.log.GetEnd()) }) })
	}
	group.Wait()
	return errors.Join(errs...)
}

// runSyncLoop is the group commit: each sync covers the records that all shards appended during the previous one.
func (n *node) runSyncLoop(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-n.syncSignal:
		}
		start, end := n.getMonotonicTime(), n.log.GetEnd()
		n.setAdmissionEnd(end)
		n.disk.syncStart.Store(int64(start))
		durable, err := n.log.SyncBatch()
		n.disk.syncStart.Store(0)
		if errors.Is(err, wal.ErrDiskFull) {
			n.disk.isFull.Store(true)
			time.AfterFunc(diskFullRetryDelay, n.syncSignal.Notify)
		} else if err != nil {
			return fmt.Errorf("sync the WAL: %w", err)
		} else if durable < end {
			n.syncSignal.Notify()
		}
		if uint64(durable) == n.disk.durable.Load() {
			continue
		}
		n.disk.durable.Store(uint64(durable))
		syncDuration := n.getMonotonicTime() - start
		n.disk.syncDuration.Store(int64(syncDuration))
		n.setAdmissionEnd(durable)
		n.metrics.syncDuration.Observe(syncDuration.Seconds())
		n.announceDurable(durable)
		if durable-id.Position(n.disk.checkpointPosition.Load()) >= n.disk.checkpointBytes {
			n.maintenanceSignal.Notify()
		}
		if uint64(durable) >= n.disk.nextSpaceCheck.Load() {
			if _, err := n.checkSpace(); err != nil {
				return err
			}
		}
	}
}

// setAdmissionEnd bounds the WAL's backlog in time. end is the position through which the next sync is asked to write.
// All partitions share the WAL, so one partition's burst on a slow disk would otherwise make the others look stalled.
func (n *node) setAdmissionEnd(end id.Position) {
	batchCount := max(int64(maxBacklogDelay)/max(n.disk.syncDuration.Load(), 1), 1)
	n.disk.admissionEnd.Store(min(uint64(end), n.disk.durable.Load()+wal.MaxBatchSize) + uint64(batchCount*admittedBatchBytes))
}

func (n *node) announceDurable(durable id.Position) {
	var shards shardSet
	for index, runner := range n.shards {
		if id.Position(runner.writtenEnd.Load()) > runner.handledDurable {
			runner.handledDurable, shards = durable, shards|1<<index
		}
	}
	n.postToShards(shards, func(runner *shardRunner) { runner.shard.HandleDurable(durable) })
}

func (n *node) isDiskStalled() bool {
	// After a slow sync, a somewhat slower one is no stall, and a failover would only add load.
	timeout := diskStallTimeout + min(2*time.Duration(n.disk.syncDuration.Load()), diskStallTimeout)
	if start := time.Duration(n.disk.syncStart.Load()); start != 0 && n.getMonotonicTime()-start > timeout {
		return true
	}
	for _, runner := range n.shards {
		if runner.isLockedSince(diskStallTimeout) {
			return true
		}
	}
	return false
}

func (n *node) checkSpace() (datadir.Space, error) {
	disk := &n.disk
	disk.spaceMutex.Lock()
	defer disk.spaceMutex.Unlock()
	space, err := disk.space.Check()
	if err != nil {
		return space, err
	}
	disk.nextSpaceCheck.Store(disk.durable.Load() + space.ReserveBytes/8)
	if disk.isFull.Swap(space.Full) != space.Full {
		n.logger.Warn("disk space changed", "full", space.Full, "available_bytes", space.AvailableBytes)
	}
	return space, nil
}

func (n *node) runDiskMonitor(ctx context.Context) error {
	ticker := time.NewTicker(spaceCheckInterval)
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
			if _, err := n.checkSpace(); err != nil {
				return err
			}
		}
	}
}
