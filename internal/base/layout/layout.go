// Package layout maps a hash to the partition of a table that holds it, and a partition to its range of hashes.
//
// A leaf is a partition that holds data. Callers assume neither that the leaves have equal ranges nor that their indexes
// are consecutive, so that a split of partitions can change both. Today the leaves are the partitions with which the
// table was created.
package layout

import (
	"iter"
	"math"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// HashKey returns the hash of a partition key. Stored keys contain it, so it must never change.
func HashKey(partitionKey string) uint64 { return xxh3.HashString(partitionKey) }

// HashRange holds the hashes from First to Last, both included.
type HashRange struct{ First, Last uint64 }

// MeasureFraction returns the part of the range that is below hash, which is inside the range.
func (r HashRange) MeasureFraction(hash uint64) float64 {
	return float64(hash-r.First) / (float64(r.Last-r.First) + 1)
}

// Layout is the division of all hashes among the leaves of one table. The zero value has no leaf.
type Layout struct{ rootCount uint32 }

// New returns the layout of a table that was created with rootCount partitions.
func New(rootCount uint32) Layout { return Layout{rootCount} }

// FindHash returns the index of the leaf that holds hash.
func (l Layout) FindHash(hash uint64) uint32 {
	index, _ := bits.Mul64(hash, uint64(l.rootCount))
	return uint32(index)
}

// FindKey returns the index of the leaf that holds partitionKey.
func (l Layout) FindKey(partitionKey string) uint32 { return l.FindHash(HashKey(partitionKey)) }

// GetRange returns the hashes of the partition with the given index. It panics if the table has no such partition.
func (l Layout) GetRange(index uint32) HashRange {
	hashes := HashRange{First: l.findFirstHash(index), Last: math.MaxUint64}
	if index+1 < l.rootCount {
		hashes.Last = l.findFirstHash(index+1) - 1
	}
	return hashes
}

func (l Layout) findFirstHash(index uint32) uint64 {
	quotient, remainder := bits.Div64(uint64(index), 0, uint64(l.rootCount))
	if remainder != 0 {
		quotient++
	}
	return quotient
}

// HasLeaf reports whether index is that of a leaf.
func (l Layout) HasLeaf(index uint32) bool { return index < l.rootCount }

// CountLeaves returns the number of leaves.
func (l Layout) CountLeaves() int { return int(l.rootCount) }

// GetIndexLimit returns the length of a slice that has an element for the index of each partition.
func (l Layout) GetIndexLimit() int { return int(l.rootCount) }

// IterateLeaves yields the indexes of the leaves in the order of their ranges.
func (l Layout) IterateLeaves() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index := range l.rootCount {
			if !yield(index) {
				return
			}
		}
	}
}

// FindNextLeaf returns the leaf whose range follows that of the partition with the given index.
func (l Layout) FindNextLeaf(index uint32) (nextIndex uint32, exists bool) {
	last := l.GetRange(index).Last
	return l.FindHash(last + 1), last != math.MaxUint64
}
