package keys

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// MakeOwnRecordRange returns the range of the records of a partition that belong to no partition key.
func MakeOwnRecordRange(partitionRange Range) Range {
	return Range{Start: partitionRange.Start, End: append(slices.Clip(partitionRange.Start), partitionKeyScope)}
}

// DecodePartitionKey takes the key of a record of a partition key.
func DecodePartitionKey(key []byte) string {
	const scopeAndLengthBytes = 3
	return string(key[rangePrefixLength+scopeAndLengthBytes : MeasurePrefix(key)-1])
}

// FindPartitionKey is DecodePartitionKey for any bytes, such as the bound of a range. found is false unless they start
// with the prefix of a partition key's records of some kind.
func FindPartitionKey(key []byte) (partitionKey string, found bool) {
	length := MeasurePrefix(key)
	if length == 0 || key[rangePrefixLength] != partitionKeyScope {
		return "", false
	}
	partitionKey = DecodePartitionKey(key)
	return partitionKey, bytes.HasPrefix(key, AppendKeyPrefix(nil, id.Table(binary.BigEndian.Uint64(key)), partitionKey, Kind(key[length-1])))
}
