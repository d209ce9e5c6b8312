package runengine

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
)

// The child of a split shares the extents of its parent, and rewrites no row. The parent is then retired: it no longer merges,
// and its drop lists no file for erasure, because that would rewrite all the files that the children keep.

// pinnedVersion implements partition.PinnedRows.
type pinnedVersion struct {
	engine  *Engine
	version *version
}

// PinRows implements engine.Engine.
func (e *Engine) PinRows(partitionID id.Partition) partition.PinnedRows {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	pinned := e.getVersionLocked(partitionID)
	pinned.referenceCount.Add(1)
	return pinnedVersion{e, pinned}
}

func (p pinnedVersion) Release() { p.engine.releaseVersion(p.version) }

// cloneRunsLocked returns the runs of clone for p, which has no other rows.
func (e *Engine) cloneRunsLocked(p *partitionState, clone *engine.Clone) []sortedRun {
	source := clone.Source.(pinnedVersion).version
	omitted := keys.RangeSet{keys.MakeFullRange()}.Subtract(clone.Ranges)
	runs := removeRanges(source.runs, omitted, selectAll)
	// A purge lists only the files in which its own partition has a segment. It would miss the rows that stay in a file because
	// the sibling has a segment there, so each file with rows of both is listed now.
	hasOtherRows := map[*dataFile]bool{}
	for member := range source.iterateSegments {
		if file := member.extent.file; file.hasDeadExtent() || len(omitted.ListOverlapping(member.extent.index.Range)) > 0 {
			hasOtherRows[file] = true
		}
	}
	for _, cloned := range runs {
		p.lastSequence = max(p.lastSequence, cloned.sequence)
		addOwnerLocked(p, cloned.segments)
		for _, member := range cloned.segments {
			if file := member.extent.file; hasOtherRows[file] {
				e.erasure.files[file.number] = file
			}
		}
	}
	return runs
}
