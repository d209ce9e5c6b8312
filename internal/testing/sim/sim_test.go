package sim

import (
	"fmt"
	"testing"
)

// quickSeedCount seeds run in every test run. Change neither the range nor the faults to make a failure go away.
const quickSeedCount = 150

func TestQuickSeeds(t *testing.T) {
	for seed := range uint64(quickSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := Run(seed, Selection{}, nil).Violation; err != nil {
				t.Fatalf("%v\nreplay: go run ./internal/testing/sim/simulate -trace -seed %d", err, seed)
			}
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(15) {
		if first, second := Run(seed, Selection{}, nil), Run(seed, Selection{}, nil); first.Digest != second.Digest || first.EventCount != second.EventCount {
			t.Errorf("seed %d: digests %x and %x after %d and %d events", seed, first.Digest, second.Digest, first.EventCount, second.EventCount)
		}
	}
}
