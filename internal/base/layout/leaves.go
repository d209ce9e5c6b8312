package layout

import (
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
)

const wordBits = 64

// Leaves is the division of all hashes among the partitions of one table that are not split. Copies share their state,
// so only the owner of a value calls MarkSplit, and hands out the result of Clone.
type Leaves struct {
	layout Layout
	// splitWords is a sparse bit set of the split partitions. It holds the ancestors of each.
	splitWords map[uint32]uint64
	splitCount int
}

// NewLeaves returns the leaves of a table without a split.
func NewLeaves(tableLayout Layout) Leaves { return Leaves{layout: tableLayout} }

// ParseLeaves returns the Leaves with the given indexes, in any order. It fails unless they cover each hash once.
func ParseLeaves(tableLayout Layout, indexes []uint32) (Leaves, error) {
	leaves := NewLeaves(tableLayout)
	for _, index := range indexes {
		if index >= MaxIndexCount || tableLayout.rootCount == 0 {
			return Leaves{}, fmt.Errorf("a table created with %d partitions cannot have partition %d", tableLayout.rootCount, index)
		}
		if parent, exists := tableLayout.GetParent(index); exists {
			leaves.MarkSplit(parent)
		}
	}
	if leaves.Count() != len(indexes) ||
		!slices.Equal(slices.Sorted(leaves.Iterate()), slices.Sorted(slices.Values(indexes))) {
		return Leaves{}, fmt.Errorf("the %d partitions do not cover each hash of a table created with %d partitions once",
			len(indexes), tableLayout.rootCount)
	}
	return leaves, nil
}

// GetLayout returns the layout of the table.
func (l Leaves) GetLayout() Layout { return l.layout }

// Clone returns a value that later calls of MarkSplit do not change.
func (l Leaves) Clone() Leaves {
	l.splitWords = maps.Clone(l.splitWords)
	return l
}

// MarkSplit records that index and all its ancestors are split.
func (l *Leaves) MarkSplit(index uint32) {
	if l.splitWords == nil {
		l.splitWords = map[uint32]uint64{}
	}
	for exists := true; exists && !l.IsSplit(index); index, exists = l.layout.GetParent(index) {
		l.splitWords[index/wordBits] |= 1 << (index % wordBits)
		l.splitCount++
	}
}

// IsSplit reports whether index has been replaced by its children.
func (l Leaves) IsSplit(index uint32) bool {
	return l.splitCount > 0 && l.splitWords[index/wordBits]&(1<<(index%wordBits)) != 0
}

// Has reports whether index is a leaf.
func (l Leaves) Has(index uint32) bool {
	parent, hasParent := l.layout.GetParent(index)
	return !l.IsSplit(index) && (!hasParent || l.IsSplit(parent))
}

// Count returns the number of leaves.
func (l Leaves) Count() int { return int(l.layout.rootCount) + l.splitCount }

// CountSplits returns the number of split partitions.
func (l Leaves) CountSplits() int { return l.splitCount }

// FindHash returns the index of the leaf that holds hash.
func (l Leaves) FindHash(hash uint64) uint32 {
	index := l.layout.FindAtDepth(hash, 0)
	for depth := 1; l.IsSplit(index); depth++ {
		index = l.layout.FindAtDepth(hash, depth)
	}
	return index
}

// FindKey returns the index of the leaf that holds partitionKey.
func (l Leaves) FindKey(partitionKey string) uint32 { return l.FindHash(HashKey(partitionKey)) }

// FindNext returns the leaf that holds the first hash after the range of index.
func (l Leaves) FindNext(index uint32) (nextIndex uint32, exists bool) {
	last := l.layout.GetRange(index).Last
	return l.FindHash(last + 1), last != math.MaxUint64
}

// Iterate yields the indexes of the leaves in the order of their ranges.
func (l Leaves) Iterate() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for root := range l.layout.rootCount {
			if !l.visit(root, yield) {
				return
			}
		}
	}
}

// IterateBelow yields index if it is not split, and otherwise the leaves that descend from it, in the order of their ranges.
func (l Leaves) IterateBelow(index uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) { l.visit(index, yield) }
}

func (l Leaves) visit(index uint32, yield func(uint32) bool) bool {
	if !l.IsSplit(index) {
		return yield(index)
	}
	children := l.layout.GetChildren(index)
	return l.visit(children[0], yield) && l.visit(children[1], yield)
}
