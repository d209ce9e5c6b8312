package nodecore

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
)

const (
	maintenanceInterval = 10 * time.Second
	// quorumProbeInterval bounds the time until an idle primary notices that it is cut off from its voters.
	quorumProbeInterval = 5 * time.Second
	// A node is quiet if its WAL has grown by less than this part of a checkpoint's in quietIntervalCount intervals.
	quietGrowthDivisor, quietIntervalCount = 64, 3
	// scrubPeriod is the time in which the primaries of a node compare all their data once.
	scrubPeriod = 14 * 24 * time.Hour
	// minScrubInterval limits the rate of scrub entries on a very large store.
	minScrubInterval = time.Millisecond
	// maxScrubInterval applies to a small store. A scrub can force a write-back, so it is not free on an idle node.
	maxScrubInterval = 5 * time.Minute
)

func (n *Node) startMaintenance() {
	n.driver.ScheduleTask(QueueMaintenance, maintenanceInterval, n.measureStore)
	n.driver.ScheduleTask(QueueCleanup, maintenanceInterval, n.freeSpace)
	n.driver.ScheduleTask(QueueCleanup, quorumProbeInterval, n.probeQuorums)
	n.startErasure()
	n.scheduleScrub(0, min(maintenanceInterval, n.getScrubInterval()))
}

func (n *Node) measureStore() error {
	n.driver.ScheduleTask(QueueMaintenance, maintenanceInterval, n.measureStore)
	n.copyPacer.learnBaseline()
	n.updateStoreBytes()
	n.space.usedBytes.Store(n.space.storeBytes.Load() + n.GetLogBytes())
	n.requestCheckpointReview()
	return nil
}

func (n *Node) updateStoreBytes() {
	n.space.storeBytes.Store(n.database.RebalanceMemory())
	n.space.measuredPosition.Store(uint64(n.checkpoints.flushedPosition))
}

func (n *Node) probeQuorums() error {
	n.driver.ScheduleTask(QueueCleanup, quorumProbeInterval, n.probeQuorums)
	for _, s := range n.shards {
		s.runAction(s.ProbeQuorums)
	}
	return nil
}

// freeSpace is a task of QueueCleanup, because a checkpoint blocks QueueMaintenance while the disk is full.
func (n *Node) freeSpace() error {
	n.driver.ScheduleTask(QueueCleanup, maintenanceInterval, n.freeSpace)
	n.expireItems()
	for _, s := range n.shards {
		for hasMore := true; hasMore; {
			s.runAction(func() { hasMore = s.store.ContinueCleanup() })
		}
	}
	return n.freeLog()
}

// freeLog frees what it can of the WAL on a full or quiet node, where no write would cause a checkpoint.
func (n *Node) freeLog() error {
	checkpointBytes, end := n.config.Limits.CheckpointBytes, n.log.GetEnd()
	if n.space.quietCount++; end-n.space.busyPosition > checkpointBytes/quietGrowthDivisor {
		n.space.busyPosition, n.space.quietCount = end, 0
	}
	isQuiet := n.space.quietCount >= quietIntervalCount
	hasGrown := end > id.Position(n.checkpoints.position.Load())+checkpointBytes/4
	// The last checkpoint may have kept the log for a replica that has caught up since.
	hasKeptLog := end > id.Position(n.checkpoints.neededPosition.Load())+checkpointBytes/4
	if isQuiet && (hasGrown || hasKeptLog && n.boundRewriteBytes() == 0) ||
		n.IsDiskFull() && n.GetLogBytes() > uint64(checkpointBytes) {
		n.requestCheckpoint()
	}
	if isQuiet || n.IsDiskFull() {
		return n.log.RemoveSpares()
	}
	return nil
}

func (n *Node) scheduleScrub(shardIndex int, delay time.Duration) {
	n.driver.ScheduleTask(QueueMaintenance, delay, func() error {
		hasPrimary := false
		for count := 0; count < len(n.shards) && !hasPrimary; count++ {
			s := n.shards[shardIndex]
			s.runAction(func() { hasPrimary = s.StartScrub() })
			shardIndex = (shardIndex + 1) % len(n.shards)
		}
		n.scheduleScrub(shardIndex, n.getScrubInterval())
		return nil
	})
}

// getScrubInterval assumes that the node is the primary of a third of its data.
func (n *Node) getScrubInterval() time.Duration {
	if rate := n.config.Limits.ScrubBytesPerSecond; rate != 0 {
		return max(time.Second*transfer.ScrubBytes/time.Duration(rate), minScrubInterval)
	}
	entryCount := n.space.usedBytes.Load()/3/transfer.ScrubBytes + 1
	return min(max(scrubPeriod/time.Duration(entryCount), minScrubInterval), maxScrubInterval)
}
