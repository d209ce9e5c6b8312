// Package keys defines the layout of storage keys.
//
// Every key starts with an 8-byte table ID and a 64-bit hash, so a partition is one contiguous range:
//
//	table | first hash + depth mod 2 | 0x00 | kind | suffix                        a record of the partition
//	table | hash(partition key) | 0x01 | length | partition key | kind | suffix   a record of a partition key
//
// Integers are big-endian. Keys of table 0 are private to the store.
package keys

import (
	"encoding/binary"
	"math"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
)

// Kind separates the record types under one partition or one partition key.
type Kind byte

// Kinds of the key-value service. Upper-case letters are reserved for it and lower-case letters for workflows.
const (
	KindItem          Kind = 'I'
	KindRequest       Kind = 'R'
	KindRequestExpiry Kind = 'X'
	KindSession       Kind = 'S'
	KindSessionBounds Kind = 'B'
	// KindChange and KindFeedState belong to the change feed.
	KindChange    Kind = 'F'
	KindFeedState Kind = 'G'
)

// KindHistory is the kind of a workflow's history. Its records expire like items, and follow all others of their partition key.
const KindHistory Kind = 'y'

const (
	rangePrefixLength = 16
	partitionScope    = 0x00
	partitionKeyScope = 0x01
)

// Range is the half-open key range [Start, End).
type Range struct{ Start, End []byte }

// MakePartitionRange returns the range of all keys of a partition of a table with the layout tableLayout.
func MakePartitionRange(partition id.Partition, tableLayout layout.Layout) Range {
	return MakeHashRange(partition.GetTable(), tableLayout.GetRange(partition.GetIndex()))
}

// MakeHashRange returns the range of the keys of table with the given hashes.
func MakeHashRange(table id.Table, hashes layout.HashRange) Range {
	start := appendRangePrefix(nil, table, hashes.First)
	if hashes.Last == math.MaxUint64 {
		return Range{start, appendRangePrefix(nil, table+1, 0)}
	}
	return Range{start, appendRangePrefix(nil, table, hashes.Last+1)}
}

func appendRangePrefix(key []byte, table id.Table, hash uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, uint64(table)), hash)
}

// AppendPartitionPrefix appends the prefix of the partition's own records of a kind.
func AppendPartitionPrefix(key []byte, area OwnArea, kind Kind) []byte {
	return append(append(key, area[:]...), byte(kind))
}

// AppendKeyPrefix appends the prefix of the records of a kind under partitionKey, which is shorter than 64 KiB.
func AppendKeyPrefix(key []byte, table id.Table, partitionKey string, kind Kind) []byte {
	key = append(appendRangePrefix(key, table, layout.HashKey(partitionKey)), partitionKeyScope)
	key = binary.BigEndian.AppendUint16(key, uint16(len(partitionKey)))
	return append(append(key, partitionKey...), byte(kind))
}

// MeasurePrefix returns the length of the prefix of key up to and including its kind, or 0 if key is shorter. No prefix
// is a proper prefix of another.
func MeasurePrefix(key []byte) int {
	length := rangePrefixLength + 2
	if len(key) >= length && key[rangePrefixLength] == partitionKeyScope {
		length += 2
		if len(key) >= length {
			length += int(binary.BigEndian.Uint16(key[rangePrefixLength+1:]))
		}
	}
	if len(key) < length {
		return 0
	}
	return length
}

// FindItemPrefix returns the prefix that key shares with all items of its partition key, or nil if it has none.
func FindItemPrefix(key []byte) []byte {
	length := MeasurePrefix(key)
	if length == 0 || key[rangePrefixLength] != partitionKeyScope || key[length-1] != byte(KindItem) {
		return nil
	}
	return key[:length]
}

// HasItemHeader reports whether the value of key starts with a version and an optional expiry time.
func HasItemHeader(key []byte) bool {
	length := MeasurePrefix(key)
	return length > 0 && key[rangePrefixLength] == partitionKeyScope && (Kind(key[length-1]) == KindItem || Kind(key[length-1]) == KindHistory)
}

// SplitItemKey returns the two parts of an item's key. isItem is false for the key of any other record.
func SplitItemKey(key []byte) (partitionKey, sortKey string, isItem bool) {
	const scopeAndLengthBytes = 3
	prefix := FindItemPrefix(key)
	if prefix == nil {
		return "", "", false
	}
	return string(prefix[rangePrefixLength+scopeAndLengthBytes : len(prefix)-1]), string(key[len(prefix):]), true
}

// MakePrefixEnd returns the lowest key above all keys that start with prefix, which must have a byte below 0xff.
func MakePrefixEnd(prefix []byte) []byte {
	for prefix[len(prefix)-1] == 0xff {
		prefix = prefix[:len(prefix)-1]
	}
	end := append([]byte(nil), prefix...)
	end[len(end)-1]++
	return end
}
