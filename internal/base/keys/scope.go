package keys

import (
	"bytes"
	"encoding/binary"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
)

// OwnArea is the prefix of the records of a partition that belong to no partition key. Its hash is the partition's first one
// at an even depth, and the second at an odd depth. The areas of a partition and of its two children therefore differ.
type OwnArea [rangePrefixLength + 1]byte

// MakeOwnArea returns the area of a partition of a table with the layout tableLayout.
func MakeOwnArea(partition id.Partition, tableLayout layout.Layout) OwnArea {
	hash := tableLayout.GetRange(partition.GetIndex()).First + uint64(tableLayout.GetDepth(partition.GetIndex())%2)
	return OwnArea(append(appendRangePrefix(nil, partition.GetTable(), hash), partitionScope))
}

// GetRange returns the range of all keys in the area.
func (a OwnArea) GetRange() Range {
	return Range{Start: a[:rangePrefixLength:rangePrefixLength], End: MakePrefixEnd(a[:])}
}

// IsOwnRecord reports whether key is in the OwnArea of any partition.
func IsOwnRecord(key []byte) bool {
	return len(key) > rangePrefixLength && key[rangePrefixLength] == partitionScope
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
