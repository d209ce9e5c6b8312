// Package quorum is the arithmetic of majorities. Read and write quorums are both a majority.
package quorum

import (
	"cmp"
	"math/bits"
	"slices"
)

// Set is a set of up to 32 members, by their index in a list that the caller keeps.
type Set uint32

// With returns s with member added.
func (s Set) With(member int) Set { return s | 1<<member }

// Contains reports whether member is in s.
func (s Set) Contains(member int) bool { return s>>member&1 == 1 }

// Count returns the number of members in s.
func (s Set) Count() int { return bits.OnesCount32(uint32(s)) }

// CountMajority returns the size of a quorum of voterCount voters.
func CountMajority(voterCount int) int { return voterCount/2 + 1 }

// Joint requires a majority of New and, unless Old is empty, a majority of Old.
type Joint struct{ Old, New Set }

// IsMetBy reports whether members contains the required majorities.
func (j Joint) IsMetBy(members Set) bool {
	return (members&j.New).Count() >= CountMajority(j.New.Count()) &&
		(j.Old == 0 || (members&j.Old).Count() >= CountMajority(j.Old.Count()))
}

// FindAgreed returns the highest v such that the members with values[member] >= v meet j. j.New must not be empty.
func FindAgreed[T cmp.Ordered](j Joint, values []T) T {
	agreed := findMajorityValue(j.New, values)
	if j.Old != 0 {
		agreed = min(agreed, findMajorityValue(j.Old, values))
	}
	return agreed
}

func findMajorityValue[T cmp.Ordered](voters Set, values []T) T {
	// Each acknowledgement needs several results, and most partitions have three voters and no change of them.
	if voters == 0b111 {
		return max(min(values[0], values[1]), min(max(values[0], values[1]), values[2]))
	}
	var buffer [8]T
	sorted := buffer[:0]
	for member, value := range values {
		if voters.Contains(member) {
			sorted = append(sorted, value)
		}
	}
	slices.Sort(sorted)
	return sorted[len(sorted)-CountMajority(len(sorted))]
}
