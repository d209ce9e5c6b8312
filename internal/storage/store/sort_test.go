package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
)

func TestSortRowsKeepsLastWriteOfEachKeyInOrder(t *testing.T) {
	for seed := range uint64(60) {
		random, table := rand.New(rand.NewPCG(seed, 0)), newMemtable(newTestArena(t), 0)
		expected := map[string]string{}
		drawKey := func() []byte {
			key := keys.AppendKeyPrefix(nil, 1, fmt.Sprint(random.IntN(1<<(seed%12))), keys.KindItem)
			if random.IntN(3) == 0 {
				key = keys.AppendPartitionPrefix(nil, keys.OwnArea{7: 1}, keys.KindSession)
			}
			// Zeros make keys that differ only in their lengths, or only after their words.
			for range random.IntN(20) {
				key = append(key, byte(random.IntN(4)/3*random.IntN(256)))
			}
			return key
		}
		for index := range 100 * seed {
			key, value := drawKey(), fmt.Sprintf("%*d", random.IntN(100)/99*maxChunkBytes/4, index)
			table.writeRow(key, []byte(value), rowPut)
			expected[string(key)] = value
			if deleted := (keys.Range{Start: key, End: drawKey()}); random.IntN(2000) == 0 && !deleted.IsEmpty() {
				table.deleteRange(deleted)
				maps.DeleteFunc(expected, func(key, _ string) bool { return deleted.Contains([]byte(key)) })
			}
		}
		if !slices.EqualFunc(table.sortRows(), slices.Sorted(maps.Keys(expected)), func(at rowAddress, key string) bool {
			row := table.getRecord(at).getMutation()
			return bytes.Equal(row.Key, []byte(key)) && string(row.Value) == expected[key]
		}) {
			t.Fatalf("seed %d: the sorted rows differ from the %d last writes", seed, len(expected))
		}
		table.releaseOrder()
		table.releaseReference()
	}
}

// BenchmarkSortSteps sorts the rows of 25,000 steps of 2,000 workflows with history, from 8 clients with 512 calls in flight each.
func BenchmarkSortSteps(b *testing.B) {
	random, table := rand.New(rand.NewPCG(1, 0)), newMemtable(nil, 0)
	for version := range uint64(25_000) {
		workflowID := fmt.Sprintf("shipment-%012d", random.IntN(2000))
		table.writeRow(keys.AppendKeyPrefix(nil, 1, workflowID, 'w'), make([]byte, 16), rowPut)
		table.writeRow(binary.BigEndian.AppendUint64(keys.AppendKeyPrefix(nil, 1, workflowID, keys.KindHistory), version), make([]byte, 60), rowPut)
		session := binary.BigEndian.AppendUint64(keys.AppendPartitionPrefix(nil, keys.OwnArea{7: 1}, keys.KindSession), 200*version+random.Uint64N(20_000))
		table.writeRow(binary.BigEndian.AppendUint64(session, random.Uint64N(8)), make([]byte, 16), rowPut)
	}
	for b.Loop() {
		table.sortRows()
	}
}
