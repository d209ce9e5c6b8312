package keys

import (
	"bytes"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
)

func containsKey(keyRange Range, key []byte) bool {
	return bytes.Compare(keyRange.Start, key) <= 0 && bytes.Compare(key, keyRange.End) < 0
}

func TestKeysLieInTheRangeOfTheirPartition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := id.Table(rapid.Uint64Range(1, 1<<id.TableBits-1).Draw(t, "table"))
		count := rapid.Uint32Range(1, 1<<id.PartitionIndexBits).Draw(t, "count")
		partitionKey := rapid.String().Draw(t, "partitionKey")
		index := layout.New(count).FindKey(partitionKey)
		keyRange := MakePartitionRange(id.MakePartition(table, index), layout.New(count))
		area := MakeOwnArea(id.MakePartition(table, index), layout.New(count))
		for _, key := range [][]byte{AppendKeyPrefix(nil, table, partitionKey, KindItem), AppendPartitionPrefix(nil, area, KindSession)} {
			if suffixed := append(bytes.Clone(key), rapid.String().Draw(t, "suffix")...); !containsKey(keyRange, suffixed) || MeasurePrefix(suffixed) != len(key) {
				t.Fatalf("key %x with prefix %x: range %x, measured prefix length %d", suffixed, key, keyRange, MeasurePrefix(suffixed))
			}
		}
		if index+1 < count && !bytes.Equal(keyRange.End, MakePartitionRange(id.MakePartition(table, index+1), layout.New(count)).Start) {
			t.Fatalf("partitions %d and %d are not adjacent", index, index+1)
		}
	})
}

func TestPrefixRangeHoldsOnlyItsPartitionKeyInSortKeyOrder(t *testing.T) {
	text := rapid.StringOfN(rapid.RuneFrom([]rune{0, 1, 'I', 'a', 0x10ffff}), 0, 3, -1)
	rapid.Check(t, func(t *rapid.T) {
		firstPartitionKey, secondPartitionKey := text.Draw(t, "firstPartitionKey"), text.Draw(t, "secondPartitionKey")
		firstSortKey, secondSortKey := text.Draw(t, "firstSortKey"), text.Draw(t, "secondSortKey")
		prefix := AppendKeyPrefix(nil, 1, firstPartitionKey, KindItem)
		first := append(bytes.Clone(prefix), firstSortKey...)
		second := append(AppendKeyPrefix(nil, 1, secondPartitionKey, KindItem), secondSortKey...)
		isSame := firstPartitionKey == secondPartitionKey
		if containsKey(Range{prefix, MakePrefixEnd(prefix)}, second) != isSame {
			t.Fatalf("the range of prefix %x is wrong for key %x", prefix, second)
		}
		if isSame && bytes.Compare(first, second) != strings.Compare(firstSortKey, secondSortKey) {
			t.Fatalf("keys %x and %x are not in sort key order", first, second)
		}
	})
}

func TestOnlyCompleteItemKeysHaveAnItemPrefix(t *testing.T) {
	for _, partitionKey := range []string{"", "I", "III", "shipment"} {
		prefix := AppendKeyPrefix(nil, 1, partitionKey, KindItem)
		key := append(bytes.Clone(prefix), "II"...)
		for length := range len(key) + 1 {
			var expected []byte
			if length >= len(prefix) {
				expected = prefix
			}
			if actual := FindItemPrefix(key[:length]); !bytes.Equal(actual, expected) {
				t.Errorf("item prefix of %x = %x, expected %x", key[:length], actual, expected)
			}
		}
	}
	area := MakeOwnArea(id.MakePartition(1, 0), layout.New(1))
	for _, key := range [][]byte{AppendKeyPrefix(nil, 1, "I", KindSession), AppendPartitionPrefix(nil, area, KindItem)} {
		if actual := FindItemPrefix(key); actual != nil {
			t.Errorf("item prefix of %x = %x, expected nil", key, actual)
		}
	}
}
