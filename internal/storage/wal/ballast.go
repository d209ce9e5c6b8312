package wal

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

// Ballast holds files of allocated zeroes for a log whose disk is full. They pass to the log by a rename, because another
// program can take the blocks of a file that is deleted.
type Ballast interface {
	// TakeFile calls rename with the path of a file of at least minBytes. It reports whether one exists and rename has succeeded.
	TakeFile(minBytes int64, rename func(path string) error) bool
}

// reserveBatch is allocateBatch, except that it continues the log in a ballast file if the disk is full. No page of the batch
// has been written then, so the previous segment ends at start.
func (s *segmentSet) reserveBatch(start id.Position, size int64, format segmentFormat) error {
	if !s.hasUnopenedBallast {
		err := s.allocateBatch(start, size, format)
		if !medium.IsFull(err) || s.ballast == nil || s.active == nil {
			return err
		}
		rename := func(path string) error {
			return s.fs.Rename(path, s.getPath(formatSegmentName(start, s.identity, format)))
		}
		if s.hasUnopenedBallast = s.ballast.TakeFile(size, rename); !s.hasUnopenedBallast {
			return err
		}
	}
	added, err := s.openSegment(start, formatSegmentName(start, s.identity, format), format)
	if err != nil {
		return classifyAllocationError(err)
	}
	s.hasUnopenedBallast, added.ballastSize = false, added.allocatedSize
	if s.active.start == start {
		return s.replaceEmptySegment(added)
	}
	s.appendSegment(added)
	return nil
}

// replaceEmptySegment follows the rename of added over the active segment.
func (s *segmentSet) replaceEmptySegment(added *segment) error {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	replaced := s.active
	s.active, added.isNameUnsynced = added, true
	s.mutex.Lock()
	s.live[len(s.live)-1] = added
	s.mutex.Unlock()
	return replaced.file.Close()
}
