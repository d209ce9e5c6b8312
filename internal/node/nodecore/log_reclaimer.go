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
	// Checkpoints keep nothing before releasedPosition.
	releasedPosition atomic.Uint64
	isRoundRunning   bool
	// basePosition is the end of the WAL after the latest round.
	basePosition id.Position
}

// reclaimLog follows each periodic measurement of a full disk.
func (n *Node) reclaimLog() error {
	r, end := &n.logReclaimer, n.log.GetEnd()
	if n.checkpoints.isBusy.Load() {
		return nil
	}
	if r.isRoundRunning {
		r.isRoundRunning, r.basePosition = false, end
	}
	if end < r.basePosition+reclaimedLogBytes || !n.space.acceptsDeletes.Load() {
		return nil
	}
	if n.boundRewriteBytes() > max(n.getSpareBytes(), reclaimedLogBytes) {
		return nil
	}
	position, err := n.log.RetireSegments()
	if err != nil {
		return fmt.Errorf("retire the WAL's segments: %w", err)
	}
	r.isRoundRunning = true
	r.releasedPosition.Store(uint64(position))
	n.requestCheckpoint()
	return nil
}

// boundRewriteBytes is replica.Host.BoundRewriteBytes for all shards.
func (n *Node) boundRewriteBytes() (byteCount uint64) {
	for _, s := range n.shards {
		s.runAction(func() { byteCount += s.BoundRewriteBytes() })
	}
	return byteCount
}
