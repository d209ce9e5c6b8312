package runengine

import (
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// A range deletion only clips segments. Its rows stay in the clipped extents, and older copies of them stay in dead
// extents, which belong to no segment although their file still exists. EraseFiles has those files rewritten:
//
//   - A commit lists the partition's files that have an extent in the deleted range, or any dead extent. The manifest
//     stores that list.
//   - A shared file can have a dead extent of a partition that has no segment in it. EraseFiles therefore adds every file
//     with a dead extent that is small enough to be a shared one.

// A file with more than maxHoleCount deleted ranges is rewritten at once, because each adds a segment to every version.
const maxHoleCount = 1024

// erasureState is guarded by Engine.mutex.
type erasureState struct {
	deletionCount uint64
	// retiredCount is the number of retired partitions. They keep the rows that their children delete.
	retiredCount int
	// files holds the listed files until their deletion.
	files map[uint64]*dataFile
	// existingFiles holds all files. A writer can extend one in which no current version has a segment.
	existingFiles map[uint64]*dataFile
}

func (f *dataFile) hasDeadExtent() bool { return f.usedBytes > f.liveExtentBytes }

// recordErasureLocked precedes the removal of deleted from the current version of p.
func (e *Engine) recordErasureLocked(p *partitionState, deleted keys.RangeSet) {
	erased := slices.DeleteFunc(slices.Clone(deleted), func(keyRange keys.Range) bool { return !keyRange.NeedsErasure() })
	if len(erased) == 0 {
		return
	}
	e.erasure.deletionCount++
	for _, use := range p.current.files {
		if file := use.file; file.hasDeadExtent() && !file.isHeld {
			e.erasure.files[file.number] = file
		}
	}
	for _, stored := range p.current.runs {
		for index := 0; stored.hasClipped && index < len(stored.segments); index++ {
			if member := &stored.segments[index]; member.isClipped && len(erased.ListOverlapping(member.extent.index.Range)) > 0 {
				e.erasure.files[member.extent.file.number] = member.extent.file
			}
		}
		for index, holes := range stored.iterateOverlapping(erased) {
			member := &stored.segments[index]
			e.erasure.files[member.extent.file.number] = member.extent.file
			member.extent.file.erasedBytes += member.measureBlocksIn(holes)
			e.addHolesLocked(member.extent.file, len(holes))
		}
	}
	for _, running := range p.merges {
		running.erased = append(running.erased, erased...)
	}
}

func (e *Engine) addHolesLocked(file *dataFile, count int) {
	if file.holeCount += count; file.holeCount > maxHoleCount && !file.isSparse {
		e.markSparseLocked(file)
	}
}

// measureBlocksIn returns the size of the segment's blocks that may have a key of holes, which all overlap it.
func (s segment) measureBlocksIn(holes keys.RangeSet) (byteCount int64) {
	index, countedEnd := s.extent.index, 0
	for _, hole := range holes {
		if first, end := index.FindBlocks(s.Intersect(hole)); end > countedEnd {
			byteCount += index.GetBlockOffset(end) - index.GetBlockOffset(max(first, countedEnd))
			countedEnd = end
		}
	}
	return byteCount
}

// recordMergeErasureLocked lists the files to which a merge has written rows that were deleted meanwhile.
func (e *Engine) recordMergeErasureLocked(job *mergeJob) {
	erased := keys.MakeRangeSet(job.erased)
	for _, written := range job.segments {
		if holeCount := len(erased.ListOverlapping(written.Range)); holeCount > 0 {
			e.addHolesLocked(written.extent.file, holeCount)
			e.erasure.deletionCount++
			e.erasure.files[written.extent.file.number] = written.extent.file
		}
	}
}

// GetErasureStatus implements engine.Engine.
func (e *Engine) GetErasureStatus() partition.ErasureStatus {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return partition.ErasureStatus{
		DeletionCount: e.erasure.deletionCount,
		IsPending:     len(e.erasure.files)+e.erasure.retiredCount > 0 || e.syncer.manifest.needsErasure.Load(),
	}
}

// EraseFiles implements engine.Engine.
func (e *Engine) EraseFiles() {
	// The last extent of a shared file begins below its limit, and ends with a row of any size.
	const maxRowBytes = 8 << 20
	maxSharedBytes := e.options.Tuning.MaxSharedFileBytes + 2*e.options.Tuning.MaxExtentBytes + maxRowBytes
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for number, file := range e.erasure.existingFiles {
		if file.sizeBytes <= maxSharedBytes && file.hasDeadExtent() {
			e.erasure.files[number] = file
		}
	}
	for _, number := range e.erasure.listFileNumbers() {
		e.markSparseLocked(e.erasure.files[number])
	}
	// The bounds of the segments in earlier records are keys.
	e.syncer.manifest.needsErasure.Store(true)
	e.requestSyncLocked(0)
}

func (s *erasureState) listFileNumbers() []uint64 { return slices.Sorted(maps.Keys(s.files)) }

func (r *recovery) loadErasedFiles(numbers []uint64) {
	for _, number := range numbers {
		if file := r.listedFiles[number]; file != nil && file.referenceCount > 0 {
			r.erasure.files[number] = file
		}
	}
}
