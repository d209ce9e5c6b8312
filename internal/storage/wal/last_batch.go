package wal

import (
	"errors"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// lastBatchName is the temporary name of the segment of rewriteLastBatch.
const lastBatchName = "last-batch.new"

// rewriteLastBatch makes the batch at start durable, which is the last one of the active segment. The pages of a failed
// sync stay readable, and no later sync writes them. The batch may as well have been acknowledged, and a power loss
// can tear an overwrite, so it moves to a new segment unless the disk is full.
func (s *segmentSet) rewriteLastBatch(start id.Position, data []byte) error {
	pages := AllocateAligned(AlignUp(len(data)))
	copy(pages, data)
	previous, name := s.active, formatSegmentName(start, s.identity)
	if err := classifyAllocationError(s.createSegmentFile(name, pages)); errors.Is(err, ErrDiskFull) {
		if _, err := previous.file.WriteAt(pages, int64(start-previous.start)); err != nil {
			return err
		}
		return previous.file.Sync()
	} else if err != nil {
		return err
	}
	added, err := s.openSegment(start, name)
	if err != nil {
		return err
	}
	s.active = added
	if start == previous.start {
		s.live[len(s.live)-1] = added
		return errors.Join(previous.file.Close(), s.syncDirectory())
	}
	s.live = append(s.live, added)
	if err := s.syncDirectory(); err != nil {
		return err
	}
	return previous.truncateAt(start)
}

// createSegmentFile gives a file its name only once it has pages durably.
func (s *segmentSet) createSegmentFile(name string, pages []byte) error {
	path := s.getPath(lastBatchName)
	file, _, err := s.fs.OpenFile(path)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(pages, 0); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = s.fs.Rename(path, s.getPath(name))
	}
	if err != nil {
		return errors.Join(err, s.fs.Remove(path))
	}
	return nil
}

func (s *segment) truncateAt(end id.Position) error {
	size := int64(end - s.start)
	s.allocatedSize, s.initializedSize = size, size
	if err := s.file.Truncate(size); err != nil {
		return err
	}
	return s.file.Sync()
}
