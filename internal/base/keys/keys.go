// Package keys defines the layout of storage keys.
//
// Every key starts with an 8-byte table ID and a 64-bit hash, so a partition is one contiguous range:
//
//	table | first hash of the partition | 0x00 | kind | suffix            a record of the partition
//	table | hash(partition key) | 0x01 | length | partition key | kind | suffix   a record of a partition key
//
// Integers are big-endian. Keys of table 0 are private to the store.
package keys

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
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
)

const (
	rangePrefixLength = 16
	partitionScope    = 0x00
	partitionKeyScope = 0x01
)

// Range is the half-open key range [Start, End).
type Range struct{ Start, End []byte }

// FindPartitionIndex returns the index of the partition that holds partitionKey.
func FindPartitionIndex(partitionKey string, partitionCount uint32) uint32 {
	index, _ := bits.Mul64(xxh3.HashString(partitionKey), uint64(partitionCount))
	return uint32(index)
}

// MakePartitionRange returns the range of all keys of a partition.
func MakePartitionRange(partition id.Partition, partitionCount uint32) Range {
	return makeHashRange(partition.GetTable(), partition.GetIndex(), partitionCount)
}

func makeHashRange(table id.Table, index, partitionCount uint32) Range {
	start := appendRangePrefix(nil, table, findFirstHash(index, partitionCount))
	if index+1 == partitionCount {
		return Range{start, appendRangePrefix(nil, table+1, 0)}
	}
	return Range{start, appendRangePrefix(nil, table, findFirstHash(index+1, partitionCount))}
}

// findFirstHash returns the lowest hash that FindPartitionIndex maps to index.
func findFirstHash(index, partitionCount uint32) uint64 {
	quotient, remainder := bits.Div64(uint64(index), 0, uint64(partitionCount))
	if remainder != 0 {
		quotient++
	}
	return quotient
}

func appendRangePrefix(key []byte, table id.Table, hash uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, uint64(table)), hash)
}

// AppendPartitionPrefix appends the prefix of the partition's own records of a kind.
func AppendPartitionPrefix(key []byte, partitionRange Range, kind Kind) []byte {
	return append(append(key, partitionRange.Start...), partitionScope, byte(kind))
}

// AppendKeyPrefix appends the prefix of the records of a kind under partitionKey, which is shorter than 64 KiB.
func AppendKeyPrefix(key []byte, table id.Table, partitionKey string, kind Kind) []byte {
	key = append(appendRangePrefix(key, table, xxh3.HashString(partitionKey)), partitionKeyScope)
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
