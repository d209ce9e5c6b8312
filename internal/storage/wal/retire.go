package wal

import "github.com/dilworth-freight/keelson/internal/base/id"

// RetireSegments removes the spare files, and makes the next record begin a new file. It returns that position. Release
// removes the earlier segments instead of recycling them, so once GetFirst has reached it, no file holds an earlier record.
func (l *Log) RetireSegments() (id.Position, error) {
	s := l.segments
	s.releaseMutex.Lock()
	defer s.releaseMutex.Unlock()
	if err := s.removeSpares(0); err != nil {
		return 0, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if count := len(l.batches); count > 0 {
		l.sealLocked(&l.batches[count-1])
	}
	s.retiredEnd.Store(uint64(l.end))
	return l.end, nil
}

func (s *segmentSet) isRetired(position id.Position) bool {
	return position < id.Position(s.retiredEnd.Load())
}
