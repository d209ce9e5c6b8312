package main

// These mutants remove the rules for damaged data.
var _ = registerMutants(damageMutants)

var damageMutants = []mutant{
	{name: "serve-damaged-range", test: "TestDamagedPrimaryAnswersNothingFromDamagedRange", edits: []edit{
		{"dataplane/transfer/damage.go", "d.ranges.FindOverlap(keyRange); !isDamaged {", "d.ranges.FindOverlap(keyRange); true || !isDamaged {"},
	}},
	{name: "write-to-lost-range", test: "TestLostRangeFailsAloneUntilItIsDiscarded", edits: []edit{{
		"dataplane/shard/shard.go", "if !primary.IsDamaged() {", "if true {",
	}}},
	{name: "damaged-primary-stays", test: "TestDamagedPrimaryHandsOverToIntactVoter", edits: []edit{{
		"manager/scheduler/maintain.go", "len(status.DamagedRanges) > 0", "false",
	}}},
	{name: "repair-without-replay", test: "TestRepairReplaysWritesThatOvertakeItsChunk", edits: []edit{
		{"dataplane/transfer/repair.go", "puts, attempt.mutations)", "puts, nil)"},
	}},
	{name: "repair-with-newer-chunk", test: "TestRepairHoldsChunkThatIsNewerThanReplica", edits: []edit{
		{"dataplane/transfer/fetcher.go", "d.GetApplied() < id.Index(attempt.response.Index):", "false:"},
		{"dataplane/transfer/fetcher.go", "!d.sharesHistory(attempt):", "false:"},
	}},
	{name: "repair-from-abandoned-history", test: "TestChunkOfAbandonedHistoryRepairsNothing", edits: []edit{
		{"dataplane/transfer/fetcher.go", "!d.sharesHistory(attempt):", "false:"},
	}},
	{name: "damaged-range-as-source", test: "TestDamagedRangeIsNoSourceAndOutvotesNoScrub", edits: []edit{
		{"dataplane/transfer/source.go", "damaged, found := d.Damage.findOverlap(keyRange)", "damaged, found := keyRange, false"},
		{"dataplane/transfer/source.go", "if isIntact {", "if true {"},
	}},
	{name: "damaged-range-in-scrub", test: "TestDamagedRangeIsNoSourceAndOutvotesNoScrub", edits: []edit{
		{"dataplane/transfer/scrub.go", "if isIntact {", "if true {"},
	}},
	{name: "lost-range-from-own-store", test: "TestLostRangeThatIsAlsoUnreadableStaysLost", edits: []edit{
		{"dataplane/transfer/damage.go", "damaged.Subtract(d.ranges)", "damaged"},
	}},
	{name: "damage-not-saved", test: "TestDamageSurvivesCrashAfterItsAcknowledgement", edits: []edit{
		{"dataplane/transfer/damage.go", "data.host.config.DamageLog.SaveProgress(data.partition, data.getSavedProgress())", ""},
	}},
	{name: "quarantined-files-deleted-early", test: "TestDamageSurvivesCrashAfterItsAcknowledgement", edits: []edit{
		{"dataplane/transfer/host.go", " && !d.Damage.isReported", ""},
	}},
	{name: "damage-ignored-at-start", test: "TestDamageThatPrecedesCrashIsRepaired", edits: []edit{
		{"dataplane/transfer/recovery.go", "if !isProgressLost {", "if false {"},
	}},
	{name: "lost-progress-believed", test: "TestReplicaWithoutProgressIsRebuiltAndKeepsVoting", edits: []edit{
		{"dataplane/transfer/recovery.go", "case isProgressLost:", "case false:"},
	}},
	{name: "damage-not-reported", test: "TestDamagedSuccessorKeepsObsoleteReplica", edits: []edit{
		{"dataplane/replica/secondary.go", "message.Damaged = r.data.Damage.IsReported()", ""},
	}},
	{name: "rebuilt-voter-counts-as-complete", test: "TestRebuiltSuccessorKeepsObsoleteReplica", edits: []edit{{
		"dataplane/replica/follower.go", "f.consistentMatch = 0", "",
	}}},
	{name: "last-intact-voter-dropped", test: "TestLastIntactVoterIsNotDrained", edits: []edit{
		{"manager/scheduler/maintain.go", " && keepsUndamagedVoter(p, voters, status)", ""},
		{"dataplane/replica/follower.go", "if f.isDamaged && f.isLearner() {", "if false {"},
	}},
	{name: "discard-despite-silent-voter", test: "TestRangeOfSilentVoterIsNotDiscarded", edits: []edit{{
		"manager/admin/damage.go", "case len(undecided) > 0 && (len(lost) > 0 || !ph.nodes.HasPrimary(p)):", "case false:",
	}}},
	{name: "divergence-ignored", test: "TestScrubRepairsDivergedRange", edits: []edit{
		{"dataplane/transfer/scrub.go", "s.data.Damage.AddRanges(s.keyRange)", ""},
	}},
}
