package layout

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestChildrenDivideTheirParent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, rootCount := range []uint32{1, 2, 3, 7, 64, 40000} {
		tree := New(rootCount)
		for range 200 {
			hash := random.Uint64()
			root := tree.FindAtDepth(hash, 0)
			for index, depth := root, 0; tree.CanSplit(index); index, depth = tree.FindChild(index, hash), depth+1 {
				children, hashes := tree.GetChildren(index), tree.GetRange(index)
				left, right := tree.GetRange(children[0]), tree.GetRange(children[1])
				if left.First != hashes.First || left.Last+1 != right.First || right.Last != hashes.Last {
					t.Fatalf("partition %d of %d roots has the range %x, its children %x and %x", index, rootCount, hashes, left, right)
				}
				if !tree.HoldsHash(index, hash) || hash < hashes.First || hash > hashes.Last || tree.GetDepth(index) != depth {
					t.Fatalf("partition %d of %d roots lacks hash %x or depth %d", index, rootCount, hash, depth)
				}
				for side, child := range children {
					parent, exists := tree.GetParent(child)
					if !exists || parent != index || tree.GetRoot(child) != root || !tree.IsAncestor(root, child) ||
						tree.IsAncestor(child, index) || tree.IsAncestor(children[1-side], child) ||
						!tree.HoldsHash(child, tree.GetRange(child).First) || !tree.HoldsHash(child, tree.GetRange(child).Last) {
						t.Fatalf("partition %d of %d roots has wrong relations to its child %d", index, rootCount, child)
					}
				}
			}
		}
	}
}

func TestSplitLeavesCoverEachHashOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for _, rootCount := range []uint32{1, 3, 64} {
		tree := New(rootCount)
		leaves := NewLeaves(tree)
		for range 200 {
			before, index := leaves.Clone(), leaves.FindHash(random.Uint64())
			leaves.MarkSplit(index)
			if leaves.Has(index) || !before.Has(index) || before.Has(tree.GetChildren(index)[0]) {
				t.Fatalf("the split of %d of %d roots is missing, or has changed a clone", index, rootCount)
			}
		}
		indexes := slices.Collect(leaves.Iterate())
		if len(indexes) != int(rootCount)+200 || leaves.Count() != len(indexes) {
			t.Fatalf("%d roots and 200 splits give %d leaves, counted as %d", rootCount, len(indexes), leaves.Count())
		}
		var nextHash uint64
		for position, index := range indexes {
			hashes := tree.GetRange(index)
			next, exists := leaves.FindNext(index)
			if hashes.First != nextHash || !leaves.Has(index) || leaves.FindHash(hashes.Last) != index ||
				exists != (hashes.Last != math.MaxUint64) || exists && next != indexes[position+1] {
				t.Fatalf("leaf %d of %d roots has the range %x, expected one from %x", index, rootCount, hashes, nextHash)
			}
			nextHash = hashes.Last + 1
		}
		decoded, err := DecodeShape(tree, leaves.EncodeShape())
		if err != nil || !slices.Equal(slices.Collect(decoded.Iterate()), indexes) {
			t.Errorf("DecodeShape does not reproduce the leaves of %d roots: %v", rootCount, err)
		}
		isUsed := make([]bool, leaves.Count())
		for index, slot := range leaves.IterateSlots() {
			found, _ := leaves.FindSlot(index)
			if _, located := leaves.LocateHash(tree.GetRange(index).First); isUsed[slot] || found != slot || located != slot {
				t.Fatalf("leaf %d of %d roots has the slots %d, %d and %d, or shares one", index, rootCount, slot, found, located)
			}
			isUsed[slot] = true
		}
		if parsed, err := ParseLeaves(tree, indexes); err != nil || !slices.Equal(slices.Collect(parsed.Iterate()), indexes) {
			t.Errorf("ParseLeaves does not reproduce the leaves of %d roots: %v", rootCount, err)
		}
	}
}

func TestParseLeavesRefusesGapsAndOverlaps(t *testing.T) {
	for _, indexes := range [][]uint32{{}, {0}, {0, 0}, {1, 2}, {0, 1, 2, 3}, {1, 2, 2}, {0, 2, 3}, {0, 1, MaxIndexCount}} {
		if _, err := ParseLeaves(New(2), indexes); err == nil {
			t.Errorf("ParseLeaves accepts %v for 2 roots", indexes)
		}
	}
}

func TestDecodeShapeRefusesImpossibleSplits(t *testing.T) {
	for _, shape := range [][]byte{{0b10}, {0b1001}, append([]byte{0b10101011}, slices.Repeat([]byte{0b10101010}, 8)...)} {
		if _, err := DecodeShape(New(1), shape); err == nil {
			t.Errorf("DecodeShape accepts %08b for 1 root", shape)
		}
	}
}
