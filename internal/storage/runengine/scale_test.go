package runengine

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// A large store neither reopens files for its reads, nor needs space to start.
func TestStoreWithManyFilesStartsOnFullDiskAndKeepsThemOpen(t *testing.T) {
	const hugeValueBytes = 16 << 10
	fileCount := *scaleFileCount
	f := newItemFixture(t, Tuning{MaxFileBytes: 4096, MinOwnFileBytes: 1}, fileCount, func(int) int { return hugeValueBytes })
	if paths := f.disk.listDataPaths(); len(paths) < fileCount/2 {
		t.Fatalf("the store has %d files, expected at least %d", len(paths), fileCount/2)
	}
	t.Logf("the store has %d files", len(f.disk.listDataPaths()))
	f.options.MaxOpenFiles, f.disk.Full = 0, true
	removeFile(f.fixture, filepath.Join(testDirectory, manifestNames[1]), 0)
	f.allowsDamage = true
	f.restartEngine(false)
	f.disk.intercept = func(operation diskOperation) error {
		testutil.RequireValue(t, "the operation of a query", operation.kind, operationRead)
		return nil
	}
	f.checkAllRows()
	testutil.RequireValue(t, "the number of losses", f.damage.GetSequence(), 0)
}

var (
	scaleKeyCount       = flag.Int("scale.keys", 1<<20, "partition keys of BenchmarkLargeStore")
	scaleRowsPerKey     = flag.Int("scale.rows", 20, "rows of 200 bytes in each partition key")
	scalePartitionCount = flag.Int("scale.partitions", 64, "partitions")
	scaleExtentBytes    = flag.Int64("scale.extent", 0, "Tuning.MaxExtentBytes; a small one gives the metadata of a larger store")
	scaleFileCount      = flag.Int("scale.files", 200, "files of TestStoreWithManyFilesStartsOnFullDiskAndKeepsThemOpen")
	scaleFileBytes      = flag.Int64("scale.file", 0, "Tuning.MaxFileBytes")
)

func makeScaleChange(index, rowsPerKey, keyCount int) engine.Change {
	const valueBytes = 200
	partitionID := id.MakePartition(testTable, uint32(index))
	keyRange := keys.MakePartitionRange(partitionID, layout.New(uint32(*scalePartitionCount)))
	rows := func(yield func(partition.Mutation) bool) {
		random, value := rand.NewChaCha8([32]byte{byte(index)}), make([]byte, valueBytes)
		step := math.MaxUint64 / uint64(*scalePartitionCount) / uint64(keyCount+1)
		for keyIndex := range uint64(keyCount) {
			prefix := keys.AppendKeyPrefix(nil, testTable, fmt.Sprintf("parcel-%012d", random.Uint64()%1e12), keys.KindItem)
			binary.BigEndian.PutUint64(prefix[8:], binary.BigEndian.Uint64(keyRange.Start[8:])+(keyIndex+1)*step)
			for row := range uint64(rowsPerKey) {
				_, _ = random.Read(value[:valueBytes/2]) // It never fails.
				if !yield(partition.Mutation{Operation: partition.OperationPut, Key: binary.BigEndian.AppendUint64(slices.Clip(prefix), row), Value: value}) {
					return
				}
			}
		}
	}
	return engine.Change{Partition: partitionID, Rows: rows, ByteCount: keyCount * rowsPerKey * valueBytes * 5 / 4, Progress: []byte{}}
}

func measureHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkLargeStore builds one store in TMPDIR, and reports what grows with its size. Use -benchtime 1x.
func BenchmarkLargeStore(b *testing.B) {
	directory := filepath.Join(b.TempDir(), testDirectory)
	openEngine := func(concurrency int) *Engine {
		opened, err := Open(directory, engine.Options{
			Damage: &engine.DamageLog{}, OnWork: func() {}, Logger: slog.Default(), GetBackgroundCores: func() float64 { return 0 },
		}, Options{OpenConcurrency: concurrency, Tuning: Tuning{MaxExtentBytes: *scaleExtentBytes, MaxFileBytes: *scaleFileBytes, MinOwnFileBytes: 1}})
		testutil.RequireNoError(b, err)
		return opened
	}
	e := openEngine(0)
	for index := range *scalePartitionCount {
		testutil.RequireNoError(b, e.Commit([]engine.Change{makeScaleChange(index, *scaleRowsPerKey, *scaleKeyCount / *scalePartitionCount)}))
	}
	testutil.RequireNoError(b, e.Sync())
	for _, concurrency := range []int{1, 0, 1, 0, 1, 0} {
		testutil.RequireNoError(b, e.Close())
		start := time.Now()
		e = openEngine(concurrency)
		b.Logf("Open with concurrency %d: %v", e.options.OpenConcurrency, time.Since(start))
	}
	b.ReportMetric(float64(e.MeasureUsage().DiskBytes), "disk-bytes")
	b.ReportMetric(float64(e.GetStatistics().IndexBytes), "counted-bytes")
	b.ReportMetric(measureHeap(), "heap-bytes")
	b.ReportMetric(float64(e.GetStatistics().FileCount), "files")
	start := time.Now()
	for index := range *scalePartitionCount {
		testutil.RequireNoError(b, e.Commit([]engine.Change{makeScaleChange(index, 1, 100)}))
		_, _, err := e.RunMaintenance()
		testutil.RequireNoError(b, err)
	}
	b.ReportMetric(time.Since(start).Seconds()*1e3/float64(*scalePartitionCount), "ms/flush")
	start, previousBytes := time.Now(), e.syncer.manifest.copies[0].sizeBytes
	testutil.RequireNoError(b, e.Sync())
	b.ReportMetric(time.Since(start).Seconds()*1e3, "ms/sync")
	b.ReportMetric(float64(e.syncer.manifest.copies[0].sizeBytes-previousBytes), "record-bytes")
	testutil.RequireNoError(b, e.Close())
}
