package keys

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestRangeSetMatchesSetOfKeys(t *testing.T) {
	const keyCount = 12
	rapid.Check(t, func(t *rapid.T) {
		var set RangeSet
		var expected [keyCount]bool
		for range 8 {
			start, end := rapid.ByteMax(keyCount).Draw(t, "start"), rapid.ByteMax(keyCount).Draw(t, "end")
			keyRange := Range{Start: []byte{start}, End: []byte{end}}
			isAdded := rapid.Bool().Draw(t, "isAdded")
			if isAdded {
				earlier := set
				set = set.Add(keyRange)
				sorted, inPlace := MakeRangeSet(append(slices.Clone(earlier), keyRange)), slices.Clone(earlier).AddInPlace(keyRange)
				if fmt.Sprint(sorted) != fmt.Sprint(set) || fmt.Sprint(inPlace) != fmt.Sprint(set) {
					t.Fatalf("MakeRangeSet returned %v and AddInPlace %v, expected %v", sorted, inPlace, set)
				}
			} else {
				set = set.Remove(keyRange)
			}
			for key := start; key < end; key++ {
				expected[key] = isAdded
			}
			_, hasOverlap := set.FindOverlap(keyRange)
			if isCovered := isAdded && start < end; set.Covers(keyRange) != isCovered || hasOverlap != isCovered {
				t.Fatalf("set %v: Covers or FindOverlap of %v is not %v", set, keyRange, isCovered)
			}
			for key, isExpected := range expected {
				if set.Contains([]byte{byte(key)}) != isExpected {
					t.Fatalf("set %v: Contains(%d) is not %v", set, key, isExpected)
				}
			}
		}
	})
}
