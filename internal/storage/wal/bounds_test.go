package wal_test

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const boundsPath = "wal/synced-bounds"

func TestLossOfOldestOrNewestSegmentIsCorruption(t *testing.T) {
	for _, index := range []int{0, 2} {
		disk, _, _ := writeSyncedRecords(t, 20)
		testutil.RequireNoError(t, disk.Remove(disk.ListPaths()[index]))
		gapCount := 0
		_, err := wal.Scan("wal", disk, func([]byte) {}, func() { gapCount++ })
		testutil.RequireNoError(t, err)
		if _, _, err := openOnDisk(disk); !errors.Is(err, wal.ErrCorrupt) || gapCount != 1 {
			t.Errorf("without segment %d: error %v and %d gaps, expected ErrCorrupt and 1", index, err, gapCount)
		}
	}
}

func TestDamagedBoundsCostNoRecord(t *testing.T) {
	original, _, records := writeSyncedRecords(t, 20)
	for offset := range 32 {
		disk := original.Clone()
		disk.GetContent(boundsPath)[offset] ^= 0x10
		_, replayed, err := openOnDisk(disk)
		testutil.RequireNoError(t, err)
		testutil.RequireValue(t, "the number of records", len(replayed), len(records))
	}
}

// Until an upgrade is finalized, an earlier release may run on the log, and does not update the bounds.
func TestEarlierReleaseMayReleaseSegmentsWithoutStartCheck(t *testing.T) {
	disk := memdisk.New()
	log, _, err := openOnDisk(disk)
	testutil.RequireNoError(t, err)
	for range 3 {
		appendPayload(log, make([]byte, testSegmentSize))
	}
	_, err = log.Sync()
	testutil.RequireNoError(t, errors.Join(err, disk.Remove(disk.ListPaths()[0])))
	_, _, err = openOnDisk(disk)
	testutil.RequireNoError(t, err)
}

func TestLossOfBoundsIsRecordedUntilMarkAsOriginal(t *testing.T) {
	disk, _, _ := writeSyncedRecords(t, 20)
	testutil.RequireNoError(t, disk.Remove(boundsPath))
	for _, step := range []struct {
		mark     func(*wal.Log) error
		expected bool
	}{{(*wal.Log).MarkAsCopy, true}, {(*wal.Log).MarkAsOriginal, true}, {(*wal.Log).MarkAsCopy, false}, {(*wal.Log).Close, false}} {
		log, _, err := openOnDisk(disk)
		testutil.RequireNoError(t, err)
		testutil.RequireValue(t, "whether the log has lost its bounds", log.HasLostBounds(), step.expected)
		testutil.RequireNoError(t, step.mark(log))
	}
}

// copyOnWriteDisk refuses to overwrite the bounds while isFull is true.
type copyOnWriteDisk struct {
	*memdisk.Disk
	isFull bool
}

type copyOnWriteFile struct {
	wal.File
	disk *copyOnWriteDisk
}

func (d *copyOnWriteDisk) OpenFile(path string) (wal.File, int64, error) {
	file, size, err := d.Disk.OpenFile(path)
	if err == nil && path == boundsPath {
		file = copyOnWriteFile{file, d}
	}
	return file, size, err
}

func (f copyOnWriteFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.disk.isFull {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

func TestUnwritableBoundsDelayAcknowledgementAndRelease(t *testing.T) {
	original, _, records := writeSyncedRecords(t, 20)
	disk := &copyOnWriteDisk{Disk: original, isFull: true}
	log, _, err := openLog("wal", wal.Options{FS: disk, SegmentSize: testSegmentSize})
	testutil.RequireNoError(t, err)
	model := crashModel{records: append(records, appendPayload(log, []byte("delayed"))), durable: log.GetDurable()}
	if durable, err := log.Sync(); !errors.Is(err, wal.ErrDiskFull) || durable != model.durable {
		t.Fatalf("Sync returned %d and %v, expected %d and ErrDiskFull", durable, err, model.durable)
	}
	testutil.RequireNoError(t, log.Release(model.durable))
	for _, isFull := range []bool{true, false} {
		if disk.isFull = isFull; !isFull {
			model.durable, err = log.Sync()
			testutil.RequireNoError(t, err)
		}
		reopened, replayed, err := openOnDisk(disk.Clone())
		testutil.RequireNoError(t, err)
		testutil.RequireValue(t, "whether the log is in doubt", reopened.IsCopy(), false)
		model.checkReplay(t, reopened, replayed)
	}
}

// descriptorDisk fails every failurePeriod-th operation that needs a new descriptor.
type descriptorDisk struct {
	*memdisk.Disk
	failurePeriod, operationCount int
}

func (d *descriptorDisk) isExhausted() bool {
	d.operationCount++
	return d.failurePeriod != 0 && d.operationCount%d.failurePeriod == 0
}

func (d *descriptorDisk) OpenFile(path string) (wal.File, int64, error) {
	if d.isExhausted() {
		return nil, 0, syscall.EMFILE
	}
	return d.Disk.OpenFile(path)
}

func (d *descriptorDisk) SyncDirectory(path string) error {
	if d.isExhausted() {
		return syscall.ENFILE
	}
	return d.Disk.SyncDirectory(path)
}

func TestLackOfDescriptorsIsRetryable(t *testing.T) {
	for seed := range uint64(200) {
		disk, random, model := &descriptorDisk{Disk: memdisk.New()}, rand.New(rand.NewPCG(seed, 0)), crashModel{}
		log, _, err := openLog("wal", wal.Options{FS: disk, SegmentSize: testSegmentSize})
		testutil.RequireNoError(t, err)
		log.EnableStartCheck()
		disk.failurePeriod = 2 + random.IntN(4)
		for range 1 + random.IntN(30) {
			model.records = append(model.records, appendPayload(log, make([]byte, testSegmentSize/2)))
			for err = wal.ErrDiskFull; errors.Is(err, wal.ErrDiskFull); {
				model.durable, err = log.Sync()
			}
			testutil.RequireNoError(t, err)
			if random.IntN(4) == 0 {
				model.released = model.durable
				testutil.RequireNoError(t, log.Release(model.released))
			}
		}
		disk.LosePower(random)
		log, replayed, err := openOnDisk(disk.Disk)
		testutil.RequireNoError(t, err)
		model.checkReplay(t, log, replayed)
	}
}
