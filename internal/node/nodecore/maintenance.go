package nodecore

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
	"github.com/dilworth-freight/keelson/internal/node/agent"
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
	n.eraser.startErasure()
	n.scrubs.scheduleScrub(0, min(maintenanceInterval, n.scrubs.getScrubInterval()))
}

func (n *Node) measureStore() error {
	n.driver.ScheduleTask(QueueMaintenance, maintenanceInterval, n.measureStore)
	n.copyPacer.learnBaseline()
	n.updateStoreBytes()
	n.space.usedBytes.Store(n.space.storeBytes.Load() + n.GetLogBytes())
	n.checkpoints.requestCheckpointReview()
	n.findSplitCandidates()
	return nil
}

func (n *Node) updateStoreBytes() {
	n.space.storeBytes.Store(n.database.RebalanceMemory())
	n.space.measuredPosition.Store(uint64(n.checkpoints.flushedPosition))
}

func (n *Node) probeQuorums() error {
	n.driver.ScheduleTask(QueueCleanup, quorumProbeInterval, n.probeQuorums)
	peers := map[id.Node]bool{}
	var followed []id.Partition
	for _, s := range n.shards {
		s.runAction(func() {
			s.ProbeQuorums()
			followed = append(followed, replica.CollectPeers(s.Host, peers)...)
		})
	}
	n.RunOnAgent(func(a *agent.Agent, _ time.Duration) { a.SetPeers(peers, followed) })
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
	return n.logReclaimer.freeLog()
}

// scrubScheduler starts the scrubs of the shards in turn.
type scrubScheduler struct {
	*resources
	space *spaceMonitor
}

func (q *scrubScheduler) scheduleScrub(shardIndex int, delay time.Duration) {
	q.driver.ScheduleTask(QueueMaintenance, delay, func() error {
		hasPrimary := false
		for count := 0; count < len(q.shards) && !hasPrimary; count++ {
			s := q.shards[shardIndex]
			s.runAction(func() { hasPrimary = s.StartScrub() })
			shardIndex = (shardIndex + 1) % len(q.shards)
		}
		q.scheduleScrub(shardIndex, q.getScrubInterval())
		return nil
	})
}

// getScrubInterval assumes that the node is the primary of a third of its data.
func (q *scrubScheduler) getScrubInterval() time.Duration {
	if rate := q.config.Limits.ScrubBytesPerSecond; rate != 0 {
		return max(time.Second*transfer.ScrubBytes/time.Duration(rate), minScrubInterval)
	}
	entryCount := q.space.usedBytes.Load()/3/transfer.ScrubBytes + 1
	return min(max(scrubPeriod/time.Duration(entryCount), minScrubInterval), maxScrubInterval)
}
