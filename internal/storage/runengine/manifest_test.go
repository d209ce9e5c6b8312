package runengine

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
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

// FuzzOpen puts the input in both manifests: as it is, and as a record with a valid checksum. The engine must start,
// read and merge.
func FuzzOpen(fuzz *testing.F) {
	original := makeLayeredStore(fuzz, 1)
	original.openEngine()
	testutil.RequireNoError(fuzz, original.engine.rewriteManifest())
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
	} {
		record := &wire.ManifestRecord{}
		testutil.RequireNoError(fuzz, record.UnmarshalVT(encoded))
		corrupt(record.Partitions[0])
		encoded, _ := record.MarshalVT()
		fuzz.Add(encoded)
	}
	fuzz.Fuzz(func(t *testing.T, input []byte) {
		record := &wire.ManifestRecord{}
		record.ProtoReflect().SetUnknown(input)
		for _, content := range [][]byte{input, encodeFrame(record)} {
			f := original.cloneFixture(0)
			f.t = t
			f.replaceManifests(content)
			testutil.RequireNoError(t, f.tryOpenEngine())
			for _, partitionID := range f.engine.ListPartitions() {
				query := &partition.Query{Range: f.models[0].keyRange}
				if _, err := readCursors(f.engine.AppendCursors(nil, partitionID, query), query); !errors.Is(err, engine.ErrStale) {
					testutil.RequireNoError(t, err)
				}
				f.engine.requestRangeMerge(partitionID, query.Range)
			}
			f.finishMaintenance()
			f.closeEngine()
		}
	})
}
