package runengine

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// itemFixture has one partition key whose items are numbered.
type itemFixture struct {
	*fixture
	model *partitionModel
}

// newItemFixture stores items of the sizes that getValueBytes returns, all in the base run.
func newItemFixture(t *testing.T, tuning Tuning, itemCount int, getValueBytes func(index int) int) itemFixture {
	t.Parallel()
	f := itemFixture{fixture: newFixture(t, 0, 4)}
	f.model, f.options.Tuning = f.models[0], tuning
	f.openEngine()
	change := modelChange{model: f.model, puts: rowMap{}}
	for index := range itemCount {
		change.puts[f.makeKey(index)] = f.drawIncompressibleValue(getValueBytes(index))
	}
	f.commitChanges(change)
	f.syncEngine()
	f.finishMaintenance()
	return f
}

func (f itemFixture) makeKey(index int) string {
	return string(binary.BigEndian.AppendUint32(slices.Clone(f.model.prefixes[1]), uint32(index)))
}

func (f itemFixture) deleteItems(first, end, step int) {
	change := modelChange{model: f.model}
	for index := first; index < end; index += step {
		change.deletes = append(change.deletes, f.makeKey(index))
	}
	f.commitChanges(change)
}

func (f itemFixture) requireUsedBytes(maxBytes int64) {
	f.t.Helper()
	f.finishMaintenance()
	f.checkAllRows()
	if usedBytes := f.disk.measureUsedBytes(); usedBytes > maxBytes {
		f.t.Fatalf("the files have %d bytes, expected at most %d", usedBytes, maxBytes)
	}
}

func TestDeletesOfLargeRowsAmongSmallOnesFreeSpace(t *testing.T) {
	for name, largeBytes := range map[string]int{"5 KB": 5000, "50 KB": 50_000} {
		t.Run(name, func(t *testing.T) {
			const itemCount, largeStep = 5000, 50
			f := newItemFixture(t, Tuning{}, itemCount, func(index int) int {
				if index%largeStep == 0 {
					return largeBytes
				}
				return 8
			})
			f.deleteItems(0, itemCount, largeStep)
			f.syncEngine()
			f.restartEngine(true)
			f.requireUsedBytes(128 << 10)
		})
	}
}

// The deletes have few of the bytes of their flush.
func TestDeletesOfLargeRowsBesidePutsAtHigherKeysFreeSpace(t *testing.T) {
	const itemCount, putCount, valueBytes = 320, 700, 100_000
	f := newItemFixture(t, Tuning{MaxFileBytes: 8 << 20, MinDeadBytes: 1 << 20}, itemCount, func(int) int { return valueBytes })
	change := modelChange{model: f.model, puts: rowMap{}}
	for index := range itemCount {
		change.deletes = append(change.deletes, f.makeKey(index))
	}
	for index := range putCount {
		change.puts[f.makeKey(itemCount+index)] = f.drawIncompressibleValue(1000)
	}
	f.commitChanges(change)
	f.requireUsedBytes(itemCount * valueBytes / 5)
}

func TestFewDeletesDoNotRewriteThePartition(t *testing.T) {
	const itemCount, valueBytes = 1000, 16 << 10
	f := newItemFixture(t, Tuning{MaxFileBytes: 1 << 20}, itemCount, func(int) int { return valueBytes })
	f.deleteItems(0, itemCount, 50)
	f.finishMaintenance()
	testutil.RequireValue(t, "the number of merged bytes", f.engine.GetStatistics().MergedBytes, 0)
}

// The disk has the space for four files, as a node's reserve has.
func TestDeletesFreeSpaceOnFullDisk(t *testing.T) {
	const itemCount, valueBytes, fileBytes = 2000, 16 << 10, 2 << 20
	f := newItemFixture(t, Tuning{MaxFileBytes: fileBytes}, itemCount, func(int) int { return valueBytes })
	f.disk.capacityBytes = f.disk.measureUsedBytes() + 4*fileBytes
	f.deleteItems(0, itemCount, 2)
	f.requireUsedBytes(itemCount * valueBytes * 55 / 100)

	// Another program has taken the reserve too, and the node has removed a ballast file.
	f.disk.capacityBytes = f.disk.measureUsedBytes() + 2<<20
	f.deleteItems(1, itemCount, 2)
	f.requireUsedBytes(256 << 10)
}

// A queue's head is a small part of the partition, so only its scans can cause the merge.
func TestScanOfDeletedQueueHeadBecomesOneRead(t *testing.T) {
	const itemCount, deleteCount = 100_000, 5000
	f := newItemFixture(t, Tuning{}, itemCount, func(int) int { return 20 })
	f.deleteItems(0, deleteCount, 1)
	countReads := func() int64 {
		f.finishMaintenance()
		previous := f.engine.GetStatistics().Scans.ReadCount
		f.checkQuery(f.model, &partition.Query{Range: keys.Range{Start: f.model.prefixes[1], End: []byte(f.makeKey(deleteCount + 1))}})
		return f.engine.GetStatistics().Scans.ReadCount - previous
	}
	if readCount := countReads(); readCount <= 2 {
		t.Fatalf("the first scan has %d reads, expected those of the deleted items", readCount)
	}
	testutil.RequireValue(t, "the number of reads of the second scan", countReads(), 1)
}

// The extents of a batch are installed one at a time. A file that counted the later ones as dead was rewritten, and so
// was the next one, without end.
func TestBatchDoesNotMakeItsSharedFileSparse(t *testing.T) {
	f := newFixture(t, 0, 4)
	f.options.Tuning = Tuning{}
	f.openEngine()
	first := f.models[0]
	f.commitChanges(modelChange{model: first, puts: rowMap{string(first.prefixes[0]): f.drawIncompressibleValue(1000)}})
	changes := []modelChange{{model: first}}
	for _, model := range f.models[1:] {
		changes = append(changes, modelChange{model: model, puts: rowMap{string(model.prefixes[0]): f.drawIncompressibleValue(100_000)}})
	}
	f.commitChanges(changes...)
	f.finishMaintenance()
	testutil.RequireValue(t, "the number of merged bytes", f.engine.GetStatistics().MergedBytes, 0)
}

// addPurge deletes an item as a purge does: by several ranges, between which parts of its block stay in segments.
func (f itemFixture) addPurge(deleted keys.RangeSet, index int) keys.RangeSet {
	for _, suffix := range []string{"", "a", "b", "c", "d", "e", "f", "g"} {
		deleted = deleted.Add(keys.MakeKeyRange([]byte(f.makeKey(index) + suffix)))
	}
	return deleted
}

func TestPurgesOfAFifthFreeTheirSpace(t *testing.T) {
	const itemCount, valueBytes = 200, 16 << 10
	f := newItemFixture(t, Tuning{}, itemCount, func(int) int { return valueBytes })
	change := modelChange{model: f.model}
	for index := 0; index < itemCount; index += 10 {
		change.Deleted = f.addPurge(f.addPurge(change.Deleted, index), index+1)
	}
	f.commitChanges(change)
	f.requireUsedBytes(itemCount * valueBytes * 85 / 100)
}

// The small run is due for a merge into the base run, which does not fit on the disk.
func TestPurgesFreeSpaceBesideMergeThatDoesNotFit(t *testing.T) {
	const itemCount, valueBytes, fileBytes = 1000, 16 << 10, 1 << 20
	f := newItemFixture(t, Tuning{MaxFileBytes: fileBytes}, 1, func(int) int { return valueBytes })
	puts, purges := modelChange{model: f.model, puts: rowMap{}}, modelChange{model: f.model}
	for index := range itemCount {
		if puts.puts[f.makeKey(index)] = f.drawIncompressibleValue(valueBytes); index%10 == 0 {
			purges.Deleted = f.addPurge(f.addPurge(purges.Deleted, index), index+1)
		}
	}
	f.commitChanges(puts)
	f.disk.capacityBytes = f.disk.measureUsedBytes() + 4*fileBytes
	f.commitChanges(purges)
	for range 1000 {
		f.runMaintenance()
	}
	if usedBytes := f.disk.measureUsedBytes(); usedBytes > itemCount*valueBytes*85/100 {
		t.Fatalf("the files have %d bytes after the purge of a fifth of %d", usedBytes, itemCount*valueBytes)
	}
	f.checkAllRows()
}

func TestHalfDeadSharedFileIsRewrittenOnlyInSmallStore(t *testing.T) {
	const valueBytes = 100_000
	for largeCount, expectsRewrite := range map[int]bool{1: true, 40: false} {
		f := newFixture(t, 0, 4)
		f.options.Tuning = Tuning{}
		f.openEngine()
		makeChange := func(model *partitionModel, valueCount, valueBytes int) modelChange {
			change := modelChange{model: model, puts: rowMap{}}
			change.ByteCount = valueCount * valueBytes
			for index := range valueCount {
				change.puts[string(append(slices.Clone(model.prefixes[1]), byte(index)))] = f.drawIncompressibleValue(valueBytes)
			}
			return change
		}
		f.commitChanges(makeChange(f.models[0], 2*largeCount, valueBytes))
		f.commitChanges(makeChange(f.models[1], 1, valueBytes*11/10), makeChange(f.models[2], 1, valueBytes))
		f.finishMaintenance()
		previousBytes := f.engine.GetStatistics().MergedBytes
		f.commitChanges(modelChange{model: f.models[1], deletes: []string{string(append(slices.Clone(f.models[1].prefixes[1]), 0))}})
		f.finishMaintenance()
		testutil.RequireValue(t, "the rewrite of the other partition", f.engine.GetStatistics().MergedBytes-previousBytes >= valueBytes, expectsRewrite)
		f.checkAllRows()
	}
}
