package runengine

import (
	"cmp"
	"math"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/descriptors"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

// workingMemoryBytes is about what the buffers of a commit, two merges and the running reads take.
const workingMemoryBytes = 8 << 20

const maxFileBytes, defaultOpenConcurrency = 1 << 30, 32

// Options holds the engine's environment. The zero value selects the operating system.
type Options struct {
	// FS must accept aligned reads. GetAvailableBytes returns its free space, and is unlimited by default if FS is set.
	FS                wal.FS
	GetAvailableBytes func() int64
	// GetTime returns a monotonic time.
	GetTime func() time.Duration
	Sleep   func(time.Duration)
	// MaxOpenFiles defaults to a quarter of the process's descriptor limit.
	MaxOpenFiles int
	// OpenConcurrency is the number of indexes that Open reads at once. It is 1 by default if FS is set.
	OpenConcurrency int
	// IsConfirmed, unless it is nil, reports whether the caller has found the recovered state consistent with its WAL. Until
	// then, the files that the manifest does not list are kept: both copies may have lost their last records.
	IsConfirmed func() bool
	Tuning      Tuning
}

// Tuning holds the sizes that tests and the simulator reduce. None changes the result of a read. A field that is 0 gets
// its default.
type Tuning struct {
	BlockBytes int
	// MaxExtentBytes bounds the memory that building one extent takes. An extent with its overlay fits a chunk of a copy.
	MaxExtentBytes int64
	// MaxFileBytes bounds a file, and the temporary space of one merge into the base run. It is at most 1 GiB.
	MaxFileBytes int64
	// Only one merge with more than LargeMergeBytes runs at a time, so that small merges never wait for long.
	LargeMergeBytes int64
	// An output below MinOwnFileBytes is appended to a file that partitions share, of up to MaxSharedFileBytes.
	MinOwnFileBytes, MaxSharedFileBytes int64
	// A file is rewritten when half of it, and at least MinDeadBytes, belongs to no segment.
	MinDeadBytes int64
	// MinManifestRewriteBytes is the growth of the manifest below which it is never rewritten.
	MinManifestRewriteBytes int64
	// MaxScannedDeletes is the number of deletes that one scan may pass in one run before they are merged away.
	MaxScannedDeletes int
	// JitterSeed should differ between nodes, so that the replicas of a partition do not merge at the same time.
	JitterSeed uint64
}

func (o *Options) setDefaults(directory string) {
	if o.GetAvailableBytes == nil {
		isSystem := o.FS == nil
		o.GetAvailableBytes = func() int64 {
			if !isSystem {
				return math.MaxInt64
			}
			// After an error, the write finds out.
			usage, err := medium.MeasureUsage(directory)
			if err != nil {
				return math.MaxInt64
			}
			return int64(usage.AvailableBytes)
		}
	}
	if o.FS == nil {
		o.FS = wal.DirectFS{}
		o.OpenConcurrency = cmp.Or(o.OpenConcurrency, defaultOpenConcurrency)
	}
	if o.GetTime == nil {
		origin := time.Now()
		o.GetTime = func() time.Duration { return time.Since(origin) }
	}
	if o.Sleep == nil {
		o.Sleep = wait.Pause
	}
	if o.MaxOpenFiles == 0 {
		o.MaxOpenFiles = descriptors.GetBudget().RunFiles
	}
	t := &o.Tuning
	t.BlockBytes = cmp.Or(t.BlockBytes, run.DefaultBlockBytes)
	t.MaxFileBytes = min(cmp.Or(t.MaxFileBytes, maxFileBytes), maxFileBytes)
	t.MaxExtentBytes = cmp.Or(t.MaxExtentBytes, min(4<<20, t.MaxFileBytes/8))
	t.LargeMergeBytes = cmp.Or(t.LargeMergeBytes, 16<<20)
	t.MinOwnFileBytes = cmp.Or(t.MinOwnFileBytes, 128<<10)
	t.MaxSharedFileBytes = cmp.Or(t.MaxSharedFileBytes, min(64<<20, t.MaxFileBytes))
	t.MinDeadBytes = cmp.Or(t.MinDeadBytes, 64<<10)
	t.MinManifestRewriteBytes = cmp.Or(t.MinManifestRewriteBytes, 1<<20)
	t.MaxScannedDeletes = cmp.Or(t.MaxScannedDeletes, 1024)
}
