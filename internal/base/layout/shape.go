package layout

import (
	"fmt"
	"math/bits"
	"slices"
)

// EncodeShape returns a bit for each partition that exists, in the order of the indexes, which is set if it is split.
// Trailing zero bytes are left out, so the shape of a table without a split is empty.
func (l Leaves) EncodeShape() []byte {
	if l.nodes == nil {
		return nil
	}
	var shape []byte
	queue := make([]uint32, l.layout.rootCount, len(l.nodes))
	for root := range l.layout.rootCount {
		queue[root] = root
	}
	for bit := 0; bit < len(queue); bit++ {
		if position := queue[bit]; l.isSplitAt(position) {
			shape = append(shape, make([]byte, bit/8+1-len(shape))...)
			shape[bit/8] |= 1 << (bit % 8)
			left := l.nodes[position] &^ splitFlag
			queue = append(queue, left, left+1)
		}
	}
	return shape
}

// CountShapeLeaves returns the number of leaves in a result of EncodeShape, without the memory that DecodeShape needs.
func CountShapeLeaves(tableLayout Layout, shape []byte) int {
	count := int(tableLayout.rootCount)
	for _, element := range shape {
		count += bits.OnesCount8(element)
	}
	return count
}

// DecodeShape reverses EncodeShape. The slots of the result are those of splits in the order of their indexes.
func DecodeShape(tableLayout Layout, shape []byte) (Leaves, error) {
	leaves := NewLeaves(tableLayout)
	// children[i] is the index of the partition with the bit rootCount+i.
	var children []uint32
	for bit := range uint32(8 * len(shape)) {
		if shape[bit/8]&(1<<(bit%8)) == 0 {
			continue
		}
		index := bit
		if bit >= tableLayout.rootCount {
			if int(bit-tableLayout.rootCount) >= len(children) {
				return Leaves{}, fmt.Errorf("bit %d of a table's shape belongs to no partition", bit)
			}
			index = children[bit-tableLayout.rootCount]
		}
		if !tableLayout.CanSplit(index) {
			return Leaves{}, fmt.Errorf("a table's shape splits partition %d, whose children's indexes are too high", index)
		}
		leaves.MarkSplit(index)
		pair := tableLayout.GetChildren(index)
		children = append(children, pair[:]...)
	}
	leaves.nodes = slices.Clone(leaves.nodes)
	return leaves, nil
}
