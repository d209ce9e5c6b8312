package wal_test

import (
	"archive/zip"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const sectorSize = 512

// loadStampedLog returns a log that release 0.5.0 has written.
func loadStampedLog(t *testing.T, name string) *memdisk.Disk {
	archive, err := zip.OpenReader("testdata/stamped-logs.zip")
	testutil.RequireNoError(t, err)
	defer archive.Close()
	paths, err := fs.Glob(archive, name+"/wal/*")
	testutil.RequireNoError(t, err)
	disk := memdisk.New()
	for _, path := range paths {
		content, err := fs.ReadFile(archive, path)
		testutil.RequireNoError(t, err)
		file, _, err := disk.OpenFile(strings.TrimPrefix(path, name+"/"))
		testutil.RequireNoError(t, err)
		_, err = file.WriteAt(content, 0)
		testutil.RequireNoError(t, err)
	}
	testutil.RequireValue(t, "whether the last segment has stamps", strings.Contains(slices.Max(listSegments(disk)), ".v2."), true)
	return disk.Clone()
}

func listSegments(disk *memdisk.Disk) []string {
	return slices.DeleteFunc(disk.ListPaths(), func(path string) bool { return filepath.Ext(path) != ".wal" })
}

// The first recovery and the first new segment can be interrupted like any others. The power loss can destroy sectors.
func TestStampedLogContinuesAfterCrashes(t *testing.T) {
	forEachStampedLog(t, func(original *memdisk.Disk, _ string, _, _ int) {
		log, records, err := openOnDisk(original.Clone())
		testutil.RequireNoError(t, err)
		for index, record := range records {
			records[index].end = record.start + id.Position(len(record.payload))
		}
		for seed := range uint64(50) {
			runCrashes(t, seed, original.Clone(), crashModel{records: records, durable: log.GetDurable(), released: log.GetFirst()})
		}
	})
}

func countScannedGaps(t *testing.T, disk wal.FS) (gapCount int) {
	_, err := wal.Scan("wal", disk, func([]byte) {}, func() { gapCount++ })
	testutil.RequireNoError(t, err)
	return gapCount
}

// forEachStampedLog passes new and recycled files, whose last batch is [start, end) in the file at path and took one sync. A power
// loss has undone the end that was not synced.
func forEachStampedLog(t *testing.T, test func(disk *memdisk.Disk, path string, start, end int)) {
	for variant := range 4 {
		pageCount := 1 + variant/2*2
		const start, recordCount = 2 * wal.PageSize, 3
		disk := loadStampedLog(t, fmt.Sprint("last-batch-", variant))
		path := slices.Max(listSegments(disk))
		log, replayed, err := openOnDisk(disk.Clone())
		testutil.RequireNoError(t, err)
		if len(replayed) != recordCount || log.IsCopy() || countScannedGaps(t, disk) != 0 {
			t.Fatalf("variant %d without damage: %d records, expected %d without a doubt or a gap", variant, len(replayed), recordCount)
		}
		test(disk, path, start, start+pageCount*wal.PageSize)
	}
}

func TestFlippedBitInLastStampedBatchAfterPowerLossIsCorruption(t *testing.T) {
	forEachStampedLog(t, func(original *memdisk.Disk, path string, start, end int) {
		for offset := start; offset < end-sectorSize; offset += 1 + offset%sectorSize/32 {
			if offset%sectorSize >= sectorSize-8 {
				continue // A stamp belongs to no record.
			}
			disk := original.Clone()
			disk.GetContent(path)[offset] ^= 0x10
			gapCount := countScannedGaps(t, disk)
			if _, replayed, err := openOnDisk(disk); !errors.Is(err, wal.ErrCorrupt) || gapCount != 1 {
				t.Fatalf("offset %d: %d records, %d gaps and the error %v, expected a gap and ErrCorrupt", offset, len(replayed), gapCount, err)
			}
		}
	})
}

func TestDamageToLastBatchAndBoundsIsDoubt(t *testing.T) {
	forEachStampedLog(t, func(original *memdisk.Disk, path string, start, _ int) {
		testutil.RequireNoError(t, original.Remove(boundsPath))
		// The first offset is in the batch's header, and the last stands for a zeroed page.
		for _, offset := range []int{start, start + 100, start + wal.PageSize - 1} {
			disk := original.Clone()
			disk.GetContent(path)[offset] ^= 0x10
			if offset == start+wal.PageSize-1 {
				clear(disk.GetContent(path)[start : offset+1])
			}
			// The end of the process interrupts each recovery one operation later, until one is complete.
			for operationCount, err := 1, errors.ErrUnsupported; err != nil; operationCount++ {
				disk.FailOperation(operationCount)
				if _, _, err = openOnDisk(disk); errors.Is(err, wal.ErrCorrupt) {
					t.Fatalf("offset %d: %v", offset, err)
				}
			}
			disk.FailOperation(0)
			if log, _, err := openOnDisk(disk); err != nil || !log.IsCopy() {
				t.Fatalf("offset %d: error %v, expected a log in doubt", offset, err)
			}
		}
	})
}

func TestTruncatedBoundsHideNoDamageToLastBatch(t *testing.T) {
	forEachStampedLog(t, func(original *memdisk.Disk, path string, start, _ int) {
		original.GetContent(path)[start+100] ^= 1
		for size := int64(0); size <= sectorSize; size += 8 {
			disk := original.Clone()
			file, _, err := disk.OpenFile(boundsPath)
			testutil.RequireNoError(t, errors.Join(err, file.Truncate(size)))
			if log, _, err := openOnDisk(disk); !errors.Is(err, wal.ErrCorrupt) && (err != nil || !log.IsCopy()) {
				t.Fatalf("bounds of %d bytes: error %v, expected ErrCorrupt or a log in doubt", size, err)
			}
		}
	})
}

func TestDestroyedPlainBatchWithoutBoundsIsDoubt(t *testing.T) {
	const batchesPerSegment = testSegmentSize / wal.PageSize
	for name, inject := range map[string]func(disk *memdisk.Disk, path string, offset int){
		"flipped header": func(disk *memdisk.Disk, path string, offset int) { disk.GetContent(path)[offset] ^= 1 },
		"flipped record": func(disk *memdisk.Disk, path string, offset int) { disk.GetContent(path)[offset+26] ^= 1 },
		"zeroed page":    func(disk *memdisk.Disk, path string, offset int) { clear(disk.GetContent(path)[offset:]) },
		"truncation": func(disk *memdisk.Disk, path string, offset int) {
			file, _, err := disk.OpenFile(path)
			testutil.RequireNoError(t, errors.Join(err, file.Truncate(int64(offset))))
		},
	} {
		for _, batchCount := range []int{1, 2, batchesPerSegment + 1} {
			disk, _, _ := writeSyncedRecords(t, batchCount)
			testutil.RequireNoError(t, disk.Remove(boundsPath))
			inject(disk, slices.Max(listSegments(disk)), (batchCount-1)%batchesPerSegment*wal.PageSize)
			if log, replayed, err := openOnDisk(disk); err != nil || !log.IsCopy() || len(replayed) != batchCount-1 {
				t.Errorf("%s in batch %d: %d records and the error %v, expected a log in doubt", name, batchCount, len(replayed), err)
			}
		}
	}
}

// The stamped range is the only proof for the last batch, so its record needs copies too.
func TestDestroyedSectorOfBoundsCostsNoRecordAndNoProof(t *testing.T) {
	forEachStampedLog(t, func(original *memdisk.Disk, path string, start, _ int) {
		for offset := 0; offset < wal.PageSize; offset += 64 {
			disk := original.Clone()
			clear(disk.GetContent(boundsPath)[offset : offset/sectorSize*sectorSize+sectorSize])
			if log, _, err := openOnDisk(disk.Clone()); err != nil || log.IsCopy() {
				t.Fatalf("offset %d: error %v, expected a log without a doubt", offset, err)
			}
			disk.GetContent(path)[start+100] ^= 1
			if _, _, err := openOnDisk(disk); !errors.Is(err, wal.ErrCorrupt) {
				t.Fatalf("offset %d with a damaged batch: error %v, expected ErrCorrupt", offset, err)
			}
		}
	})
}

func TestDamagedTagIsNoTornWrite(t *testing.T) {
	forEachStampedLog(t, func(disk *memdisk.Disk, path string, start, _ int) {
		disk.GetContent(path)[start+sectorSize-8] ^= 1
		disk.GetContent(path)[start+sectorSize] ^= 1
		_, _, err := openOnDisk(disk)
		testutil.RequireValue(t, "whether the WAL is corrupt", errors.Is(err, wal.ErrCorrupt), true)
	})
}

// A power loss during the write can leave the same bytes, so the log is not corrupt. The doubt must outlast the recovery.
func TestDestroyedSectorInLastStampedBatchAfterPowerLossIsDoubt(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	faults := map[string]func(disk *memdisk.Disk, path string, offset int){
		"zeroes":      func(disk *memdisk.Disk, path string, offset int) { clear(disk.GetContent(path)[offset:][:sectorSize]) },
		"zeroed tail": func(disk *memdisk.Disk, path string, offset int) { clear(disk.GetContent(path)[offset:]) },
		"random bytes": func(disk *memdisk.Disk, path string, offset int) {
			_, _ = random.Read(disk.GetContent(path)[offset:][:sectorSize])
		},
		"truncation": func(disk *memdisk.Disk, path string, offset int) {
			file, _, err := disk.OpenFile(path)
			testutil.RequireNoError(t, errors.Join(err, file.Truncate(int64(offset)), file.Sync()))
		},
	}
	forEachStampedLog(t, func(original *memdisk.Disk, path string, start, end int) {
		for name, inject := range faults {
			for offset := start; offset < end; offset += sectorSize {
				disk := original.Clone()
				inject(disk, path, offset)
				testutil.RequireValue(t, "the number of gaps", countScannedGaps(t, disk), 1)
				// The end of the process interrupts each recovery one operation later, until one is complete.
				for operationCount, err := 1, errors.ErrUnsupported; err != nil; operationCount++ {
					disk.FailOperation(operationCount)
					if _, _, err = openOnDisk(disk); errors.Is(err, wal.ErrCorrupt) {
						t.Fatalf("%s at offset %d: %v", name, offset, err)
					}
				}
				disk.FailOperation(0)
				if log, _, err := openOnDisk(disk); err != nil || !log.IsCopy() {
					t.Fatalf("%s at offset %d: error %v, expected a log in doubt", name, offset, err)
				}
			}
		}
		page := int64(start / wal.PageSize)
		if log, _, err := openLog("wal", wal.Options{FS: &failingFS{original, page, page + 1, medium.ErrUnreadable}}); err == nil && !log.IsCopy() {
			t.Fatal("an unreadable page has passed for a torn write")
		}
	})
}

// Until a reboot, the end that is not synced shows even a write that the disk has dropped.
func TestDroppedStampedBatchAfterProcessCrashIsCorruption(t *testing.T) {
	disk := loadStampedLog(t, "last-page-of-segment")
	content := disk.GetContent(slices.Max(listSegments(disk)))
	copy(content[3*wal.PageSize:], disk.GetContent(listSegments(disk)[0])[:sectorSize])
	_, _, err := openOnDisk(disk)
	testutil.RequireValue(t, "whether the WAL is corrupt", errors.Is(err, wal.ErrCorrupt), true)
}

// Release 0.5.0 lost power while it wrote the first batch of a new segment, before the bounds had named that segment.
func TestStampedRangeOfEarlierSegmentJudgesNoBatch(t *testing.T) {
	disk := loadStampedLog(t, "first-batch")
	newest := slices.Max(listSegments(disk))
	log, _, err := openOnDisk(disk.Clone())
	testutil.RequireNoError(t, err)
	_, suffix, _ := strings.Cut(newest, "-")
	file, _, err := disk.OpenFile(fmt.Sprintf("wal/%016x-%s", uint64(log.GetEnd()), suffix))
	testutil.RequireNoError(t, errors.Join(err, file.Allocate(wal.PageSize)))
	if log, _, err = openOnDisk(disk); err != nil || log.IsCopy() {
		t.Fatalf("error %v, expected a log without a doubt", err)
	}
}

// Two segments with one start would be read in the order of their names, or be released by one position.
func TestEmptyStampedSegmentTakesOneBatch(t *testing.T) {
	disk := loadStampedLog(t, "first-batch")
	file, _, err := disk.OpenFile(listSegments(disk)[0])
	testutil.RequireNoError(t, errors.Join(err, file.Truncate(0), disk.Remove(boundsPath)))
	log, _, err := openOnDisk(disk)
	testutil.RequireNoError(t, err)
	for range 3 {
		appendPayload(log, []byte("record"))
		_, err = log.Sync()
		testutil.RequireNoError(t, err)
	}
	paths := listSegments(disk)
	if len(paths) != 2 || strings.Split(paths[0], "-")[0] == strings.Split(paths[1], "-")[0] || !strings.Contains(paths[1], ".v1.") {
		t.Fatalf("the segments are %v, expected a second one with another start and without stamps", paths)
	}
	_, replayed, err := openOnDisk(disk)
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the number of records", len(replayed), 3)
}
