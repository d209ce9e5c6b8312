package keys

import "slices"

// MakeOwnRecordRange returns the range of the records of a partition that belong to no partition key.
func MakeOwnRecordRange(partitionRange Range) Range {
	return Range{Start: partitionRange.Start, End: append(slices.Clip(partitionRange.Start), partitionKeyScope)}
}

// DecodePartitionKey takes the key of a record of a partition key.
func DecodePartitionKey(key []byte) string {
	const scopeAndLengthBytes = 3
	return string(key[rangePrefixLength+scopeAndLengthBytes : MeasurePrefix(key)-1])
}
