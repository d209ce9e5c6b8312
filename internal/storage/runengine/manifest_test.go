package runengine

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (f *fixture) replaceManifests(content []byte) {
	for _, name := range manifestNames {
		file, _, err := f.disk.Disk.OpenFile(filepath.Join(testDirectory, name))
		testutil.RequireNoError(f.t, err)
		testutil.RequireNoError(f.t, file.Truncate(0))
		_, err = file.WriteAt(content, 0)
		testutil.RequireNoError(f.t, err)
	}
}

func TestRecordSizeDoesNotGrowWithPartition(t *testing.T) {
	const extentCount = 640
	f := newItemFixture(t, Tuning{MaxExtentBytes: 1, BlockBytes: 16}, 2*extentCount, func(int) int { return 200 })
	for index := range 2 * tierWidth {
		previousBytes := f.engine.syncer.manifest.copies[0].sizeBytes
		change := modelChange{model: f.model, puts: rowMap{f.makeKey(index): "changed"}}
		change.Deleted = change.Deleted.Add(keys.MakeKeyRange([]byte(f.makeKey(50 * index))))
		f.commitChanges(change)
		f.syncEngine()
		testutil.RequireValue(t, "the size of a record", f.engine.syncer.manifest.copies[0].sizeBytes-previousBytes, wal.PageSize)
		f.finishMaintenance()
	}
	if count := len(slices.Collect(f.engine.getVersion(f.model.id).iterateSegments)); count < extentCount {
		t.Fatalf("the partition has %d segments, expected at least %d", count, extentCount)
	}
	f.restartEngine(true)
	f.checkAllRows()
}

// The positions of the segments that remain after a loss are not those of the manifest.
func TestRecordAfterLostExtentKeepsOtherSegments(t *testing.T) {
	for _, isRewritten := range []bool{true, false} {
		t.Run(fmt.Sprint("rewritten ", isRewritten), func(t *testing.T) { checkRecordAfterLostExtent(t, isRewritten) })
	}
}

func checkRecordAfterLostExtent(t *testing.T, isRewritten bool) {
	f := newItemFixture(t, Tuning{MaxFileBytes: 4096, MinOwnFileBytes: 1}, 20, func(int) int { return 16 << 10 })
	f.closeEngine()
	removeFile(f.fixture, f.disk.listDataPaths()[1], 0)
	f.allowsDamage = true
	f.openEngine()
	// A full disk can skip the rewrite of an inherited manifest, which would hide the positions.
	f.engine.syncer.manifest.isInherited = isRewritten
	f.syncEngine()
	f.restartEngine(true)
	f.checkAllRows()
}

// FuzzOpen puts the input in both manifests: as it is, and as a record with a valid checksum, alone or after another.
// The engine must start, read and merge.
func FuzzOpen(fuzz *testing.F) {
	original := makeLayeredStore(fuzz, 1)
	original.openEngine()
	testutil.RequireNoError(fuzz, original.engine.syncer.rewriteManifest())
	original.closeEngine()
	content := original.disk.GetContent(filepath.Join(testDirectory, manifestNames[0]))
	records, _ := decodeFrames(content)
	encoded, _ := records[0].MarshalVT()
	fuzz.Add(content)
	fuzz.Add(encoded)
	for _, corrupt := range []func(*wire.ManifestPartition){
		func(stored *wire.ManifestPartition) { stored.Segments = append(stored.Segments, stored.Segments...) },
		func(stored *wire.ManifestPartition) { stored.Segments[0].Offset = 1<<64 - 1 },
		func(stored *wire.ManifestPartition) { stored.Segments[0].IndexBytes = 1<<32 - 1 },
		func(stored *wire.ManifestPartition) { stored.Segments[0].EndKey = nil },
		func(stored *wire.ManifestPartition) { stored.Segments[0].FileNumber = 1<<64 - 1 },
		func(stored *wire.ManifestPartition) { stored.Segments[0] = &wire.ManifestSegment{KeptCount: 1} },
		func(stored *wire.ManifestPartition) { stored.Segments[0].KeptCount = 2 },
		func(stored *wire.ManifestPartition) {
			stored.Segments[0] = &wire.ManifestSegment{DroppedCount: 1<<32 - 1, KeptCount: 2}
		},
	} {
		record := &wire.ManifestRecord{}
		testutil.RequireNoError(fuzz, record.UnmarshalVT(encoded))
		corrupt(record.Partitions[0])
		record.Sequence++
		encoded, _ := record.MarshalVT()
		fuzz.Add(encoded)
	}
	fuzz.Fuzz(func(t *testing.T, input []byte) {
		record := &wire.ManifestRecord{}
		record.ProtoReflect().SetUnknown(input)
		for _, content := range [][]byte{input, encodeFrame(record), slices.Concat(content, encodeFrame(record))} {
			f := original.cloneFixture(0)
			f.t = t
			f.replaceManifests(content)
			testutil.RequireNoError(t, f.tryOpenEngine())
			for _, partitionID := range f.engine.ListPartitions() {
				query := &partition.Query{Range: f.models[0].keyRange}
				if _, err := readCursors(f.engine.AppendCursors(nil, partitionID, query), query); !errors.Is(err, engine.ErrStale) {
					testutil.RequireNoError(t, err)
				}
				f.engine.merges.requestRangeMerge(partitionID, query.Range)
			}
			f.finishMaintenance()
			f.closeEngine()
		}
	})
}

// No recovery can do without a manifest: the run files of two stores with different rows are equal.
func TestRunFilesDoNotDetermineRows(t *testing.T) {
	f := newItemFixture(t, Tuning{}, 100, func(int) int { return 200 })
	readRunFiles := func() (content string) {
		for _, path := range f.disk.listDataPaths() {
			content += path + string(f.disk.GetContent(path))
		}
		return content
	}
	previousContent := readRunFiles()
	change := modelChange{model: f.model}
	change.Deleted = change.Deleted.Add(keys.Range{Start: []byte(f.makeKey(10)), End: []byte(f.makeKey(12))})
	f.commitChanges(change)
	f.syncEngine()
	testutil.RequireValue(t, "whether the run files are unchanged", readRunFiles() == previousContent, true)
	f.restartEngine(true)
	f.checkAllRows()
}
