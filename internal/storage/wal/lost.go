package wal

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"strings"
)

// Open takes a directory without segments for a new log. Only the bounds file tells that from a log whose files are gone.

// CreateEmpty creates a log for which IsLost is false. It needs no data block.
func CreateEmpty(directory string) error {
	s := &segmentSet{fs: systemFS{}, directory: directory}
	if err := s.fs.CreateDirectory(directory); err != nil {
		return err
	}
	disableCopyOnWrite(directory)
	file, _, err := s.fs.OpenFile(s.getPath(boundsName))
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), s.fs.SyncDirectory(directory))
}

// IsLost reports whether directory has no segment, although it has had one or may have. hadBounds is false for a log that
// has had a bounds file only since its first segment.
func IsLost(directory string, hadBounds bool) (bool, error) {
	s := &segmentSet{fs: systemFS{}, directory: directory}
	names, err := s.fs.ListDirectory(directory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return true, nil
	case err != nil || slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, segmentSuffix) }):
		return false, err
	case !slices.Contains(names, boundsName):
		return hadBounds, nil
	}
	page, err := s.readBoundsPage(names)
	for sector := range slices.Chunk(page, sectorSize) {
		// The checksum depends on the identity in the names of the segments.
		if decodeLength(sector) == boundsSize && binary.LittleEndian.Uint64(sector[recordHeaderSize+8:]) != 0 {
			return true, err
		}
	}
	return false, err
}
