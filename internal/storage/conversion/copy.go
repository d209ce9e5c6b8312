package conversion

import (
	"errors"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
)

// The functions of this file run under Engine.commitMutex. Commits therefore wait for one chunk, and a partition that
// changes all the time is copied as fast as any other.

const defaultChunkBytes = 2 << 20

// partitionCopy is the partition in stage 2, or the one that is about to enter it.
type partitionCopy struct {
	id id.Partition
	// hasChanged is set by each commit.
	hasChanged bool
	// keyRange is empty until the copy starts. remaining is the part of it that no chunk has covered.
	keyRange, remaining keys.Range
}

// makeChange returns a change that replaces ranges with rows, and leaves the partition without a progress record.
func makeChange(partitionID id.Partition, ranges keys.RangeSet, rows partition.Batch) engine.Change {
	return engine.Change{
		Partition: partitionID, Deleted: ranges, Rows: rows.IterateMutations(), ByteCount: len(rows),
		Progress: []byte{}, IsDropped: true, IsChunk: true,
	}
}

// isDamageReleased reports whether the progress records account for all known damage.
func (e *Engine) isDamageReleased() bool {
	return e.engineOptions.Damage.GetSequence() <= e.releasedDamage.Load()
}

func (e *Engine) startCopy(keyRange keys.Range) (hasWorked bool, err error) {
	c := e.copying
	if err := e.removePartialCopy(c.id); err != nil {
		return false, err
	}
	if keyRange.IsEmpty() {
		e.engineOptions.Logger.Info("the conversion skips a partition that has no replica", "partition", c.id.String())
		e.markSwitched()
		return true, nil
	}
	c.keyRange, c.remaining = keyRange, keyRange
	if !e.options.HasSpace(e.pebble.Load().EstimateSize(c.id, keyRange)) {
		return false, e.postponeCopy()
	}
	return e.copyChunk()
}

func (e *Engine) removePartialCopy(partitionID id.Partition) error {
	return e.runs.Load().Commit([]engine.Change{makeChange(partitionID, keys.RangeSet{keys.MakeFullRange()}, nil)})
}

func (e *Engine) copyChunk() (hasWorked bool, err error) {
	c := e.copying
	if !e.isDamageReleased() {
		return false, nil
	}
	rows, covered, err := e.readChunk()
	if err != nil {
		return false, err
	}
	if !e.options.HasSpace(uint64(len(rows))) {
		return false, e.postponeCopy()
	}
	remaining := keys.Range{Start: covered.End, End: c.remaining.End}
	chunk := makeChange(c.id, keys.RangeSet{covered}, rows)
	chunk.IsCopying = !remaining.IsEmpty()
	if !chunk.IsCopying {
		progress, err := e.pebble.Load().LoadProgress(c.id)
		// The progress record must list the ranges in which a read has returned arbitrary rows, and be intact itself.
		if err != nil || !e.isDamageReleased() {
			return false, err
		}
		if progress != nil {
			chunk.Progress, chunk.IsDropped = progress, false
		}
	}
	// A commit to runs that fails has no effect, so it cannot leave a progress record that later changes outdate.
	if err := e.runs.Load().Commit([]engine.Change{chunk}); err != nil {
		return false, err
	}
	c.remaining = remaining
	e.copiedBytes.Add(uint64(len(rows)))
	if !chunk.IsCopying {
		e.markSwitched()
	}
	return true, nil
}

// readChunk returns the rows of the first part of the remaining range, and that part.
func (e *Engine) readChunk() (rows partition.Batch, covered keys.Range, err error) {
	c := e.copying
	var merger engine.Merger
	defer merger.Close()
	for _, cursor := range e.pebble.Load().AppendCursors(nil, c.id, &partition.Query{Range: c.remaining}) {
		merger.AddSource(cursor, nil)
	}
	for {
		row, err := merger.ExecuteRow()
		switch {
		case row == nil:
			return rows, c.remaining, err
		case len(rows) >= e.options.ChunkBytes:
			return rows, keys.Range{Start: c.remaining.Start, End: slices.Clone(row.Key)}, nil
		}
		rows.Put(row.Key, row.Value)
	}
}

func (e *Engine) markSwitched() {
	c := e.copying
	e.copying = nil
	e.stageMutex.Lock()
	defer e.stageMutex.Unlock()
	delete(e.inPebble, c.id)
	e.switched[c.id] = keys.RangeSet(nil).Add(c.keyRange)
}

// mirrorChanges passes those of Pebble's changes to runs that belong to the partition in stage 2.
func (e *Engine) mirrorChanges(changes []engine.Change) error {
	c := e.copying
	var mirrored []engine.Change
	for _, change := range changes {
		if c != nil && change.Partition == c.id {
			c.hasChanged = true
			change.IsDropped, change.IsCopying = true, true
			mirrored = append(mirrored, change)
		}
	}
	if len(mirrored) == 0 || c.keyRange.IsEmpty() {
		return nil
	}
	err := e.runs.Load().Commit(mirrored)
	if errors.Is(err, engine.ErrDiskFull) {
		e.copying = nil
		return nil
	}
	return err
}
