package nodecore

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

const (
	// DiskStallTimeout is the duration of one sync, or the time without an end of any read, after which the disk counts as stalled.
	DiskStallTimeout   = time.Second
	spaceCheckInterval = time.Second
	minSpaceCheckBytes = 256 << 10
	// The reserve file follows the data whenever that has grown by one part in reserveGrowthDivisor.
	reserveGrowthDivisor = 32
	// maxBacklogDelay bounds the expected duration of the syncs that wait behind the running one.
	maxBacklogDelay = 200 * time.Millisecond
)

// spaceMonitor is what the node knows about its free space.
type spaceMonitor struct {
	*resources
	commit *groupCommit

	// mutex serializes the measurements.
	mutex sync.Mutex
	// nextCheckPosition is the WAL position at which the free space is measured again, so that fast writes cannot use
	// up the reserve between two periodic checks.
	nextCheckPosition      atomic.Uint64
	isFull, acceptsDeletes atomic.Bool
	// uncheckedCopyBytes is the same for copies, which bypass the WAL: what they may receive before the next measurement.
	uncheckedCopyBytes atomic.Int64
	// exhaustedPosition is the WAL position at which no usable space is expected to be left.
	exhaustedPosition atomic.Uint64
	// fullPosition is the WAL position at which this process found the disk full. It belongs to mutex.
	fullPosition uint64
	// usedBytes is storeBytes plus the size of the WAL at that measurement.
	usedBytes, storeBytes atomic.Uint64
	// totalBytes and freeBytes describe the file system.
	totalBytes, freeBytes atomic.Uint64
	// measuredPosition is the WAL position before which storeBytes includes every applied entry.
	measuredPosition atomic.Uint64
}

// setAdmissionEnd bounds the WAL's backlog in time. end is the position through which the next sync is asked to write.
// All partitions share the WAL, so one partition's burst on a slow disk would otherwise make the others look stalled.
func (c *groupCommit) setAdmissionEnd(end id.Position) {
	batchBytes := c.config.Limits.BatchBytes
	// A batch needs room for the last admitted write and for the records of other shards.
	admittedBatchBytes := batchBytes * 7 / 8
	batchCount := uint64(max(maxBacklogDelay/max(time.Duration(c.syncDuration.Load()), 1), 1))
	c.admissionEnd.Store(min(uint64(end), c.durable.Load()+batchBytes) + batchCount*admittedBatchBytes)
}

// IsBacklogAbove reports whether the shard's latest record ends more than byteCount after the durable position.
func (s *Shard) IsBacklogAbove(byteCount uint64) bool {
	return s.writtenEnd.Load() > s.node.commit.durable.Load()+byteCount
}

func (s *Shard) getDiskState() partition.DiskState {
	n := s.node
	switch {
	case s.IsBacklogAbove(n.config.Limits.BacklogBytes):
		return partition.DiskBacklogged
	case n.IsDiskFull() && (!n.space.acceptsDeletes.Load() || s.store.IsOverloaded()):
		return partition.DiskExhausted
	case n.IsDiskFull():
		return partition.DiskFull
	case s.store.IsOverloaded():
		return partition.DiskBacklogged
	case s.store.IsCongested() || s.writtenEnd.Load() > n.commit.admissionEnd.Load():
		return partition.DiskCongested
	default:
		return partition.DiskReady
	}
}

// IsDiskStalled reports whether a disk operation has been running for too long. It does not block.
func (n *Node) IsDiskStalled() bool {
	// After a slow sync, a somewhat slower one is no stall, and a failover would only add load.
	timeout := DiskStallTimeout + min(2*n.GetSyncDuration(), DiskStallTimeout)
	start := time.Duration(n.commit.syncStart.Load())
	return start != 0 && n.driver.GetTime()-start > timeout || n.driver.AreReadsStalled(timeout)
}

// IsDiskFull reports whether the node refuses writes for lack of space.
func (n *Node) IsDiskFull() bool { return n.space.isFull.Load() }

// ReportFullDisk follows an allocation of the WAL that has failed. The node refuses writes, and measures its space after that sync.
func ReportFullDisk(n *Node) {
	n.space.isFull.Store(true)
	n.space.nextCheckPosition.Store(0)
}

// getSpareBytes counts the records that wait for a sync, because many primaries can send theirs between two measurements.
func (m *spaceMonitor) getSpareBytes() uint64 {
	limit := m.exhaustedPosition.Load()
	return limit - min(limit, uint64(m.log.GetEnd()))
}

func (m *spaceMonitor) checkSpace() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A merge can rewrite all data, and a flush may first have to write all entries after the checkpoint.
	measuredPosition := id.Position(m.measuredPosition.Load())
	dataBytes := m.storeBytes.Load()
	if m.log != nil {
		start := max(measuredPosition, m.log.GetFirst())
		dataBytes += 2 * uint64(m.log.GetEnd()-start)
	}
	space, err := m.directory.CheckSpace(dataBytes)
	if err != nil {
		return err
	}
	checkBytes := max(min(space.AvailableBytes/4, dataBytes/reserveGrowthDivisor), minSpaceCheckBytes)
	checkBytes = min(space.ReserveBytes/8, checkBytes)
	m.nextCheckPosition.Store(m.commit.durable.Load() + checkBytes)
	m.uncheckedCopyBytes.Store(int64(checkBytes))
	m.acceptsDeletes.Store(space.AcceptsDeletes)
	m.freeBytes.Store(space.FreeBytes)
	m.totalBytes.Store(space.TotalBytes)
	durable := m.commit.durable.Load()
	if !m.isFull.Load() || m.fullPosition == 0 {
		m.fullPosition = durable
	}
	// An entry takes space in the WAL and in a run. As much as the entries on the full disk have taken is kept for the
	// records that later failovers cannot omit.
	keptBytes := min(2*(durable-m.fullPosition), space.ReserveBytes/4, space.UsableBytes)
	m.exhaustedPosition.Store(durable + (space.UsableBytes-keptBytes)/2)
	wasFull := m.isFull.Swap(space.Full)
	if wasFull != space.Full {
		m.logger.Warn("disk space changed", "full", space.Full, "available_bytes", space.AvailableBytes,
			"available_inodes", space.AvailableInodes)
	}
	return nil
}

// recordCopiedBytes schedules a measurement for the chunk that uses uncheckedCopyBytes up.
func (m *spaceMonitor) recordCopiedBytes(byteCount int) {
	if left := m.uncheckedCopyBytes.Add(-int64(byteCount)); left <= 0 && left+int64(byteCount) > 0 {
		m.driver.ScheduleTask(QueueMonitor, 0, m.checkSpace)
	}
}

func (n *Node) scheduleSpaceCheck() {
	n.driver.ScheduleTask(QueueMonitor, spaceCheckInterval, func() error {
		defer n.scheduleSpaceCheck()
		if n.IsDiskFull() && n.IsActive() {
			n.driver.ScheduleTask(QueueCleanup, 0, n.logReclaimer.reclaimLog)
		}
		return n.space.checkSpace()
	})
}
