package wal_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

type readCountingDisk struct {
	*memdisk.Disk
	readCount int
}

type readCountingFile struct {
	wal.File
	disk *readCountingDisk
}

func (d *readCountingDisk) OpenFile(path string) (wal.File, int64, error) {
	file, size, err := d.Disk.OpenFile(path)
	return readCountingFile{file, d}, size, err
}

func (f readCountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.readCount++
	return f.File.ReadAt(buffer, offset)
}

// Every third record is read. They span several segments, and the last ones are not durable.
func TestReaderReadsNeighbouringRecordsTogether(t *testing.T) {
	const recordCount, syncInterval = 1550, 100
	disk, random := &readCountingDisk{Disk: memdisk.New()}, rand.New(rand.NewPCG(1, 2))
	log, _, err := openLog("wal", wal.Options{FS: disk, SegmentSize: 1 << 20})
	testutil.RequireNoError(t, err)
	var starts []id.Position
	var payloads [][]byte
	for index := range recordCount {
		record := appendPayload(log, bytes.Repeat([]byte{byte(index)}, 1+random.IntN(5000)))
		if index%3 == 0 {
			starts, payloads = append(starts, record.start), append(payloads, record.payload)
		}
		if index%syncInterval == syncInterval-1 {
			_, err := log.Sync()
			testutil.RequireNoError(t, err)
		}
	}
	disk.readCount = 0
	reader := log.NewReader()
	for index, expected := range payloads {
		if payload, err := reader.Read(starts[index:]); err != nil || !bytes.Equal(payload, expected) {
			t.Fatalf("record %d has %d bytes and the error %v, expected its %d bytes", index, len(payload), err, len(expected))
		}
	}
	if disk.readCount > len(starts)/10 {
		t.Errorf("%d records took %d reads, expected at most a tenth as many", len(starts), disk.readCount)
	}
}
