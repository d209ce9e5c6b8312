package store

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/loading"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// testReader reads a partition as a primary does. The test decides when its loads run.
type testReader struct {
	loader *loading.Loader
	loads  []partition.Load
	ranges loading.RangePool
}

func newBlockingReader(shard *Shard, partitionID id.Partition) *testReader {
	reader := &testReader{}
	reader.loader = loading.New(shard.GetCache(partitionID), reader, loading.NewBudget(loading.DefaultBudgetBytes))
	return reader
}

func (r *testReader) StartLoad(load partition.Load)                { r.loads = append(r.loads, load) }
func (r *testReader) GetRangePool() *loading.RangePool             { return &r.ranges }
func (r *testReader) CheckIntact(_, _ []byte) *partition.LoadError { return nil }

// startEvent repeats event until it has not missed a row.
func (r *testReader) startEvent(event func() (isLoaded bool)) {
	if !event() {
		r.loader.LoadMisses(func(*partition.LoadError) { r.startEvent(event) })
	}
}

func (r *testReader) runEvent(event func() (isLoaded bool)) {
	for r.startEvent(event); len(r.loads) > 0; r.loads = r.loads[1:] {
		r.loads[0].Read()
		r.loads[0].Finish()
	}
}

func (r *testReader) Get(key []byte) (value []byte, found bool) {
	r.runEvent(func() (isLoaded bool) {
		value, found, isLoaded = r.loader.TryGet(key, nil)
		return isLoaded
	})
	return value, found
}

// Scan loads few rows at a time, and calls visit again for a row only with the same result.
func (r *testReader) Scan(start, end []byte, reverse bool, visit func(key, value []byte) bool) {
	visitedCount := 0
	r.runEvent(func() bool {
		index := 0
		return r.loader.TryScan(partition.Query{Range: keys.Range{Start: start, End: end}, Reverse: reverse, RowLimit: 7}, func(key, value []byte) bool {
			index++
			if index <= visitedCount {
				return true
			}
			visitedCount++
			return visit(key, value)
		})
	})
}

// loadRun interleaves the steps of many loads with writes, write-backs and evictions.
type loadRun struct {
	t      *testing.T
	random *rand.Rand
	shard  *Shard
	model  *partitionModel
	reader *testReader
	// readLoads wait for Finish, and snapshotChecks for their read.
	readLoads      []partition.Load
	snapshotChecks []func()
	runningCount   int
}

func takeRandom[T any](random *rand.Rand, values *[]T) T {
	index := random.IntN(len(*values))
	taken := (*values)[index]
	*values = slices.Delete(*values, index, index+1)
	return taken
}

// startEvent reads two keys and a range, which must all have their present state once they are loaded together.
func (r *loadRun) startEvent() {
	readKeys := [][]byte{r.model.drawKey(r.random), r.model.drawKey(r.random)}
	query := partition.Query{Range: r.model.drawRange(r.random), Reverse: r.random.IntN(2) == 0, RowLimit: r.random.IntN(20)}
	limit := 1 + r.random.IntN(40)
	r.runningCount++
	r.reader.startEvent(func() bool {
		return r.checkGet(readKeys[0]) && r.checkGet(readKeys[1]) && r.finishScan(query, limit)
	})
}

func (r *loadRun) checkGet(key []byte) (isLoaded bool) {
	value, found, isLoaded := r.reader.loader.TryGet(key, nil)
	if expected, exists := r.model.getState().getValue(key); isLoaded && (found != exists || string(value) != expected) {
		r.t.Fatalf("TryGet(%x) returned %x and %v, expected %x and %v", key, value, found, expected, exists)
	}
	return isLoaded
}

// finishScan checks the first limit rows of query and ends the event, if they are loaded.
func (r *loadRun) finishScan(query partition.Query, limit int) (isLoaded bool) {
	var rows partition.Batch
	rowCount := 0
	isLoaded = r.reader.loader.TryScan(query, func(key, value []byte) bool {
		rows.Put(key, value)
		rowCount++
		return rowCount < limit
	})
	if isLoaded {
		r.runningCount--
		r.checkRows(rows, r.model.getState(), query, limit)
	}
	return isLoaded
}

func (r *loadRun) checkRows(rows partition.Batch, state modelState, query partition.Query, limit int) {
	var expected partition.Batch
	for _, row := range state.listRows(query.Range, query.Reverse, limit) {
		expected.Put([]byte(row[0]), []byte(row[1]))
	}
	if !bytes.Equal(rows, expected) {
		r.t.Fatalf("the rows of %x are %x, expected %x", query.Range, rows, expected)
	}
}

func (r *loadRun) startSnapshot() {
	query := partition.Query{Range: r.model.keyRange, ByteLimit: 1 + r.random.IntN(50_000)}
	read, state := r.shard.GetCache(r.model.id).BeginSnapshot(&query), r.model.getState()
	r.snapshotChecks = append(r.snapshotChecks, func() {
		var rows partition.Rows
		testutil.RequireValue(r.t, "the result of Execute", read.Execute(&rows), true)
		r.checkRows(rows.Puts, state, partition.Query{Range: rows.Covered}, math.MaxInt)
	})
}

// advanceLoad performs one step of load, as a driver's loop does, or all that remains.
func (r *loadRun) advanceLoad(load partition.Load) {
	var pending []partition.DiskRead
	if r.random.IntN(4) > 0 && load.(partition.SteppedLoad).Advance(&pending) == partition.StepPending {
		for _, read := range pending[r.random.IntN(2):] {
			read.Execute()
		}
		r.reader.loads = append(r.reader.loads, load)
		return
	}
	load.Read()
	r.readLoads = append(r.readLoads, load)
}

func (r *loadRun) advanceLoads() {
	if len(r.reader.loads) > 0 && r.random.IntN(2) == 0 {
		load := takeRandom(r.random, &r.reader.loads)
		r.advanceLoad(load)
	}
	if len(r.readLoads) > 0 && r.random.IntN(2) == 0 {
		takeRandom(r.random, &r.readLoads).Finish()
	}
	if len(r.snapshotChecks) > 0 && r.random.IntN(20) == 0 {
		takeRandom(r.random, &r.snapshotChecks)()
	}
}

func (r *loadRun) finishLoads() {
	for len(r.reader.loads)+len(r.readLoads)+len(r.snapshotChecks) > 0 {
		r.advanceLoads()
	}
	testutil.RequireValue(r.t, "the number of unfinished events", r.runningCount, 0)
}

func TestLoadsThatOverlapWritesMatchModel(t *testing.T) {
	runOverlappingLoads(t, loading.DefaultBudgetBytes)
}

// Under this budget, loads wait and end early.
func TestLoadsThatWaitForTheBudgetMatchModel(t *testing.T) { runOverlappingLoads(t, 1<<10) }

// staleEngine ends cursors of queries with engine.ErrStale, as damage to another key range of their files does.
type staleEngine struct {
	engine.Engine
	random       *rand.Rand
	failureCount int
}

func (e *staleEngine) AppendCursors(cursors []engine.Cursor, partitionID id.Partition, query *partition.Query) []engine.Cursor {
	for _, cursor := range e.Engine.AppendCursors(nil, partitionID, query) {
		cursors = append(cursors, staleCursor{cursor, e})
	}
	return cursors
}

type staleCursor struct {
	engine.Cursor
	owner *staleEngine
}

func (c staleCursor) ReadRows() ([]partition.Mutation, partition.DiskRead, error) {
	if c.owner.random.IntN(30) == 0 {
		c.owner.failureCount++
		return nil, nil, engine.ErrStale
	}
	return c.Cursor.ReadRows()
}

// After engine.ErrStale a read merges its old layers over newer files, and the loader must still present one state.
func TestLoadsThatRestartMatchModel(t *testing.T) {
	random := rand.New(rand.NewPCG(0, *testSeed))
	db := (&runDisk{Disk: memdisk.New()}).openStore(t, 32<<10)
	stale := &staleEngine{Engine: db.engine, random: random}
	db.engine = stale
	checkOverlappingLoads(t, db, random, loading.DefaultBudgetBytes)
	if stale.failureCount < 100 {
		t.Fatalf("%d cursors have failed, expected at least 100", stale.failureCount)
	}
}

func runOverlappingLoads(t *testing.T, budgetBytes int) {
	runOnEngines(t, []int64{8 << 10, 128 << 10, 16 << 20}, func(t *testing.T, disk testDisk, memoryBytes int64, random *rand.Rand) {
		checkOverlappingLoads(t, disk.openStore(t, memoryBytes), random, budgetBytes)
	})
}

func checkOverlappingLoads(t *testing.T, db *DB, random *rand.Rand, budgetBytes int) {
	r := &loadRun{t: t, random: random, shard: db.NewShard(), model: newPartitionModel(1)}
	budget := loading.NewBudget(budgetBytes)
	r.reader = &testReader{}
	r.reader.loader = loading.New(r.shard.GetCache(r.model.id), r.reader, budget)
	for range 10_000 {
		switch operation := r.random.IntN(100); {
		case operation < 40:
			r.reader.loader.ApplyBatch(r.model.applyRandomBatch(r.shard, r.random))
			r.model.states = r.model.states[len(r.model.states)-1:]
		case operation < 52:
			r.startEvent()
		case operation < 54:
			r.startSnapshot()
		case operation < 56:
			r.shard.WriteBack()
		}
		runBackgroundWork(db, random)
		r.advanceLoads()
	}
	r.finishLoads()
	testutil.RequireValue(t, "the used bytes of the budget", budget.GetUsedBytes(), 0)
	testutil.RequireNoError(t, db.Close())
}

func TestWritesDoNotWaitWhileEngineIsStalled(t *testing.T) {
	db := systemDisk{t.TempDir()}.openStore(t, 1<<20)
	shard, model := db.NewShard(), newPartitionModel(0)
	db.queue.commitMutex.Lock()
	makeKey := func(index int) []byte { return fmt.Append(bytes.Clone(model.prefixes[2]), index) }
	value := make([]byte, 1<<10)
	count := 0
	for ; !shard.IsOverloaded(); count++ {
		if count*len(value) > 2*minOverloadBytes {
			t.Fatalf("the shard is not overloaded after %d writes", count)
		}
		var batch partition.Batch
		batch.Put(makeKey(count), value)
		shard.Apply(model.id, batch, &wire.Progress{})
	}
	testutil.RequireValue(t, "the result of IsCongested", shard.IsCongested(), true)
	for index := range count {
		_, found, _ := shard.GetCache(model.id).Get(makeKey(index))
		testutil.RequireValue(t, "the presence of an uncommitted row", found, true)
	}

	// Without further writes, the shard must accept writes again.
	db.queue.commitMutex.Unlock()
	testutil.WaitUntil(t, time.Minute, "the backlog ends", func() bool { return !shard.IsCongested() && !shard.IsOverloaded() })
	testutil.RequireNoError(t, db.Close())
}

func (r *testReader) FindIntactBeginning(keyRange keys.Range, _ bool) keys.Range { return keyRange }
