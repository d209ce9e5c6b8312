package main

// These mutants remove the rules for damaged data.
var _ = registerMutants(damageMutants)

const (
	damagePath  = "dataplane/replica/damage.go"
	fetcherPath = "dataplane/replica/fetcher.go"
	sourcePath  = "dataplane/replica/source.go"
)

var damageMutants = []mutant{
	{name: "serve-damaged-range", test: "TestDamagedPrimaryAnswersNothingFromDamagedRange", edits: []edit{{
		damagePath, "r.damage.ranges.FindOverlap(keyRange); !isDamaged {", "r.damage.ranges.FindOverlap(keyRange); true || !isDamaged {",
	}}},
	{name: "write-to-lost-range", test: "TestLostRangeFailsAloneUntilItIsDiscarded", edits: []edit{{
		"dataplane/shard/shard.go", "if !primary.IsDamaged() {", "if true {",
	}}},
	{name: "damaged-primary-stays", test: "TestDamagedPrimaryHandsOverToIntactVoter", edits: []edit{{
		"manager/scheduler/maintain.go", "len(status.DamagedRanges) > 0", "false",
	}}},
	{name: "repair-without-replay", test: "TestRepairReplaysWritesThatOvertakeItsChunk", edits: []edit{{
		"dataplane/replica/repair.go", "Chunk.Data, attempt.mutations)", "Chunk.Data, nil)",
	}}},
	{name: "repair-with-newer-chunk", test: "TestRepairHoldsChunkThatIsNewerThanReplica", edits: []edit{
		{fetcherPath, "r.getApplied() < id.Index(attempt.response.Index):", "false:"},
		{fetcherPath, "!r.sharesHistory(attempt):", "false:"},
	}},
	{name: "repair-from-abandoned-history", test: "TestChunkOfAbandonedHistoryRepairsNothing", edits: []edit{{
		fetcherPath, "!r.sharesHistory(attempt):", "false:",
	}}},
	{name: "damaged-range-as-source", test: "TestDamagedRangeIsNoSourceAndOutvotesNoScrub", edits: []edit{
		{sourcePath, "damaged, found := r.findDamage(keyRange)", "damaged, found := keyRange, false"},
		{sourcePath, "if isIntact {", "if true {"},
	}},
	{name: "damaged-range-in-scrub", test: "TestDamagedRangeIsNoSourceAndOutvotesNoScrub", edits: []edit{{
		"dataplane/replica/scrub.go", "if isIntact {", "if true {",
	}}},
	{name: "damage-not-saved", test: "TestDamageSurvivesCrashAfterItsAcknowledgement", edits: []edit{{
		damagePath, "h.config.DamageLog.SaveProgress(r.partition, r.getSavedProgress())", "",
	}}},
	{name: "quarantined-files-deleted-early", test: "TestDamageSurvivesCrashAfterItsAcknowledgement", edits: []edit{{
		damagePath, "isRepaired && !r.damage.isReported && r.copy == nil", "isRepaired && r.copy == nil",
	}}},
	{name: "damage-ignored-at-start", test: "TestDamageThatPrecedesCrashIsRepaired", edits: []edit{{
		"dataplane/replica/recovery.go", "if !lost.Contains(keys.MakeProgressKey(r.partition)) {", "if false {",
	}}},
	{name: "lost-progress-believed", test: "TestReplicaWithoutProgressIsRebuiltAndKeepsVoting", edits: []edit{{
		"dataplane/replica/recovery.go", "case lost.Contains(keys.MakeProgressKey(r.partition)):", "case false:",
	}}},
	{name: "damage-not-reported", test: "TestDamagedSuccessorKeepsObsoleteReplica", edits: []edit{{
		"dataplane/replica/secondary.go", "message.Damaged = r.damage.isReported", "",
	}}},
	{name: "rebuilt-voter-counts-as-complete", test: "TestRebuiltSuccessorKeepsObsoleteReplica", edits: []edit{{
		"dataplane/replica/follower.go", "f.consistentMatch = 0", "",
	}}},
	{name: "last-intact-voter-dropped", test: "TestLastIntactVoterIsNotDrained", edits: []edit{
		{"manager/scheduler/maintain.go", " && keepsUndamagedVoter(p, voters, status)", ""},
		{"dataplane/replica/follower.go", "if f.isDamaged && p.isLearner(f) {", "if false {"},
	}},
	{name: "discard-despite-silent-voter", test: "TestRangeOfSilentVoterIsNotDiscarded", edits: []edit{{
		"manager/admin/damage.go", "case len(undecided) > 0 && (len(lost) > 0 || !ph.nodes.HasPrimary(p)):", "case false:",
	}}},
	{name: "divergence-ignored", test: "TestScrubRepairsDivergedRange", edits: []edit{{
		damagePath, "r.addDamage(r.damage.scrubRange)", "",
	}}},
}
