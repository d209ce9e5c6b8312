package nodecore

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
)

const (
	maintenanceInterval = 10 * time.Second
	// scrubPeriod is the time in which the primaries of a node compare all their data once.
	scrubPeriod = 14 * 24 * time.Hour
	// minScrubInterval limits the rate of scrub entries on a very large store.
	minScrubInterval = time.Millisecond
	// maxScrubInterval applies to a small store. A scrub can force a write-back, so it is not free on an idle node.
	maxScrubInterval = 5 * time.Minute
)

func (n *Node) startMaintenance() {
	n.driver.ScheduleTask(QueueMaintenance, maintenanceInterval, n.measureStore)
	n.scheduleScrub(0, min(maintenanceInterval, n.getScrubInterval()))
}

// measureStore also frees what it can of the WAL on a full disk, where no write would cause a checkpoint.
func (n *Node) measureStore() error {
	n.driver.ScheduleTask(QueueMaintenance, maintenanceInterval, n.measureStore)
	n.copyPacer.learnBaseline()
	n.space.usedBytes.Store(n.database.RebalanceMemory() + n.GetLogBytes())
	if n.IsDiskFull() && n.GetLogBytes() > uint64(n.config.Limits.CheckpointBytes) {
		n.requestCheckpoint()
	} else {
		n.requestCheckpointReview()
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
		return max(time.Second*replica.ScrubBytes/time.Duration(rate), minScrubInterval)
	}
	entryCount := n.space.usedBytes.Load()/3/replica.ScrubBytes + 1
	return min(max(scrubPeriod/time.Duration(entryCount), minScrubInterval), maxScrubInterval)
}
