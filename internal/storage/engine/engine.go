// Package engine defines what package store needs from the files below its write buffers and row caches, and holds
// the logic that all engines share.
package engine

import (
	"errors"
	"iter"
	"log/slog"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/offheap"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// ErrCorrupt means that stored data is wrong although its checksums match, so that no file or range can be blamed. The
// next process quarantines all data and reports all keys as lost.
var ErrCorrupt = errors.New("store is corrupt")

// ErrStale ends a Cursor whose files have turned out to be damaged, or have been replaced. By then the DamageLog has the
// lost ranges, and new cursors succeed, except that partition.Query.VerifyFiles fails until those files are rewritten.
var ErrStale = errors.New("the files of a read have changed")

// ErrDiskFull means that a call may succeed when it is repeated.
var ErrDiskFull = errors.New("the disk is full")

// RowsPerStep is the number of rows between two calls of Options.AwaitCore. Typical rows take about 50 µs together.
const RowsPerStep = 16

// Engine holds the rows and the progress record of each partition. Its methods are safe for concurrent use, and may
// block unless they say otherwise.
type Engine interface {
	// Commit makes changes, at most one for each partition, visible to new cursors. Each is atomic, also in a crash,
	// which loses a suffix of each partition's changes since the last Sync. Calls do not overlap. After ErrDiskFull some
	// of the changes may have taken effect, and the caller repeats each or drops its partition.
	Commit(changes []Change) error
	// Sync makes all earlier commits durable. It can fail with ErrDiskFull. After any other error the process must stop.
	Sync() error
	// LoadProgress returns nil if the partition has no progress record.
	LoadProgress(partitionID id.Partition) ([]byte, error)
	// AppendCursors appends the sources of query's rows, newest first. Each row has the state that it had at some time
	// after the call began. It does not block. The cursors retain query.
	AppendCursors(cursors []Cursor, partitionID id.Partition, query *partition.Query) []Cursor
	// OpenSnapshot is AppendCursors for rows that no later Commit changes. It may block, and run during a Commit.
	OpenSnapshot(partitionID id.Partition, query *partition.Query) []Cursor
	// PinRows returns the present rows of a partition, for Change.Clone. It does not block.
	PinRows(partitionID id.Partition) partition.PinnedRows
	// EstimateSize returns the approximate size on disk of the part of a partition that lies in keyRange.
	EstimateSize(partitionID id.Partition, keyRange keys.Range) uint64
	// MeasureUsage is not for a hot path.
	MeasureUsage() Usage
	// RunMaintenance performs one step of background work, and returns false if there was none. The caller then waits
	// for Options.OnWork, or for a second if isPending is true. Two calls may run at once.
	RunMaintenance() (hasWorked, isPending bool, err error)
	// EraseFiles makes maintenance rewrite the files that may hold rows of the deletions that GetErasureStatus has counted.
	EraseFiles()

	// The following methods do not block.

	// GetKeyFilter returns the filter of the partition's present rows, or nil. It is nil until ReleaseDamage has covered the
	// DamageLog, so that no replica takes a lost row for absent.
	GetKeyFilter(partitionID id.Partition) KeyFilter
	// IsCongested reports whether background work is so far behind that the node should refuse new client writes.
	IsCongested() bool
	// GetMergeBacklog is the method of partition.Store.
	GetMergeBacklog(partitionID id.Partition) int
	// AreReadsStalled reports whether reads have been running for longer than timeout without any of them ending.
	AreReadsStalled(timeout time.Duration) bool
	// ReleaseDamage reports that the durable progress records account for the DamageLog up to sequence, so that the next
	// process need not see that damage again. isRepaired adds that the quarantined files are no longer needed.
	ReleaseDamage(sequence uint64, isRepaired bool)
	// RetryUnreadable returns the ranges in which a partition's cursors skip stored rows, because their reads have failed with
	// an error of the medium. It makes maintenance repeat those reads, and a range leaves the result once they succeed.
	RetryUnreadable(partitionID id.Partition) keys.RangeSet
	// ListExpiringPartitions returns, in order, the partitions whose files hold items that have expired at expiryTime, and
	// that the horizon of their progress does not cover yet. Cursors may yield the items that it covers as deletes.
	ListExpiringPartitions(expiryTime id.Time) []id.Partition
	GetErasureStatus() partition.ErasureStatus
	// MeasureQuarantine returns the size of the files that damage has set aside.
	MeasureQuarantine() (sizeBytes uint64, exists bool)
	// DeleteQuarantine starts the deletion of those files, whether or not the damage is repaired.
	DeleteQuarantine()

	// Close stops the engine without a Sync. No other call may be in progress or follow.
	Close() error
}

// Change is the net effect of consecutive writes to one partition.
type Change struct {
	Partition id.Partition
	// Deleted takes effect before Rows.
	Deleted keys.RangeSet
	// Rows yields puts and deletes in key order, at most one for each key. It may be iterated repeatedly, and its keys
	// and values stay valid until Commit returns. ByteCount is their approximate size.
	Rows      iter.Seq[partition.Mutation]
	ByteCount int
	// Progress replaces the progress record, unless IsDropped, which removes it. It is not nil.
	Progress  []byte
	IsDropped bool
	// IsChunk is true if Rows holds only puts, all inside Deleted.
	IsChunk bool
	// Extent is nil, or holds the rows of a chunk as a verified portable extent or stack of package run.
	Extent []byte
	// IsCopying is true while further chunks will replace the rest of the partition.
	IsCopying bool
	// Clone is nil, or holds the rows in place of Rows. Deleted then covers all earlier rows of the partition.
	Clone *Clone
}

// Clone is the rows that Source, a result of Engine.PinRows, has in Ranges. The caller releases Source after the commit.
type Clone struct {
	Source partition.PinnedRows
	Ranges keys.RangeSet
}

// Cursor yields the puts and deletes that one source has for a query, in the order of the query. It never blocks.
type Cursor interface {
	// ReadRows returns the next rows, which are valid until the next call. If it returns a DiskRead instead, the caller
	// performs that and calls again. Neither means the end.
	ReadRows() (rows []partition.Mutation, pending partition.DiskRead, err error)
	// Close must not be called while a DiskRead is being performed.
	Close()
}

// BaseCursor is a Cursor whose blocks a copy can take as they are stored.
type BaseCursor interface {
	// PlanBase takes all cursors of the snapshot.
	PlanBase(cursors []Cursor, limits BaseLimits) Base
}

// PlanBase takes an unread result of Engine.OpenSnapshot. It returns nil if the rows are better encoded again. It does not block.
func PlanBase(cursors []Cursor, limits BaseLimits) Base {
	if len(cursors) == 0 {
		return nil
	}
	return cursors[0].(BaseCursor).PlanBase(cursors, limits)
}

// BaseLimits bounds a Base.
type BaseLimits struct {
	// UsualBytes is the size of a chunk. MaxBytes, which is larger, bounds the stored rows of all cursors in the Base's range.
	UsualBytes, MaxBytes int64
	MaxLayerCount        int
}

// Base is the rows that the oldest cursors of a snapshot have from its first key on, for a copy that takes their blocks as
// they are stored. It is valid until one of those cursors is closed.
type Base interface {
	GetEnd() []byte
	CountCursors() int
	// GetSize returns the stored size of the rows of all cursors up to GetEnd.
	GetSize() int64
	// ReadLayers blocks, and returns the base of a stack of package run, without the items that horizon covers. That is empty
	// if no row is left, or if a read or a checksum fails; the cursors' rows then locate the damage.
	ReadLayers(horizon partition.Horizon, allocate func(sizeBytes int) []byte) []byte
	// ReviewDelete returns false if the Base has no row of key. hiddenBytes estimates large ones.
	ReviewDelete(key []byte) (hiddenBytes int64, isNeeded bool)
}

// KeyFilter describes one state of a partition. It is immutable, and retains memory but no file.
type KeyFilter interface {
	// MayContain returns false only if key has no row. It does not block.
	MayContain(key []byte) bool
}

// Usage is what an engine occupies.
type Usage struct {
	DiskBytes uint64
	// MemoryBytes is the part of Options.MemoryBytes that the write buffers and row caches cannot have.
	MemoryBytes int64
}

// Options holds what every engine is opened with. No field but Arena is nil.
type Options struct {
	// MemoryBytes is the budget of the whole store.
	MemoryBytes int64
	// Arena holds the write buffers, the row caches and the read buffers.
	Arena *offheap.Arena
	// Damage receives the ranges that the engine has lost, also in earlier processes.
	Damage *DamageLog
	// OnDamage runs after a running engine has added to Damage. It is never called by a method that does not block.
	OnDamage func()
	// OnWork does not block. It asks for RunMaintenance.
	OnWork func()
	// OnFailure receives an error of an engine's own goroutine, after which the store must not be used. It must not return.
	OnFailure func(error)
	// GetBackgroundCores returns the number of cores that flushes and merges may use together, or 0 for no limit.
	GetBackgroundCores func() float64
	// AwaitCore, unless it is nil, follows every RowsPerStep rows of a flush or merge that is not urgent. It blocks briefly
	// while requests need the core.
	AwaitCore func()
	// AwaitCopyStep, unless it is nil, is AwaitCore for the reads and writes of a copy's chunks.
	AwaitCopyStep func()
	Logger        *slog.Logger
	// IsReadOnly opens files that will only be read. Nothing runs in the background, and only the salvage of damage
	// changes a file. Close is then allowed after a failure.
	IsReadOnly bool
	// ReadRetryTime is the time for which a read must fail to count as damage. 0 means medium.DefaultRetryTime.
	ReadRetryTime time.Duration
}
