package runengine

import (
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// splitModel retires parent, and replaces it in f.models by its children. beforeClone runs between the pin and each clone.
func (f *fixture) splitModel(parent *partitionModel, beforeClone func()) (children []*partitionModel) {
	tableLayout := layout.New(testPartitionCount)
	parent.isRetired = true
	f.commitChanges(modelChange{model: parent})
	f.models = slices.DeleteFunc(f.models, func(model *partitionModel) bool { return model == parent })
	for _, index := range tableLayout.GetChildren(parent.id.GetIndex()) {
		child := &partitionModel{id: id.MakePartition(testTable, index), states: []rowMap{nil}, horizon: parent.horizon}
		child.keyRange = keys.MakePartitionRange(child.id, tableLayout)
		cloned := keys.RangeSet{child.keyRange}.Remove(keys.MakeOwnArea(parent.id, tableLayout).GetRange())
		child.prefixes = [][]byte{keys.AppendPartitionPrefix(nil, keys.MakeOwnArea(child.id, tableLayout), keys.KindSession)}
		for _, prefix := range parent.prefixes {
			if cloned.Contains(prefix) {
				child.prefixes = append(child.prefixes, prefix)
			}
		}
		clone := &engine.Clone{Source: f.engine.PinRows(parent.id), Ranges: cloned}
		change := modelChange{model: child, puts: rowMap{}, Change: engine.Change{Deleted: keys.RangeSet{child.keyRange}, IsChunk: true, Clone: clone}}
		for key, value := range parent.getRows() {
			if cloned.Contains([]byte(key)) {
				change.puts[key] = value
			}
		}
		beforeClone()
		f.commitChanges(change)
		clone.Source.Release()
		children = append(children, child)
	}
	f.models = append(f.models, children...)
	return children
}

func TestClonesKeepTheirRowsThroughMergesAndCrashes(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		f := newFixture(t, seed, 40)
		f.openEngine()
		for range 3 {
			f.runRandomOperations(30)
			parent := f.models[f.random.IntN(len(f.models))]
			// A merge or a repair of the parent ends between the pin and the clone.
			f.splitModel(parent, func() {
				f.runMaintenance()
				f.commitChanges(modelChange{model: parent, puts: parent.getRows(), Change: engine.Change{Deleted: keys.RangeSet{parent.keyRange}, IsChunk: true}})
				f.syncEngine()
				f.finishMaintenance()
			})
			f.checkAllRows()
			f.runRandomOperations(10)
			f.commitChanges(makeDrop(parent))
			f.syncEngine()
			f.restartEngine(true)
			f.checkAllRows()
		}
		f.checkNoLeak()
	})
}

// fillPartition writes one incompressible value under each prefix of model, and returns the size of the files.
func (f *fixture) fillPartition(model *partitionModel, valueBytes int) (diskBytes int64) {
	change := modelChange{model: model, puts: rowMap{}, Change: engine.Change{Deleted: keys.RangeSet{model.keyRange}, IsChunk: true}}
	for _, prefix := range model.prefixes {
		change.puts[string(prefix)] = f.drawIncompressibleValue(valueBytes)
	}
	f.commitChanges(change)
	f.syncEngine()
	f.finishMaintenance()
	return int64(f.engine.MeasureUsage().DiskBytes)
}

func TestSplitRewritesOnlyTheFilesThatTheChildrenShare(t *testing.T) {
	const fileBytes = 1 << 20
	f := newFixture(t, 0, 1000)
	f.options.Tuning = Tuning{MaxFileBytes: fileBytes}
	f.openEngine()
	parent := f.models[0]
	diskBytes := f.fillPartition(parent, 16<<10)
	f.splitModel(parent, func() {})
	f.finishMaintenance()
	testutil.RequireValue(t, "the size of the files after the clones", int64(f.engine.MeasureUsage().DiskBytes), diskBytes)
	f.commitChanges(makeDrop(parent))
	f.engine.EraseFiles()
	f.finishMaintenance()
	// One file has the parent's own records, and one the middle of its range.
	if mergedBytes := f.engine.GetStatistics().MergedBytes; mergedBytes > 2*fileBytes+fileBytes/4 {
		t.Errorf("the split of %d bytes has rewritten %d, expected two files of %d", diskBytes, mergedBytes, fileBytes)
	}
	if actual := int64(f.engine.MeasureUsage().DiskBytes); actual > diskBytes+fileBytes/16 {
		t.Errorf("the files have %d bytes after the parent's drop, expected about %d", actual, diskBytes)
	}
	f.checkAllRows()
	f.checkNoLeak()
}

// TestErasureCoversFilesThatOnlyTheSiblingKeeps purges a key after its partition has rewritten all its segments.
func TestErasureCoversFilesThatOnlyTheSiblingKeeps(t *testing.T) {
	f := newFixture(t, 0, 40)
	f.options.Tuning = Tuning{MinDeadBytes: 1 << 30}
	f.openEngine()
	parent := f.models[0]
	f.fillPartition(parent, 8<<10)
	left := f.splitModel(parent, func() {})[0]
	prefix := left.prefixes[1]
	secrets := []string{left.getRows()[string(prefix)][:32], parent.getRows()[string(parent.prefixes[0])][:32]}
	f.engine.merges.requestRangeMerge(left.id, left.keyRange)
	f.finishMaintenance()
	f.commitChanges(modelChange{model: left, Change: engine.Change{Deleted: keys.RangeSet{{Start: prefix, End: keys.MakePrefixEnd(prefix)}}}})
	f.engine.EraseFiles()
	f.finishMaintenance()
	testutil.RequireValue(t, "IsPending while the parent exists", f.engine.GetErasureStatus().IsPending, true)
	f.commitChanges(makeDrop(parent))
	f.engine.EraseFiles()
	f.finishMaintenance()
	if paths := f.listFilesWith(secrets); len(paths) > 0 {
		t.Fatalf("the files %q hold the purged row or an own record of the parent", paths)
	}
	testutil.RequireValue(t, "IsPending", f.engine.GetErasureStatus().IsPending, false)
	f.checkAllRows()
	f.checkNoLeak()
}
