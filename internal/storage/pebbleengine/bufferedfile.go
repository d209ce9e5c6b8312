package pebbleengine

import (
	"bufio"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const tableWriteSize = 256 << 10

// bufferedFile joins the sequential writes of a new table. Pebble's own buffer is 4 KiB, which costs two system calls
// for each block. Pebble reads a table only after it has synced and reopened it.
type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
	owner  *Engine
	// busySince is the end of the last pause of the flush or compaction that writes the file.
	busySince time.Time
}

func newBufferedFile(file vfs.File, owner *Engine) vfs.File {
	return &bufferedFile{file, bufio.NewWriterSize(file, tableWriteSize), owner, time.Now()}
}

func (f *bufferedFile) Write(data []byte) (int, error) {
	if f.owner.access.isReopening.Load() {
		return 0, errReopening
	}
	if time.Since(f.busySince) >= minBusyTime {
		f.owner.background.pauseUntil(f.owner.chargeBackground(f.busySince))
		f.busySince = time.Now()
	}
	return f.writer.Write(data)
}

func (f *bufferedFile) Sync() error {
	if err := f.writer.Flush(); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *bufferedFile) SyncData() error {
	if err := f.writer.Flush(); err != nil {
		return err
	}
	return f.File.SyncData()
}

func (f *bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.writer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *bufferedFile) Close() error { return errors.Join(f.writer.Flush(), f.File.Close()) }
