package wal_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// The seed decides which unsynced writes of the bounds file survive the power loss.
func TestDamageToLastSyncedBatchAfterPowerLossIsCorruption(t *testing.T) {
	for seed := range uint64(32) {
		disk, _, records := writeSyncedRecords(t, 3)
		disk.LosePower(rand.New(rand.NewPCG(seed, 0)))
		_, replayed, err := openOnDisk(disk.Clone())
		testutil.RequireNoError(t, err)
		testutil.RequireValue(t, "the number of records without damage", len(replayed), len(records))

		position := records[len(records)-1].end - 1
		disk.GetContent(disk.ListPaths()[position/testSegmentSize])[position%testSegmentSize] ^= 0x10
		if _, replayed, err = openOnDisk(disk); !errors.Is(err, wal.ErrCorrupt) {
			t.Fatalf("seed %d: Open replayed %d of %d synced records with the error %v, expected ErrCorrupt",
				seed, len(replayed), len(records), err)
		}
	}
}

// Release 0.3.0 reports a batch that is in two segments as corruption, which matters after a rollback of the binary.
func TestInterruptedOpenLeavesNoBatchInTwoSegments(t *testing.T) {
	for operationCount := 1; operationCount <= 32; operationCount++ {
		disk, _, records := writeSyncedRecords(t, 2)
		for _, path := range disk.ListPaths() {
			if filepath.Ext(path) != ".wal" {
				testutil.RequireNoError(t, disk.Remove(path))
			}
		}
		disk.FailOperation(operationCount)
		if _, _, err := openOnDisk(disk); err == nil {
			continue
		}
		copyCount := 0
		for _, path := range disk.ListPaths() {
			if filepath.Ext(path) == ".wal" {
				copyCount += bytes.Count(disk.GetContent(path), records[1].payload)
			}
		}
		if copyCount != 1 {
			t.Fatalf("after the failure of operation %d, the last record is in %d segments, expected 1", operationCount, copyCount)
		}
	}
}

// writeTwoStates returns a disk before and after the commit of its third batch, which has one page. The bounds have two pages.
func writeTwoStates(t *testing.T) (before, after *memdisk.Disk) {
	disk, log, _ := writeSyncedRecords(t, 2)
	_, err := log.EnableSecondBoundsPage()
	testutil.RequireNoError(t, errors.Join(err, log.MarkAsOriginal()))
	before = disk.Clone()
	appendPayload(log, bytes.Repeat([]byte{'r'}, wal.PageSize-100))
	_, err = log.Sync()
	testutil.RequireNoError(t, err)
	disk.LosePower(rand.New(rand.NewPCG(0, 0)))
	return before, disk
}

// The power fails during the write of a batch or of the bounds, and one sector of 512 or 4,096 bytes gets random content.
func TestPowerLossThatDestroysSectorLeavesNoDoubt(t *testing.T) {
	before, after := writeTwoStates(t)
	segmentPath := listSegments(after)[0]
	for _, size := range []int{sectorSize, wal.PageSize} {
		for offset := 0; offset < 3*wal.PageSize; offset += size {
			disk, path, expectedCount := after.Clone(), boundsPath, 3
			if offset >= 2*wal.PageSize {
				path, expectedCount = segmentPath, 2
				copy(disk.GetContent(boundsPath), before.GetContent(boundsPath))
			}
			copy(disk.GetContent(path)[offset:], bytes.Repeat([]byte{0xa5}, size))
			if log, replayed, err := openOnDisk(disk); err != nil || log.IsCopy() || len(replayed) != expectedCount {
				t.Fatalf("%d bytes at %d of %s: %d records and the error %v, expected %d without a doubt", size, offset, path, len(replayed), err, expectedCount)
			}
		}
	}
}

func TestDroppedSectorOfSyncedBatchIsCorruption(t *testing.T) {
	before, after := writeTwoStates(t)
	path := listSegments(after)[0]
	for offset := 2 * wal.PageSize; offset < 3*wal.PageSize; offset += sectorSize {
		for _, destroyedPage := range []int{0, 1} {
			disk := after.Clone()
			copy(disk.GetContent(path)[offset:], before.GetContent(path)[offset:][:sectorSize])
			clear(disk.GetContent(boundsPath)[destroyedPage*wal.PageSize:][:wal.PageSize])
			if _, _, err := openOnDisk(disk); !errors.Is(err, wal.ErrCorrupt) {
				t.Fatalf("offset %d without page %d of the bounds: error %v, expected ErrCorrupt", offset, destroyedPage, err)
			}
		}
	}
}

// A stale second page would make a later recovery require released segments.
func TestSecondBoundsPageStaysCurrentAfterOpen(t *testing.T) {
	_, disk := writeTwoStates(t)
	log, _, err := openOnDisk(disk)
	testutil.RequireNoError(t, err)
	appendPayload(log, []byte("record"))
	_, err = log.Sync()
	testutil.RequireNoError(t, err)
	content := disk.GetContent(boundsPath)
	testutil.RequireValue(t, "whether the pages are equal", bytes.Equal(content[:wal.PageSize], content[wal.PageSize:]), true)
}

func TestFullDiskPostponesSecondBoundsPage(t *testing.T) {
	disk, log, _ := writeSyncedRecords(t, 1)
	for _, disk.Full = range []bool{true, false} {
		isEnabled, err := log.EnableSecondBoundsPage()
		testutil.RequireValue(t, "whether the page is enabled", isEnabled, !disk.Full)
		appendPayload(log, []byte("record"))
		_, syncErr := log.Sync()
		testutil.RequireNoError(t, errors.Join(err, syncErr))
	}
}
