package keys

import (
	"bytes"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// MakeSuccessor returns the lowest key above key.
func MakeSuccessor(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// Overlaps reports whether two ranges that are not empty share a key.
func (r Range) Overlaps(other Range) bool {
	return bytes.Compare(r.Start, other.End) < 0 && bytes.Compare(other.Start, r.End) < 0
}

// ContainsBeginning reports whether a scan of scanned, which is not empty, begins inside the range.
func (r Range) ContainsBeginning(scanned Range, reverse bool) bool {
	if reverse {
		return bytes.Compare(r.Start, scanned.End) < 0 && bytes.Compare(scanned.End, r.End) <= 0
	}
	return r.Contains(scanned.Start)
}

// IsWithinPrefix reports whether every key from prefix up to the exclusive bound end starts with prefix.
func IsWithinPrefix(end, prefix []byte) bool {
	last := len(prefix) - 1
	return bytes.HasPrefix(end, prefix) ||
		len(end) == len(prefix) && bytes.HasPrefix(end, prefix[:last]) && prefix[last] != 0xff && end[last] == prefix[last]+1
}

// ContainsHash reports whether the range, whose bounds are those of partitions, holds the keys of table with hash.
func (r Range) ContainsHash(table id.Table, hash uint64) bool {
	var buffer [rangePrefixLength]byte
	return r.Contains(appendRangePrefix(buffer[:0], table, hash))
}
