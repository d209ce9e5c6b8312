package main

const (
	admissionPath        = "manager/nodes/admission.go"
	storeHistoryPath     = "manager/nodes/store_history.go"
	quarantinedStorePath = "manager/recovery/quarantined_store.go"
)

var _ = registerMutants([]mutant{
	{name: "former-store-disowned", test: "TestQuorumReturnsWithItsVolumes", edits: []edit{
		{storeHistoryPath, "previous.Former = true", "previous.Former = false"},
	}},
	{name: "former-mark-forgotten", test: "TestFormerStoreReturnsOnlyWithItsWholeHistory", testPackage: "manager/leader", edits: []edit{
		{storeHistoryPath, "previous.FinalHighWaterMark = r.HighWaterMark", "previous.FinalHighWaterMark = 0"},
	}},
	{name: "removed-store-returns", test: "TestStoreOfRemovedNodeNeverVotesAgain", testPackage: "manager/leader", edits: []edit{
		{storeHistoryPath, "r.StoreHistories = nil", "_ = r"},
	}},
	{name: "incarnation-not-compared", test: "TestOriginalWithLongerWALLacksWritesOfCopy", edits: []edit{
		{storeHistoryPath, "case incarnation != 0 &&", "case false &&"},
	}},
	{name: "diverged-store-deleted", test: "TestOriginalWithLongerWALLacksWritesOfCopy", edits: []edit{
		{"manager/recovery/quarantined_store.go", "starts[index+1].Position < store.EndPosition", "false"},
	}},
	{name: "exact-copy-admitted-at-once", test: "TestCloneNeitherDisplacesNorHidesOriginal", edits: []edit{{
		admissionPath, "heartbeat.Suspected || !isAtHome ||", "heartbeat.Suspected ||",
	}}},
	{name: "outdated-copy-does-not-wait", test: "TestCloneNeitherDisplacesNorHidesOriginal", edits: []edit{
		{admissionPath, "ad.term.Now < n.HeartbeatTime+ad.term.Options.ReplaceDelay", "false"},
	}},
	{name: "copy-counts-as-contact", test: "TestCloneNeitherDisplacesNorHidesOriginal", edits: []edit{
		{"manager/managercore/member.go", "if !isOtherProcess {", "if true {"},
	}},
	{name: "votes-ignored", test: "TestStoreWithMoreVotesDisplacesRunningNode", testPackage: "manager/leader", edits: []edit{
		{admissionPath, "&& ad.term.Now >= c.Since+ClaimDelay:", "&& false:"},
	}},
	{name: "quarantined-wal-ignored", test: "TestCopyBehindQuarantinedStoreDoesNotDisplaceRunningNode", testPackage: "manager/leader", edits: []edit{
		{admissionPath, " && !hasQuarantinedLongerWAL(n, heartbeat)", ""},
	}},
	{name: "suspected-copy-displaces", test: "TestCopyAtAnotherAddressDoesNotDisplaceRunningNode", testPackage: "manager/leader", edits: []edit{{
		admissionPath, "isOutdated := mayBeOutdated(n, heartbeat)", "isOutdated := false",
	}}},
	{name: "suspected-copy-awaits-no-voter", test: "TestCopyDoesNotDisplaceRunningNodeDuringRestartOfVoter", testPackage: "manager/leader", edits: []edit{{
		admissionPath, "mustAwaitVoters := isOutdated && ", "mustAwaitVoters := false && ",
	}}},
	{name: "votes-decide-at-one-address", test: "TestDelayedHeartbeatsOfFormerStoreDisplaceNothing", testPackage: "manager/leader", edits: []edit{
		{admissionPath, "mayBothRun := heartbeat.Address != r.Address", "mayBothRun := true"},
	}},
	{name: "moved-node-admitted-at-once", test: "TestRebuiltManagerLeavesNameToOriginal", edits: []edit{
		{admissionPath, "case heartbeat.Moved &&", "case false &&"},
	}},
	{name: "duplicate-address-admitted", test: "TestAddressOfRunningNodeIsRefused", testPackage: "manager/leader", edits: []edit{
		{admissionPath, "return ad.decideAddress(n, heartbeat)", "return admitted"},
	}},
	{name: "store-deleted-without-status", test: "TestQuarantinedStoreWaitsForFullRedundancy", edits: []edit{
		{quarantinedStorePath, "!co.redundancy.HasIntactVoters(r.partition, r.voterCount) || !store.Verified[r.partition.ID]", "false"},
	}},
	{name: "store-deleted-without-verification", test: "TestUndetectedDamageKeepsQuarantinedStore", edits: []edit{
		{quarantinedStorePath, " || !store.Verified[r.partition.ID]", ""},
	}},
	{name: "replica-deleted-without-verification", test: "TestUndetectedDamageKeepsObsoleteReplica", edits: []edit{
		{"manager/scheduler/obsolete_replica.go", "|| mt.redundancy.IsDataVerified(p)):", "|| true):"},
	}},
	newManagerMutant("blocking-store-ignores-spare-node", "TestStoreOnFullDiskOutlivesRestartOfSpareNode",
		edit{"manager/scheduler/obsolete_replica.go", "return other != n && rp.mayBecomeTarget(other, p)", "return other != n && other.Eligible && rp.mayBecomeTarget(other, p)"}),
	newManagerMutant("blocking-store-ignores-drain", "TestStoreIsKeptIfItsDeletionPermitsNoRepair",
		edit{"manager/scheduler/obsolete_replica.go", "IsReachable && (mayTakeReplica(n, p) || isCopyingInPlace) &&", "IsReachable && (true || isCopyingInPlace) &&"}),
	newManagerMutant("blocking-store-needs-only-majority", "TestStoreThatBlocksRepairNeedsEveryOtherVoter",
		edit{quarantinedStorePath, "max(len(p.Voters), quorum", "max(0, quorum"}),
	newManagerMutant("blocking-store-stays-full", "TestStoreIsKeptOnceItsDiskHasSpace",
		edit{quarantinedStorePath, " && co.term.Now < store.FullTime+fullDiskMemory", ""}),
	newManagerMutant("recovery-ignores-incomplete-log", "TestRecoveryKeepsLogOfIncompleteCopy",
		edit{"manager/admin/force_recover.go", "survivors = prependLongestLog(survivors, call.answers)", ""}),
	newManagerMutant("recovery-takes-disjoint-log", "TestRecoveryPlanNamesCopyThatNoSurvivorCanContinue",
		edit{"manager/admin/force_recover.go", "source.BaseIndex <= target.LastIndex && ", ""}),
	newManagerMutant("recovery-takes-divergent-log", "TestRecoveryPlanNamesCopyThatDivergentSurvivorCannotContinue",
		edit{"manager/admin/force_recover.go", "(source.BaseNumber == target.LastNumber || ", "(true || "}),
	newManagerMutant("stop-trusts-earlier-acknowledgement", "TestStoppingNodeNoticesCutJustBeforeItsStop",
		edit{"manager/scheduler/redundancy.go", "latest = max(latest, n.StoppingSince)", ""}),
	newManagerMutant("stop-trusts-earlier-status", "TestStoppingNodeNoticesCutJustBeforeItsStop",
		edit{"manager/scheduler/readiness.go", " || getStatusTime(p) <= n.StoppingSince", ""}),
	{name: "abandoned-store-deleted", test: "TestQuarantinedStoreOutlivesForcedRecovery", testPackage: "manager/leader", edits: []edit{
		{quarantinedStorePath, "case slices.ContainsFunc(leaves, isOfOtherHistory):", "case false && slices.ContainsFunc(leaves, isOfOtherHistory):"},
	}},
	{name: "store-deleted-after-rebuild", test: "TestQuarantinedStoreOutlivesManagerRebuild", testPackage: "manager/leader", edits: []edit{
		{quarantinedStorePath, "promised.GetGeneration() != co.term.GetGeneration()", "false"},
	}},
	{name: "delayed-store-deletion-accepted", test: "TestDelayedListOfObsoleteStoresDeletesNothing", edits: []edit{
		{"node/agent/quarantine.go", "response.Sequence != uint64(a.heartbeat.count)", "false"},
	}},
	{name: "obsolete-replica-deleted-early", test: "TestObsoleteReplicaWaitsForFullRedundancy", edits: []edit{
		{"manager/scheduler/obsolete_replica.go", "if m == p.Task.CancelledLearner || ", "if true || "},
	}},
	{name: "repair-before-inventory", test: "TestRepairOverwritesNoUnlistedReplica", edits: []edit{
		{"manager/view/node_set.go", "n.IsUninspected = !n.Inventory.IsReceived", "n.IsUninspected = false"},
	}},
	{name: "listed-store-has-no-vote", test: "TestListedStoreKeepsItsNameInManagerRebuild", testPackage: "manager/leader", edits: []edit{
		{rebuildWaitPath, "GetStores(), func(listed *wire.ListedStore) bool { return listed.StoreId == store", "GetStores(), func(listed *wire.ListedStore) bool { return false"},
	}},
	{name: "member-retired-without-quorum", test: "TestMajorityKeepsItsIDsAfterRunningOnEmptyDisks", testPackage: "manager/consensus", edits: []edit{
		{"manager/consensus/membership.go", "isJoining && m.hasQuorumWithout(slot)", "isJoining"},
	}},
	{name: "ready-before-rebuild", test: "TestEmptiedNodeIsReadyOnlyAsVoter", edits: []edit{
		{"manager/scheduler/readiness.go", "case missingCount > 0:", "case false:"},
	}},
	{name: "exit-costs-quorum", test: "TestHandoverWaitsForRebuildOfOtherVoter", edits: []edit{
		{"manager/scheduler/readiness.go", " || ht.findStopBlocker(n) != nil", ""},
	}},
})
