package layout

import (
	"math"
	"math/bits"
)

// MaxIndexCount bounds the indexes of a table's partitions. It equals 1<<id.PartitionIndexBits.
const MaxIndexCount = 1 << 24

// CountRoots returns the number of partitions with which the table was created.
func (l Layout) CountRoots() uint32 { return l.rootCount }

// GetDepth returns the number of splits between a root and the partition with the given index.
func (l Layout) GetDepth(index uint32) int {
	if index < l.rootCount {
		return 0
	}
	return bits.Len64(uint64(index/l.rootCount)+1) - 1
}

// GetParent returns the partition whose split creates index. exists is false for a root.
func (l Layout) GetParent(index uint32) (parent uint32, exists bool) {
	if index < l.rootCount {
		return 0, false
	}
	return (index - l.rootCount) / 2, true
}

// GetRoot returns the ancestor of index at depth 0, or index if it is a root.
func (l Layout) GetRoot(index uint32) uint32 {
	depth := l.GetDepth(index)
	return (index - l.getFirstIndex(depth)) >> depth
}

// GetChildren returns the partitions with the lower and the upper half of the range of index.
func (l Layout) GetChildren(index uint32) [2]uint32 {
	return [2]uint32{l.rootCount + 2*index, l.rootCount + 2*index + 1}
}

// CanSplit reports whether the indexes of both children of index are below MaxIndexCount.
func (l Layout) CanSplit(index uint32) bool { return l.GetChildren(index)[1] < MaxIndexCount }

// IsAncestor reports whether one or more splits lead from ancestor to index.
func (l Layout) IsAncestor(ancestor, index uint32) bool {
	return ancestor < index && l.FindAtDepth(l.GetRange(index).First, l.GetDepth(ancestor)) == ancestor
}

// FindAtDepth returns the partition of the given depth whose range holds hash, whether or not it exists.
func (l Layout) FindAtDepth(hash uint64, depth int) uint32 {
	position, _ := bits.Mul64(hash, uint64(l.rootCount)<<depth)
	return l.getFirstIndex(depth) + uint32(position)
}

// FindLargestAtStart returns the shallowest partition whose range starts where that of index does.
func (l Layout) FindLargestAtStart(index uint32) uint32 {
	for index >= l.rootCount && (index-l.rootCount)%2 == 0 {
		index, _ = l.GetParent(index)
	}
	return index
}

// FindChild returns the child of index that holds hash, which is in the range of index.
func (l Layout) FindChild(index uint32, hash uint64) uint32 {
	return l.FindAtDepth(hash, l.GetDepth(index)+1)
}

// HoldsHash reports whether hash is in the range of index.
func (l Layout) HoldsHash(index uint32, hash uint64) bool {
	return l.FindAtDepth(hash, l.GetDepth(index)) == index
}

// GetRange returns the hashes of the partition with the given index.
func (l Layout) GetRange(index uint32) HashRange {
	depth := l.GetDepth(index)
	position, count := uint64(index-l.getFirstIndex(depth)), uint64(l.rootCount)<<depth
	hashes := HashRange{First: findFirstHash(position, count), Last: math.MaxUint64}
	if position+1 < count {
		hashes.Last = findFirstHash(position+1, count) - 1
	}
	return hashes
}

// getFirstIndex returns the lowest index of the given depth.
func (l Layout) getFirstIndex(depth int) uint32 { return l.rootCount * (1<<depth - 1) }

// findFirstHash returns the start of the range at position, of count equal ranges.
func findFirstHash(position, count uint64) uint64 {
	quotient, remainder := bits.Div64(position, 0, count)
	if remainder != 0 {
		quotient++
	}
	return quotient
}
