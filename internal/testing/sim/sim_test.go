package sim

import (
	"fmt"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// quickSeedCount seeds run in every full test run. Change neither the range nor the faults to make a failure go away.
const quickSeedCount = 150

func TestQuickSeeds(t *testing.T) { runQuickSeeds(t, quickSeedCount, Selection{}, "") }

func TestQuickOutageSeeds(t *testing.T) {
	runQuickSeeds(t, quickSeedCount, Selection{Outages: true}, " -outages")
}

func TestQuickImpairmentSeeds(t *testing.T) {
	runQuickSeeds(t, quickSeedCount/3, Selection{Impairments: true}, " -impairments")
}

// runQuickSeeds needs the flags with which the simulate command makes the same selection.
func runQuickSeeds(t *testing.T, seedCount uint64, selection Selection, flags string) {
	for seed := range testutil.ScaleCount(seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := Run(seed, selection, nil).Violation; err != nil {
				t.Fatalf("%v\nreplay: go run ./internal/testing/sim/simulate%s -trace -seed %d", err, flags, seed)
			}
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := range testutil.ScaleCount[uint64](24) {
		selection := Selection{Outages: seed%3 == 2 && seed < 22, Impairments: seed >= 22}
		if first, second := Run(seed, selection, nil), Run(seed, selection, nil); first.Digest != second.Digest || first.EventCount != second.EventCount {
			t.Errorf("seed %d: digests %x and %x after %d and %d events", seed, first.Digest, second.Digest, first.EventCount, second.EventCount)
		}
	}
}
