package runengine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func (f *fixture) drawModel() *partitionModel { return f.models[f.random.IntN(len(f.models))] }

// drawPrefix prefers a few partition keys, so that they span many blocks.
func (f *fixture) drawPrefix(model *partitionModel) []byte {
	return model.prefixes[f.random.IntN(1+f.random.IntN(1+f.random.IntN(len(model.prefixes))))]
}

func (f *fixture) drawKey(model *partitionModel) []byte {
	key := slices.Clone(f.drawPrefix(model))
	if f.random.IntN(30) == 0 {
		key = append(key, bytes.Repeat([]byte{0xff}, 1000)...)
	}
	for range f.random.IntN(4) {
		key = append(key, [...]byte{0, 1, 'a', 0xff}[f.random.IntN(4)])
	}
	return key
}

// drawValue never repeats a value that is not empty, so that an older one is recognized.
func (f *fixture) drawValue() string {
	length := f.random.IntN(20)
	if f.random.Float64()*100 < f.largeValuePercent {
		length = (1 << 20 / 8) >> f.random.IntN(4)
	}
	if f.random.IntN(2) == 0 {
		return strings.Repeat(fmt.Sprintf("%08x", f.random.Uint32()), length)
	}
	return f.drawIncompressibleValue(8 * length)
}

func (f *fixture) drawIncompressibleValue(length int) string {
	value := make([]byte, length)
	for index := range value {
		value[index] = byte(f.random.Uint32())
	}
	return string(value)
}

func (f *fixture) drawRange(model *partitionModel) keys.Range {
	bounds := [][]byte{f.drawKey(model), f.drawKey(model)}
	switch f.random.IntN(4) {
	case 0:
		prefix := f.drawPrefix(model)
		return keys.Range{Start: prefix, End: keys.MakePrefixEnd(prefix)}
	case 1:
		// A bound need not be a key.
		bounds[0] = bounds[0][:1+f.random.IntN(min(len(bounds[0]), 20))]
	}
	slices.SortFunc(bounds, bytes.Compare)
	return keys.Range{Start: bounds[0], End: keys.MakeSuccessor(bounds[1])}.Intersect(model.keyRange)
}

func (f *fixture) drawChange(model *partitionModel) modelChange {
	change := modelChange{model: model, puts: rowMap{}}
	kind := f.random.IntN(100)
	if kind == 0 {
		return makeDrop(model)
	}
	for range 1 + f.random.IntN(1<<f.random.IntN(8)) {
		change.puts[string(f.drawKey(model))] = f.drawValue()
	}
	if kind < 16 {
		change.Deleted = change.Deleted.Add(f.drawRange(model))
	}
	if kind < 4 {
		change.Deleted = change.Deleted.Add(f.drawRange(model))
	}
	change.IsChunk = kind >= 8 && kind < 16
	change.IsCopying = change.IsChunk && f.random.IntN(2) == 0
	deletePercent := [...]int{0, 10, 10, 90}[f.random.IntN(4)]
	for _, key := range change.puts.listKeys(model.keyRange) {
		if change.IsChunk && !change.Deleted.Contains([]byte(key)) {
			delete(change.puts, key)
		} else if !change.IsChunk && f.random.IntN(100) < deletePercent {
			delete(change.puts, key)
			change.deletes = append(change.deletes, key)
		}
	}
	f.addExpiry(&change)
	return change
}

func (f *fixture) commitRandomChanges() {
	var changes []modelChange
	for _, index := range f.random.Perm(len(f.models))[:1+f.random.IntN(len(f.models))] {
		changes = append(changes, f.drawChange(f.models[index]))
	}
	f.commitChanges(changes...)
}

func (f *fixture) drawQuery(model *partitionModel) *partition.Query {
	if f.random.IntN(2) == 0 {
		return &partition.Query{Range: keys.Range{Start: f.drawKey(model)}}
	}
	return &partition.Query{Range: f.drawRange(model), Reverse: f.random.IntN(2) == 0}
}

// checkSnapshot reads a snapshot after further operations.
func (f *fixture) checkSnapshot() {
	model := f.drawModel()
	query := &partition.Query{Range: f.drawRange(model)}
	expected, damaged := model.getRows(), f.getDamage(model)
	cursors := f.engine.OpenSnapshot(model.id, query)
	for range f.random.IntN(8) {
		f.runRandomOperation()
	}
	actual, err := readCursors(cursors, query)
	if !f.allowsDamage || !errors.Is(err, engine.ErrStale) {
		testutil.RequireNoError(f.t, err)
		f.compareRows(query, actual, expected, damaged)
	}
}

// runRandomOperation may be called during the I/O of another one, and then does what another goroutine could do.
func (f *fixture) runRandomOperation() {
	canSync := f.engine.syncer.mutex.TryLock()
	if canSync {
		f.engine.syncer.mutex.Unlock()
	}
	switch operation := f.random.IntN(100); {
	case operation < 35:
		if !f.isCommitting {
			f.commitRandomChanges()
		}
	case operation < 60:
		model := f.drawModel()
		f.checkQuery(model, f.drawQuery(model))
	case operation < 63:
		f.checkSnapshot()
	case operation < 70 && canSync:
		f.syncEngine()
	case canSync && f.maintenanceCount < 2:
		f.runMaintenance()
	case !canSync:
		_, err := f.engine.merges.runMerges()
		f.checkError(err)
		_, err = f.engine.deleteFiles()
		f.checkError(err)
	}
}

// interleaveOperations runs action inside some of the disk operations of runRandomOperations.
func (f *fixture) interleaveOperations(action func()) func(diskOperation) error {
	depth := 0
	return func(diskOperation) error {
		if depth < 2 && f.random.IntN(20<<(2*depth)) == 0 {
			depth++
			for range 1 + f.random.IntN(4) {
				action()
			}
			depth--
		}
		return nil
	}
}

func (f *fixture) runRandomOperations(count int) {
	for range count {
		f.runRandomOperation()
	}
}
