//go:build !race

// The enumeration has one goroutine, and takes six times as long with the race detector.

package wal_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// logHistory describes how a log is written. Each batch has one record.
type logHistory struct {
	// The last batch has lastPageCount pages, and all others have one.
	batchCount, lastPageCount int
	// hasRecycledSegments releases all but the latest three segments.
	hasRecycledSegments, hasSecondBoundsPage bool
}

// writtenLog is the intact result of a logHistory. Its last batch is [lastOffset, endOffset) in the newest segment.
type writtenLog struct {
	disk                  *memdisk.Disk
	records               []loggedRecord
	lastOffset, endOffset int
}

// diskDamage is a named change of a log's files.
type diskDamage struct {
	name   string
	inject func(disk *memdisk.Disk)
}

func writeHistory(t *testing.T, history logHistory) writtenLog {
	const segmentSize = 4 * wal.PageSize
	written, batchCount := writtenLog{disk: memdisk.New()}, 0
	log, _, err := openLog("wal", wal.Options{FS: written.disk, SegmentSize: segmentSize})
	testutil.RequireNoError(t, err)
	log.EnableStartCheck()
	testutil.RequireNoError(t, log.MarkAsOriginal())
	if history.hasSecondBoundsPage {
		_, err = log.EnableSecondBoundsPage()
		testutil.RequireNoError(t, err)
	}
	for total := history.batchCount; batchCount < total; batchCount++ {
		pageCount, segmentCount := 1, len(listSegments(written.disk))
		if batchCount == total-1 {
			pageCount = history.lastPageCount
		}
		payload := bytes.Repeat([]byte{byte(batchCount + 1)}, pageCount*wal.PageSize*63/64-100)
		written.records = append(written.records, appendPayload(log, payload))
		_, err := log.Sync()
		testutil.RequireNoError(t, err)
		if written.lastOffset = written.endOffset; len(listSegments(written.disk)) > segmentCount {
			written.lastOffset = 0
		}
		written.endOffset = written.lastOffset + pageCount*wal.PageSize
		if durable := log.GetDurable(); history.hasRecycledSegments && durable > 2*segmentSize {
			testutil.RequireNoError(t, log.Release(durable-2*segmentSize))
		}
	}
	written.records = slices.DeleteFunc(written.records, func(record loggedRecord) bool { return record.start < log.GetFirst() })
	testutil.RequireNoError(t, log.Close())
	return written
}

func makeDeletion(t *testing.T, path string) diskDamage {
	return diskDamage{"deletion of " + path, func(disk *memdisk.Disk) { testutil.RequireNoError(t, disk.Remove(path)) }}
}

func makeTruncation(t *testing.T, path string, size int) diskDamage {
	return diskDamage{fmt.Sprintf("truncation of %s to %d bytes", path, size), func(disk *memdisk.Disk) {
		file, _, err := disk.OpenFile(path)
		testutil.RequireNoError(t, errors.Join(err, file.Truncate(int64(size))))
	}}
}

// makeOverwrite calls change for the size bytes from each of offsets on.
func makeOverwrite(kind, path string, change func([]byte), size int, offsets ...int) diskDamage {
	return diskDamage{fmt.Sprintf("%s in %d bytes of %s at %v", kind, size, path, offsets), func(disk *memdisk.Disk) {
		for _, offset := range offsets {
			change(disk.GetContent(path)[offset:][:size])
		}
	}}
}

func flipFirstBit(data []byte) { data[0] ^= 1 }

func fillWithZeroes(data []byte) { clear(data) }

func fillWithRandomBytes(data []byte) { _, _ = rand.NewChaCha8([32]byte{}).Read(data) }

// listBoundsDamage starts with no damage.
func listBoundsDamage(t *testing.T, fileSize int) []diskDamage {
	const recordSize = 28
	list := []diskDamage{
		{"intact bounds", func(*memdisk.Disk) {}}, makeDeletion(t, boundsPath),
		makeTruncation(t, boundsPath, sectorSize), makeTruncation(t, boundsPath, wal.PageSize),
		makeOverwrite("zeroes", boundsPath, fillWithZeroes, sectorSize, 0),
		makeOverwrite("zeroes", boundsPath, fillWithZeroes, wal.PageSize, 0),
		makeOverwrite("random bytes", boundsPath, fillWithRandomBytes, wal.PageSize, 0),
	}
	// The records hold the first and the end, the file identity, and the stamped range.
	for _, record := range []int{0, 64, 128} {
		list = append(list, makeTruncation(t, boundsPath, record), makeTruncation(t, boundsPath, record+recordSize))
		// The fields are the checksum, the length and two values.
		for _, field := range []int{0, 8, 12, 20} {
			var copies []int
			for sector := 0; sector+sectorSize <= fileSize; sector += sectorSize {
				copies = append(copies, sector+record+field)
			}
			list = append(list, makeOverwrite("a flipped bit", boundsPath, flipFirstBit, 1, copies[0]),
				makeOverwrite("a flipped bit", boundsPath, flipFirstBit, 1, copies...))
			if field == 0 {
				list = append(list, makeOverwrite("zeroes", boundsPath, fillWithZeroes, recordSize, copies...))
			}
		}
	}
	return list
}

// listSegmentDamage starts with no damage.
func listSegmentDamage(t *testing.T, written writtenLog) []diskDamage {
	list, paths := []diskDamage{{"intact segments", func(*memdisk.Disk) {}}}, listSegments(written.disk)
	for _, path := range paths {
		list = append(list, makeTruncation(t, path, 0), makeTruncation(t, path, wal.PageSize))
		// A directory without any segment is a new log. It records no process, so its server is behind or takes a new ID.
		if len(paths) > 1 {
			list = append(list, makeDeletion(t, path))
		}
	}
	newest := paths[len(paths)-1]
	list = append(list, makeOverwrite("zeroes", newest, fillWithZeroes, written.endOffset, 0))
	for page := written.lastOffset; page < written.endOffset; page += wal.PageSize {
		list = append(list, makeTruncation(t, newest, page), makeTruncation(t, newest, page+sectorSize),
			makeOverwrite("a flipped bit", newest, flipFirstBit, 1, page),
			makeOverwrite("a flipped bit", newest, flipFirstBit, 1, page+100),
			makeOverwrite("zeroes", newest, fillWithZeroes, wal.PageSize, page),
			makeOverwrite("random bytes", newest, fillWithRandomBytes, wal.PageSize, page))
	}
	return list
}

// checkRecovery opens disk twice, because the first recovery removes the damage and the process can end after it. A clean stop
// ends the doubt of a log that reaches its position, unless HasLostBounds is true. So only that covers a missing start.
func checkRecovery(disk *memdisk.Disk, expected []loggedRecord, isIntact bool) error {
	for attempt := range 2 {
		log, replayed, err := openOnDisk(disk)
		if errors.Is(err, wal.ErrCorrupt) && attempt == 0 && !isIntact {
			return nil
		} else if err != nil {
			return err
		}
		isComplete := slices.EqualFunc(replayed, expected, func(a, b loggedRecord) bool {
			return a.start == b.start && bytes.Equal(a.payload, b.payload)
		})
		lacksStart := log.GetFirst() > expected[0].start
		if isIntact && (log.IsCopy() || !isComplete) || !isComplete && !log.IsCopy() || lacksStart && !log.HasLostBounds() {
			return fmt.Errorf("recovery %d replayed %d of %d records from position %d, with IsCopy %t and HasLostBounds %t",
				attempt+1, len(replayed), len(expected), log.GetFirst(), log.IsCopy(), log.HasLostBounds())
		}
	}
	return nil
}

// loadWrittenLog returns a log of release 0.5.0. A power loss discards the end that its bounds have not synced.
func loadWrittenLog(t *testing.T, name string, recordCount, lastPage, endPage int, hasLostPower bool) writtenLog {
	disk := loadStampedLog(t, name)
	_, records, err := openOnDisk(disk.Clone())
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the number of records in "+name, len(records), recordCount)
	if hasLostPower {
		clear(disk.GetContent(boundsPath)[wal.PageSize:])
	}
	return writtenLog{disk, records, lastPage * wal.PageSize, endPage * wal.PageSize}
}

func TestNoPairOfDamageHidesLossOfSyncedRecord(t *testing.T) {
	logs := map[string]writtenLog{}
	for _, isSet := range []bool{false, true} {
		for _, history := range []logHistory{{1, 1, false, isSet}, {9, 1, false, isSet}, {22, 2, true, isSet}} {
			logs[fmt.Sprintf("%+v", history)] = writeHistory(t, history)
		}
		for name, counts := range map[string]struct{ records, lastPage, endPage int }{
			"first-batch": {1, 0, 1}, "first-batch-of-segment": {9, 0, 2}, "last-page-of-segment": {12, 3, 4}, "recycled": {11, 2, 4},
			"finalized-first-batch": {7, 0, 1}, "finalized-second-batch": {8, 1, 3}, "finalized-recycled": {11, 2, 3},
		} {
			logs[fmt.Sprintf("%s, hasLostPower %t", name, isSet)] = loadWrittenLog(t, name, counts.records, counts.lastPage, counts.endPage, isSet)
		}
	}
	for name, written := range logs {
		segmentDamage := listSegmentDamage(t, written)
		for boundsIndex, bounds := range listBoundsDamage(t, len(written.disk.GetContent(boundsPath))) {
			for segmentIndex, segments := range segmentDamage {
				disk := written.disk.Clone()
				bounds.inject(disk)
				segments.inject(disk)
				if err := checkRecovery(disk, written.records, boundsIndex == 0 && segmentIndex == 0); err != nil {
					t.Fatalf("%s, %s, %s: %v", name, bounds.name, segments.name, err)
				}
			}
		}
	}
}
