package wal_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const testSegmentSize = 8 * wal.PageSize

type loggedRecord struct {
	start, end id.Position
	payload    []byte
}

func openOnDisk(disk *memdisk.Disk) (*wal.Log, []loggedRecord, error) {
	return openLog("wal", wal.Options{FS: disk, SegmentSize: testSegmentSize})
}

func openLog(directory string, options wal.Options) (*wal.Log, []loggedRecord, error) {
	var replayed []loggedRecord
	log, err := wal.Open(directory, options, func(start id.Position, record []byte) error {
		replayed = append(replayed, loggedRecord{start: start, payload: bytes.Clone(record)})
		return nil
	})
	return log, replayed, err
}

func appendPayload(log *wal.Log, payload []byte) loggedRecord {
	start, end := log.Append(testutil.RawMessage(payload))
	return loggedRecord{start, end, payload}
}

// writeSyncedRecords returns a disk with one synced batch for each record.
func writeSyncedRecords(t testing.TB, count int) (*memdisk.Disk, *wal.Log, []loggedRecord) {
	disk := memdisk.New()
	log, _, err := openOnDisk(disk)
	testutil.RequireNoError(t, err)
	log.EnableStartCheck()
	var records []loggedRecord
	for index := range count {
		records = append(records, appendPayload(log, fmt.Appendf(nil, "record %d", index)))
		_, err := log.Sync()
		testutil.RequireNoError(t, err)
	}
	return disk, log, records
}

// crashModel holds what a log must and may contain.
type crashModel struct {
	records           []loggedRecord
	durable, released id.Position
}

// checkReplay requires that replayed is a contiguous part of the records that includes every durable, unreleased one.
func (m *crashModel) checkReplay(t *testing.T, log *wal.Log, replayed []loggedRecord) {
	t.Helper()
	if log.GetEnd() < m.durable || log.GetEnd() != log.GetDurable() || log.GetFirst() > m.released {
		t.Fatalf("recovered [%d, %d), expected at least [%d, %d)", log.GetFirst(), log.GetEnd(), m.released, m.durable)
	}
	var expected []loggedRecord
	for _, record := range m.records {
		if record.start >= log.GetFirst() && record.end <= log.GetEnd() {
			expected = append(expected, record)
		}
	}
	if len(replayed) != len(expected) {
		t.Fatalf("replayed %d records, expected %d", len(replayed), len(expected))
	}
	for index, record := range expected {
		if replayed[index].start != record.start || !bytes.Equal(replayed[index].payload, record.payload) {
			t.Fatalf("replayed record at position %d differs from the appended one at %d", replayed[index].start, record.start)
		}
	}
	m.records, m.durable = expected, log.GetEnd()
}

// runUntilFailure performs random operations until the disk fails.
func (m *crashModel) runUntilFailure(t *testing.T, log *wal.Log, disk *memdisk.Disk, random *rand.Rand) {
	for range 60 {
		switch operation := random.IntN(10); {
		case operation < 5:
			// Few distinct sizes make new records align with the remains of discarded ones.
			size := [...]int{0, 100, wal.PageSize - 24, wal.PageSize - 12, 2 * testSegmentSize}[random.IntN(5)]
			m.records = append(m.records, appendPayload(log, bytes.Repeat([]byte{byte(random.Uint32())}, size)))
		case operation < 8:
			disk.Full = random.IntN(5) == 0
			durable, err := log.Sync()
			m.durable, disk.Full = durable, false
			if err != nil && !errors.Is(err, wal.ErrDiskFull) {
				return
			}
		case operation < 9:
			m.released = max(m.released, id.Position(random.Uint64N(uint64(m.durable)+1)))
			if log.Release(m.released) != nil {
				return
			}
		case len(m.records) > 0:
			record := m.records[random.IntN(len(m.records))]
			payload, err := log.Read(record.start)
			if record.start < log.GetFirst() && errors.Is(err, wal.ErrOutOfRange) {
				continue
			}
			if err != nil || !bytes.Equal(payload, record.payload) {
				t.Fatalf("Read(%d) returned %d bytes and %v, expected %d bytes", record.start, len(payload), err, len(record.payload))
			}
		}
	}
}

func runCrashes(t *testing.T, seed uint64, disk *memdisk.Disk, model crashModel) {
	runCrashesWith(t, seed, disk, model, func() (*wal.Log, []loggedRecord, error) { return openOnDisk(disk) })
}

func runCrashesWith(t *testing.T, seed uint64, disk *memdisk.Disk, model crashModel, recoverLog func() (*wal.Log, []loggedRecord, error)) {
	random := rand.New(rand.NewPCG(seed, 0))
	for round := range 20 {
		disk.FailOperation(1 + random.IntN(25))
		log, replayed, err := recoverLog()
		if errors.Is(err, wal.ErrCorrupt) {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if err == nil {
			testutil.RequireValue(t, fmt.Sprint("whether the log is in doubt with seed ", seed), log.IsCopy(), false)
			model.checkReplay(t, log, replayed)
			log.EnableStartCheck()
			if round >= int(seed%20) {
				_, err = log.EnableSecondBoundsPage()
			}
		}
		if err == nil {
			model.runUntilFailure(t, log, disk, random)
		}
		if random.IntN(4) > 0 {
			disk.LosePower(random)
		}
	}
}

func TestRecoveryMatchesModelAfterCrashes(t *testing.T) {
	for seed := range uint64(300) {
		runCrashes(t, seed, memdisk.New(), crashModel{})
	}
}

func TestDamageIsCorruptionUnlessInLastBatchWithoutBounds(t *testing.T) {
	const recordCount = 20
	original, _, records := writeSyncedRecords(t, recordCount)
	for index, record := range records {
		for position := record.start &^ (wal.PageSize - 1); position < record.end; position++ {
			disk := original.Clone()
			disk.GetContent(disk.ListPaths()[position/testSegmentSize])[position%testSegmentSize] ^= 0x10
			if _, _, err := openOnDisk(disk); !errors.Is(err, wal.ErrCorrupt) {
				t.Fatalf("damage at position %d within the bounds: error %v, expected ErrCorrupt", position, err)
			}
			testutil.RequireNoError(t, disk.Remove(boundsPath))
			log, replayed, err := openOnDisk(disk)
			if index < recordCount-1 && !errors.Is(err, wal.ErrCorrupt) {
				t.Fatalf("damage at position %d: error %v, expected ErrCorrupt", position, err)
			}
			if index == recordCount-1 && (err != nil || len(replayed) != index || !log.IsCopy()) {
				t.Fatalf("damage at position %d: %d records and error %v, expected a log in doubt", position, len(replayed), err)
			}
		}
	}
}

func TestReadDetectsDamage(t *testing.T) {
	disk, log, records := writeSyncedRecords(t, 2)
	disk.GetContent(disk.ListPaths()[0])[records[0].end-1] ^= 1
	if _, err := log.Read(records[0].start); !errors.Is(err, wal.ErrCorrupt) {
		t.Fatalf("error %v, expected ErrCorrupt", err)
	}
}

func TestMissingSegmentIsCorruption(t *testing.T) {
	disk, _, _ := writeSyncedRecords(t, 20)
	testutil.RequireNoError(t, disk.Remove(disk.ListPaths()[1]))
	if _, _, err := openOnDisk(disk); !errors.Is(err, wal.ErrCorrupt) {
		t.Fatalf("error %v, expected ErrCorrupt", err)
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	disk, _, _ := writeSyncedRecords(t, 1)
	path := disk.ListPaths()[0]
	testutil.RequireNoError(t, disk.Rename(path, strings.Replace(path, ".v1.", ".v3.", 1)))
	if _, _, err := openOnDisk(disk); !errors.Is(err, wal.ErrUnsupportedFormat) || !strings.Contains(err.Error(), "version 3") {
		t.Fatalf("error %v, expected ErrUnsupportedFormat that names version 3", err)
	}
}

func TestFailedSyncIsPermanent(t *testing.T) {
	disk, log, _ := writeSyncedRecords(t, 1)
	expected := log.GetDurable()
	disk.FailOperation(2)
	for range 3 {
		log.Append(testutil.RawMessage("unsynced"))
		if durable, err := log.Sync(); err == nil || errors.Is(err, wal.ErrDiskFull) || durable != expected {
			t.Fatalf("Sync returned %d and %v, expected %d and a permanent error", durable, err, expected)
		}
	}
}

func TestFullDiskIsRetryable(t *testing.T) {
	disk, log, _ := writeSyncedRecords(t, testSegmentSize/wal.PageSize)
	disk.Full = true
	record := appendPayload(log, []byte("delayed"))
	if durable, err := log.Sync(); !errors.Is(err, wal.ErrDiskFull) || durable >= record.end {
		t.Fatalf("Sync returned %d and %v, expected ErrDiskFull", durable, err)
	}
	disk.Full = false
	if durable, err := log.Sync(); err != nil || durable < record.end {
		t.Fatalf("Sync returned %d and %v, expected at least %d", durable, err, record.end)
	}
}

func TestConcurrentUseOnSystemFS(t *testing.T) {
	directory, options := t.TempDir()+"/nested/wal", wal.Options{SegmentSize: 64 << 10}
	log, _, err := openLog(directory, options)
	testutil.RequireNoError(t, err)
	var group sync.WaitGroup
	for writer := range 4 {
		group.Go(func() {
			for sequence := range 60 {
				record := appendPayload(log, bytes.Repeat([]byte{byte(writer), byte(sequence)}, 50*sequence))
				_, syncErr := log.Sync()
				payload, err := log.Read(record.start)
				if !errors.Is(err, wal.ErrOutOfRange) && !bytes.Equal(payload, record.payload) {
					t.Errorf("Read(%d) returned a different record, error %v", record.start, err)
				}
				if err := errors.Join(syncErr, log.Release(record.start/2)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	first, end := log.GetFirst(), log.GetEnd()
	testutil.RequireNoError(t, log.Close())
	log, replayed, err := openLog(directory, options)
	testutil.RequireNoError(t, err)
	if first == 0 || log.GetFirst() != first || log.GetEnd() != end || len(replayed) == 0 {
		t.Fatalf("reopened [%d, %d) with %d records, expected [%d, %d)", log.GetFirst(), log.GetEnd(), len(replayed), first, end)
	}
	testutil.RequireNoError(t, log.Close())
}

// FuzzRecovery overwrites part of a segment and truncates it. Open must report corruption or replay a prefix.
func FuzzRecovery(f *testing.F) {
	f.Add(uint16(0), []byte{1}, uint16(testSegmentSize))
	f.Add(uint16(wal.PageSize+8), []byte{0xff, 0xff, 0xff, 0xff}, uint16(2*wal.PageSize))
	f.Add(uint16(100), []byte{}, uint16(wal.PageSize+20))
	original, _, records := writeSyncedRecords(f, 6)
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte, size uint16) {
		disk := original.Clone()
		path := disk.ListPaths()[0]
		copy(disk.GetContent(path)[offset%testSegmentSize:], damage)
		file, _, err := disk.OpenFile(path)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, file.Truncate(int64(size)))
		log, replayed, err := openOnDisk(disk)
		if !errors.Is(err, wal.ErrCorrupt) {
			testutil.RequireNoError(t, err)
			(&crashModel{records: records}).checkReplay(t, log, replayed)
		}
	})
}
