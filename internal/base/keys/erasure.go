package keys

import "bytes"

// NeedsErasure reports whether the bytes that a deletion of the range hides must leave the disk within a bounded time.
// That holds for all range deletions except the routine one of expired session records.
func (r Range) NeedsErasure() bool {
	length := MeasurePrefix(r.Start)
	return length != rangePrefixLength+2 || r.Start[length-1] != byte(KindSession) || !bytes.HasPrefix(r.End, r.Start[:length])
}

// MakeSessionErasureStart returns the start of a range of session records for which NeedsErasure is true. No record lies
// between it and the first of those.
func MakeSessionErasureStart(area OwnArea) []byte {
	return append(AppendPartitionPrefix(nil, area, KindSession-1), 0xff)
}
