// Package runengine stores each partition as a few sorted runs of immutable extents. It is the engine of format 3.
//
// A partition's version is its progress record and its runs, newest first; the last may be the base run. A run is a
// list of segments, and a segment is a key range of one extent (package run). A commit adds a run, a merge replaces a
// key range of consecutive runs, and a range deletion clips segments, so no file holds a range tombstone.
//
// The invariants:
//  1. A version is immutable. A commit, a merge or damage installs a new one atomically, after its extents are written.
//  2. Only Sync makes versions durable: it syncs their files, and then appends one record to both manifests.
//  3. A file exists while any version refers to it: a current one, a durable one, or one that a reader has pinned.
//  4. A damaged range is in the DamageLog before the version that lacks it is installed, and Sync records both together.
//     Older rows that the removal exposes are therefore never taken for intact.
//  5. Only a failed checksum or a short file removes stored rows. After an error of the medium they stay in every version, and
//     no merge includes them (unreadable.go).
//
// The package takes its file system and its clock from Options. It starts no goroutine, except for Options.OpenConcurrency.
package runengine

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
)

// Engine implements engine.Engine.
type Engine struct {
	common  engine.Options
	options Options
	files   fileTable
	buffers bufferPool
	reads   wait.StallDetector
	// lastSalt is that of the latest extent.
	lastSalt atomic.Uint64
	// copyDeadline is the time until which merges yield to copies.
	copyDeadline atomic.Int64
	// commitWriter belongs to the caller of Commit.
	commitWriter *extentWriter
	// lacksManifest, which does too, is true if the disk was full when the store was created.
	lacksManifest bool
	// These are the numbers of partitions with at least behindRunCount, overdueRunCount and congestedRunCount runs.
	behindCount, overdueCount, congestedCount atomic.Int32
	statistics                                counters
	syncer                                    syncer
	retrier                                   readRetrier

	// mutex is never held during I/O. It guards the following fields, the partitions, and the accounting of the files.
	mutex      sync.Mutex
	partitions map[id.Partition]*partitionState
	// unsynced holds the partitions whose current version is not durable.
	unsynced []*partitionState
	// syncTime is the time at which maintenance syncs, because that frees files or saves damage. It is 0 if it need not.
	syncTime time.Duration
	// obsoleteFiles wait for their deletion.
	obsoleteFiles         []*dataFile
	lastFileNumber        uint64
	diskBytes, indexBytes int64
	merges                mergeScheduler
	damage                damageState
	erasure               erasureState
	// unlistedFiles become obsolete once Options.IsConfirmed is true.
	unlistedFiles []*dataFile
	// nextExpiryTimes has, for some partitions, the first time in an ExpirySummary that their horizon does not cover.
	nextExpiryTimes map[id.Partition]id.Time
}

var _ engine.Engine = (*Engine)(nil)

// partitionState is a partition that has a current or a durable version with any content.
type partitionState struct {
	id                       id.Partition
	current, durable         *version
	isUnsynced, isUnreviewed bool
	// needsFullList is true if the manifest lists other segments than durable has, because Open has lost some.
	needsFullList bool
	lastSequence  uint64
	merges        []*mergeJob
	policy        policyState
	// chunkFile is the file to which the chunks of a copy are appended. It belongs to the caller of Commit.
	chunkFile *dataFile
	// readRetryTime is the earliest time at which the unreadable segments are read again.
	readRetryTime time.Duration
}

// Open opens or creates the engine in directory. Damage is added to common.Damage, and is no error.
func Open(directory string, common engine.Options, options Options) (*Engine, error) {
	options.setDefaults(directory)
	if common.AwaitCopyStep == nil {
		common.AwaitCopyStep = func() {}
	}
	e := &Engine{common: common, options: options, partitions: map[id.Partition]*partitionState{}}
	e.merges.engine, e.syncer.engine, e.retrier.engine, e.buffers.arena = e, e, e, common.Arena
	e.files = fileTable{fileSystem: options.FS, directory: directory, maxOpenCount: options.MaxOpenFiles}
	e.syncer.manifest = manifest{fileSystem: options.FS, directory: directory, minRewriteBytes: options.Tuning.MinManifestRewriteBytes}
	e.nextExpiryTimes = map[id.Partition]id.Time{}
	e.erasure.files, e.erasure.existingFiles = map[uint64]*dataFile{}, map[uint64]*dataFile{}
	e.commitWriter = &extentWriter{engine: e}
	if err := e.recoverState(); err != nil {
		return nil, errors.Join(fmt.Errorf("open store %s: %w", directory, err), e.Close())
	}
	return e, nil
}

// Close implements engine.Engine.
func (e *Engine) Close() error {
	e.buffers.freeBuffers()
	return errors.Join(e.files.closeAll(), e.syncer.manifest.closeFiles())
}

// getPartitionLocked creates the state if there is none.
func (e *Engine) getPartitionLocked(partitionID id.Partition) *partitionState {
	p := e.partitions[partitionID]
	if p == nil {
		p = &partitionState{id: partitionID, current: emptyVersion, durable: emptyVersion}
		e.partitions[partitionID] = p
	}
	return p
}

// getVersion returns the current version without pinning its files.
func (e *Engine) getVersion(partitionID id.Partition) *version {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.getVersionLocked(partitionID)
}

func (e *Engine) getVersionLocked(partitionID id.Partition) *version {
	if p := e.partitions[partitionID]; p != nil {
		return p.current
	}
	return emptyVersion
}

// LoadProgress implements engine.Engine. It does not block.
func (e *Engine) LoadProgress(partitionID id.Partition) ([]byte, error) {
	return e.getVersion(partitionID).progress, nil
}

// ListPartitions returns the partitions that have rows or a progress record, in order.
func (e *Engine) ListPartitions() []id.Partition {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(e.partitions)), func(partitionID id.Partition) bool {
		return e.partitions[partitionID].current.isEmpty()
	})
}

// EstimateSize implements engine.Engine. It does not block.
func (e *Engine) EstimateSize(partitionID id.Partition, keyRange keys.Range) (size uint64) {
	for _, stored := range e.getVersion(partitionID).runs {
		size += uint64(stored.measureRange(keyRange))
	}
	return size
}

// MeasureUsage implements engine.Engine.
func (e *Engine) MeasureUsage() engine.Usage {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return engine.Usage{DiskBytes: uint64(e.diskBytes), MemoryBytes: e.indexBytes + min(workingMemoryBytes, e.common.MemoryBytes/8)}
}

// IsCongested implements engine.Engine.
func (e *Engine) IsCongested() bool { return e.congestedCount.Load() > 0 }

// GetMergeBacklog implements engine.Engine.
func (e *Engine) GetMergeBacklog(partitionID id.Partition) int {
	if e.overdueCount.Load() == 0 {
		return 0
	}
	return max(len(e.getVersion(partitionID).runs)-overdueRunCount, 0)
}

// AreReadsStalled implements engine.Engine.
func (e *Engine) AreReadsStalled(timeout time.Duration) bool { return e.reads.IsStalled(timeout) }

// RunMaintenance implements engine.Engine.
func (e *Engine) RunMaintenance() (hasWorked, isPending bool, err error) {
	if e.common.IsReadOnly {
		return false, false, nil
	}
	now := e.options.GetTime()
	e.mutex.Lock()
	isSyncDue := e.syncTime != 0 && now >= e.syncTime
	e.mutex.Unlock()
	var syncErr error
	if isSyncDue {
		syncErr = e.Sync()
	}
	if syncErr != nil && !errors.Is(syncErr, engine.ErrDiskFull) {
		return false, false, syncErr
	}
	hasRead, readErr := e.retrier.retryReads()
	hasMerged, mergeErr := e.merges.runMerges()
	hasDeleted, deleteErr := e.deleteFiles()
	for _, stepErr := range [...]error{readErr, mergeErr, deleteErr} {
		if !errors.Is(stepErr, engine.ErrDiskFull) {
			err = cmp.Or(err, stepErr)
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	hasWorked = hasRead || hasMerged || hasDeleted || isSyncDue && syncErr == nil
	return hasWorked, e.syncTime != 0 || len(e.merges.postponed)+len(e.unlistedFiles) > 0, err
}

// requestSyncLocked makes maintenance sync after at most delay.
func (e *Engine) requestSyncLocked(delay time.Duration) {
	if due := e.options.GetTime() + delay; e.syncTime == 0 || due < e.syncTime {
		e.syncTime = max(due, 1)
		e.common.OnWork()
	}
}

// Statistics are totals since Open, except for the last three fields.
type Statistics struct {
	// CommittedBytes is the size of the committed keys and values. FlushedBytes were written for them, and MergedBytes
	// by merges.
	CommittedBytes, FlushedBytes, MergedBytes int64
	// Gets and Scans are the queries of single keys and of ranges, without those of merges and snapshots.
	Gets, Scans                     QueryStatistics
	IndexBytes, FileCount, RunCount int64
}

// QueryStatistics counts queries and their disk reads.
type QueryStatistics struct{ QueryCount, ReadCount int64 }

type counters struct {
	committedBytes, flushedBytes, mergedBytes, fileCount, runCount atomic.Int64
	gets, scans                                                    queryCounters
}

type queryCounters struct{ queryCount, readCount atomic.Int64 }

func (c *counters) selectQueryCounters(keyRange keys.Range) *queryCounters {
	if keyRange.End == nil {
		return &c.gets
	}
	return &c.scans
}

func (c *queryCounters) loadCounts() QueryStatistics {
	return QueryStatistics{c.queryCount.Load(), c.readCount.Load()}
}

// GetStatistics does not block.
func (e *Engine) GetStatistics() Statistics {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s := &e.statistics
	return Statistics{
		CommittedBytes: s.committedBytes.Load(), FlushedBytes: s.flushedBytes.Load(), MergedBytes: s.mergedBytes.Load(),
		Gets: s.gets.loadCounts(), Scans: s.scans.loadCounts(),
		IndexBytes: e.indexBytes, FileCount: s.fileCount.Load(), RunCount: s.runCount.Load(),
	}
}
