package nodecore

import (
	"fmt"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// reclaimedLogBytes is the growth of the WAL that starts a round, and the size of the entries that a round may always
// copy. Both fit into the space of a disk that accepts deletes.
const reclaimedLogBytes = 256 << 10

// logReclaimer returns the space that failovers have taken on a full disk. Each needs a seal, two configuration entries
// and the entries after the stable index, and the reserve may be far smaller than a segment or the growth that starts a
// checkpoint. So a round retires the segments, and has a checkpoint release them. It waits until the logs can be truncated.
//
// Only QueueCleanup uses the fields that are not atomic.
type logReclaimer struct {
	*resources
	space       *spaceMonitor
	checkpoints *checkpointer

	// Checkpoints keep nothing before releasedPosition.
	releasedPosition atomic.Uint64
	isRoundRunning   bool
	// basePosition is the end of the WAL after the latest round.
	basePosition id.Position
	// busyPosition is the end of the WAL at the last maintenance that found the node busy, quietCount ago. Both belong to
	// QueueCleanup.
	busyPosition id.Position
	quietCount   int
}

// reclaimLog follows each periodic measurement of a full disk.
func (r *logReclaimer) reclaimLog() error {
	end := r.log.GetEnd()
	if r.checkpoints.isBusy.Load() {
		return nil
	}
	if r.isRoundRunning {
		r.isRoundRunning, r.basePosition = false, end
	}
	if end < r.basePosition+reclaimedLogBytes || !r.space.acceptsDeletes.Load() {
		return nil
	}
	if r.boundRewriteBytes() > max(r.space.getSpareBytes(), reclaimedLogBytes) {
		return nil
	}
	position, err := r.log.RetireSegments()
	if err != nil {
		return fmt.Errorf("retire the WAL's segments: %w", err)
	}
	r.isRoundRunning = true
	r.releasedPosition.Store(uint64(position))
	r.checkpoints.requestCheckpoint()
	return nil
}

// freeLog frees what it can of the WAL on a full or quiet node, where no write would cause a checkpoint.
func (r *logReclaimer) freeLog() error {
	checkpointBytes, end := r.config.Limits.CheckpointBytes, r.log.GetEnd()
	if r.quietCount++; end-r.busyPosition > checkpointBytes/quietGrowthDivisor {
		r.busyPosition, r.quietCount = end, 0
	}
	isQuiet := r.quietCount >= quietIntervalCount
	hasGrown := end > id.Position(r.checkpoints.position.Load())+checkpointBytes/4
	// The last checkpoint may have kept the log for a replica that has caught up since.
	hasKeptLog := end > id.Position(r.checkpoints.neededPosition.Load())+checkpointBytes/4
	if isQuiet && (hasGrown || hasKeptLog && r.boundRewriteBytes() == 0) ||
		r.space.isFull.Load() && r.GetLogBytes() > uint64(checkpointBytes) {
		r.checkpoints.requestCheckpoint()
	}
	if isQuiet || r.space.isFull.Load() {
		return r.log.RemoveSpares()
	}
	return nil
}
