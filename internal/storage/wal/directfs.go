package wal

import (
	"fmt"
	"os"
)

// DirectFS is the operating system's file system, with files that bypass the page cache for reads too. Their reads must
// be aligned like their writes, and are not repeated after an error.
type DirectFS struct{ systemFS }

// DirectFile is a File of DirectFS on a file system that supports direct I/O.
type DirectFile struct {
	File
	// Descriptor is valid until Close.
	Descriptor int
	// ReadAlignment divides PageSize. It suffices for the offset and the length of a read.
	ReadAlignment int
}

// CheckAlignment refuses the file system of the regular file at path if its sectors exceed PageSize. Buffered writes
// would be no remedy: a torn write of such a sector could destroy a batch that is already synced.
func CheckAlignment(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if alignment := getDirectAlignment(file); alignment > PageSize {
		return fmt.Errorf("its device requires an alignment of %d bytes, and the largest supported sector size is %d bytes",
			alignment, PageSize)
	}
	return nil
}

// OpenFile implements FS.
func (fs DirectFS) OpenFile(path string) (File, int64, error) {
	opened, size, err := fs.systemFS.OpenFile(path)
	if err != nil {
		return nil, 0, err
	}
	file := opened.(*systemFile)
	file.writer = file.File
	if !enableDirectIO(file.File) {
		return singleReadFile{file}, size, nil
	}
	return DirectFile{File: singleReadFile{file}, Descriptor: int(file.Fd()), ReadAlignment: getDirectAlignment(file.File)}, size, nil
}

type singleReadFile struct{ *systemFile }

func (f singleReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.File.ReadAt(buffer, offset)
}
