package wal_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const testBallastSize = 3 * testSegmentSize

// testBallast is a list of paths.
type testBallast []string

func newBallast(t *testing.T, disk *memdisk.Disk, fileCount int) *testBallast {
	var ballast testBallast
	for index := range fileCount {
		ballast = append(ballast, fmt.Sprint("ballast-", index))
		file, _, err := disk.OpenFile(ballast[index])
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, errors.Join(file.Allocate(testBallastSize), file.Sync(), disk.SyncDirectory(".")))
	}
	return &ballast
}

func (b *testBallast) TakeFile(minBytes int64, rename func(path string) error) bool {
	if len(*b) == 0 || minBytes > testBallastSize || rename((*b)[0]) != nil {
		return false
	}
	*b = (*b)[1:]
	return true
}

func (m *crashModel) requireReplay(t *testing.T, disk *memdisk.Disk) {
	t.Helper()
	log, replayed, err := openOnDisk(disk)
	testutil.RequireNoError(t, err)
	m.checkReplay(t, log, replayed)
}

// The disk fills in the middle of a segment, at its end, and after the creation of an empty one.
func TestFullDiskContinuesInBallast(t *testing.T) {
	const segmentPageCount, ballastPageCount = testSegmentSize / wal.PageSize, testBallastSize / wal.PageSize
	for _, test := range []struct {
		pageCount       int
		hasEmptySegment bool
	}{{1, false}, {segmentPageCount, false}, {segmentPageCount, true}} {
		for failureIndex := range 12 {
			disk, log, records := writeSyncedRecords(t, test.pageCount)
			if test.hasEmptySegment {
				disk.FailOperation(3) // The write of the batch, after the creation of the segment and the sync of its name.
				appendPayload(log, nil)
				_, err := log.Sync()
				testutil.RequireValue(t, "whether the sync has failed", err != nil, true)
			}
			log, _, err := openLog("wal", wal.Options{FS: disk, SegmentSize: testSegmentSize, Ballast: newBallast(t, disk, 2)})
			testutil.RequireNoError(t, err)
			model := crashModel{records: records, durable: log.GetDurable()}
			disk.Full = true
			disk.FailOperation(failureIndex)
			for err == nil {
				model.records = append(model.records, appendPayload(log, []byte("record")))
				model.durable, err = log.Sync()
			}
			if failureIndex == 0 {
				testutil.RequireValue(t, "whether the error is ErrDiskFull", errors.Is(err, wal.ErrDiskFull), true)
				testutil.RequireValue(t, "the count of synced pages", int(model.durable/wal.PageSize), test.pageCount+2*ballastPageCount)
			}
			disk.LosePower(rand.New(rand.NewPCG(uint64(failureIndex), 0)))
			model.requireReplay(t, disk)
		}
	}
}

func TestRefusedOverwriteIsRetryable(t *testing.T) {
	for seed := range uint64(32) {
		disk, log, records := writeSyncedRecords(t, 1)
		model := crashModel{records: append(records, appendPayload(log, bytes.Repeat([]byte{1}, 3*wal.PageSize)))}
		disk.Full, disk.CopiesOnWrite = true, true
		var err error
		model.durable, err = log.Sync()
		testutil.RequireValue(t, "whether the error is ErrDiskFull", errors.Is(err, wal.ErrDiskFull), true)
		if seed%2 == 0 {
			disk.Full = false
			model.durable, err = log.Sync()
			testutil.RequireNoError(t, err)
			testutil.RequireValue(t, "the durable position", model.durable, log.GetEnd())
		}
		disk.LosePower(rand.New(rand.NewPCG(seed, 0)))
		model.requireReplay(t, disk)
	}
}

func TestOpenRepeatsRefusedOverwriteOfLastBatch(t *testing.T) {
	disk, log, records := writeSyncedRecords(t, 1)
	model := crashModel{records: append(records, appendPayload(log, []byte("record")))}
	disk.FailOperation(2) // The sync of the batch.
	_, err := log.Sync()
	testutil.RequireValue(t, "whether the sync has failed", err != nil, true)
	disk.Full, disk.CopiesOnWrite = true, true
	log, replayed, err := openLog("wal", wal.Options{FS: disk, SegmentSize: testSegmentSize, RetryWhileFull: func(writeFiles func() error) error {
		testutil.RequireValue(t, "whether the error is ErrDiskFull", errors.Is(writeFiles(), wal.ErrDiskFull), true)
		disk.Full = false
		return writeFiles()
	}})
	testutil.RequireNoError(t, err)
	model.durable = model.records[1].end
	model.checkReplay(t, log, replayed)
}

func TestOpenOnFullDiskKeepsRestOfBallast(t *testing.T) {
	disk, _, records := writeSyncedRecords(t, 1)
	options := wal.Options{FS: disk, SegmentSize: testSegmentSize, Ballast: newBallast(t, disk, 1)}
	model := crashModel{records: records}
	disk.Full = true
	for index := range uint64(testBallastSize / wal.PageSize) {
		log, replayed, err := openLog("wal", options)
		testutil.RequireNoError(t, err)
		model.checkReplay(t, log, replayed)
		model.records = append(model.records, appendPayload(log, []byte("record")))
		model.durable, err = log.Sync()
		testutil.RequireNoError(t, err)
		disk.LosePower(rand.New(rand.NewPCG(index, 0)))
		options.KeepsBlocks = true
	}
	model.requireReplay(t, disk)
}

func TestRecoveryThatKeepsBlocksMatchesModelAfterCrashes(t *testing.T) {
	for seed := range uint64(300) {
		disk, random := memdisk.New(), rand.New(rand.NewPCG(seed, 1))
		runCrashesWith(t, seed, disk, crashModel{}, func() (*wal.Log, []loggedRecord, error) {
			disk.Full, disk.CopiesOnWrite = random.IntN(2) == 0, random.IntN(4) == 0
			defer func() { disk.Full, disk.CopiesOnWrite = false, false }()
			return openLog("wal", wal.Options{FS: disk, SegmentSize: testSegmentSize, KeepsBlocks: true})
		})
	}
}

func TestOpenThatKeepsBlocksClearsLargestTornBatch(t *testing.T) {
	disk := memdisk.New()
	options := wal.Options{FS: disk, KeepsBlocks: true}
	log, _, err := openLog("wal", options)
	testutil.RequireNoError(t, err)
	appendPayload(log, []byte("record"))
	_, err = log.Sync()
	testutil.RequireNoError(t, err)
	bounds := bytes.Clone(disk.GetContent(boundsPath))
	appendPayload(log, bytes.Repeat([]byte{1}, wal.MaxRecordSize))
	_, err = log.Sync()
	testutil.RequireNoError(t, err)
	path := listSegments(disk)[0]
	copy(disk.GetContent(boundsPath), bounds)
	clear(disk.GetContent(path)[wal.PageSize:][:sectorSize])
	size := len(disk.GetContent(path))
	_, replayed, err := openLog("wal", options)
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the number of records", len(replayed), 1)
	testutil.RequireValue(t, "the number of zeroes after the first page", bytes.Count(disk.GetContent(path)[wal.PageSize:], []byte{0}), size-wal.PageSize)
}

// The node retires its segments if it has measured free space, which another program can take before the next batch.
func TestRetirementOnFullDiskKeepsRestOfBallast(t *testing.T) {
	disk, _, _ := writeSyncedRecords(t, 1)
	log, _, err := openLog("wal", wal.Options{FS: disk, SegmentSize: testSegmentSize, Ballast: newBallast(t, disk, 1)})
	testutil.RequireNoError(t, err)
	disk.Full = true
	appendPayload(log, []byte("record"))
	_, syncErr := log.Sync()
	_, err = log.RetireSegments()
	testutil.RequireNoError(t, errors.Join(syncErr, err))
	appendPayload(log, []byte("record"))
	_, err = log.Sync()
	knownbug.ExpectFailure(t, err)
}
