package main

import "testing"

func TestEditsMatchTheSource(t *testing.T) {
	for _, candidate := range mutants {
		if _, err := candidate.applyEdits("../../.."); err != nil {
			t.Errorf("update the mutant %s in mutants.go: %v", candidate.name, err)
		}
	}
}
