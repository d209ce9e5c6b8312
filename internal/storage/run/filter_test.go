package run

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

func makeItemKey(partitionKey int, sortKey string) []byte {
	return append(keys.AppendKeyPrefix(nil, 7, fmt.Sprint(partitionKey), keys.KindItem), sortKey...)
}

// buildItemIndex gives each key an incompressible value of valueBytes.
func buildItemIndex(itemKeys [][]byte, valueBytes int, hasItemFilter bool) (*Index, Descriptor) {
	slices.SortFunc(itemKeys, bytes.Compare)
	var builder Builder
	builder.Reset(0, DefaultBlockBytes)
	builder.HasItemFilter = hasItemFilter
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	for _, key := range slices.CompactFunc(slices.Clone(itemKeys), bytes.Equal) {
		_, _ = random.Read(value) // It never fails.
		builder.AddRow(&partition.Mutation{Operation: partition.OperationPut, Key: key, Value: value})
	}
	return builder.Finish(DefaultFilterBits)
}

func TestSortKeyRangesRejectLaterSortKeys(t *testing.T) {
	const firstTime, endTime = 1_700_000_000_000, 1_700_000_500_000
	families := []string{"event/%016x", "note/%d", "scan/%d/depot"}
	for _, keyCount := range []int{200, 5000} {
		random := rand.New(rand.NewPCG(1, 1))
		var itemKeys [][]byte
		for partitionKey := range keyCount {
			itemKeys = append(itemKeys, makeItemKey(partitionKey, "address"), makeItemKey(partitionKey, "status"))
			for _, format := range families {
				itemKeys = append(itemKeys, makeItemKey(partitionKey, fmt.Sprintf(format, firstTime+random.IntN(endTime-firstTime))))
			}
		}
		index, _ := buildItemIndex(itemKeys, 200, false)
		for _, format := range families {
			key := makeItemKey(random.IntN(keyCount), fmt.Sprintf(format, endTime))
			if mayContain(index, keys.Range{Start: key}) || mayContain(index, keys.Range{Start: key, End: keys.MakePrefixEnd(key)}) {
				t.Errorf("an extent of %d partition keys matches the later key %q", keyCount, key)
			}
		}
	}
}

func TestItemFilterRejectsRandomSortKeysWithinItsBudget(t *testing.T) {
	const keyCount, itemsPerKey = 1000, 20
	random := rand.New(rand.NewPCG(1, 1))
	drawKey := func(index int) []byte { return makeItemKey(index%keyCount, fmt.Sprintf("%016x", random.Uint64())) }
	var itemKeys [][]byte
	for index := range keyCount * itemsPerKey {
		itemKeys = append(itemKeys, drawKey(index))
	}
	for valueBytes, maxPercent := range map[int]int{8: 100, 200: 7, 1000: 2} {
		index, descriptor := buildItemIndex(itemKeys, valueBytes, true)
		passedCount := 0
		for absent := range keyCount {
			if mayContain(index, keys.Range{Start: drawKey(absent)}) {
				passedCount++
			}
		}
		maxBytes := int(descriptor.BlockBytes)/itemFilterDivisor + filterLineBytes
		if passedCount > keyCount*maxPercent/100 || len(index.itemFilter) > maxBytes {
			t.Errorf("values of %d bytes: %d of %d absent keys pass a filter of %d bytes, expected at most %d%% and %d bytes",
				valueBytes, passedCount, keyCount, len(index.itemFilter), maxPercent, maxBytes)
		}
	}
}

// FuzzEveryItemMatches takes sort keys that are separated by spaces.
func FuzzEveryItemMatches(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 1))
	for seed := range 40 {
		var input []byte
		for range 1 + 3*seed {
			input = append(input, bytes.Repeat([]byte{'k'}, random.IntN(2)*(maxSortKeyBoundBytes-2))...)
			for range random.IntN(5) {
				input = append(input, byte(0xfe+random.IntN(2+seed)))
			}
			input = append(input, ' ')
		}
		f.Add(input, uint16(1)<<(seed%14))
	}
	f.Fuzz(func(t *testing.T, input []byte, valueBytes uint16) {
		var itemKeys [][]byte
		for index, sortKey := range bytes.SplitN(input, []byte{' '}, 200) {
			itemKeys = append(itemKeys, makeItemKey(index%7, string(sortKey)))
		}
		index, _ := buildItemIndex(itemKeys, int(valueBytes), true)
		for _, key := range itemKeys {
			prefix := keys.FindItemPrefix(key)
			for _, keyRange := range []keys.Range{
				{Start: key}, keys.MakeKeyRange(key),
				{Start: prefix, End: keys.MakeSuccessor(key)}, {Start: key, End: keys.MakePrefixEnd(prefix)},
			} {
				if !mayContain(index, keyRange) {
					t.Fatalf("the index rejects the range %v, which has the key %x", keyRange, key)
				}
			}
		}
	})
}

// BenchmarkFindBlocks searches more indexes than the processor's caches hold.
func BenchmarkFindBlocks(b *testing.B) {
	const keyCount, indexCount = 6000, 4000
	var itemKeys [][]byte
	for partitionKey := range keyCount {
		itemKeys = append(itemKeys, makeItemKey(partitionKey, "status"))
	}
	original, _ := buildItemIndex(itemKeys, DefaultBlockBytes, false)
	indexes := slices.Repeat([]Index{*original}, indexCount)
	for position := range indexes {
		indexes[position].blocks = bytes.Clone(original.blocks)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for b.Loop() {
		indexes[random.IntN(indexCount)].FindBlocks(keys.Range{Start: itemKeys[random.IntN(keyCount)]})
	}
}
