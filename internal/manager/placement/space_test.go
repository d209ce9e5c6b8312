package placement

import (
	"math"
	"testing"
)

func TestTargetWithoutRoomHidesNoTargetWithWorseSpread(t *testing.T) {
	kept := []*Node{{ID: 1, Rack: "a"}, {ID: 2, Rack: "b"}}
	full, crowded := &Node{ID: 3, Rack: "c", Eligible: true}, &Node{ID: 4, Rack: "a", Eligible: true}
	full.RecordSpace(100, 10, 90, false)
	crowded.RecordSpace(100, 90, 10, false)
	for _, copyLimit := range []int{1, math.MaxInt} {
		if target := ChooseTarget([]*Node{full, crowded}, kept, nil, 5, copyLimit); target != crowded {
			t.Errorf("the target with copyLimit %d is %+v, expected node %d", copyLimit, target, crowded.ID)
		}
	}
}
