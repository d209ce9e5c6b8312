package wal

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// segmentCopyName is the temporary name of the copy that rewriteLastBatch makes.
const segmentCopyName = "segment-copy.new"

// rewriteLastBatch makes the last batch of the active segment durable, which reader has replayed up to end. The pages
// of a failed sync stay readable, and no later sync writes them. The batch may as well have been acknowledged, and a
// power loss can tear an overwrite, so a copy replaces the segment unless the disk is full.
func (s *segmentSet) rewriteLastBatch(reader *segmentReader, end id.Position) error {
	previous := s.active
	if err := classifyAllocationError(s.replaceWithCopy(reader, end)); errors.Is(err, ErrDiskFull) {
		return classifyAllocationError(reader.copyBatches(previous.file, reader.lastBatchStart, end))
	} else if err != nil {
		return err
	}
	copied, err := s.openSegment(previous.start, previous.name, previous.format)
	if err != nil {
		return err
	}
	s.active, s.live[len(s.live)-1] = copied, copied
	return errors.Join(previous.file.Close(), s.syncDirectory())
}

// replaceWithCopy gives the copy the name of the segment only once it is durable.
func (s *segmentSet) replaceWithCopy(reader *segmentReader, end id.Position) error {
	path := s.getPath(segmentCopyName)
	file, _, err := s.fs.OpenFile(path)
	if err != nil {
		return err
	}
	if err = errors.Join(reader.copyBatches(file, reader.segment.start, end), file.Close()); err == nil {
		err = s.fs.Rename(path, s.getPath(reader.segment.name))
	}
	if err != nil {
		return errors.Join(err, s.fs.Remove(path))
	}
	return nil
}

// copyBatches verifies the batches in [start, end), writes them to the same offsets of target, and syncs it.
func (r *segmentReader) copyBatches(target File, start, end id.Position) error {
	pending := batch{start: start}
	for pending.start < end {
		data, err := r.readBatch(pending.getEnd())
		if data == nil {
			return cmp.Or(err, fmt.Errorf("the batch at position %d has changed since its replay", pending.getEnd()))
		}
		pages := pending.extendBuffer(r.segment.format.alignUp(len(data)))
		clear(pages[copy(pages, data):])
		if len(pending.data) >= replayReadSize || pending.getEnd() == end {
			if err := writePages(target, r.segment, pending.start, pending.data); err != nil {
				return err
			}
			pending.start, pending.data = pending.getEnd(), pending.data[:0]
		}
	}
	return target.Sync()
}
