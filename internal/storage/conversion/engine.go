// Package conversion is the engine.Engine of a store's directory, in any format. It joins Pebble (formats 1 and 2) and
// runs (format 3), and moves one partition at a time from the first to the second while the node serves.
//
// On disk, a partition is in runs if runs has its progress record, and otherwise in Pebble. It passes these stages:
//
//  1. In Pebble. Nothing else exists before EnableRuns, and no further partition enters this stage after it.
//  2. Copying. Pebble has the partition and answers its reads. Runs gets chunks of its rows, and every new change, all
//     without a progress record. A crash or a full disk leads back to stage 1.
//  3. Switched. The last chunk has carried the progress record, and only runs is used. Pebble keeps the state at the
//     switch, to which a crash returns unless a Sync has covered that chunk.
//  4. Freed. Runs has been synced, and then Pebble has durably deleted the partition. Only now may it be dropped from
//     runs, because its old state would otherwise return after a crash.
//
// Pebble is deleted when it has no partition left. journal/format-conversion.md has the alternatives.
package conversion

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/pebbleengine"
	"github.com/dilworth-freight/keelson/internal/storage/runengine"
)

// Engine implements engine.Engine. Its mutexes are locked in the order of their fields.
type Engine struct {
	directory     string
	engineOptions engine.Options
	options       Options
	// Each engine is nil until it is needed, and pebble again after its deletion.
	pebble        atomic.Pointer[pebbleengine.Engine]
	runs          atomic.Pointer[runengine.Engine]
	isRunsEnabled atomic.Bool
	// releasedDamage is the sequence number of the latest ReleaseDamage.
	releasedDamage atomic.Uint64
	copiedBytes    atomic.Uint64

	// stepMutex is held by the call of RunMaintenance that converts. It guards schedule.
	stepMutex sync.Mutex
	schedule  schedule
	// commitMutex serializes the commits to runs and the opening of an engine. It guards copying.
	commitMutex sync.Mutex
	copying     *partitionCopy
	freeMutex   sync.Mutex
	// closeMutex is held for reading by the calls of pebble that may block and that no partition's stage protects.
	closeMutex sync.RWMutex

	// stageMutex is never held during I/O.
	stageMutex sync.RWMutex
	// inPebble holds the partitions in stages 1 and 2. It is not derived from their progress records, which damage can
	// remove while their rows are in use.
	inPebble map[id.Partition]struct{}
	// switched holds the partitions in stage 3, each with its range if that is known.
	switched map[id.Partition]keys.RangeSet
}

var _ engine.Engine = (*Engine)(nil)

// EnableRuns allows format 3 and starts the conversion. The directory's format version must be durable. It does not block.
func (e *Engine) EnableRuns() {
	if !e.isRunsEnabled.Swap(true) {
		e.engineOptions.OnWork()
	}
}

// GetRunStatistics returns zeros while the store has no runs. It does not block.
func (e *Engine) GetRunStatistics() runengine.Statistics {
	if runs := e.runs.Load(); runs != nil {
		return runs.GetStatistics()
	}
	return runengine.Statistics{}
}

// Progress is the state of the conversion.
type Progress struct {
	// RemainingCount is the number of partitions that are read from Pebble.
	RemainingCount int
	// CopiedBytes is the size of the rows that this process has copied.
	CopiedBytes uint64
	HasPebble   bool
}

// GetProgress does not block.
func (e *Engine) GetProgress() Progress {
	e.stageMutex.RLock()
	defer e.stageMutex.RUnlock()
	return Progress{RemainingCount: len(e.inPebble), CopiedBytes: e.copiedBytes.Load(), HasPebble: e.pebble.Load() != nil}
}

// findPebble returns nil unless Pebble answers the reads of the partition. That never changes back once runs exists.
func (e *Engine) findPebble(partitionID id.Partition) *pebbleengine.Engine {
	pebble := e.pebble.Load()
	if pebble == nil || e.runs.Load() == nil {
		return pebble
	}
	e.stageMutex.RLock()
	defer e.stageMutex.RUnlock()
	if _, found := e.inPebble[partitionID]; !found {
		return nil
	}
	return pebble
}

// visitEngines passes the engines that are open to visit. The caller holds closeMutex if visit may block.
func (e *Engine) visitEngines(visit func(engine.Engine)) {
	if pebble := e.pebble.Load(); pebble != nil {
		visit(pebble)
	}
	if runs := e.runs.Load(); runs != nil {
		visit(runs)
	}
}

// Commit implements engine.Engine.
func (e *Engine) Commit(changes []engine.Change) error {
	e.commitMutex.Lock()
	defer e.commitMutex.Unlock()
	if !e.isRunsEnabled.Load() {
		return e.commitBeforeRuns(changes)
	}
	runs, err := e.openRuns()
	if err != nil {
		return err
	}
	if e.pebble.Load() == nil {
		return runs.Commit(changes)
	}
	if slices.ContainsFunc(changes, e.dropsSwitchedPartition) {
		if err := e.freePartitions(); err != nil {
			return err
		}
	}
	var forRuns, forPebble []engine.Change
	for _, change := range changes {
		if e.findPebble(change.Partition) == nil {
			forRuns = append(forRuns, change)
		} else {
			forPebble = append(forPebble, change)
		}
	}
	// Only runs can fail with ErrDiskFull, so Pebble gets no change twice.
	if len(forRuns) > 0 {
		err = runs.Commit(forRuns)
	}
	if err != nil || len(forPebble) == 0 {
		return err
	}
	if err := e.pebble.Load().Commit(forPebble); err != nil {
		return err
	}
	return e.mirrorChanges(forPebble)
}

func (e *Engine) commitBeforeRuns(changes []engine.Change) error {
	if e.pebble.Load() == nil {
		if err := e.openPebble(); err != nil {
			return err
		}
	}
	e.stageMutex.Lock()
	for index := range changes {
		e.inPebble[changes[index].Partition] = struct{}{}
	}
	e.stageMutex.Unlock()
	return e.pebble.Load().Commit(changes)
}

func (e *Engine) dropsSwitchedPartition(change engine.Change) bool {
	e.stageMutex.RLock()
	defer e.stageMutex.RUnlock()
	_, isSwitched := e.switched[change.Partition]
	return isSwitched && change.IsDropped
}

// Sync implements engine.Engine.
func (e *Engine) Sync() (err error) {
	e.closeMutex.RLock()
	defer e.closeMutex.RUnlock()
	e.visitEngines(func(part engine.Engine) { err = errors.Join(err, part.Sync()) })
	return err
}

// LoadProgress implements engine.Engine.
func (e *Engine) LoadProgress(partitionID id.Partition) ([]byte, error) {
	e.closeMutex.RLock()
	defer e.closeMutex.RUnlock()
	if pebble := e.findPebble(partitionID); pebble != nil {
		if progress, err := pebble.LoadProgress(partitionID); err != nil || e.findPebble(partitionID) != nil {
			return progress, err
		}
	}
	if runs := e.runs.Load(); runs != nil {
		return runs.LoadProgress(partitionID)
	}
	return nil, nil
}

// AppendCursors implements engine.Engine.
func (e *Engine) AppendCursors(cursors []engine.Cursor, partitionID id.Partition, query *partition.Query) []engine.Cursor {
	if pebble := e.findPebble(partitionID); pebble != nil {
		count := len(cursors)
		cursors = pebble.AppendCursors(cursors, partitionID, query)
		e.guardCursors(cursors[count:], partitionID)
	} else if runs := e.runs.Load(); runs != nil {
		cursors = runs.AppendCursors(cursors, partitionID, query)
	}
	return cursors
}

// GetKeyFilter implements engine.Engine. There is none until the conversion has ended.
func (e *Engine) GetKeyFilter(partitionID id.Partition) engine.KeyFilter {
	if runs := e.runs.Load(); runs != nil && e.pebble.Load() == nil {
		return runs.GetKeyFilter(partitionID)
	}
	return nil
}

// OpenSnapshot implements engine.Engine.
func (e *Engine) OpenSnapshot(partitionID id.Partition, query *partition.Query) (cursors []engine.Cursor) {
	e.closeMutex.RLock()
	defer e.closeMutex.RUnlock()
	if pebble := e.findPebble(partitionID); pebble != nil {
		cursors = pebble.OpenSnapshot(partitionID, query)
		e.guardCursors(cursors, partitionID)
	} else if runs := e.runs.Load(); runs != nil {
		cursors = runs.OpenSnapshot(partitionID, query)
	}
	return cursors
}

// EstimateSize implements engine.Engine.
func (e *Engine) EstimateSize(partitionID id.Partition, keyRange keys.Range) uint64 {
	e.closeMutex.RLock()
	defer e.closeMutex.RUnlock()
	if pebble := e.findPebble(partitionID); pebble != nil {
		return pebble.EstimateSize(partitionID, keyRange)
	}
	if runs := e.runs.Load(); runs != nil {
		return runs.EstimateSize(partitionID, keyRange)
	}
	return 0
}

// MeasureUsage implements engine.Engine.
func (e *Engine) MeasureUsage() (total engine.Usage) {
	e.closeMutex.RLock()
	defer e.closeMutex.RUnlock()
	e.visitEngines(func(part engine.Engine) {
		usage := part.MeasureUsage()
		total.DiskBytes += usage.DiskBytes
		total.MemoryBytes += usage.MemoryBytes
	})
	return total
}

// RunMaintenance implements engine.Engine.
func (e *Engine) RunMaintenance() (hasWorked, isPending bool, err error) {
	if runs := e.runs.Load(); runs != nil {
		if hasWorked, isPending, err = runs.RunMaintenance(); err != nil {
			return false, false, err
		}
	}
	if !e.isRunsEnabled.Load() || e.engineOptions.IsReadOnly || !e.stepMutex.TryLock() {
		return hasWorked, isPending, nil
	}
	defer e.stepMutex.Unlock()
	start := time.Now()
	hasConverted, err := e.runStep()
	e.paceStep(start)
	if errors.Is(err, engine.ErrDiskFull) {
		hasConverted, err = false, nil
	}
	return hasWorked || hasConverted, isPending || e.pebble.Load() != nil || e.schedule.needsRemoval, err
}

// IsCongested implements engine.Engine.
func (e *Engine) IsCongested() (isCongested bool) {
	e.visitEngines(func(part engine.Engine) { isCongested = isCongested || part.IsCongested() })
	return isCongested
}

// ListExpiringPartitions implements engine.Engine.
func (e *Engine) ListExpiringPartitions(expiryTime id.Time) (partitionIDs []id.Partition) {
	e.visitEngines(func(part engine.Engine) {
		partitionIDs = append(partitionIDs, part.ListExpiringPartitions(expiryTime)...)
	})
	return partitionIDs
}

// EraseFiles implements engine.Engine.
func (e *Engine) EraseFiles() { e.visitEngines(engine.Engine.EraseFiles) }

// GetErasureStatus implements engine.Engine.
func (e *Engine) GetErasureStatus() (total partition.ErasureStatus) {
	e.visitEngines(func(part engine.Engine) {
		status := part.GetErasureStatus()
		total.DeletionCount += status.DeletionCount
		total.IsPending = total.IsPending || status.IsPending
	})
	return total
}

// AreReadsStalled implements engine.Engine.
func (e *Engine) AreReadsStalled(timeout time.Duration) (isStalled bool) {
	e.visitEngines(func(part engine.Engine) { isStalled = isStalled || part.AreReadsStalled(timeout) })
	return isStalled
}

// ReleaseDamage implements engine.Engine.
func (e *Engine) ReleaseDamage(sequence uint64, isRepaired bool) {
	e.releasedDamage.Store(sequence)
	e.visitEngines(func(part engine.Engine) { part.ReleaseDamage(sequence, isRepaired) })
}

// MeasureQuarantine implements engine.Engine.
func (e *Engine) MeasureQuarantine() (totalBytes uint64, hasAny bool) {
	e.visitEngines(func(part engine.Engine) {
		sizeBytes, exists := part.MeasureQuarantine()
		totalBytes += sizeBytes
		hasAny = hasAny || exists
	})
	return totalBytes, hasAny
}

// DeleteQuarantine implements engine.Engine.
func (e *Engine) DeleteQuarantine() { e.visitEngines(engine.Engine.DeleteQuarantine) }

// Close implements engine.Engine.
func (e *Engine) Close() (err error) {
	e.visitEngines(func(part engine.Engine) { err = errors.Join(err, part.Close()) })
	return err
}
