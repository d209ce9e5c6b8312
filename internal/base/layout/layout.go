// Package layout maps a hash to the partition of a table that holds it, and a partition to its range of hashes.
//
// A table is created with N partitions, its roots. A split replaces partition i by its children N+2i and N+2i+1, which
// get one half of its range each. So the partitions of depth d have the ranges of a table created with N*2^d, and an
// index alone determines its range and its ancestors: that is Layout. A leaf is a partition that exists and is not
// split: Leaves knows which those are.
package layout

import (
	"github.com/zeebo/xxh3"
)

// HashKey returns the hash of a partition key. Stored keys contain it, so it must never change.
func HashKey(partitionKey string) uint64 { return xxh3.HashString(partitionKey) }

// HashRange holds the hashes from First to Last, both included.
type HashRange struct{ First, Last uint64 }

// MeasureFraction returns the part of the range that is below hash, which is inside the range.
func (r HashRange) MeasureFraction(hash uint64) float64 {
	return float64(hash-r.First) / (float64(r.Last-r.First) + 1)
}

// Layout gives the ranges and the relations of all partitions that a table can have. The zero value has no partition.
type Layout struct{ rootCount uint32 }

// New returns the layout of a table that was created with rootCount partitions.
func New(rootCount uint32) Layout { return Layout{rootCount} }

// FindHash returns the index of the root that holds hash. Leaves.FindHash returns the leaf.
func (l Layout) FindHash(hash uint64) uint32 {
	return l.FindAtDepth(hash, 0)
}

// FindKey returns the index of the root that holds partitionKey.
func (l Layout) FindKey(partitionKey string) uint32 { return l.FindHash(HashKey(partitionKey)) }
