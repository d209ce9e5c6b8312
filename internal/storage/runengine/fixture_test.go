package runengine

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/base/offheap"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	testDirectory      = "runs"
	testTable          = id.Table(7)
	testPartitionCount = 3
)

var (
	firstSeed  = flag.Uint64("seed", 0, "first seed of the random tests")
	seedFactor = flag.Int("seed-factor", 1, "multiplies the number of seeds of the random tests")
)

func runSeeds(t *testing.T, seedCount int, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	for index := range testutil.ScaleCount(seedCount) * *seedFactor {
		seed := *firstSeed + uint64(index)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

// rowMap is immutable once it belongs to a partitionModel.
type rowMap map[string]string

func (r rowMap) listKeys(keyRange keys.Range) (listed []string) {
	for key := range r {
		if key >= string(keyRange.Start) && key < string(keyRange.End) {
			listed = append(listed, key)
		}
	}
	slices.Sort(listed)
	return listed
}

// partitionModel does what a replica does for the engine: its progress counts its changes, and holds its damage.
type partitionModel struct {
	id       id.Partition
	keyRange keys.Range
	prefixes [][]byte
	// states holds the rows after each change, or nil after a drop. The applied index is an index in it.
	states       []rowMap
	durableIndex int
	damaged      keys.RangeSet
	horizon      partition.Horizon
	isRetired    bool
}

func (m *partitionModel) getRows() rowMap { return m.states[len(m.states)-1] }

// fixture holds an engine, its disk and its model. Time passes only in the engine's Sleep and in runMaintenance.
type fixture struct {
	// arena may be nil.
	arena  *offheap.Arena
	t      testing.TB
	random *rand.Rand
	disk   *faultDisk
	engine *Engine
	// options is used by the next openEngine.
	options Options
	now     atomic.Int64
	models  []*partitionModel

	damage *engine.DamageLog
	// knownSequence is the damage that the models have.
	knownSequence uint64
	// Unless they are allowed, damage and engine.ErrDiskFull fail the test.
	allowsDamage, allowsDiskFull bool
	// largeValuePercent of the puts have up to 1 MiB.
	largeValuePercent float64
	isCommitting      bool
	maintenanceCount  int
}

// drawTuning returns sizes at which a few kilobytes exercise every path of the engine.
func drawTuning(random *rand.Rand) Tuning {
	return Tuning{
		BlockBytes: 16 << random.IntN(8), MaxExtentBytes: 512 << random.IntN(8), MaxFileBytes: 8192 << random.IntN(6),
		MinOwnFileBytes: 64 << random.IntN(10), MaxSharedFileBytes: 4096 << random.IntN(6), MinDeadBytes: 16 << random.IntN(10),
		MinManifestRewriteBytes: 4096 << random.IntN(4), MaxScannedDeletes: 1 + random.IntN(8), JitterSeed: random.Uint64(),
	}
}

// newFixture does not open the engine. Each partition gets about keyCount partition keys, a few of them long.
func newFixture(t testing.TB, seed uint64, keyCount int) *fixture {
	f := &fixture{t: t, random: rand.New(rand.NewPCG(seed, 1)), disk: &faultDisk{Disk: memdisk.New()}}
	f.options = Options{Tuning: drawTuning(f.random), MaxOpenFiles: 1 + f.random.IntN(8)}
	for index := range uint32(testPartitionCount) {
		model := &partitionModel{id: id.MakePartition(testTable, index), states: []rowMap{nil}}
		model.keyRange = keys.MakePartitionRange(model.id, layout.New(testPartitionCount))
		model.prefixes = [][]byte{keys.AppendPartitionPrefix(nil, keys.MakeOwnArea(model.id, layout.New(testPartitionCount)), keys.KindSession)}
		f.models = append(f.models, model)
	}
	for index := range keyCount * testPartitionCount {
		key, kind := fmt.Sprint("key", index), keys.KindItem
		if index%17 == 16 {
			key = fmt.Sprintf("%01000d", index)
		}
		if index%5 == 4 {
			kind = keys.KindRequest
		}
		model := f.models[layout.New(testPartitionCount).FindKey(key)]
		model.prefixes = append(model.prefixes, keys.AppendKeyPrefix(nil, testTable, key, kind))
	}
	return f
}

// cloneFixture copies a fixture whose engine is closed.
func (f *fixture) cloneFixture(seed uint64) *fixture {
	clone := &fixture{t: f.t, random: rand.New(rand.NewPCG(seed, 2)), disk: &faultDisk{Disk: f.disk.Clone()}, options: f.options}
	for _, model := range f.models {
		copied := *model
		copied.states = slices.Clone(model.states)
		clone.models = append(clone.models, &copied)
	}
	return clone
}

func (f *fixture) tryOpenEngine() (err error) {
	f.damage, f.knownSequence, f.isCommitting, f.maintenanceCount = &engine.DamageLog{}, 0, false, 0
	options := f.options
	options.FS = f.disk
	options.GetTime = func() time.Duration { return time.Duration(f.now.Load()) }
	options.Sleep = func(delay time.Duration) { f.now.Add(int64(delay)) }
	options.GetAvailableBytes = func() int64 {
		if f.disk.capacityBytes == 0 {
			return math.MaxInt64
		}
		return f.disk.capacityBytes - f.disk.measureUsedBytes()
	}
	f.engine, err = Open(testDirectory, engine.Options{
		MemoryBytes: 1 << 20, Damage: f.damage, OnDamage: func() {}, OnWork: func() {}, Arena: f.arena,
		GetBackgroundCores: func() float64 { return 0 }, Logger: slog.New(slog.DiscardHandler),
	}, options)
	return err
}

// openEngine requires that each partition is at one of its changes since the last sync, and continues from there.
func (f *fixture) openEngine() {
	f.t.Helper()
	testutil.RequireNoError(f.t, f.tryOpenEngine())
	lost, _ := f.damage.GetRanges(0)
	for _, model := range f.models {
		encoded, err := f.engine.LoadProgress(model.id)
		testutil.RequireNoError(f.t, err)
		progress := &wire.Progress{}
		testutil.RequireNoError(f.t, progress.UnmarshalVT(encoded))
		index := int(progress.AppliedIndex)
		model.horizon = progress.ExpiryHorizon
		model.damaged = wire.DecodeKeyRanges(progress.DamagedRanges)
		if encoded == nil && lost.Contains(keys.MakeProgressKey(model.id)) {
			continue
		}
		if encoded == nil {
			index = model.durableIndex + slices.IndexFunc(model.states[model.durableIndex:], func(rows rowMap) bool { return rows == nil })
		}
		if index < model.durableIndex {
			f.t.Fatalf("partition %v has the applied index %d, expected at least %d", model.id, index, model.durableIndex)
		}
		model.states = model.states[:index+1]
	}
}

func (f *fixture) closeEngine() {
	testutil.RequireNoError(f.t, f.engine.Close())
	testutil.RequireValue(f.t, "the number of descriptors after Close", f.disk.openCount, 0)
}

// restartEngine simulates the crash of the process, and with hasPowerLoss that of its machine.
func (f *fixture) restartEngine(hasPowerLoss bool) {
	f.t.Helper()
	f.closeEngine()
	if hasPowerLoss {
		f.disk.LosePower(f.random)
	}
	f.openEngine()
}

// checkError reports whether an operation has succeeded.
func (f *fixture) checkError(err error) bool {
	f.t.Helper()
	if !f.allowsDiskFull || !errors.Is(err, engine.ErrDiskFull) {
		testutil.RequireNoError(f.t, err)
	}
	return err == nil
}

// modelChange is an engine.Change with the rows in any order.
type modelChange struct {
	engine.Change
	model *partitionModel
	// puts and deletes have no key in common.
	puts    rowMap
	deletes []string
	// bound, unless it is zero, is added to the horizon.
	bound partition.ItemHeader
}

func (c *modelChange) computeHorizon() partition.Horizon {
	if c.bound.ExpireTime == 0 {
		return c.model.horizon
	}
	return c.model.horizon.AddBound(c.bound)
}

func (c *modelChange) encodeRows() (rows []partition.Mutation) {
	for key, value := range c.puts {
		rows = append(rows, partition.Mutation{Operation: partition.OperationPut, Key: []byte(key), Value: []byte(value)})
		c.ByteCount += len(key) + len(value)
	}
	for _, key := range c.deletes {
		rows = append(rows, partition.Mutation{Operation: partition.OperationDelete, Key: []byte(key)})
		c.ByteCount += len(key)
	}
	slices.SortFunc(rows, func(a, b partition.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	return rows
}

func (c *modelChange) computeRows() rowMap {
	if c.IsDropped {
		return nil
	}
	rows := rowMap{}
	maps.Copy(rows, c.model.getRows())
	if len(c.Deleted) > 0 {
		maps.DeleteFunc(rows, func(key, _ string) bool { return c.Deleted.Contains([]byte(key)) })
	}
	for _, key := range c.deletes {
		delete(rows, key)
	}
	maps.Copy(rows, c.puts)
	if horizon := c.computeHorizon(); horizon != nil {
		maps.DeleteFunc(rows, func(key, value string) bool {
			return horizon.CoversRow([]byte(key), []byte(value[:min(len(value), partition.MaxItemHeaderBytes)]))
		})
	}
	return rows
}

// commitChanges reports whether the changes have taken effect. A range deletion repairs the known damage in its range.
func (f *fixture) commitChanges(modelChanges ...modelChange) bool {
	f.t.Helper()
	var changes []engine.Change
	var damaged []keys.RangeSet
	for index := range modelChanges {
		change := &modelChanges[index]
		remaining := change.model.damaged
		for _, keyRange := range change.Deleted {
			remaining = remaining.Remove(keyRange)
		}
		progress := &wire.Progress{AppliedIndex: uint64(len(change.model.states)), DamagedRanges: wire.EncodeKeyRanges(remaining)}
		progress.ExpiryHorizon, progress.IsRetired = change.computeHorizon(), change.model.isRetired
		change.Partition, change.Rows = change.model.id, slices.Values(change.encodeRows())
		if change.Clone != nil {
			change.Rows = nil // The puts are the expected ones.
		}
		change.Progress, _ = progress.MarshalVT()
		changes, damaged = append(changes, change.Change), append(damaged, remaining)
	}
	f.isCommitting = true
	err := f.engine.Commit(changes)
	f.isCommitting = false
	if !f.checkError(err) {
		return false
	}
	for index, change := range modelChanges {
		change.model.states, change.model.damaged = append(change.model.states, change.computeRows()), damaged[index]
		change.model.horizon = change.computeHorizon()
	}
	return true
}

func (f *fixture) syncEngine() bool {
	f.t.Helper()
	var indexes []int
	for _, model := range f.models {
		indexes = append(indexes, len(model.states)-1)
	}
	if !f.checkError(f.engine.Sync()) {
		return false
	}
	for index, model := range f.models {
		model.durableIndex = max(model.durableIndex, indexes[index])
	}
	return true
}

func (f *fixture) runMaintenance() (hasWorked, isPending bool) {
	f.t.Helper()
	f.now.Add(int64(reclaimDelay / 4))
	f.maintenanceCount++
	hasWorked, isPending, err := f.engine.RunMaintenance()
	f.maintenanceCount--
	testutil.RequireNoError(f.t, err)
	return hasWorked, isPending
}

// finishMaintenance also fails the test if merges never end.
func (f *fixture) finishMaintenance() {
	f.t.Helper()
	const maxStepCount = 5000
	for range maxStepCount {
		if hasWorked, isPending := f.runMaintenance(); !hasWorked && !isPending {
			return
		}
	}
	f.t.Fatalf("maintenance has not ended after %d steps", maxStepCount)
}

// getDamage returns the keys of a partition whose rows may be wrong.
func (f *fixture) getDamage(model *partitionModel) keys.RangeSet {
	f.t.Helper()
	lost, _ := f.damage.GetRanges(f.knownSequence)
	if !f.allowsDamage && f.damage.GetSequence()+f.damage.CountFiles() > 0 {
		f.t.Fatalf("the engine has reported %d damaged files and the loss of %v", f.damage.CountFiles(), lost)
	}
	damaged := model.damaged
	for _, keyRange := range lost {
		damaged = damaged.Add(keyRange.Intersect(model.keyRange))
	}
	return damaged
}

// recordDamage moves the damage to durable progress records, and releases it.
func (f *fixture) recordDamage() {
	_, sequence := f.damage.GetRanges(0)
	var changes []modelChange
	for _, model := range f.models {
		model.damaged = f.getDamage(model)
		changes = append(changes, modelChange{model: model})
	}
	f.knownSequence = sequence
	if f.commitChanges(changes...) && f.syncEngine() {
		f.engine.ReleaseDamage(sequence, !slices.ContainsFunc(f.models, func(m *partitionModel) bool { return len(m.damaged) > 0 }))
	}
}

// repairDamage replaces each damaged range with the model's rows, and releases the quarantine.
func (f *fixture) repairDamage() {
	f.recordDamage()
	for _, model := range f.models {
		for _, keyRange := range model.damaged {
			change := modelChange{model: model, puts: rowMap{}, Change: engine.Change{Deleted: keys.RangeSet{keyRange}, IsChunk: true}}
			for _, key := range model.getRows().listKeys(keyRange) {
				change.puts[key] = model.getRows()[key]
			}
			f.commitChanges(change)
		}
	}
	f.recordDamage()
}

// readCursors closes the cursors, and returns their puts in the order of query.
func readCursors(cursors []engine.Cursor, query *partition.Query) (rows [][2]string, err error) {
	var merger engine.Merger
	merger.Reset(query)
	defer merger.Close()
	for _, cursor := range cursors {
		merger.AddSource(cursor, nil)
	}
	for {
		row, err := merger.ExecuteRow()
		if row == nil {
			return rows, err
		}
		if row.Operation == partition.OperationPut {
			rows = append(rows, [2]string{string(row.Key), string(row.Value)})
		}
	}
}

// checkQuery requires the model's rows outside the damage that is reported by the end of the read.
func (f *fixture) checkQuery(model *partitionModel, query *partition.Query) {
	f.t.Helper()
	for {
		expected, damaged := model.getRows(), f.getDamage(model)
		sequence := f.damage.GetSequence()
		_, exists := expected[string(query.Start)]
		if filter := f.engine.GetKeyFilter(model.id); filter != nil && exists && !filter.MayContain(query.Start) && !damaged.Contains(query.Start) {
			f.t.Fatalf("the key filter rejects the existing key %.80x", query.Start)
		}
		actual, err := readCursors(f.engine.AppendCursors(nil, model.id, query), query)
		if f.allowsDamage && errors.Is(err, engine.ErrStale) {
			continue
		}
		testutil.RequireNoError(f.t, err)
		// Cursors pin their version, so only earlier damage excuses a row.
		f.compareRows(query, actual, expected, damaged)
		if f.damage.GetSequence() == sequence {
			return
		}
	}
}

func (f *fixture) compareRows(query *partition.Query, actual [][2]string, rows rowMap, damaged keys.RangeSet) {
	f.t.Helper()
	keyRange := query.Range
	if keyRange.End == nil {
		keyRange = keys.MakeKeyRange(keyRange.Start)
	}
	expected := slices.DeleteFunc(rows.listKeys(keyRange), func(key string) bool { return damaged.Contains([]byte(key)) })
	actual = slices.DeleteFunc(actual, func(row [2]string) bool { return damaged.Contains([]byte(row[0])) })
	if query.Reverse {
		slices.Reverse(expected)
	}
	for index := range min(len(actual), len(expected)) {
		if key := expected[index]; actual[index] != [2]string{key, rows[key]} {
			f.t.Fatalf("row %d of %.80v is %.80x, expected %.80x", index, keyRange, actual[index], [2]string{key, rows[key]})
		}
	}
	if len(actual) != len(expected) {
		f.t.Fatalf("the range %.80v has %d rows, expected %d", keyRange, len(actual), len(expected))
	}
}

func (f *fixture) checkAllRows() {
	f.t.Helper()
	for _, model := range f.models {
		f.checkQuery(model, &partition.Query{Range: model.keyRange})
	}
}

// checkNoLeak drops all partitions, and requires that their files and their memory are freed.
func (f *fixture) checkNoLeak() {
	f.t.Helper()
	if f.allowsDamage {
		f.recordDamage()
	}
	for _, model := range f.models {
		f.commitChanges(makeDrop(model))
	}
	f.syncEngine()
	f.finishMaintenance()
	f.engine.ReleaseDamage(f.damage.GetSequence(), true)
	f.finishMaintenance()
	e := f.engine
	if paths := f.disk.listDataPaths(); len(paths) > 0 {
		f.t.Fatalf("the files %v remain without any partition", paths)
	}
	statistics := e.GetStatistics()
	quarantineBytes, _ := e.MeasureQuarantine()
	for name, count := range map[string]int64{
		"partitions": int64(len(e.partitions)), "index bytes": statistics.IndexBytes, "files": statistics.FileCount,
		"runs": statistics.RunCount, "disk bytes": int64(e.MeasureUsage().DiskBytes), "quarantined bytes": int64(quarantineBytes),
		"data descriptors": int64(f.disk.openCount - len(manifestNames)), "partitions behind": int64(e.behindCount.Load()),
	} {
		testutil.RequireValue(f.t, "without any partition, the number of "+name, count, 0)
	}
	f.closeEngine()
	if f.arena != nil {
		testutil.RequireValue(f.t, "the size of the read buffers after Close", f.arena.GetUsedBytes(), 0)
	}
}

func makeDrop(model *partitionModel) modelChange {
	return modelChange{model: model, Change: engine.Change{Deleted: keys.RangeSet{model.keyRange}, IsDropped: true, IsChunk: true}}
}
