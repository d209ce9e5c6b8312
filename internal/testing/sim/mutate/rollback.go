package main

// The rules for replicas in doubt, for the manager members' high-water marks, and for quarantine.
var _ = registerMutants([]mutant{
	{name: "failover-rests-on-doubt", test: "TestFailoverWaitsForRestartedHolder", edits: []edit{{
		"manager/promotion/doubt.go", "return answer.Response.GetInDoubt()", "return false",
	}}},
	{name: "doubt-wait-counts-pause", test: "TestPauseOfManagerIsNoSilenceOfHolder", edits: []edit{{
		"node/agent/heartbeat.go", "min(now-m.contactTime, liveness.MaxContactGap)", "now - m.contactTime",
	}}},
	{name: "clean-stop-ends-doubt", test: "TestCleanStopDoesNotEndDoubt", edits: []edit{{
		"dataplane/replica/doubt.go", " && !slices.Contains(cleanStop.DoubtedPartitions, uint64(partitionID))", "",
	}}},
	{name: "clean-stop-ignored", test: "TestFailoverAfterCleanStopsRecordsNoFork", edits: []edit{{
		"manager/nodes/restart.go", "if n.HasStopped() && n.Record.StoreId == heartbeat.StoreId {", "if false {",
	}}},
	{name: "match-index-survives-rollback", test: "TestRolledBackFollowerCatchesUpWithIdlePrimary", edits: []edit{{
		"dataplane/replica/doubt.go", "if f.match > heldIndex {", "if false {",
	}}},
	{name: "admission-keeps-old-promise", test: "TestAdmissionRepeatsPromiseThatRollbackUndid", edits: []edit{{
		"dataplane/replica/doubt.go", "if number > r.promised {", "if false {",
	}}},
	{name: "no-fork", test: "TestLostWriteIsNotOverwritten", edits: []edit{{
		"dataplane/replica/lineage.go", "!promotion.Unverified && ", "",
	}}},
	{name: "no-fork-after-removal", test: "TestRemovalOfHolderEndsWaitAndRecordsFork", edits: []edit{{
		"manager/promotion/wait.go", " || voter.Log == LogRemoved", "",
	}}},
	{name: "fork-not-inherited", test: "TestLostWriteIsNotReplacedByCopy", edits: []edit{{
		"dataplane/replica/lineage.go", "return previous.GetForks()", "return nil",
	}}},
	{name: "delete-ignores-fork", test: "TestLostWriteIsNotDeletedWithObsoleteReplica", edits: []edit{{
		"dataplane/replica/lineage.go", "case g.conflictsWith(lineage), ", "case ",
	}}},
	{name: "promotion-ignores-fork", testPackage: "dataplane/replica", test: "TestForcedRecoveryQuarantinesPromotedVoterWithSuffix", edits: []edit{{
		"dataplane/replica/commands.go", "if r.history.conflictsWith(command.Lineage) {", "if false {",
	}}},
	{name: "copy-from-conflicting-voter", test: "TestLearnerCopiesNothingFromConflictingVoter", edits: []edit{
		{"dataplane/transfer/copy.go", "return number == d.replica", "return true || number == d.replica"},
	}},
	{name: "quarantined-voter-stays", test: "TestLostWriteIsNotOverwritten", edits: []edit{{
		"manager/scheduler/maintain.go", "return p.IsMissing(m) && mt.nodes.IsReachable(m) ||", "return false ||",
	}}},
	{name: "abandoned-quorum-serves", test: "TestAbandonedQuorumStopsServingWhenItIsReachable", edits: []edit{{
		"manager/reconfigure/abandon.go", "view.FindAnswer(t.AbandonedReplicas, m) == nil {", "false {",
	}}},
	{name: "rebuild-lets-abandoned-primary-serve", test: "TestRebuildDeposesAbandonedPrimary", edits: []edit{{
		"manager/recovery/rebuild.go", "range rb.lists.ListAbandonedResponses(p) {", "range rb.lists.ListAbandonedResponses(p)[:0] {",
	}}},
	{name: "unlisted-replica-acknowledges", test: "TestRestartedNodeDoesNotSupportAbandonedPrimary", edits: []edit{{
		"dataplane/replica/doubt.go", "if !isListed {", "if !isListed && false {",
	}}},
	{name: "abandoned-replica-deleted", test: "TestForcedRecoveryKeepsAbandonedReplicas", edits: []edit{{
		"dataplane/replica/quarantine.go", "r.enterQuarantine(wire.QuarantineReason_QUARANTINE_REASON_ABANDONED, command.RecoveryCount)",
		"r.becomeTombstone(r.getConfiguration())",
	}}},
	{name: "member-trusts-restarted-nodes", testPackage: "manager/consensus", test: "TestMemberWaitsForHolderIfNodesHaveRestarted", edits: []edit{{
		"manager/consensus/check.go", "m.check.nodes[node] || !response.Uninformed", "true",
	}}},
	{name: "member-ignores-one-restarted-node", testPackage: "manager/consensus", test: "TestMemberWaitsForHolderIfOneNodeHasRestarted", edits: []edit{{
		"manager/consensus/check.go", "m.check.countInformedNodes() == nodeAnswerCount", "2*m.check.countInformedNodes() > nodeCount",
	}}},
	{name: "member-elects-shorter-log", testPackage: "manager/consensus", test: "TestMemberWaitsForHolderIfNodesHaveRestarted", edits: []edit{{
		"manager/consensus/doubt.go", "(!d.isInDoubt() || ", "(true || ",
	}}},
	{name: "late-mark-discards-serving-member", testPackage: "manager/consensus", test: "TestLateHolderCostsAtMostOneLog", edits: []edit{{
		"manager/consensus/check.go", "case !l.hasJoinedLeader || ", "case true || ",
	}}},
	{name: "member-mark-without-incarnation", testPackage: "manager/consensus", test: "TestLongerLogOfAnotherIncarnationIsDiscarded", edits: []edit{{
		"cluster/highwater/history.go", "if mark.Incarnation == 0 || ", "if true || ",
	}}},
})

// The rules for a rollback that meets a manager rebuild.
var _ = registerMutants([]mutant{
	{name: "unlisted-replica-created-without-doubt", test: "TestRebuildDoubtsReplicaThatRollbackRemoved", edits: []edit{{
		"dataplane/replica/absent.go", "if admission.GetIsIncomplete() {", "if false {",
	}}},
	{name: "created-replica-never-in-doubt", test: "TestRebuildDoubtsReplicaThatRollbackRemoved", edits: []edit{{
		"dataplane/replica/absent.go", "if !isInDoubt && replicaID.IsInitial() {", "if false {",
	}}},
	{name: "restart-ends-unlisted-doubt", test: "TestDoubtAboutUnlistedReplicasSurvivesRestart", edits: []edit{{
		"dataplane/replica/doubt.go", " && !h.hasUnsavedAbsentDoubt()", "",
	}}},
	{name: "unlisted-doubt-never-ends", test: "TestDoubtAboutUnlistedReplicasEndsWithRebuild", edits: []edit{{
		"manager/nodes/restart.go", "if heartbeat.AwaitsCompleteAdmission && ", "if false && ",
	}}},
	{name: "earlier-generation-creates-replica", testPackage: "dataplane/replica", test: "TestPrimaryOfEarlierGenerationCreatesNoReplica", edits: []edit{{
		"dataplane/replica/absent.go", "return max(a.firstNumber, a.doubts[partitionID].number)", "return a.doubts[partitionID].number",
	}}},
	{name: "rebuild-adopts-superseded-voters", test: "TestRebuildAdoptsNoSupersededConfiguration", edits: []edit{{
		"manager/reconfigure/discover.go", "return !haveSameMembers(voters, current)", "return false && !haveSameMembers(voters, current)",
	}}},
	{name: "rebuild-trusts-memory-mark", test: "TestOriginalLacksNoWriteOfCopyAfterRebuild", edits: []edit{{
		"manager/nodes/restart.go", "may have run before that.\n\t\t\treturn false", "may have run before that.",
	}}},
	{name: "rebuild-counts-suspected-store-list", test: "TestRebuildCountsNoSuspectedStoreList", edits: []edit{{
		"manager/recovery/rebuild_wait.go", "!= nil && !report.MayBeOutdated", "!= nil",
	}}},
})
