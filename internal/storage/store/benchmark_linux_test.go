package store

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sys/unix"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	benchmarkKeyCount       = 200_000
	benchmarkPartitionCount = 48
	benchmarkValueSize      = 512
	// checkpointInterval is the number of writes that fill 512 MiB of WAL.
	checkpointInterval = 800_000
)

type benchmarkKey struct {
	partition           id.Partition
	item, sessionPrefix []byte
}

// drawBenchmarkKeys returns a sequence of keys with a Zipf distribution of exponent 0.99.
func drawBenchmarkKeys() []*benchmarkKey {
	all, cumulative, sum := make([]benchmarkKey, benchmarkKeyCount), make([]float64, benchmarkKeyCount), 0.0
	for rank := range all {
		name := fmt.Sprint("key-", rank)
		partitionID := id.MakePartition(testTable, keys.FindPartitionIndex(name, benchmarkPartitionCount))
		all[rank] = benchmarkKey{
			partitionID, keys.AppendKeyPrefix(nil, testTable, name, keys.KindItem),
			keys.AppendPartitionPrefix(nil, keys.MakePartitionRange(partitionID, benchmarkPartitionCount), keys.KindSession),
		}
		sum += math.Pow(float64(rank+1), -0.99)
		cumulative[rank] = sum
	}
	sequence := make([]*benchmarkKey, 1<<21)
	for index := range sequence {
		rank, _ := slices.BinarySearch(cumulative, rand.Float64()*sum)
		sequence[index] = &all[rank]
	}
	return sequence
}

func openBenchmarkShard(b *testing.B) (shard *Shard, randomBytes []byte) {
	db, err := Open(b.TempDir(), Options{MemoryBytes: 1 << 30})
	testutil.RequireNoError(b, err)
	b.Cleanup(func() { testutil.RequireNoError(b, db.Close()) })
	randomBytes = make([]byte, 8<<20)
	_, _ = cryptorand.Read(randomBytes) // Read never fails.
	return db.NewShard(), randomBytes
}

// startMeasurement returns a function that flushes the shard and reports the CPU time of all threads.
func startMeasurement(b *testing.B, shard *Shard) (report func()) {
	var before, after unix.Rusage
	testutil.RequireNoError(b, unix.Getrusage(unix.RUSAGE_SELF, &before))
	b.ResetTimer()
	return func() {
		shard.WriteBack()
		testutil.RequireNoError(b, shard.db.Flush())
		testutil.RequireNoError(b, unix.Getrusage(unix.RUSAGE_SELF, &after))
		b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/float64(b.N), "cpu-ns/op")
	}
}

// BenchmarkApply applies the writes of the kv-write workload: an item and a session record each. The variant "plain"
// is the alternative without the row cache, which commits one Pebble batch for each entry.
func BenchmarkApply(b *testing.B) {
	sequence := drawBenchmarkKeys()
	for _, variant := range []string{"cached", "plain"} {
		b.Run(variant, func(b *testing.B) {
			shard, randomBytes := openBenchmarkShard(b)
			defer startMeasurement(b, shard)()
			var batch partition.Batch
			var sessionKey []byte
			progress := &wire.Progress{}
			for index := range b.N {
				key := sequence[index%len(sequence)]
				sessionKey = binary.BigEndian.AppendUint64(append(sessionKey[:0], key.sessionPrefix...), uint64(3*index))
				batch, progress.AppliedIndex = batch[:0], uint64(index)
				batch.Put(key.item, randomBytes[index*521%(len(randomBytes)-benchmarkValueSize):][:benchmarkValueSize])
				batch.Put(append(sessionKey, "session-id"...), []byte("result"))
				if variant == "plain" {
					commitDirectly(b, shard.db.pebble, key.partition, batch)
					continue
				}
				if shard.Apply(key.partition, batch, progress); index%checkpointInterval == 0 {
					shard.WriteBack()
				}
			}
		})
	}
}

func commitDirectly(b *testing.B, db *pebble.DB, partitionID id.Partition, mutations partition.Batch) {
	batch := db.NewBatch()
	for mutation := range mutations.IterateMutations() {
		_ = batch.Set(mutation.Key, mutation.Value, nil) // Only an indexed batch can fail.
	}
	_ = batch.Set(keys.MakeProgressKey(partitionID), []byte("progress"), nil)
	if batch.Commit(pebble.NoSync) != nil || batch.Close() != nil {
		b.Fatal("the commit failed")
	}
}

// BenchmarkGet reads the keys of the kv workload from the row cache, and from Pebble's block cache.
func BenchmarkGet(b *testing.B) {
	sequence := drawBenchmarkKeys()
	shard, randomBytes := openBenchmarkShard(b)
	for _, key := range sequence {
		var batch partition.Batch
		batch.Put(key.item, randomBytes[:benchmarkValueSize])
		shard.Apply(key.partition, batch, &wire.Progress{})
	}
	shard.WriteBack()
	testutil.RequireNoError(b, shard.db.Flush())
	for variant, get := range []func(*benchmarkKey) ([]byte, bool){
		func(key *benchmarkKey) ([]byte, bool) { return newBlockingReader(shard, key.partition).Get(key.item) },
		func(key *benchmarkKey) ([]byte, bool) { return shard.readUncached(key.item) },
	} {
		b.Run([]string{"cached", "plain"}[variant], func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				if _, found := get(sequence[index%len(sequence)]); !found {
					b.Fatal("an item is missing")
				}
			}
		})
	}
}

// BenchmarkReplaceRange installs consecutive 4 MiB chunks of a copy.
func BenchmarkReplaceRange(b *testing.B) {
	const rowsPerChunk = 4 << 20 / benchmarkValueSize
	shard, randomBytes := openBenchmarkShard(b)
	makeKey := func(row int) []byte {
		return binary.BigEndian.AppendUint64(keys.AppendKeyPrefix(nil, testTable, "key", keys.KindItem), uint64(row))
	}
	b.SetBytes(rowsPerChunk * benchmarkValueSize)
	defer startMeasurement(b, shard)()
	for index := range b.N {
		chunk := make(partition.Batch, 0, 5<<20)
		for row := range rowsPerChunk {
			chunk.Put(makeKey(index*rowsPerChunk+row), randomBytes[row*benchmarkValueSize:][:benchmarkValueSize])
		}
		keyRange := keys.Range{Start: makeKey(index * rowsPerChunk), End: makeKey((index + 1) * rowsPerChunk)}
		shard.ReplaceRange(id.MakePartition(testTable, 0), keyRange, chunk, &wire.Progress{})
	}
}
