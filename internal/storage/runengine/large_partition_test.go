package runengine

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// BenchmarkCommitToLargePartition has as many segments as a partition of 20 GB, and files of 128 segments.
func BenchmarkCommitToLargePartition(b *testing.B) {
	const segmentCount, valueBytes = 8000, 1000
	for name, isChunk := range map[string]bool{"chunk": true, "memtable": false} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b, 1, 1)
			f.options = Options{Tuning: Tuning{MaxFileBytes: 1 << 20, MinOwnFileBytes: 1}}
			f.openEngine()
			makeKey := func(index int) []byte {
				return binary.BigEndian.AppendUint32(keys.AppendKeyPrefix(nil, testTable, "key", keys.KindItem), uint32(index))
			}
			commitRow := func(index int, isChunk bool) {
				row := partition.Mutation{Operation: partition.OperationPut, Key: makeKey(index), Value: make([]byte, valueBytes)}
				change := engine.Change{
					Partition: f.models[0].id, Rows: slices.Values([]partition.Mutation{row}), ByteCount: valueBytes,
					Progress: []byte{}, IsChunk: isChunk, IsCopying: isChunk,
				}
				if isChunk {
					change.Deleted = keys.RangeSet{{Start: row.Key, End: makeKey(index + 1)}}
				}
				testutil.RequireNoError(b, f.engine.Commit([]engine.Change{change}))
				_, _, err := f.engine.RunMaintenance()
				testutil.RequireNoError(b, err)
			}
			for index := range segmentCount {
				commitRow(index, true)
			}
			for index := segmentCount; b.Loop(); index++ {
				commitRow(index, isChunk)
			}
		})
	}
}

func TestChunkCopiesNoEarlierSegment(t *testing.T) {
	const chunkCount = 500
	f := newFixture(t, 1, 1)
	f.openEngine()
	defer f.closeEngine()
	model, copyCount := f.models[0], 0
	var first *segment
	for index := range chunkCount {
		key := fmt.Sprintf("%s%04d", model.prefixes[0], index)
		chunk := engine.Change{Deleted: keys.RangeSet{keys.MakeKeyRange([]byte(key))}, IsChunk: true, IsCopying: true}
		f.commitChanges(modelChange{model: model, puts: rowMap{key: "value"}, Change: chunk})
		if current := &f.engine.getVersion(model.id).runs[0].segments[0]; current != first {
			first = current
			copyCount++
		}
	}
	if f.checkAllRows(); copyCount > chunkCount/20 {
		t.Errorf("%d chunks have copied the run's segments %d times", chunkCount, copyCount)
	}
}
