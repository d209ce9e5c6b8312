package keys

import "bytes"

// NeedsErasure reports whether the bytes that a deletion of the range hides must leave the disk within a bounded time.
// That holds for all range deletions except the routine ones: of the first session records, and of the first change records.
func (r Range) NeedsErasure() bool {
	length := MeasurePrefix(r.Start)
	if length != rangePrefixLength+2 || !bytes.HasPrefix(r.End, r.Start[:length]) {
		return true
	}
	kind := Kind(r.Start[length-1])
	return kind != KindSession && kind != KindChange || len(r.Start) > length
}

// MakeSessionErasureStart returns the start of a range of session records for which NeedsErasure is true. No record lies
// between it and the first of those.
func MakeSessionErasureStart(area OwnArea) []byte {
	return append(AppendPartitionPrefix(nil, area, KindSession-1), 0xff)
}
