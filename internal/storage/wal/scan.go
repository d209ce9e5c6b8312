package wal

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// Scan calls visit for each readable record of the log in directory, in order, and changes no file. Unlike Open it
// continues after damage, and calls visitGap wherever synced records may be missing. A record is valid only during its
// call. A missing directory is an empty log. Scan returns the position after the last readable batch.
func Scan(directory string, fs FS, visit func(record []byte), visitGap func()) (end id.Position, err error) {
	segments := &segmentSet{fs: cmp.Or[FS](fs, systemFS{}), directory: directory}
	names, err := segments.fs.ListDirectory(directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return 0, err
	}
	slices.Sort(names)
	scanner := logScanner{visit: visit, visitGap: visitGap}
	for _, name := range names {
		if !strings.HasSuffix(name, segmentSuffix) {
			continue
		}
		start, identity, format, err := parseSegmentName(name)
		if err != nil {
			return 0, err
		}
		if !scanner.hasStarted {
			page, err := segments.readBoundsPage(names)
			if err != nil {
				return 0, err
			}
			segments.identity = identity
			scanner.bounds = segments.decodeBounds(page)
			scanner.hasStarted, scanner.end = true, min(start, scanner.bounds.first)
		}
		if identity != segments.identity {
			scanner.skipTo(start)
		}
		opened, err := segments.openSegment(start, name, format)
		if err != nil {
			return 0, err
		}
		err = scanner.scanSegment(&segmentReader{identity: identity, segment: opened})
		if err := errors.Join(err, opened.file.Close()); err != nil {
			return 0, err
		}
	}
	if scanner.mayLackLastBatch || scanner.end < scanner.bounds.end {
		visitGap()
	}
	return scanner.end, nil
}

// logScanner passes the valid batches of consecutive segments to the visitors of Scan.
type logScanner struct {
	visit    func(record []byte)
	visitGap func()
	// end follows the last valid batch, and is set once hasStarted is true.
	end        id.Position
	hasStarted bool
	bounds     logBounds
	// mayLackLastBatch is true if the latest segment may not end with a torn write.
	mayLackLastBatch bool
}

func (s *logScanner) scanSegment(reader *segmentReader) error {
	start := reader.segment.start
	s.skipTo(start)
	for position := s.end; position < start+id.Position(reader.segment.allocatedSize); {
		data, err := reader.readBatch(position)
		if err != nil {
			return err
		}
		if data == nil {
			position += id.Position(reader.segment.format.getPageSize())
			continue
		}
		s.skipTo(position)
		for offset := batchHeaderSize; offset < len(data); {
			end := offset + recordHeaderSize + decodeLength(data[offset:])
			s.visit(data[offset+recordHeaderSize : end : end])
			offset = end
		}
		position += id.Position(reader.segment.format.alignUp(len(data)))
		s.end = position
	}
	isInDoubt, err := reader.judgeLastBatch(s.end, s.bounds)
	isCorrupt := errors.Is(err, ErrCorrupt)
	if s.mayLackLastBatch = reader.unreadableCount > 0 || isInDoubt || isCorrupt; isCorrupt {
		return nil
	}
	return err
}

// skipTo reports a gap if the log continues at position, which is not its end.
func (s *logScanner) skipTo(position id.Position) {
	if position != s.end {
		s.visitGap()
		s.end = position
	}
}
