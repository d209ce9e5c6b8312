package wal_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// failingFS fails every read of the pages [firstPage, endPage) of any file with err.
type failingFS struct {
	wal.FS
	firstPage, endPage int64
	err                error
}

func (f *failingFS) OpenFile(path string) (wal.File, int64, error) {
	file, size, err := f.FS.OpenFile(path)
	return failingFile{file, f}, size, err
}

type failingFile struct {
	wal.File
	fs *failingFS
}

func (f failingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < f.fs.endPage*wal.PageSize && offset+int64(len(buffer)) > f.fs.firstPage*wal.PageSize {
		return 0, f.fs.err
	}
	return f.File.ReadAt(buffer, offset)
}

const pageRecordCount = 6

// writePageRecords returns a disk with one large segment, whose first pageRecordCount pages hold one record each.
func writePageRecords(t *testing.T) *memdisk.Disk {
	t.Helper()
	disk := memdisk.New()
	log, _, err := openLog("wal", wal.Options{FS: disk})
	testutil.RequireNoError(t, err)
	for range pageRecordCount {
		appendPayload(log, []byte("record"))
		_, err := log.Sync()
		testutil.RequireNoError(t, err)
	}
	return disk
}

func TestUnreadablePageIsCorruptionOnlyInSyncedBatch(t *testing.T) {
	for page := range int64(pageRecordCount + 2) {
		disk := &failingFS{writePageRecords(t), page, page + 1, medium.ErrUnreadable}
		scannedCount, gapCount := int64(0), 0
		_, err := wal.Scan("wal", disk, func([]byte) { scannedCount++ }, func() { gapCount++ })
		if err != nil || scannedCount != pageRecordCount-min(max(pageRecordCount-page, 0), 1) || gapCount == 0 {
			t.Errorf("page %d: the scan found %d records and %d gaps with error %v", page, scannedCount, gapCount, err)
		}
		_, replayed, err := openLog("wal", wal.Options{FS: disk})
		if page < pageRecordCount {
			testutil.RequireValue(t, "whether the WAL is corrupt", errors.Is(err, wal.ErrCorrupt), true)
		} else if err != nil || int64(len(replayed)) != min(page, pageRecordCount) {
			t.Errorf("page %d: %d records were replayed with error %v, expected all before the page", page, len(replayed), err)
		}
	}
}

func TestReadErrorsTruncateNoSyncedRecord(t *testing.T) {
	for _, readErr := range []error{medium.ErrUnreadable, syscall.ENOMEM} {
		intact := writePageRecords(t)
		disk := &failingFS{intact, 0, 1 << 20, readErr}
		_, _, err := openLog("wal", wal.Options{FS: disk})
		isDamage := errors.Is(readErr, medium.ErrUnreadable)
		if err == nil || errors.Is(err, wal.ErrCorrupt) != isDamage {
			t.Errorf("Open returned %v after %q", err, readErr)
		}
		if _, err := wal.Scan("wal", disk, func([]byte) {}, func() {}); (err == nil) != isDamage {
			t.Errorf("Scan returned %v after %q", err, readErr)
		}
		_, replayed, err := openLog("wal", wal.Options{FS: intact})
		testutil.RequireNoError(t, err)
		testutil.RequireValue(t, "the number of records", len(replayed), pageRecordCount)
	}
}

func TestReadOfUnreadableRecordIsCorruption(t *testing.T) {
	disk := &failingFS{FS: writePageRecords(t), err: medium.ErrUnreadable}
	log, replayed, err := openLog("wal", wal.Options{FS: disk})
	testutil.RequireNoError(t, err)
	disk.endPage = 1
	_, err = log.Read(replayed[0].start)
	testutil.RequireValue(t, "whether the WAL is corrupt", errors.Is(err, wal.ErrCorrupt), true)
	_, err = log.Read(replayed[1].start)
	testutil.RequireNoError(t, err)
}
