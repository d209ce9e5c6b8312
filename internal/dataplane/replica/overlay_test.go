package replica

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

func TestOverlayMatchesMap(t *testing.T) {
	for seed := range uint64(100) {
		random, keyCount := rand.New(rand.NewPCG(seed, 0)), 1+int(seed)*2
		drawKey := func() []byte { return []byte{byte(random.IntN(keyCount))} }
		var actual overlay
		expected, appliedIndex := map[byte]overlayRow{}, id.Index(0)
		for range 300 {
			actual.lastIndex++
			for range random.IntN(8) {
				mutation := partition.Mutation{Operation: partition.OperationPut, Key: drawKey(), Value: drawKey()}
				if random.IntN(20) == 0 {
					mutation.Operation = partition.OperationDeleteRange
					for key, row := range expected {
						if mutation.GetRange().Contains(row.Key) {
							row.Operation, row.Value = partition.OperationDelete, nil
							expected[key] = row
						}
					}
				} else {
					expected[mutation.Key[0]] = overlayRow{Mutation: mutation, index: actual.lastIndex}
				}
				actual.addMutation(mutation)
			}
			if random.IntN(1+int(seed%10)) == 0 {
				appliedIndex += id.Index(random.Uint64N(uint64(actual.lastIndex-appliedIndex) + 1))
				actual.removeEntry(appliedIndex)
				maps.DeleteFunc(expected, func(_ byte, row overlayRow) bool { return row.index <= appliedIndex })
			}
			rowCount := 0
			for range actual.iterateRows {
				rowCount++
			}
			for key := range byte(keyCount) {
				row, found := expected[key]
				indexed := actual.findRow([]byte{key})
				if rowCount != len(expected) || found != (indexed != nil) ||
					found && (indexed.index != row.index || indexed.Operation != row.Operation || !bytes.Equal(indexed.Value, row.Value)) {
					t.Fatalf("seed %d: key %d is %v among %d rows, expected %v among %d", seed, key, indexed, rowCount, row, len(expected))
				}
			}
		}
	}
}
