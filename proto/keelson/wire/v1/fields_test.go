package wire

import (
	"bytes"
	"slices"
	"testing"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestCheckRequestFieldsCountsMergedWrites(t *testing.T) {
	put := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{Value: make([]byte, 100)}}}
	largest, err := (&Request{Id: 1, Write: &keelsonv1.WriteRequest{
		Table: "t", PartitionKey: "k", RequestId: "r",
		Mutations: slices.Repeat([]*keelsonv1.Mutation{put}, 1000), Conditions: slices.Repeat([]*keelsonv1.Condition{{}}, 1000),
	}}).MarshalVT()
	if err != nil || CheckRequestFields(largest) != nil {
		t.Fatalf("the largest valid write was refused: %v, %v", err, CheckRequestFields(largest))
	}
	// A decoder merges repeated occurrences of a message field.
	if CheckRequestFields(bytes.Repeat(largest, 3)) == nil {
		t.Fatal("a write with 6000 fields was accepted")
	}
	if CheckRequestFields(append([]byte{0xff}, largest...)) == nil {
		t.Fatal("a malformed request was accepted")
	}
}
