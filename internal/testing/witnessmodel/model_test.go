//go:build !race

// The search has one goroutine.

package witnessmodel

import (
	"flag"
	"testing"
)

var (
	maxNumber     = flag.Int("witness.numbers", 2, "the highest configuration number, at most 3")
	maxStartCount = flag.Int("witness.starts", 1, "the number of restarts")
)

func TestWitnessModel(t *testing.T) {
	if testing.Short() {
		t.Skip("the searches take half a minute")
	}
	for name, test := range map[string]struct {
		change   func(*Rules)
		expected Violation
	}{
		"rollback":                    {func(r *Rules) { r.WitnessesReads = false }, ""},
		"clone":                       {func(r *Rules) { r.ClonesVoter = true }, ""},
		"no witness":                  {func(r *Rules) { r.WitnessesCommits, r.WitnessesReads = false, false }, LostWrite},
		"clone, no witness for reads": {func(r *Rules) { r.ClonesVoter, r.WitnessesReads = true, false }, StaleRead},
		"mark of superseded process":  {func(r *Rules) { r.AcceptsSupersededMark = true }, LostWrite},
		"admission ignores mark":      {func(r *Rules) { r.IgnoresMark = true }, LostWrite},
		"admission keeps promise":     {func(r *Rules) { r.KeepsPromise = true }, LostWrite},
		"read of unwitnessed entry":   {func(r *Rules) { r.ReadsUnwitnessedEntries = true }, StaleRead},
		"no witness for primary":      {func(r *Rules) { r.WitnessesOnlySecondary = true }, LostWrite},
		"rollback of two voters":      {func(r *Rules) { r.RollsBackTwoVoters, r.MaxStartCount = true, 2 }, LostWrite},
		"manager loses marks":         {func(r *Rules) { r.LosesMarks = true }, LostWrite},
	} {
		t.Run(name, func(t *testing.T) {
			rules := Rules{WitnessesCommits: true, WitnessesReads: true, MaxNumber: int8(*maxNumber), MaxStartCount: int8(*maxStartCount)}
			test.change(&rules)
			violation, stateCount := FindViolation(rules)
			if t.Logf("%d states", stateCount); violation != test.expected {
				t.Errorf("the violation is %q, expected %q", violation, test.expected)
			}
		})
	}
}

func TestLeadershipRoundModel(t *testing.T) {
	for name, test := range map[string]struct {
		rules    MemberRules
		expected Violation
	}{
		"no fault":                        {MemberRules{}, ""},
		"restore":                         {MemberRules{RestoresMember: true}, ""},
		"unseen restore":                  {MemberRules{RestoresMember: true, LosesMarks: true}, StaleAnswer},
		"unseen restore, against commits": {MemberRules{RestoresMember: true, LosesMarks: true, AcceptsEqualAnswer: true}, ""},
		"clone":                           {MemberRules{ClonesMember: true}, StaleAnswer},
		"clone, against commits":          {MemberRules{ClonesMember: true, LosesMarks: true, AcceptsEqualAnswer: true}, ""},
		"no quorum":                       {MemberRules{NeedsNoQuorum: true, AcceptsEqualAnswer: true}, StaleAnswer},
		"follower in later term":          {MemberRules{IgnoresTerm: true, AcceptsEqualAnswer: true}, StaleAnswer},
		"answer to earlier round":         {MemberRules{CountsEarlierAnswer: true, AcceptsEqualAnswer: true}, StaleAnswer},
	} {
		t.Run(name, func(t *testing.T) {
			violation, stateCount := FindStaleAnswer(test.rules)
			if t.Logf("%d states", stateCount); violation != test.expected {
				t.Errorf("the violation is %q, expected %q", violation, test.expected)
			}
		})
	}
}
