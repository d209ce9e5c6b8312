package layout

import (
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"
)

// splitFlag marks an element of Leaves.nodes whose other bits are the position of its left child.
const splitFlag = 1 << 31

// Leaves is the division of all hashes among the partitions of one table that are not split. Copies share their state,
// so only the owner of a value calls MarkSplit, and hands out the result of Clone.
//
// Each leaf has a slot below Count, so that a slice of that length has an element for each. A root's slot is its index.
// A left child takes its parent's slot, and a right child the next unused one. Slots thus depend on the order of the splits.
type Leaves struct {
	layout Layout
	// nodes is nil without a split. It has the roots, and then a pair for each split. The element of a leaf is its slot.
	nodes []uint32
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
func (l Leaves) Clone() Leaves { return Leaves{l.layout, slices.Clone(l.nodes)} }

// descend follows the path to index until it reaches that partition or a leaf. position is the result's in l.nodes.
func (l Leaves) descend(index uint32) (reached, position uint32) {
	if l.layout.rootCount == 0 {
		return MaxIndexCount, 0
	}
	depth := l.layout.GetDepth(index)
	path := index - l.layout.getFirstIndex(depth)
	reached, position = path>>depth, path>>depth
	for ; depth > 0 && l.isSplitAt(position); depth-- {
		side := path >> (depth - 1) & 1
		reached, position = l.layout.GetChildren(reached)[side], l.nodes[position]&^splitFlag+side
	}
	return reached, position
}

func (l Leaves) isSplitAt(position uint32) bool {
	return l.nodes != nil && l.nodes[position]&splitFlag != 0
}

func (l Leaves) getSlotAt(position uint32) int {
	if l.nodes == nil {
		return int(position)
	}
	return int(l.nodes[position])
}

// MarkSplit records that index and all its ancestors are split.
func (l *Leaves) MarkSplit(index uint32) {
	if l.nodes == nil {
		l.nodes = make([]uint32, l.layout.rootCount)
		for root := range l.layout.rootCount {
			l.nodes[root] = root
		}
	}
	for _, position := l.descend(index); !l.isSplitAt(position); _, position = l.descend(index) {
		l.nodes = append(l.nodes, l.nodes[position], uint32(l.Count()))
		l.nodes[position] = splitFlag | uint32(len(l.nodes)-2)
	}
}

// IsSplit reports whether index has been replaced by its children.
func (l Leaves) IsSplit(index uint32) bool {
	_, position := l.descend(index)
	return l.isSplitAt(position)
}

// FindCover returns the leaf that is index or an ancestor of it, and its slot. exists is false if index is split.
func (l Leaves) FindCover(index uint32) (leaf uint32, slot int, exists bool) {
	leaf, position := l.descend(index)
	return leaf, l.getSlotAt(position), l.Count() > 0 && !l.isSplitAt(position)
}

// FindSlot returns the slot of index, if that is a leaf.
func (l Leaves) FindSlot(index uint32) (slot int, isLeaf bool) {
	leaf, slot, exists := l.FindCover(index)
	return slot, exists && leaf == index
}

// Has reports whether index is a leaf.
func (l Leaves) Has(index uint32) bool {
	_, isLeaf := l.FindSlot(index)
	return isLeaf
}

// Count returns the number of leaves.
func (l Leaves) Count() int { return int(l.layout.rootCount) + l.CountSplits() }

// CountSplits returns the number of split partitions.
func (l Leaves) CountSplits() int { return max(len(l.nodes)-int(l.layout.rootCount), 0) / 2 }

// LocateHash returns the index and the slot of the leaf that holds hash.
func (l Leaves) LocateHash(hash uint64) (index uint32, slot int) {
	root, path := bits.Mul64(hash, uint64(l.layout.rootCount))
	index, position := uint32(root), uint32(root)
	for ; l.isSplitAt(position); path <<= 1 {
		side := uint32(path >> 63)
		index, position = l.layout.GetChildren(index)[side], l.nodes[position]&^splitFlag+side
	}
	return index, l.getSlotAt(position)
}

// FindHash returns the index of the leaf that holds hash.
func (l Leaves) FindHash(hash uint64) uint32 {
	index, _ := l.LocateHash(hash)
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
		for index := range l.IterateSlots() {
			if !yield(index) {
				return
			}
		}
	}
}

// IterateSlots is Iterate with the slot of each leaf.
func (l Leaves) IterateSlots() iter.Seq2[uint32, int] {
	return func(yield func(uint32, int) bool) {
		for root := range l.layout.rootCount {
			if !l.visit(root, root, yield) {
				return
			}
		}
	}
}

// IterateBelow is IterateSlots for the leaves that are index or descend from it.
func (l Leaves) IterateBelow(index uint32) iter.Seq2[uint32, int] {
	return func(yield func(uint32, int) bool) {
		if reached, position := l.descend(index); reached == index {
			l.visit(index, position, yield)
		}
	}
}

func (l Leaves) visit(index, position uint32, yield func(uint32, int) bool) bool {
	if !l.isSplitAt(position) {
		return yield(index, l.getSlotAt(position))
	}
	children, left := l.layout.GetChildren(index), l.nodes[position]&^splitFlag
	return l.visit(children[0], left, yield) && l.visit(children[1], left+1, yield)
}
