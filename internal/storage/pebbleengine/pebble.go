package pebbleengine

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dilworth-freight/keelson/internal/base/descriptors"
)

const (
	pebbleFormat       = pebble.FormatTableFormatV6
	minMemTableSize    = 1 << 20
	maxMemTableSize    = 64 << 20
	maxMemTableCount   = 4
	blockSize          = 8 << 10
	indexBlockSize     = 4 << 10
	bloomBitsPerKey    = 10
	minTableSize       = 8 << 20
	maxTableSize       = 64 << 20
	diskFullRetryDelay = 500 * time.Millisecond
	// minMetadataSpace is the available space at which a write of Pebble's metadata is retried.
	minMetadataSpace = 256 << 10
	// minTableSpace is the available space below which no table is created. The rest is for the WAL and the metadata.
	minTableSpace = 6 << 20
)

func (e *Engine) makePebbleOptions() *pebble.Options {
	// Pebble charges its memtables to the block cache.
	memTableSize := min(max(e.blockCache.MaxSize()/(2*maxMemTableCount), minMemTableSize), maxMemTableSize)
	options := &pebble.Options{
		DisableWAL:                  true,
		FormatMajorVersion:          pebbleFormat,
		FS:                          monitoredFS{e.makeDiskFullFS(), e},
		Logger:                      pebbleLogger{e},
		Cache:                       e.blockCache,
		MemTableSize:                uint64(memTableSize),
		MemTableStopWritesThreshold: maxMemTableCount,
		L0CompactionThreshold:       8,
		L0StopWritesThreshold:       math.MaxInt32, // See waitForCompactions.
		LBaseMaxBytes:               max(8*memTableSize, 64<<20),
		MaxOpenFiles:                descriptors.GetBudget().PebbleFiles,
		CompactionConcurrencyRange:  func() (int, int) { return 1, max(2, runtime.GOMAXPROCS(0)/2) },
		EventListener: &pebble.EventListener{
			BackgroundError: e.handleBackgroundError,
			WriteStallBegin: func(pebble.WriteStallBeginInfo) { e.background.stall.setActive(true) },
			WriteStallEnd:   func() { e.background.stall.setActive(false) },
			FlushEnd:        func(pebble.FlushInfo) { e.access.hasFlushed.Store(true) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { e.suspectTable(info.Path, info.Details) },
		},
	}
	// Reads must not trigger compactions: they would compete with requests for the CPU.
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.CompactionScheduler = newCompactionScheduler()
	options.Experimental.FileCacheShards = min(runtime.GOMAXPROCS(0), 8)
	for level := range options.Levels {
		compression := sstable.FastestCompression
		if level == 0 {
			// Level 0 is small and is rewritten soon.
			compression = sstable.NoCompression
		}
		// Filters cover whole keys. A prefix filter would weaken point reads, and reverse scans cannot use one.
		options.Levels[level] = pebble.LevelOptions{
			BlockSize:      blockSize,
			IndexBlockSize: indexBlockSize,
			FilterPolicy:   bloom.FilterPolicy(bloomBitsPerKey),
			Compression:    func() *sstable.CompressionProfile { return compression },
		}
		options.TargetFileSizes[level] = min(int64(minTableSize)<<level, maxTableSize)
	}
	return options
}

func (e *Engine) handleBackgroundError(err error) {
	if errors.Is(err, errReopening) || e.scheduleSalvage(err) {
		return
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, pebble.ErrCancelledCompaction) {
		e.options.Logger.Warn("Pebble will retry a flush or compaction", "error", err)
		return
	}
	e.failOnError("flush or compaction", err)
}

// diskFullFS handles ENOSPC. A table write fails after a delay, so that Pebble frees its partial output and does not
// retry in a busy loop. Any other write waits for space, because Pebble treats its failure as fatal.
type diskFullFS struct {
	vfs.FS
	tableFS vfs.FS
	owner   *Engine
}

func (e *Engine) makeWaitingFS() vfs.FS {
	directory := e.fileSystem.PathDir(e.directory)
	return vfs.OnDiskFull(e.fileSystem, func() {
		e.options.Logger.Warn("the disk is full; Pebble waits for space", "directory", directory)
		for !e.closing.Load() {
			time.Sleep(diskFullRetryDelay)
			if usage, err := e.fileSystem.GetDiskUsage(directory); err != nil || usage.AvailBytes >= minMetadataSpace {
				return
			}
		}
	})
}

func (e *Engine) makeDiskFullFS() vfs.FS {
	return diskFullFS{
		owner:   e,
		FS:      e.waitingFS,
		tableFS: vfs.OnDiskFull(e.fileSystem, func() { time.Sleep(diskFullRetryDelay) }),
	}
}

func (fs diskFullFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !isTableName(name) {
		return fs.FS.Create(name, category)
	}
	if usage, err := fs.GetDiskUsage(fs.PathDir(name)); err == nil && usage.AvailBytes < minTableSpace {
		time.Sleep(diskFullRetryDelay)
		return nil, fmt.Errorf("create %s with %d bytes available: %w", name, usage.AvailBytes, syscall.ENOSPC)
	}
	file, err := fs.tableFS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return newBufferedFile(file, fs.owner), nil
}

type pebbleLogger struct{ owner *Engine }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.owner.options.Logger.Debug("Pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.owner.options.Logger.Error("Pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.owner.failOnError("Pebble", fmt.Errorf(format, arguments...))
}
