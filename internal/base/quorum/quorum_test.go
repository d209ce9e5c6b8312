package quorum

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

const memberCount = 8

func drawJoint(t *rapid.T) Joint {
	return Joint{Old: Set(rapid.IntRange(0, 1<<memberCount-1).Draw(t, "old")), New: Set(rapid.IntRange(1, 1<<memberCount-1).Draw(t, "new"))}
}

func hasNaiveMajority(voters, members Set) bool {
	balance := 0
	for member := range memberCount {
		if voters.Contains(member) && members.Contains(member) {
			balance++
		} else if voters.Contains(member) {
			balance--
		}
	}
	return balance > 0
}

func TestIsMetByMatchesNaiveCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		joint, members := drawJoint(t), Set(rapid.IntRange(0, 1<<memberCount-1).Draw(t, "members"))
		expected := hasNaiveMajority(joint.New, members) && (joint.Old == 0 || hasNaiveMajority(joint.Old, members))
		if actual := joint.IsMetBy(members); actual != expected {
			t.Fatalf("IsMetBy = %v, expected %v", actual, expected)
		}
		if joint.IsMetBy(members) && joint.IsMetBy(^members) {
			t.Fatal("two disjoint sets are both a quorum")
		}
	})
}

func TestFindAgreedReturnsHighestValueOfQuorum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		joint, values := drawJoint(t), rapid.SliceOfN(rapid.IntRange(0, 5), memberCount, memberCount).Draw(t, "values")
		expected := 0
		for candidate := range 6 {
			var holders Set
			for member, value := range values {
				if value >= candidate {
					holders = holders.With(member)
				}
			}
			if joint.IsMetBy(holders) {
				expected = candidate
			}
		}
		if actual := FindAgreed(joint, values); actual != expected {
			t.Fatalf("FindAgreed = %d, expected %d", actual, expected)
		}
	})
}

func TestFindAgreedReturnsMedianOfThreeVoters(t *testing.T) {
	for digits := range 27 {
		values := []int{digits % 3, digits / 3 % 3, digits / 9}
		if actual, expected := FindAgreed(Joint{New: 0b111}, values), slices.Sorted(slices.Values(values))[1]; actual != expected {
			t.Errorf("FindAgreed(%v) = %d, expected %d", values, actual, expected)
		}
	}
}
