package runengine

import (
	"bytes"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func (f *fixture) listFilesWith(secrets []string) []string {
	return slices.DeleteFunc(f.disk.ListPaths(), func(path string) bool {
		return !slices.ContainsFunc(secrets, func(secret string) bool { return bytes.Contains(f.disk.GetContent(path), []byte(secret)) })
	})
}

// TestErasureRemovesEveryCopy deletes a partition key whose rows merges have copied, also in the middle of a merge.
func TestErasureRemovesEveryCopy(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, seed uint64) {
		f := newFixture(t, seed, 40)
		f.options.Tuning.MinDeadBytes <<= seed % 2 * 20
		f.openEngine()
		model := f.models[0]
		prefix := model.prefixes[1]
		var secrets []string
		for index := 0; index < 8 || len(f.listFilesWith(secrets)) == 0; index++ {
			// Compression leaves a random string intact where it first occurs in a block.
			sortKey, value := f.drawIncompressibleValue(24), f.drawIncompressibleValue(16)
			secrets = append(secrets, sortKey[8:], value)
			f.commitChanges(modelChange{model: model, puts: rowMap{string(prefix) + sortKey: "", string(prefix): value}})
			f.runRandomOperations(6)
			f.syncEngine()
		}
		isDeleted := false
		deleteKey := func() {
			if !isDeleted {
				isDeleted = true
				f.commitChanges(modelChange{model: model, Change: engine.Change{Deleted: keys.RangeSet{{Start: prefix, End: keys.MakePrefixEnd(prefix)}}}})
			}
		}
		if seed%3 == 0 {
			f.restartEngine(true)
		}
		f.disk.intercept = func(operation diskOperation) error {
			if operation.kind == operationRead && seed%4 < 2 {
				deleteKey()
			}
			return nil
		}
		f.engine.merges.requestRangeMerge(model.id, f.drawRange(model))
		f.runMaintenance()
		f.disk.intercept = nil
		deleteKey()
		if f.syncEngine(); seed%3 == 1 {
			f.restartEngine(true)
		}
		f.engine.EraseFiles()
		f.finishMaintenance()
		if paths := f.listFilesWith(secrets); len(paths) > 0 {
			t.Fatalf("the files %q hold deleted rows", paths)
		}
		testutil.RequireValue(t, "IsPending", f.engine.GetErasureStatus().IsPending, false)
		f.checkAllRows()
		f.checkNoLeak()
	})
}

func TestManyPurgesLeaveFewSegments(t *testing.T) {
	const itemCount, batchSize = 8 * maxHoleCount, 128
	f := newItemFixture(t, Tuning{}, itemCount, func(int) int { return 8 })
	for first := 0; first < itemCount; first += batchSize {
		change := modelChange{model: f.model}
		for index := first; index < first+batchSize; index += 2 {
			change.Deleted = change.Deleted.Add(keys.MakeKeyRange([]byte(f.makeKey(index))))
		}
		f.commitChanges(change)
		f.finishMaintenance()
	}
	f.checkAllRows()
	if count := len(f.engine.getVersion(f.model.id).runs[0].segments); count > maxHoleCount+1 {
		t.Fatalf("the base run has %d segments, expected at most %d", count, maxHoleCount+1)
	}
}

func TestErasureRewritesOnlyAffectedFiles(t *testing.T) {
	const itemCount, valueBytes, fileBytes = 1000, 16 << 10, 1 << 20
	f := newItemFixture(t, Tuning{MaxFileBytes: fileBytes}, itemCount, func(int) int { return valueBytes })
	f.restartEngine(true)
	sessions := keys.Range{Start: f.model.prefixes[0], End: append(slices.Clone(f.model.prefixes[0]), 1)}
	f.commitChanges(modelChange{model: f.model, Change: engine.Change{Deleted: keys.RangeSet{sessions}}})
	testutil.RequireValue(t, "the status after a routine deletion", f.engine.GetErasureStatus(), partition.ErasureStatus{})
	f.commitChanges(modelChange{model: f.model, Change: engine.Change{Deleted: keys.RangeSet{keys.MakeKeyRange([]byte(f.makeKey(500)))}}})
	f.engine.EraseFiles()
	f.finishMaintenance()
	if mergedBytes := f.engine.GetStatistics().MergedBytes; mergedBytes == 0 || mergedBytes > fileBytes {
		t.Fatalf("the erasure has written %d bytes, expected one file of at most %d", mergedBytes, fileBytes)
	}
}

// Between a merge and the next sync, the file of the flushes has no segment of a current version, and is still extended.
func TestErasureCoversSharedFileWithoutLiveExtent(t *testing.T) {
	f := newFixture(t, 0, 40)
	f.options.Tuning = Tuning{}
	f.openEngine()
	model := f.models[0]
	prefix, secret := model.prefixes[1], f.drawIncompressibleValue(16)
	f.commitChanges(modelChange{model: model, puts: rowMap{string(prefix): secret}})
	f.syncEngine()
	f.engine.merges.requestRangeMerge(model.id, keys.MakeFullRange())
	_, err := f.engine.merges.runMerges()
	testutil.RequireNoError(t, err)
	deleted := keys.RangeSet{{Start: prefix, End: keys.MakePrefixEnd(prefix)}}
	f.commitChanges(modelChange{model: model, Change: engine.Change{Deleted: deleted}})
	f.engine.EraseFiles()
	f.commitChanges(modelChange{model: model, puts: rowMap{string(prefix): "later"}})
	f.finishMaintenance()
	if paths := f.listFilesWith([]string{secret}); len(paths) > 0 {
		t.Fatalf("the files %q hold the deleted row", paths)
	}
	f.checkAllRows()
}
