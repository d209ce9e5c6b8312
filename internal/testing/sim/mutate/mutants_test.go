package main

import (
	"slices"
	"testing"
)

func TestEditsMatchTheSource(t *testing.T) {
	for _, candidate := range mutants {
		if _, err := candidate.applyEdits("../../.."); err != nil {
			t.Errorf("update the mutant %s: %v", candidate.name, err)
		}
	}
}

func TestShardsCoverEachMutantOnce(t *testing.T) {
	const shardCount = 7
	var names []string
	for shardIndex := range shardCount {
		selected, err := selectMutants(nil, shardIndex, shardCount)
		if err != nil {
			t.Fatal(err)
		}
		for _, candidate := range selected {
			names = append(names, candidate.name)
		}
	}
	slices.Sort(names)
	if count, distinctCount := len(names), len(slices.Compact(names)); count != len(mutants) || distinctCount != count {
		t.Errorf("the shards have %d mutants with %d distinct names, expected %d", count, distinctCount, len(mutants))
	}
}

func TestInvalidSelectionIsRefused(t *testing.T) {
	if _, err := selectMutants([]string{"no-such-mutant"}, 0, 1); err == nil {
		t.Error("an unknown name was accepted")
	}
	if _, err := selectMutants(nil, 2, 2); err == nil {
		t.Error("shard index 2 of 2 shards was accepted")
	}
}

func TestNodeCoreMutantsAreDetected(t *testing.T) {
	if testing.Short() {
		t.Skip("each mutant is a build of the simulator")
	}
	for _, candidate := range nodeCoreMutants {
		t.Run(candidate.name, func(t *testing.T) {
			t.Parallel()
			if _, err := candidate.findDetection(options{rootDirectory: "../../../..", scriptSeedCount: 1}); err != nil {
				t.Error(err)
			}
		})
	}
}
