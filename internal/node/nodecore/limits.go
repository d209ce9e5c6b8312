package nodecore

import (
	"golang.org/x/time/rate"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

// Limits are the sizes that govern checkpoints, backpressure and copies. The simulator's are far smaller than the server's.
type Limits struct {
	// CheckpointBytes is the growth of the WAL that starts a checkpoint.
	CheckpointBytes id.Position
	// RetentionBytes is the size of the WAL up to which entries are kept for replicas that are down.
	RetentionBytes id.Position
	// BatchBytes is the size limit of one sync.
	BatchBytes uint64
	// BacklogBytes bounds the records that wait for a sync.
	BacklogBytes uint64
	// ChunkBytes is replica.Config.ChunkBytes.
	ChunkBytes int
	// CopyBytesPerSecond limits the data that all copies to this node transfer. 0 means unlimited.
	CopyBytesPerSecond int64
}

// ComputeLimits returns the limits of a server.
func ComputeLimits(node id.Node, memoryBytes, retentionBytes uint64, copyBytesPerSecond int64) Limits {
	return Limits{
		// The interval differs between nodes, so that the replicas of a partition do not flush at the same time.
		CheckpointBytes: id.Position(retentionBytes) / 8 * id.Position(40+node%25) / 64,
		RetentionBytes:  id.Position(retentionBytes), BatchBytes: wal.MaxBatchSize, BacklogBytes: memoryBytes / 16,
		ChunkBytes: computeChunkBytes(copyBytesPerSecond), CopyBytesPerSecond: copyBytesPerSecond,
	}
}

// computeChunkBytes sizes a chunk of a copy so that it holds a shard's lock briefly if copies are throttled.
func computeChunkBytes(copyBytesPerSecond int64) int {
	const minBytes, maxBytes, chunksPerSecond = 16 << 10, 4 << 20, 500
	if copyBytesPerSecond == 0 {
		return maxBytes
	}
	return int(min(max(copyBytesPerSecond/chunksPerSecond, minBytes), maxBytes))
}

func newCopyLimiter(limits Limits) *rate.Limiter {
	if limits.CopyBytesPerSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(limits.CopyBytesPerSecond), 2*replica.MaxChunkGrowth*limits.ChunkBytes)
}
