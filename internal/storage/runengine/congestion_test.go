package runengine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// A large merge can take minutes. The test occupies its slot for the whole load.
func TestLargeMergeDoesNotCongestBulkLoad(t *testing.T) {
	const valueBytes = 1000
	f := newFixture(t, 1, 10)
	// As with the defaults, one commit is half of LargeMergeBytes.
	f.options.Tuning = Tuning{LargeMergeBytes: 2 * valueBytes}
	f.openEngine()
	f.engine.merges.isLargeRunning = true
	model := f.models[0]
	for index := range 4 * congestedRunCount {
		f.commitChanges(modelChange{model: model, puts: rowMap{fmt.Sprintf("%s%04d", model.prefixes[0], index): strings.Repeat("v", valueBytes)}})
		f.runMaintenance()
		if f.engine.IsCongested() {
			t.Fatalf("the engine is congested after %d commits", index+1)
		}
	}
	f.checkAllRows()
	f.closeEngine()
}

// The merges into the base run remove no run before their last slice. At the default sizes, commitCount commits are 20 GB.
// A merge takes speedFactor times as many bytes a second as the load writes.
func TestSlicesOfBaseRunDoNotCongestBulkLoad(t *testing.T) {
	t.Parallel()
	const commitCount, rowCount, valueBytes, speedFactor = 2500, 8, 100, 4
	const commitBytes = rowCount * (valueBytes + 30)
	f := newFixture(t, 1, 1)
	f.options = Options{Tuning: Tuning{
		BlockBytes: valueBytes, LargeMergeBytes: 2 * commitBytes, MaxFileBytes: 128 * commitBytes, MinOwnFileBytes: 1,
	}}
	f.openEngine()
	defer f.closeEngine()
	e, committedCount, maxRunCount := f.engine, 0, 0
	commitRows := func() {
		rows := make([]partition.Mutation, rowCount)
		for index := range rows {
			rows[index] = partition.Mutation{Operation: partition.OperationPut, Value: make([]byte, 0, valueBytes)}
			rows[index].Key = keys.AppendKeyPrefix(nil, testTable, fmt.Sprint(committedCount, "/", index), keys.KindItem)
			for len(rows[index].Value) < valueBytes {
				rows[index].Value = binary.LittleEndian.AppendUint32(rows[index].Value, f.random.Uint32())
			}
		}
		slices.SortFunc(rows, func(a, b partition.Mutation) int { return bytes.Compare(a.Key, b.Key) })
		change := engine.Change{Partition: f.models[0].id, Rows: slices.Values(rows), ByteCount: commitBytes, Progress: []byte{}}
		testutil.RequireNoError(t, e.Commit([]engine.Change{change}))
		committedCount++
		maxRunCount = max(maxRunCount, len(e.getVersion(change.Partition).runs))
	}
	for committedCount < commitCount {
		jobs, writer := e.merges.selectMerges()
		if len(jobs) == 0 {
			commitRows()
			continue
		}
		for range jobs[0].inputBytes / speedFactor / commitBytes {
			if commitRows(); e.merges.isLargeRunning {
				_, _, err := e.RunMaintenance()
				testutil.RequireNoError(t, err)
			}
		}
		testutil.RequireNoError(t, e.merges.executeMerges(jobs, writer))
	}
	if maxRunCount >= congestedRunCount {
		t.Fatalf("the partition had %d runs, expected fewer than %d", maxRunCount, congestedRunCount)
	}
}
