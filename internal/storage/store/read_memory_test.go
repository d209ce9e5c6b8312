package store

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/loading"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// checkScanMemory scans one row, and compares the allocations of each load with its part of the budget. The test must
// not be parallel.
func checkScanMemory(t *testing.T, shard *Shard, model *partitionModel, isReverse bool) {
	t.Helper()
	const toleranceBytes = 1 << 20
	budget, reader := loading.NewBudget(loading.DefaultBudgetBytes), &testReader{}
	reader.loader = loading.New(shard.GetCache(model.id), reader, budget)
	query, rowCount := partition.Query{Range: model.keyRange, Reverse: isReverse, RowLimit: 1}, 0
	reader.startEvent(func() bool {
		return reader.loader.TryScan(query, func(_, _ []byte) bool { rowCount++; return false })
	})
	for ; len(reader.loads) > 0; reader.loads = reader.loads[1:] {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		reader.loads[0].Read()
		runtime.ReadMemStats(&after)
		if byteCount := int(after.TotalAlloc - before.TotalAlloc); byteCount > budget.GetUsedBytes()+toleranceBytes {
			t.Fatalf("a load with an allowance of %d bytes has allocated %d", budget.GetUsedBytes(), byteCount)
		}
		reader.loads[0].Finish()
	}
	testutil.RequireValue(t, "the number of rows", rowCount, 1)
}

func flushBatch(t *testing.T, shard *Shard, model *partitionModel, batch partition.Batch) {
	shard.Apply(model.id, batch, model.recordBatch(batch))
	shard.WriteBack()
	testutil.RequireNoError(t, shard.db.Flush())
}

func TestScanOfCompressedRunsStaysWithinItsAllowance(t *testing.T) {
	db := (&runDisk{Disk: memdisk.New()}).openStore(t, 16<<20)
	shard, model := db.NewShard(), newPartitionModel(0)
	for index := range 7 {
		var batch partition.Batch
		batch.Put(fmt.Append(bytes.Clone(model.prefixes[2]), index), make([]byte, 1<<20))
		flushBatch(t, shard, model, batch)
	}
	checkScanMemory(t, shard, model, false)
	model.checkScan(t, shard, model.keyRange, true, 100)
	testutil.RequireNoError(t, db.Close())
}

func TestScanOfLongKeysStaysWithinItsAllowance(t *testing.T) {
	const rowCount = 12_000
	db := (&runDisk{Disk: memdisk.New()}).openStore(t, 16<<20)
	shard, model := db.NewShard(), newPartitionModel(0)
	makeKey := func(index int) []byte { return fmt.Appendf(bytes.Clone(model.prefixes[2]), "%01000d", index) }
	var batch partition.Batch
	var encoder run.PortableEncoder
	encoder.Reset(1, 1<<20)
	for index := range rowCount {
		batch.Put(makeKey(index), fmt.Append(nil, index))
		encoder.AddPut(makeKey(index), fmt.Append(nil, index))
	}
	flushBatch(t, shard, model, batch)
	for _, isReverse := range []bool{false, true} {
		checkScanMemory(t, shard, model, isReverse)
		model.checkScan(t, shard, model.keyRange, isReverse, rowCount+1)
		model.checkScan(t, shard, keys.Range{Start: makeKey(5000), End: makeKey(6000)}, isReverse, rowCount)
	}
	isEqual := bytes.Equal(run.DecodePortable(encoder.Finish()), batch)
	testutil.RequireValue(t, "whether the portable extent has the same rows", isEqual, true)
	testutil.RequireNoError(t, db.Close())
}
