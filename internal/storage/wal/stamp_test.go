package wal_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const sectorSize = 512

func openStamped(disk wal.FS) (*wal.Log, []loggedRecord, error) {
	return openLog("wal", wal.Options{FS: disk, SegmentSize: testSegmentSize, CanStamp: func() bool { return true }})
}

func listSegments(disk *memdisk.Disk) []string {
	return slices.DeleteFunc(disk.ListPaths(), func(path string) bool { return filepath.Ext(path) != ".wal" })
}

// syncCountingDisk counts the syncs of files.
type syncCountingDisk struct {
	wal.FS
	syncCount int
}

type syncCountingFile struct {
	wal.File
	disk *syncCountingDisk
}

func (d *syncCountingDisk) OpenFile(path string) (wal.File, int64, error) {
	file, size, err := d.FS.OpenFile(path)
	return syncCountingFile{file, d}, size, err
}

func (f syncCountingFile) Sync() error {
	f.disk.syncCount++
	return f.File.Sync()
}

func TestOnlyFirstCommitOfSegmentNeedsSecondSync(t *testing.T) {
	// Small batches overwrite the filler of a new file, and large ones only the batches of a recycled one.
	for _, payloadSize := range []int{100, 100 << 10} {
		const segmentSize = 256 << 10
		files := memdisk.New()
		disk := &syncCountingDisk{FS: files}
		log, _, err := openLog("wal", wal.Options{FS: disk, SegmentSize: segmentSize, CanStamp: func() bool { return true }})
		testutil.RequireNoError(t, err)
		for log.GetEnd() < 8*segmentSize {
			segmentCount, isRecycled := len(listSegments(files)), log.GetEnd() > 3*segmentSize
			appendPayload(log, make([]byte, payloadSize))
			disk.syncCount = 0
			durable, err := log.Sync()
			testutil.RequireNoError(t, err)
			expectedCount := 1
			if len(listSegments(files)) > segmentCount {
				expectedCount = 2
			}
			if segmentCount == 0 {
				expectedCount++ // The bounds precede the first segment.
			}
			if isRecycled || payloadSize == 100 {
				testutil.RequireValue(t, fmt.Sprint("the number of syncs at position ", durable), disk.syncCount, expectedCount)
			}
			testutil.RequireNoError(t, log.Release(durable))
		}
	}
}

// Large batches leave no filler after them, so a power loss would make their zeroed sectors look as before the write.
func TestBatchBeyondStampsNeedsSecondSync(t *testing.T) {
	for seed := range uint64(16) {
		disk := memdisk.New()
		options := wal.Options{FS: disk, CanStamp: func() bool { return true }}
		log, _, err := openLog("wal", options)
		testutil.RequireNoError(t, err)
		var last loggedRecord
		for range 3 {
			last = appendPayload(log, bytes.Repeat([]byte{'r'}, 100<<10))
			_, err = log.Sync()
			testutil.RequireNoError(t, err)
		}
		disk.LosePower(rand.New(rand.NewPCG(seed, 0)))
		clear(disk.GetContent(listSegments(disk)[0])[last.start*64/63:])
		_, _, err = openLog("wal", options)
		testutil.RequireValue(t, "whether the WAL is corrupt", errors.Is(err, wal.ErrCorrupt), true)
	}
}

// A process that ends, and a disk that writes whole sectors, must leave no doubt. Any disk must leave no corruption.
func TestStampedLogMatchesModelAfterCrashes(t *testing.T) {
	doubtCount := 0
	for seed := range uint64(120) {
		random, disk, model := rand.New(rand.NewPCG(seed, 0)), memdisk.New(), crashModel{}
		disk.HasAtomicSectors = seed%3 == 0
		losesPower, upgradeRound := seed%3 != 1, random.IntN(4)
		for round := range 20 {
			disk.FailOperation(1 + random.IntN(40))
			// The upgrade happens while the log is open.
			canStamp := func() bool { return round > upgradeRound || round == upgradeRound && random.IntN(4) == 0 }
			log, replayed, err := openLog("wal", wal.Options{FS: disk, SegmentSize: testSegmentSize, CanStamp: canStamp})
			if errors.Is(err, wal.ErrCorrupt) {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if err == nil && log.IsCopy() {
				if doubtCount++; disk.HasAtomicSectors || !losesPower {
					t.Fatalf("seed %d: the log is in doubt, although no sector was destroyed", seed)
				}
			}
			if err == nil && log.MarkAsOriginal() == nil {
				model.checkReplay(t, log, replayed)
				log.EnableStartCheck()
				model.runUntilFailure(t, log, disk, random)
			}
			if losesPower && random.IntN(4) > 0 {
				disk.LosePower(random)
			}
		}
	}
	t.Logf("%d restarts were in doubt", doubtCount)
}

// The disk equals one whose power failed in the last sync, with one sector half written and all others complete.
func TestPowerLossThatDestroysSectorLeavesNoDoubt(t *testing.T) {
	disk, path, offset, _ := writeStampedLog(t, true, 1)
	copy(disk.GetContent(path)[offset+sectorSize:], bytes.Repeat([]byte{0xa5}, sectorSize))
	log, _, err := openStamped(disk)
	testutil.RequireNoError(t, err)
	var violation error
	if log.IsCopy() {
		violation = errors.New("the restart is suspected")
	}
	knownbug.ExpectFailure(t, violation)
}

// writeStampedLog returns a disk whose last batch took one sync. That has lastPageCount pages from offset on in the file at
// path. A power loss has undone the end that was not synced.
func writeStampedLog(t *testing.T, isRecycled bool, lastPageCount int) (disk *memdisk.Disk, path string, offset, recordCount int) {
	disk = memdisk.New()
	log, _, err := openStamped(disk)
	testutil.RequireNoError(t, err)
	commit := func(size int) {
		appendPayload(log, bytes.Repeat([]byte{'r'}, size))
		durable, err := log.Sync()
		testutil.RequireNoError(t, errors.Join(err, log.Release(durable)))
	}
	for index := 0; isRecycled && index < 2*testSegmentSize/wal.PageSize; index++ {
		commit(10)
	}
	commit(10)
	syncedBounds := bytes.Clone(disk.GetContent(boundsPath)[:wal.PageSize])
	commit(10)
	commit(lastPageCount*wal.PageSize*63/64 - 100)
	if !bytes.HasPrefix(disk.GetContent(boundsPath), syncedBounds) {
		t.Fatal("the last batches have synced the bounds")
	}
	disk = disk.Clone()
	clear(disk.GetContent(boundsPath)[wal.PageSize:])
	return disk, slices.Max(listSegments(disk)), 2 * wal.PageSize, 3
}

func countScannedGaps(t *testing.T, disk wal.FS) (gapCount int) {
	_, err := wal.Scan("wal", disk, func([]byte) {}, func() { gapCount++ })
	testutil.RequireNoError(t, err)
	return gapCount
}

func forEachStampedLog(t *testing.T, test func(disk *memdisk.Disk, path string, start, end int)) {
	for variant := range 4 {
		pageCount := 1 + variant/2*2
		disk, path, start, recordCount := writeStampedLog(t, variant%2 == 1, pageCount)
		log, replayed, err := openStamped(disk.Clone())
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
			if _, replayed, err := openStamped(disk); !errors.Is(err, wal.ErrCorrupt) || gapCount != 1 {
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
				if _, _, err = openStamped(disk); errors.Is(err, wal.ErrCorrupt) {
					t.Fatalf("offset %d: %v", offset, err)
				}
			}
			disk.FailOperation(0)
			if log, _, err := openStamped(disk); err != nil || !log.IsCopy() {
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
			if log, _, err := openStamped(disk); !errors.Is(err, wal.ErrCorrupt) && (err != nil || !log.IsCopy()) {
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
			if log, _, err := openStamped(disk.Clone()); err != nil || log.IsCopy() {
				t.Fatalf("offset %d: error %v, expected a log without a doubt", offset, err)
			}
			disk.GetContent(path)[start+100] ^= 1
			if _, _, err := openStamped(disk); !errors.Is(err, wal.ErrCorrupt) {
				t.Fatalf("offset %d with a damaged batch: error %v, expected ErrCorrupt", offset, err)
			}
		}
	})
}

func TestDamagedTagIsNoTornWrite(t *testing.T) {
	forEachStampedLog(t, func(disk *memdisk.Disk, path string, start, _ int) {
		disk.GetContent(path)[start+sectorSize-8] ^= 1
		disk.GetContent(path)[start+sectorSize] ^= 1
		_, _, err := openStamped(disk)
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
					if _, _, err = openStamped(disk); errors.Is(err, wal.ErrCorrupt) {
						t.Fatalf("%s at offset %d: %v", name, offset, err)
					}
				}
				disk.FailOperation(0)
				if log, _, err := openStamped(disk); err != nil || !log.IsCopy() {
					t.Fatalf("%s at offset %d: error %v, expected a log in doubt", name, offset, err)
				}
			}
		}
		page := int64(start / wal.PageSize)
		if log, _, err := openStamped(&failingFS{original, page, page + 1, medium.ErrUnreadable}); err == nil && !log.IsCopy() {
			t.Fatal("an unreadable page has passed for a torn write")
		}
	})
}

// Until a reboot, the end that is not synced shows even a write that the disk has dropped.
func TestDroppedStampedBatchAfterProcessCrashIsCorruption(t *testing.T) {
	disk := memdisk.New()
	log, _, err := openStamped(disk)
	testutil.RequireNoError(t, err)
	var previousSegment, previousBounds []byte
	for index := range 3 {
		if index > 0 {
			previousSegment, previousBounds = bytes.Clone(disk.GetContent(listSegments(disk)[0])), bytes.Clone(disk.GetContent(boundsPath))
		}
		appendPayload(log, []byte("record"))
		_, err := log.Sync()
		testutil.RequireNoError(t, err)
	}
	// A tool that restores only the changed files must replace this one, or its identity would not change.
	testutil.RequireValue(t, "whether the bounds file is unchanged", bytes.Equal(disk.GetContent(boundsPath), previousBounds), false)
	copy(disk.GetContent(listSegments(disk)[0]), previousSegment)
	_, _, err = openStamped(disk)
	testutil.RequireValue(t, "whether the WAL is corrupt", errors.Is(err, wal.ErrCorrupt), true)
}

func TestLogGetsStampsOnlyOnceTheyAreAllowed(t *testing.T) {
	directory, canStamp := t.TempDir(), false
	options := wal.Options{CanStamp: func() bool { return canStamp }}
	log, _, err := openLog(directory, options)
	testutil.RequireNoError(t, err)
	var model crashModel
	random := rand.NewChaCha8([32]byte{})
	for index, size := range []int{10, 5000, 10, 3 << 20, 504, 10} {
		canStamp = index >= 2
		payload := make([]byte, size)
		_, _ = random.Read(payload)
		model.records = append(model.records, appendPayload(log, payload))
		model.durable, err = log.Sync()
		testutil.RequireNoError(t, err)
		stored, err := log.Read(model.records[index].start)
		testutil.RequireNoError(t, err)
		testutil.RequireValue(t, "whether the record is intact", bytes.Equal(stored, payload), true)
		paths, _ := filepath.Glob(filepath.Join(directory, "*.wal"))
		testutil.RequireValue(t, "whether a segment has stamps", strings.Contains(strings.Join(paths, " "), ".v2."), canStamp)
	}
	testutil.RequireNoError(t, log.Close())
	log, replayed, err := openLog(directory, options)
	testutil.RequireNoError(t, err)
	model.checkReplay(t, log, replayed)
	testutil.RequireNoError(t, log.Close())
}

// Two segments with one start would be read in the order of their names, or be released by one position.
func TestUpgradeAfterEmptySegmentKeepsRecords(t *testing.T) {
	disk := memdisk.New()
	log, _, err := openOnDisk(disk)
	testutil.RequireNoError(t, err)
	appendPayload(log, []byte("lost"))
	disk.FailOperation(7) // The creation of the bounds and of the segment, and the syncs of their names, succeed.
	if _, err := log.Sync(); err == nil || len(listSegments(disk)) != 1 {
		t.Fatalf("Sync returned %v with the segments %v, expected a failed write", err, listSegments(disk))
	}
	log, _, err = openStamped(disk)
	testutil.RequireNoError(t, err)
	for range 2 {
		appendPayload(log, []byte("record"))
		_, err = log.Sync()
		testutil.RequireNoError(t, err)
	}
	paths := listSegments(disk)
	if len(paths) != 2 || strings.Split(paths[0], "-")[0] == strings.Split(paths[1], "-")[0] {
		t.Fatalf("the segments are %v, expected two with different starts", paths)
	}
	_, replayed, err := openStamped(disk)
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the number of records", len(replayed), 2)
}
