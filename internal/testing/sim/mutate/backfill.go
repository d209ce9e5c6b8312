package main

// These mutants remove the rules by which a lagging voter votes before it has caught up.
var _ = registerMutants([]mutant{
	{name: "slow-voter-takes-all-entries", test: "TestFailoverWithSlowLaggingVoter", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/replica/lagging_voter.go", " || f.exceedsLagLimit(byteCount))", ")"},
	}},
	{name: "slow-sync-is-stall", test: "TestSlowSyncOfNeededVoterIsNoStall", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/replica/follower.go", "return f.syncDuration != 0 &&", "return false &&"},
	}},
	{name: "full-voter-keeps-log-after-gap", test: "TestRepeatedFailoversWithFullVoter", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/replica/checkpoint.go", "return r.commit // The gap", "return r.retain // The gap"},
	}},
	{name: "sole-survivor-keeps-gap", test: "TestForcedRecoveryKeepsRowsOfVoterWithGap", edits: []edit{
		{"dataplane/replica/commands.go", "r.backfill.abandonLog()", ""},
	}},
	{name: "log-after-gap-not-saved", test: "TestForcedRecoveryKeepsRowsOfVoterWithGap", edits: []edit{
		{"dataplane/replica/backfill.go", "environment.SaveSuffix(suffix)", "suffix != nil"},
	}},
	{name: "rows-before-gap-not-flushed", test: "TestRestartDoesNotWidenGap", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/transfer/copy.go", "d.host.unflushedCopies = append(d.host.unflushedCopies, d.copy)", ""},
	}},
	{name: "skipped-entries-not-recovered", test: "TestCrashBeforeFlushOfSkipCausesNoCopy", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/replica/recovery.go", "r.recoverSkippedEntries(replayed.Skipped, replayed.SkippedCommit)", ""},
	}},
	{name: "skip-loses-commit-index", test: "TestCrashBeforeFlushOfSkipCausesNoCopy", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/replica/backfill.go", "r.writeState(false)", ""},
	}},
	{name: "unflushed-gap-not-retained", test: "TestCrashDuringBackfillCausesNoCopy", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/replica/backfill.go", "return b.startIndex", "return b.getGapIndex()"},
	}},
	{name: "any-seal-abandons-log", test: "TestLogAfterGapIsAbandonedOnlyForNewRecovery", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/replica/commands.go", " && command.RecoveryCount > r.getConfiguration().GetRecoveryCount()", ""},
	}},
	{name: "recovery-prefers-older-rows", test: "TestForcedRecoveryPrefersLaterRowsBeforeGap", edits: []edit{
		{"manager/admin/force_recover.go", "best.LastIndex)) <= 0", "best.LastIndex)) <= 1"},
	}},
	{name: "gap-lost-at-restart", test: "TestGapSurvivesPowerLossAndCheckpoints", edits: []edit{
		{"dataplane/replica/replica.go", "r.hasGap,", "false,"},
	}},
	{name: "gap-not-retained", test: "TestGapSurvivesPowerLossAndCheckpoints", edits: []edit{
		{"dataplane/replica/follower.go", "f.gapIndex = id.Index(message.HintIndex)", ""},
	}},
	{name: "gap-counts-as-consistent", test: "TestGapSurvivesPowerLossAndCheckpoints", edits: []edit{
		{"dataplane/replica/backfill.go", "r.data.BeginGap()", ""},
	}},
	{name: "truncated-gap-waits", test: "TestTruncatedGapIsCopied", edits: []edit{
		{"dataplane/replica/backfill.go", "case from == r.secondary.primaryAddress &&", "case false &&"},
	}},
	{name: "gap-asks-only-primary", test: "TestGapIsFilledFromVoterThatHasLostItsRows", edits: []edit{
		{"dataplane/replica/backfill.go", "source.Replica != r.id &&", "false &&"},
	}},
	{name: "gap-served-from-other-history", test: "TestGapTakesNoEntriesOfAnotherHistory", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/replica/log_source.go", " || !r.log.ContainsEntry(baseNumber, baseIndex):", ":"},
		{"dataplane/replica/log_source.go", " && r.log.ContainsEntry(baseNumber, baseIndex) {", " {"},
	}},
	{name: "gap-filled-from-other-history", test: "TestGapTakesNoEntriesOfAnotherHistory", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/replica/backfill.go", " || response.IndexNumber != base.Number:", ":"},
	}},
	{name: "skip-without-match", test: "TestRowsOfUnmatchedLogAreNotKept", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/replica/secondary.go", "case s.matched >= r.commit:", "case true:"},
	}},
	{name: "backfill-caches-all-entries", test: "TestBackfillEndsUnderLoadWithBoundedCache", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/replica/backfill.go", "r.log.EvictThrough(&h.entryCache, min(r.commit, r.durableIndex))", ""},
	}},
	{name: "copy-never-rewinds", test: "TestCopyTakesOlderRowsOfFullVoter", edits: []edit{
		{"dataplane/transfer/fetcher.go", "d.rewindCopy(attempt.olderIndex)", ""},
	}},
	{name: "older-chunk-without-rewind", test: "TestFailoverWithCopyingAndFullLaggingVoters", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/transfer/copy.go", "d.progress.AppliedIndex = uint64(applied)", ""},
		{"dataplane/transfer/fetcher.go", "\tif isCopy && d.isBehindCache() {", "\tif isCopy && d.copy.isRewound {\nfirstIndex = d.copy.sourceIndex\n} else if isCopy && d.isBehindCache() {"},
	}},
	{name: "no-interim-primary", test: "TestRebuildWithNewVotersBehindRetainedLog", edits: []edit{
		{"manager/promotion/pair.go", "choice.Pair = interim", "_ = interim"},
	}},
	{name: "interim-primary-finalized", test: "TestRebuildWithNewVotersBehindRetainedLog", edits: []edit{
		{"manager/reconfigure/reconfigure.go", " && !slices.Contains(p.GetNewVoters(), a.Primary):", " && false:"},
	}},
})
