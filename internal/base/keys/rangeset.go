package keys

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// MakeFullRange returns the range of all storage keys.
func MakeFullRange() Range {
	return Range{Start: []byte{0}, End: bytes.Repeat([]byte{0xff}, rangePrefixLength+1)}
}

// MakeKeyRange returns the range that contains only key.
func MakeKeyRange(key []byte) Range { return Range{Start: key, End: append(slices.Clip(key), 0)} }

// MakeProgressKey returns the key, in table 0, under which a store saves the progress of a partition.
func MakeProgressKey(partition id.Partition) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 8, 17), 'P'), uint64(partition))
}

// IsEmpty reports whether r contains no key.
func (r Range) IsEmpty() bool { return bytes.Compare(r.Start, r.End) >= 0 }

// Contains reports whether key is in r.
func (r Range) Contains(key []byte) bool {
	return bytes.Compare(key, r.Start) >= 0 && bytes.Compare(key, r.End) < 0
}

// Intersect returns the keys that are in both r and other. The result may be empty.
func (r Range) Intersect(other Range) Range {
	if bytes.Compare(other.Start, r.Start) > 0 {
		r.Start = other.Start
	}
	if bytes.Compare(other.End, r.End) < 0 {
		r.End = other.End
	}
	return r
}

// String returns the bounds in hexadecimal.
func (r Range) String() string { return fmt.Sprintf("%x-%x", r.Start, r.End) }

// RangeSet is an immutable set of keys: non-empty ranges in key order that neither overlap nor touch.
type RangeSet []Range

// MakeRangeSet returns the union of ranges, which it sorts. The result shares their bounds.
func MakeRangeSet(ranges []Range) (union RangeSet) {
	slices.SortFunc(ranges, func(a, b Range) int { return bytes.Compare(a.Start, b.Start) })
	for _, next := range ranges {
		switch last := len(union) - 1; {
		case next.IsEmpty():
		case last < 0 || bytes.Compare(union[last].End, next.Start) < 0:
			union = append(union, next)
		case bytes.Compare(union[last].End, next.End) < 0:
			union[last].End = next.End
		}
	}
	return union
}

// Add returns the union of s and added. It copies the bounds of added.
func (s RangeSet) Add(added Range) RangeSet {
	if added.IsEmpty() {
		return s
	}
	first, end, merged := s.planUnion(added)
	return slices.Concat(s[:first], RangeSet{merged}, s[end:])
}

// AddInPlace is Add for a set that nothing else refers to. It modifies s instead of copying it.
func (s RangeSet) AddInPlace(added Range) RangeSet {
	if added.IsEmpty() {
		return s
	}
	first, end, merged := s.planUnion(added)
	return slices.Replace(s, first, end, merged)
}

// planUnion returns the range that replaces s[first:end] in the union with added.
func (s RangeSet) planUnion(added Range) (first, end int, merged Range) {
	merged = Range{Start: bytes.Clone(added.Start), End: bytes.Clone(added.End)}
	first = sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].End, added.Start) >= 0 })
	end = sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].Start, added.End) > 0 })
	if first < end {
		merged.Start = slices.MinFunc([][]byte{s[first].Start, merged.Start}, bytes.Compare)
		merged.End = slices.MaxFunc([][]byte{s[end-1].End, merged.End}, bytes.Compare)
	}
	return first, end, merged
}

// Remove returns the keys of s that are not in removed. It copies the bounds of removed.
func (s RangeSet) Remove(removed Range) RangeSet { return s.Subtract(RangeSet{}.Add(removed)) }

// Subtract returns the keys of s that are not in removed, in linear time. The result shares the bounds of both.
func (s RangeSet) Subtract(removed RangeSet) (rest RangeSet) {
	if len(removed) == 0 {
		return s
	}
	for _, existing := range s {
		for len(removed) > 0 && bytes.Compare(removed[0].End, existing.Start) <= 0 {
			removed = removed[1:]
		}
		for _, hole := range removed {
			if bytes.Compare(hole.Start, existing.End) >= 0 {
				break
			}
			if bytes.Compare(existing.Start, hole.Start) < 0 {
				rest = append(rest, Range{Start: existing.Start, End: hole.Start})
			}
			existing.Start = hole.End
		}
		if !existing.IsEmpty() {
			rest = append(rest, existing)
		}
	}
	return rest
}

// ListOverlapping returns the ranges of s that share a key with keyRange. A nil End means the single key Start.
func (s RangeSet) ListOverlapping(keyRange Range) RangeSet {
	rest := s[sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].End, keyRange.Start) > 0 }):]
	switch {
	case keyRange.End == nil && len(rest) > 0 && rest[0].Contains(keyRange.Start):
		return rest[:1]
	case keyRange.IsEmpty():
		return nil
	default:
		return rest[:sort.Search(len(rest), func(index int) bool { return bytes.Compare(rest[index].Start, keyRange.End) >= 0 })]
	}
}

// FindOverlap returns the lowest range of keys that are in both s and keyRange.
func (s RangeSet) FindOverlap(keyRange Range) (overlap Range, found bool) {
	for _, existing := range s {
		overlap = existing.Intersect(keyRange)
		if !overlap.IsEmpty() {
			return overlap, true
		}
	}
	return Range{}, false
}

// Contains reports whether key is in s.
func (s RangeSet) Contains(key []byte) bool { return len(s.ListOverlapping(Range{Start: key})) > 0 }

// Covers reports whether every key of keyRange is in s.
func (s RangeSet) Covers(keyRange Range) bool {
	overlap, found := s.FindOverlap(keyRange)
	return found && bytes.Equal(overlap.Start, keyRange.Start) && bytes.Equal(overlap.End, keyRange.End)
}

// Intersect returns the keys that are in both s and other. It copies the bounds.
func (s RangeSet) Intersect(other RangeSet) (common RangeSet) {
	for _, first := range s {
		for _, second := range other.ListOverlapping(first) {
			overlap := first.Intersect(second)
			common = append(common, Range{Start: bytes.Clone(overlap.Start), End: bytes.Clone(overlap.End)})
		}
	}
	return MakeRangeSet(common)
}
