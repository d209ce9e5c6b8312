package wal

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const (
	benchmarkRecordSize = 600
	// benchmarkRetention is the size of the log after which its older half is released.
	benchmarkRetention = 128 << 20
)

// startMeasurement returns a function that reports the process's CPU time and written bytes for each record.
func startMeasurement(b *testing.B, groupSize int) (report func()) {
	var before, after unix.Rusage
	testutil.RequireNoError(b, unix.Getrusage(unix.RUSAGE_SELF, &before))
	return func() {
		testutil.RequireNoError(b, unix.Getrusage(unix.RUSAGE_SELF, &after))
		recordCount := float64(b.N * groupSize)
		cpuTime := time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
		b.ReportMetric(float64(cpuTime)/recordCount, "cpu-ns/record")
		b.ReportMetric(float64(after.Oublock-before.Oublock)*512/recordCount, "disk-B/record")
		b.ReportMetric(recordCount/b.Elapsed().Seconds(), "records/s")
	}
}

// BenchmarkGroupCommit appends a group of records and syncs them in each operation.
func BenchmarkGroupCommit(b *testing.B) {
	payloads := make([]byte, 16<<20)
	_, _ = rand.Read(payloads) // Read never fails.
	getPayload := func(sequence int) []byte {
		return payloads[sequence*benchmarkRecordSize%(len(payloads)-benchmarkRecordSize):][:benchmarkRecordSize]
	}
	for _, groupSize := range []int{1, 256} {
		b.Run(fmt.Sprintf("records=%d/wal", groupSize), func(b *testing.B) { benchmarkLog(b, groupSize, getPayload) })
	}
}

func benchmarkLog(b *testing.B, groupSize int, getPayload func(int) []byte) {
	log, err := Open(b.TempDir(), Options{}, nil)
	testutil.RequireNoError(b, err)
	defer log.Close()
	defer startMeasurement(b, groupSize)()
	for sequence := 0; b.Loop(); {
		for range groupSize {
			sequence++
			log.Append(testutil.RawMessage(getPayload(sequence)))
		}
		durable, err := log.Sync()
		testutil.RequireNoError(b, err)
		if durable-log.GetFirst() > benchmarkRetention {
			testutil.RequireNoError(b, log.Release(durable-id.Position(benchmarkRetention/2)))
		}
	}
}

// BenchmarkWriteMode compares the ways to write and sync. Each operation overwrites, except in the mode "append".
func BenchmarkWriteMode(b *testing.B) {
	const fileSize = 32 << 20
	for _, size := range []int{PageSize, 256 << 10} {
		for _, mode := range []struct {
			name  string
			flags int
		}{{"buffered", 0}, {"direct", unix.O_DIRECT}, {"direct-dsync", unix.O_DIRECT | unix.O_DSYNC}, {"append", unix.O_DIRECT | unix.O_APPEND}} {
			b.Run(fmt.Sprintf("bytes=%d/%s", size, mode.name), func(b *testing.B) {
				descriptor, err := unix.Open(filepath.Join(b.TempDir(), "file"), os.O_CREATE|os.O_WRONLY|mode.flags, 0o600)
				testutil.RequireNoError(b, err)
				defer func() { testutil.RequireNoError(b, unix.Close(descriptor)) }()
				_, err = unix.Write(descriptor, AllocateAligned(fileSize))
				testutil.RequireNoError(b, err)
				testutil.RequireNoError(b, unix.Fsync(descriptor))
				data := AllocateAligned(size)
				defer startMeasurement(b, 1)()
				for offset := 0; b.Loop(); offset = (offset + size) % fileSize {
					_, err := unix.Pwrite(descriptor, data, int64(offset))
					testutil.RequireNoError(b, err)
					if mode.flags&unix.O_DSYNC == 0 {
						testutil.RequireNoError(b, unix.Fdatasync(descriptor))
					}
				}
			})
		}
	}
}
