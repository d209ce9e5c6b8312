package backupserver

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func makeItemKey(number int) []byte {
	return append(keys.AppendKeyPrefix(nil, 1, "key", keys.KindItem), byte(number))
}

func applyBatch(rows map[string]string, batch partition.Batch) map[string]string {
	for mutation := range batch.IterateMutations() {
		switch mutation.Operation {
		case partition.OperationPut:
			rows[string(mutation.Key)] = string(mutation.Value)
		case partition.OperationDelete:
			delete(rows, string(mutation.Key))
		default:
			maps.DeleteFunc(rows, func(key, _ string) bool { return mutation.GetRange().Contains([]byte(key)) })
		}
	}
	return rows
}

const keyCount = 12

func drawBatch(t *rapid.T) (batch partition.Batch) {
	for range rapid.IntRange(0, 30).Draw(t, "mutation count") {
		switch number := rapid.IntRange(0, keyCount-1).Draw(t, "key"); rapid.IntRange(0, 7).Draw(t, "operation") {
		case 7:
			batch.DeleteRange(makeItemKey(number), makeItemKey(number+3))
		case 6, 5:
			batch.Delete(makeItemKey(number))
		default:
			batch.Put(makeItemKey(number), rapid.SliceOfN(rapid.ByteMax(1), 0, 1).Draw(t, "value"))
		}
	}
	return batch
}

func TestRemovalOfOverwrittenMutationsKeepsResult(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		initial, batch := applyBatch(map[string]string{}, drawBatch(t)), drawBatch(t)
		expected := applyBatch(maps.Clone(initial), batch)
		if actual := applyBatch(initial, removeOverwritten(batch)); !maps.Equal(actual, expected) {
			t.Fatalf("the rows are %q, expected %q", actual, expected)
		}
	})
}

func TestPatchesHoldExactlyTheDifferences(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stored, present := applyBatch(map[string]string{}, drawBatch(t)), applyBatch(map[string]string{}, drawBatch(t))
		var chunk partition.Batch
		for _, key := range slices.Sorted(maps.Keys(stored)) {
			chunk.Put([]byte(key), []byte(stored[key]))
		}
		// A snapshot can end inside the chunk.
		middle := makeItemKey(rapid.IntRange(0, keyCount).Draw(t, "middle"))
		for _, covered := range []keys.Range{{Start: makeItemKey(0), End: middle}, {Start: middle, End: makeItemKey(keyCount)}} {
			builder := &patchBuilder{stored: chunk}
			builder.passStoredRows(covered.Start, false)
			for _, key := range slices.Sorted(maps.Keys(present)) {
				if covered.Contains([]byte(key)) {
					builder.addRow([]byte(key), []byte(present[key]))
				}
			}
			builder.passStoredRows(covered.End, true)
			for mutation := range builder.patch.IterateMutations() {
				if value, exists := stored[string(mutation.Key)]; exists == (mutation.Operation == partition.OperationPut) &&
					value == string(mutation.Value) {
					t.Fatalf("mutation %v changes nothing", mutation)
				}
			}
			applyBatch(stored, builder.patch)
		}
		if !maps.Equal(stored, present) {
			t.Fatalf("the patched rows are %q, expected %q", stored, present)
		}
	})
}

func TestMoveReplacesEveryTableID(t *testing.T) {
	makeBatch := func(table id.Table) (batch partition.Batch) {
		keyRange := keys.MakePartitionRange(id.MakePartition(table, 0), layout.New(1))
		area := keys.MakeOwnArea(id.MakePartition(table, 0), layout.New(1))
		requestKey := append(keys.AppendKeyPrefix(nil, table, "key", keys.KindRequest), "request"...)
		batch.Put(requestKey, makeItemKey(0))
		batch.Put(slices.Concat(keys.AppendPartitionPrefix(nil, area, keys.KindRequestExpiry), []byte("any age."), requestKey))
		batch.DeleteRange(keyRange.Start, keyRange.End)
		return batch
	}
	moved := makeBatch(1)
	moveToTable(moved, 1, 0xabff)
	testutil.RequireEqual(t, string(moved), string(makeBatch(0xabff)))
}

func TestRangeDeletionBeyondSessionsIsBackedUp(t *testing.T) {
	keyRange := keys.MakePartitionRange(id.MakePartition(1, 0), layout.New(1))
	deletion := partition.Mutation{
		Operation: partition.OperationDeleteRange, Key: keys.AppendPartitionPrefix(nil, keys.MakeOwnArea(id.MakePartition(1, 0), layout.New(1)), keys.KindSession),
	}
	deletion.Value = keys.MakeSuccessor(deletion.Key)
	testutil.RequireEqual(t, isMutationBackedUp(deletion), false)
	deletion.Value = keyRange.End
	testutil.RequireEqual(t, isMutationBackedUp(deletion), true)
}

func TestSplitRangeDeletionsSpareOnlyOneKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		initial, batch := applyBatch(map[string]string{}, drawBatch(t)), partition.Batch{}
		first, sparedKey := rapid.IntRange(0, keyCount).Draw(t, "first"), makeItemKey(rapid.IntRange(0, keyCount).Draw(t, "spared"))
		batch.DeleteRange(makeItemKey(first), makeItemKey(first+3))
		expected := applyBatch(maps.Clone(initial), batch)
		initial[string(sparedKey)], expected[string(sparedKey)] = "control", "control"
		if actual := applyBatch(initial, excludeFromRangeDeletions(batch, sparedKey)); !maps.Equal(actual, expected) {
			t.Fatalf("the rows are %q, expected %q", actual, expected)
		}
	})
}

func TestFilterRemovesExactlyThePatchedRowsFromAnyPosition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var patches, chunks []partition.Batch
		var expected, actual partition.Batch
		appendRow := func(objects *[]partition.Batch, key []byte) {
			if len(*objects) == 0 || rapid.Bool().Draw(t, "starts an object") {
				*objects = append(*objects, nil)
			}
			(*objects)[len(*objects)-1].Put(key, []byte("value"))
		}
		first := rapid.IntRange(0, keyCount).Draw(t, "first key")
		for number := range keyCount {
			isPatched := rapid.Bool().Draw(t, "is patched")
			if isPatched {
				appendRow(&patches, makeItemKey(number))
			}
			if number >= first && rapid.Bool().Draw(t, "is stored") {
				if appendRow(&chunks, makeItemKey(number)); !isPatched {
					expected.Put(makeItemKey(number), []byte("value"))
				}
			}
		}
		filter := patchFilter{patchCount: len(patches), readPatch: func(index int) (partition.Batch, error) { return patches[index], nil }}
		for _, chunk := range chunks {
			rows, err := filter.removePatched(chunk)
			if err != nil {
				t.Fatal(err)
			}
			actual = append(actual, rows...)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("the remaining rows are %q, expected %q", actual, expected)
		}
	})
}
