package main

// The rules for a rollback of the manager, and for the forks that a rebuild, a split or later forks could lose.
var _ = registerMutants([]mutant{
	{name: "fork-skips-no-number", test: "TestRestoredManagerReusesNoNumber", edits: []edit{{
		"manager/reconfigure/skip.go", "if next.Counter < maxSkippingCounter {", "if false {",
	}}},
	{name: "skip-hides-finalization", test: "TestSkipHidesNoRollbackOfManager", edits: []edit{{
		"manager/reconfigure/skip.go", "if number > p.Number && ", "if false && ",
	}}},
	{name: "used-number-promoted", test: "TestRestoredManagerPromotesNoUsedNumber", edits: []edit{{
		"manager/reconfigure/promote.go", "return s.IsSealed() && s.Response.LastNumber ==", "return false && s.Response.LastNumber ==",
	}}},
	{name: "lost-history-outdates-manager", testPackage: "manager/leader", test: "TestHigherPromiseNeedsRebuildOnlyInSameHistory", edits: []edit{{
		"manager/reconfigure/skip.go", "case p.ForkCounter == 0 || ", "case true || ",
	}}},
	{name: "restored-clean-stop-ends-doubt", test: "TestSnapshotOfCleanStopWaitsForHolder", edits: []edit{{
		"manager/nodes/restart.go", " || !isSuspected && !rt.isStopOfThisTerm(n)", "",
	}}},
	{name: "restored-clean-stop-ends-wait", test: "TestSnapshotOfCleanStopWaitsForHolder", edits: []edit{{
		"manager/nodes/restart.go", "n.HasStopped() && rt.isStopOfThisTerm(n)", "n.HasStopped()",
	}}},
	{name: "clean-stop-ends-suspicion", test: "TestRestoredCleanStopEndsNoSuspicion", edits: []edit{{
		"dataplane/replica/doubt.go", "hasCleanStop(partitionID) && !isCopy", "hasCleanStop(partitionID)",
	}}},
	{name: "clean-stop-records-no-fork", test: "TestRestoredCleanStopRecordsFork", edits: []edit{{
		"manager/promotion/wait.go", "&& !voter.IsUnconfirmed {", "&& !voter.IsUnconfirmed || voter.IsCopyOfCleanStop {",
	}}},
	{name: "crash-forgets-clean-stop", test: "TestRestoredCleanStopRecordsFork", edits: []edit{{
		"dataplane/replica/recovery.go", "state.RestsOnCleanStop", "false",
	}}},
	{name: "fork-id-ignored", testPackage: "dataplane/replica", test: "TestReplicaWithOtherForkOfSameNumberIsQuarantined", edits: []edit{{
		"dataplane/replica/lineage.go", " || g.hasCommitWithoutFork(lineage)", "",
	}}},
	{name: "lost-primary-raises-promise", testPackage: "dataplane/replica", test: "TestPrimaryOfLostHistoryChangesNoReplica", edits: []edit{{
		"dataplane/replica/messages.go", "case number > r.promised && ", "case false && ",
	}}},
	{name: "lost-history-covers-fork", testPackage: "manager/promotion", test: "TestSourceCoversNoCommittedForkThatItLacks", edits: []edit{{
		"manager/promotion/promotion.go", " && !lacksCommittedFork(source.Response, s.Response)", "",
	}}},
	{name: "rebuild-ignores-reported-log", test: "TestRebuildWaitsForLongerLogThatVoterHasReported", edits: []edit{{
		"manager/promotion/reported_log.go", "\treturn &log\n", "\treturn nil\n",
	}}},
	{name: "leader-forgets-reported-log", test: "TestRebuildWaitsForLongerLogThatVoterHasReported", edits: []edit{{
		"manager/promotion/reported_log.go", "if slices.ContainsFunc(logs, isNew) && ", "if false && slices.ContainsFunc(logs, isNew) && ",
	}}},
	{name: "rebuild-wait-records-no-log", test: "TestLeaderChangeBeforeSealKeepsReportOfLongerLog", edits: []edit{{
		"manager/recovery/rebuild_wait.go", "if p.Task != nil && !p.IsRemoved() {", "if false {",
	}}},
	{name: "rebuild-records-no-log-beside-replaced-voter", test: "TestNewLeaderOfRebuildWaitsForVoterBesideReplacedOnes", edits: []edit{{
		"manager/recovery/rebuild_wait.go", "if p.Task != nil && !p.IsRemoved() {", "if false {",
	}}},
	{name: "rebuild-adopts-voters-without-reported-term", test: "TestNewLeaderOfRebuildAdoptsNoVotersThatWereAllReplaced", edits: []edit{{
		"manager/reconfigure/discover.go", " && !rc.selector.LacksReportedTerm(p, s.Response)", "",
	}}},
	{name: "rebuild-records-no-fork", test: "TestFirstPromotionAfterRebuildRecordsForkForSilentVoter", edits: []edit{{
		"manager/promotion/doubt.go", "IsUnconfirmed = se.IsFirstOfGeneration(p)", "IsUnconfirmed = false",
	}}},
	{name: "dropped-fork-permits-deletion", testPackage: "dataplane/replica", test: "TestCommittedEntryIsKeptAfterItsForkIsDropped", edits: []edit{{
		"dataplane/replica/lineage.go", "return r.commit > max(r.log.GetFirstIndex()", "return false && r.commit > max(r.log.GetFirstIndex()",
	}}},
	{name: "rebuild-forgets-forks-of-parent", test: "TestLostWriteIsKeptAfterSplitsAndRebuild", edits: []edit{{
		"manager/view/split.go", "range origin.GetAncestorForks() {", "range origin.GetAncestorForks()[:0] {",
	}}},
	{name: "rebuild-deletes-uncompared-parent", test: "TestLostWriteIsKeptAfterSplitsAndRebuild", edits: []edit{{
		"manager/split/parent.go", "if !replica.LacksSplit() || ", "if true || ",
	}}},
	{name: "abandoned-parent-serves", test: "TestAbandonedPrimaryOfSplitPartitionIsDeposedAfterRebuild", edits: []edit{{
		"manager/split/parent.go", "if replica.LacksSplit() && ", "if false && ",
	}}},
	{name: "ancestor-is-no-source", test: "TestForcedRecoveryFromVoterThatWasReplacedBeforeSplit", edits: []edit{{
		"manager/admin/force_recover.go", "!request.OnlyIfNeeded && findAncestorReplica", "false && findAncestorReplica",
	}}},
})
