package activation

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestInstanceIndexMatchesList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var index instanceIndex
	var present []*Instance
	isFound := func(searched *Instance) bool {
		return index.findHash(searched.hash, func(candidate *Instance) bool { return candidate == searched }) == searched
	}
	for round := range 6000 {
		// The hashes collide and wrap around, and the index grows and becomes empty in turns.
		if addPercent := 80 - round/500%2*70; len(present) == 0 || random.IntN(100) < addPercent {
			present = append(present, &Instance{hash: random.Uint64N(400) - 200})
			index.addInstance(present[len(present)-1])
		} else {
			position := random.IntN(len(present))
			removed := present[position]
			present = slices.Delete(present, position, position+1)
			index.removeInstance(removed)
			testutil.RequireValue(t, "whether a removed instance is found", isFound(removed), false)
		}
		for _, instance := range present {
			testutil.RequireValue(t, "whether a present instance is found", isFound(instance), true)
		}
		if limit := max(minLoadDivisor*len(present), 2); len(index.slots) > limit {
			t.Fatalf("%d instances have %d slots, expected at most %d", len(present), len(index.slots), limit)
		}
	}
}
