package store

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/btree"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	testTable          = id.Table(7)
	testPartitionCount = 3
)

// partitionModel holds the state of a partition after each call. The applied index of a call is its index in states.
type partitionModel struct {
	id           id.Partition
	keyRange     keys.Range
	prefixes     [][]byte
	states       []modelState
	flushedIndex int
}

func newPartitionModel(index uint32) *partitionModel {
	model := &partitionModel{id: id.MakePartition(testTable, index), states: []modelState{newModelState()}}
	model.keyRange = keys.MakePartitionRange(model.id, layout.New(testPartitionCount))
	for _, kind := range []keys.Kind{keys.KindSession, keys.KindRequestExpiry} {
		model.prefixes = append(model.prefixes, keys.AppendPartitionPrefix(nil, keys.MakeOwnArea(model.id, layout.New(testPartitionCount)), kind))
	}
	kinds := []keys.Kind{keys.KindItem, keys.KindItem, keys.KindRequest, keys.KindItem}
	for suffix := 0; len(kinds) > 0; suffix++ {
		if key := fmt.Sprint("key", suffix); layout.New(testPartitionCount).FindKey(key) == index {
			model.prefixes = append(model.prefixes, keys.AppendKeyPrefix(nil, testTable, key, kinds[0]))
			kinds = kinds[1:]
		}
	}
	return model
}

func (m *partitionModel) drawKey(random *rand.Rand) []byte {
	// The suffix spans the boundary of a session bucket.
	value := byte(random.IntN(1 + random.IntN(200)))
	suffix := []byte{0, 0, 0, 0, 0, value / 8, value % 8}
	return append(bytes.Clone(m.prefixes[random.IntN(len(m.prefixes))]), suffix[:6+min(1, value%8)]...)
}

func (m *partitionModel) drawRange(random *rand.Rand) keys.Range {
	start, end := m.drawKey(random), m.drawKey(random)
	if random.IntN(4) > 0 {
		end = append(bytes.Clone(start[:len(start)-1]), byte(random.IntN(200)))
	}
	if bytes.Compare(start, end) > 0 {
		start, end = end, start
	}
	return keys.Range{Start: start, End: append(end, make([]byte, random.IntN(2))...)}
}

// modelState holds keys with their values. A clone shares its memory.
type modelState struct{ *btree.BTreeG[[2]string] }

func newModelState() modelState {
	return modelState{btree.NewG(8, func(a, b [2]string) bool { return a[0] < b[0] })}
}

func (s modelState) getValue(key []byte) (value string, exists bool) {
	row, exists := s.Get([2]string{string(key)})
	return row[1], exists
}

// listRows returns the first limit rows in the order of a scan.
func (s modelState) listRows(keyRange keys.Range, reverse bool, limit int) (rows [][2]string) {
	s.AscendRange([2]string{string(keyRange.Start)}, [2]string{string(keyRange.End)}, func(row [2]string) bool {
		rows = append(rows, row)
		return reverse || len(rows) < limit
	})
	if reverse {
		slices.Reverse(rows)
	}
	return rows[:min(limit, len(rows))]
}

func (m *partitionModel) getState() modelState { return m.states[len(m.states)-1] }

func (m *partitionModel) recordBatch(batch partition.Batch) *wire.Progress {
	state := modelState{m.getState().Clone()}
	for mutation := range batch.IterateMutations() {
		switch mutation.Operation {
		case partition.OperationPut:
			state.ReplaceOrInsert([2]string{string(mutation.Key), string(mutation.Value)})
		case partition.OperationDelete:
			state.Delete([2]string{string(mutation.Key)})
		case partition.OperationDeleteRange:
			for _, row := range state.listRows(mutation.GetRange(), false, math.MaxInt) {
				state.Delete(row)
			}
		}
	}
	m.states = append(m.states, state)
	return &wire.Progress{AppliedIndex: uint64(len(m.states) - 1)}
}

func (m *partitionModel) applyRandomBatch(shard *Shard, random *rand.Rand) partition.Batch {
	var batch partition.Batch
	for range random.IntN(8) {
		switch operation := random.IntN(60); {
		case operation < 50:
			batch.Put(m.drawKey(random), bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(300)))
		case operation < 59:
			batch.Delete(m.drawKey(random))
		default:
			keyRange := m.drawRange(random)
			batch.DeleteRange(keyRange.Start, keyRange.End)
		}
	}
	shard.PrefetchRows(m.id, slices.Repeat([]partition.Batch{batch}, maxPrefetchedRows))
	shard.Apply(m.id, batch, m.recordBatch(batch))
	shard.WaitForCapacity()
	return batch
}

func (m *partitionModel) replaceRandomRange(shard *Shard, random *rand.Rand) {
	keyRange, puts := m.drawRange(random), newModelState()
	for range 300 {
		puts.ReplaceOrInsert([2]string{string(m.drawKey(random))})
	}
	var deletion, chunk partition.Batch
	deletion.DeleteRange(keyRange.Start, keyRange.End)
	for _, row := range puts.listRows(keyRange, false, math.MaxInt) {
		chunk.Put([]byte(row[0]), fmt.Append(nil, random.Uint32()))
	}
	progress := m.recordBatch(append(deletion, chunk...))
	if len(chunk) == 0 || random.IntN(2) == 0 {
		shard.ReplaceRange(m.id, keyRange, chunk, progress)
		return
	}
	var encoder run.PortableEncoder
	encoder.Reset(random.Uint64(), len(chunk))
	for row := range chunk.IterateMutations() {
		encoder.AddPut(row.Key, row.Value)
	}
	shard.InstallExtent(m.id, keyRange, encoder.Finish(), progress)
}

func (m *partitionModel) checkScan(t *testing.T, shard *Shard, keyRange keys.Range, reverse bool, limit int) {
	t.Helper()
	var actual [][2]string
	newBlockingReader(shard, m.id).Scan(keyRange.Start, keyRange.End, reverse, func(key, value []byte) bool {
		actual = append(actual, [2]string{string(key), string(value)})
		return len(actual) < limit
	})
	if expected := m.getState().listRows(keyRange, reverse, limit); !slices.Equal(actual, expected) {
		t.Fatalf("Scan of %x returned the rows %.40x, expected %.40x", keyRange, actual, expected)
	}
}

// checkRecovery requires the state after one of the calls since the last flush, and continues from there.
func (m *partitionModel) checkRecovery(t *testing.T, shard *Shard) {
	t.Helper()
	index := int(shard.LoadProgress(m.id).GetAppliedIndex())
	if index < m.flushedIndex {
		t.Fatalf("recovered applied index %d, expected at least %d", index, m.flushedIndex)
	}
	m.states = m.states[:index+1]
	m.checkScan(t, shard, m.keyRange, false, 1<<30)
}

func runRandomOperation(t *testing.T, shard *Shard, models []*partitionModel, random *rand.Rand) {
	runBackgroundWork(shard.db, random)
	model := models[random.IntN(len(models))]
	switch operation := random.IntN(300); {
	case operation < 180:
		model.applyRandomBatch(shard, random)
	case operation < 260:
		key := model.drawKey(random)
		expected, exists := model.getState().getValue(key)
		if value, found := newBlockingReader(shard, model.id).Get(key); found != exists || string(value) != expected {
			t.Fatalf("Get(%x) returned %x and %v, expected %x and %v", key, value, found, expected, exists)
		}
	case operation < 290:
		model.checkScan(t, shard, model.drawRange(random), random.IntN(2) == 0, 1+random.IntN(60))
	case operation < 294:
		model.replaceRandomRange(shard, random)
	case operation < 296:
		if index := shard.LoadProgress(model.id).GetAppliedIndex(); int(index) != len(model.states)-1 {
			t.Fatalf("applied index %d, expected %d", index, len(model.states)-1)
		}
	case operation < 299:
		testutil.RequireNoError(t, shard.db.Flush())
	default:
		shard.WriteBack()
		testutil.RequireNoError(t, shard.db.Flush())
		for _, flushed := range models {
			flushed.flushedIndex = len(flushed.states) - 1
			clear(flushed.states[:flushed.flushedIndex])
		}
	}
}

// TestRepeatedReadsMatchModel writes rarely, so that most reads find a row or a range record that has survived writes
// and evictions.
func TestRepeatedReadsMatchModel(t *testing.T) {
	runOnEngines(t, []int64{128 << 10, 512 << 10, 2 << 20, 64 << 20}, func(t *testing.T, disk testDisk, memoryBytes int64, random *rand.Rand) {
		db := disk.openStore(t, memoryBytes)
		shard, models := db.NewShard(), []*partitionModel{newPartitionModel(0), newPartitionModel(2)}
		for range 6000 {
			runRandomOperation(t, shard, models, random)
			model := models[random.IntN(len(models))]
			prefix := model.prefixes[2+random.IntN(2)]
			// The first prefix is mostly scanned backwards and the second forwards.
			reverse := bytes.Equal(prefix, model.prefixes[2]) == (random.IntN(20) > 0)
			model.checkScan(t, shard, keys.Range{Start: prefix, End: keys.MakePrefixEnd(prefix)}, reverse, 1+random.IntN(1+random.IntN(40)))
		}
		testutil.RequireNoError(t, db.Close())
	})
}

func TestShardMatchesModelAcrossCrashes(t *testing.T) {
	runOnEngines(t, []int64{8 << 10, 64 << 10, 256 << 10, 16 << 20}, func(t *testing.T, disk testDisk, memoryBytes int64, random *rand.Rand) {
		models := []*partitionModel{newPartitionModel(0), newPartitionModel(1), newPartitionModel(2)}
		for range 10 {
			db := disk.openStore(t, memoryBytes)
			shard := db.NewShard()
			for _, model := range models {
				model.checkRecovery(t, shard)
			}
			for range 1500 {
				runRandomOperation(t, shard, models, random)
				// The index and the smallest chunks of a memtable do not shrink with the budget.
				if size, budget := shard.cache.GetSize()+shard.activeBytes, db.shardBudget.Load(); size > 2*budget {
					t.Fatalf("the row cache and the write buffer have %d bytes with a budget of %d", size, budget)
				}
			}
			testutil.RequireValue(t, "the number of losses", db.damage.GetSequence(), 0)
			disk.crashStore(t, db)
		}
	})
}

// writeFlushedItem returns the key of an item that it makes durable.
func writeFlushedItem(t *testing.T, shard *Shard, model *partitionModel) []byte {
	var batch partition.Batch
	batch.Put(model.prefixes[2], bytes.Repeat([]byte("value"), 100))
	shard.Apply(model.id, batch, model.recordBatch(batch))
	shard.WriteBack()
	testutil.RequireNoError(t, shard.db.Flush())
	return model.prefixes[2]
}

func TestDropRemovesDataAndProgress(t *testing.T) {
	runOnEngines(t, []int64{16 << 20}, func(t *testing.T, disk testDisk, memoryBytes int64, _ *rand.Rand) {
		db := disk.openStore(t, memoryBytes)
		shard, model := db.NewShard(), newPartitionModel(0)
		key := writeFlushedItem(t, shard, model)
		if shard.EstimateSize(model.id, model.keyRange) == 0 {
			t.Error("EstimateSize returned 0 for a flushed item")
		}
		shard.Drop(model.id, model.keyRange)
		for range 2 {
			progress := shard.LoadProgress(model.id)
			if _, found := newBlockingReader(shard, model.id).Get(key); found || progress != nil {
				t.Errorf("after Drop: item found %v, progress %v", found, progress)
			}
			testutil.RequireNoError(t, db.Flush())
			disk.crashStore(t, db)
			db = disk.openStore(t, memoryBytes)
			shard = db.NewShard()
		}
		testutil.RequireNoError(t, db.Close())
	})
}

func TestChunkBacklogPausesCopiesAndNoWrites(t *testing.T) {
	const memoryBytes = 16 << 20
	db := (&runDisk{Disk: memdisk.New()}).openStore(t, memoryBytes)
	defer func() { testutil.RequireNoError(t, db.Close()) }()
	shard, model := db.NewShard(), newPartitionModel(0)
	var chunk partition.Batch
	chunk.Put(model.prefixes[2], make([]byte, 2*memoryBytes))
	shard.ReplaceRange(model.id, model.keyRange, chunk, &wire.Progress{})
	if !shard.HasChunkBacklog() || shard.IsCongested() || shard.IsOverloaded() {
		t.Fatalf("HasChunkBacklog, IsCongested and IsOverloaded are %v, %v and %v, expected only the first",
			shard.HasChunkBacklog(), shard.IsCongested(), shard.IsOverloaded())
	}
	db.RunBackgroundStep()
	if shard.HasChunkBacklog() {
		t.Fatal("the backlog has outlasted its commit")
	}
}

// An event names its rows with Get and then reads them with Get, while another goroutine commits layers.
func TestRowStaysCachedAcrossCommitOfItsLayer(t *testing.T) {
	db := (&runDisk{Disk: memdisk.New()}).openStore(t, 16<<20)
	defer func() { testutil.RequireNoError(t, db.Close()) }()
	shard, model := db.NewShard(), newPartitionModel(0)
	// A session record never enters the row cache.
	key := append(bytes.Clone(model.prefixes[0]), 1)
	var batch partition.Batch
	batch.Put(key, []byte("value"))
	shard.Apply(model.id, batch, &wire.Progress{})
	cache := shard.GetCache(model.id)
	cache.BeginSnapshot(&partition.Query{Range: model.keyRange})
	testutil.RequireNoError(t, db.Flush())
	if value, _, isCached := cache.Get(key); !isCached || string(value) != "value" {
		t.Fatalf("Get returned %q and isCached %v after the commit, expected the row", value, isCached)
	}
	shard.Apply(model.id, nil, &wire.Progress{})
	if _, _, isCached := cache.Get(key); isCached {
		t.Fatal("the committed memtable has outlasted the next write")
	}
}
