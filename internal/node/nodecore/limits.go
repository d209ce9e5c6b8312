package nodecore

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

// Limits are the sizes that govern checkpoints, backpressure and copies. The simulator's are far smaller than the server's.
type Limits struct {
	// CheckpointBytes is the growth of the WAL that starts a checkpoint.
	CheckpointBytes id.Position
	// RetentionBytes is the size of the WAL up to which entries are kept for replicas that are down.
	RetentionBytes id.Position
	// MaxLogEntries is the number of entries in all logs up to which they are kept for replicas that are down. 0 means no limit.
	MaxLogEntries int
	// BatchBytes is the size limit of one sync.
	BatchBytes uint64
	// BacklogBytes bounds the records that wait for a sync.
	BacklogBytes uint64
	// RewriteBytes is the largest log that a checkpoint copies to the end of the WAL. 0 selects a default.
	RewriteBytes int
	// LoadBytes bounds the memory of the loads of all shards. 0 selects a default for each.
	LoadBytes int
	// ShardUnappliedBytes is replica.Config.UnappliedBytes.
	ShardUnappliedBytes int
	// ChunkBytes, MaxChunkBytes and MaxCatchUpBytes are those of replica.Config.
	ChunkBytes, MaxChunkBytes, MaxCatchUpBytes int
	// CopyBytesPerSecond limits the data that all copies to this node transfer. 0 leaves that to the clients' latency.
	CopyBytesPerSecond int64
	// ScrubBytesPerSecond limits the rows that this node's primaries have compared. 0 selects one pass in scrubPeriod.
	ScrubBytesPerSecond int64
	// ErasureDelay, which is positive, is the time for which deletions gather before their bytes are erased.
	ErasureDelay time.Duration
}

// minShardUnappliedBytes is the size of the largest write.
const minShardUnappliedBytes = 4 << 20

// maxBacklogBytes fits into the WAL's ballast on a disk of 16 GiB, with the records of many failovers.
const maxBacklogBytes = 192 << 20

// ComputeLimits returns the limits of a server.
func ComputeLimits(node id.Node, shardCount int, memoryBytes, retentionBytes uint64, copyBytesPerSecond int64) Limits {
	// Each chunk of a copy becomes an extent, so it is as large as the memory allows. With its last row, it still fits the
	// largest buffer that package transport pools.
	const minChunkBytes, usualChunkBytes, maxChunkBytes, chunksPerSecond = 16 << 10, 256 << 10, 6 << 20, 16
	// A shard receives two at a time.
	chunksPerMemory := uint64(8 * max(shardCount, 8))
	chunkBytes := min(int64(memoryBytes/chunksPerMemory), maxChunkBytes)
	if copyBytesPerSecond != 0 {
		chunkBytes = min(chunkBytes, max(copyBytesPerSecond/chunksPerSecond, minChunkBytes))
	}
	return Limits{
		// The interval differs between nodes, so that the replicas of a partition do not flush at the same time.
		CheckpointBytes: id.Position(min(retentionBytes/8, memoryBytes/2)) * id.Position(40+node%25) / 64,
		// The logs' indexes get an eighth of the memory. Only a checkpoint shortens them, so the memory bounds its interval too.
		MaxLogEntries:  int(memoryBytes / 8 / entrylog.IndexBytesPerEntry),
		RetentionBytes: id.Position(retentionBytes), BatchBytes: wal.MaxBatchSize, BacklogBytes: min(memoryBytes/16, maxBacklogBytes),
		ChunkBytes: int(min(chunkBytes, usualChunkBytes)), MaxChunkBytes: int(chunkBytes), CopyBytesPerSecond: copyBytesPerSecond,
		LoadBytes: int(memoryBytes / 8), ShardUnappliedBytes: max(int(memoryBytes/8)/shardCount, minShardUnappliedBytes),
		// This covers the entries of a primary without a quorum, which would otherwise keep the whole WAL.
		RewriteBytes: int(memoryBytes/16) + minShardUnappliedBytes,
	}
}
