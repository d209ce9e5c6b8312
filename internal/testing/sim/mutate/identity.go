package main

const (
	admissionPath        = "manager/manager/admission.go"
	storeHistoryPath     = "manager/manager/store_history.go"
	quarantinedStorePath = "manager/manager/quarantined_store.go"
)

var _ = registerMutants([]mutant{
	{name: "former-store-disowned", test: "TestQuorumReturnsWithItsVolumes", edits: []edit{
		{storeHistoryPath, "previous.Former = true", "previous.Former = false"},
	}},
	{name: "former-mark-forgotten", test: "TestFormerStoreReturnsOnlyWithItsWholeHistory", testPackage: "manager/manager", edits: []edit{
		{storeHistoryPath, "previous.FinalHighWaterMark = r.HighWaterMark", "previous.FinalHighWaterMark = 0"},
	}},
	{name: "removed-store-returns", test: "TestStoreOfRemovedNodeNeverVotesAgain", testPackage: "manager/manager", edits: []edit{
		{storeHistoryPath, "r.StoreHistories = nil", "_ = r"},
	}},
	{name: "incarnation-not-compared", test: "TestOriginalWithLongerWALLacksWritesOfCopy", edits: []edit{
		{storeHistoryPath, "case incarnation != 0 &&", "case false &&"},
	}},
	{name: "diverged-store-deleted", test: "TestOriginalWithLongerWALLacksWritesOfCopy", edits: []edit{
		{storeHistoryPath, "starts[index+1].Position < store.EndPosition", "false"},
	}},
	{name: "exact-copy-admitted-at-once", test: "TestCloneNeitherDisplacesNorHidesOriginal", edits: []edit{
		{admissionPath, "mayBeDelayed || !isAtHome ||", "mayBeDelayed ||"},
	}},
	{name: "outdated-copy-does-not-wait", test: "TestCloneNeitherDisplacesNorHidesOriginal", edits: []edit{
		{admissionPath, "l.now < n.heartbeatTime+l.options.ReplaceDelay", "false"},
	}},
	{name: "copy-counts-as-contact", test: "TestCloneNeitherDisplacesNorHidesOriginal", edits: []edit{
		{"manager/managercore/member.go", "if !isOtherProcess {", "if true {"},
	}},
	{name: "votes-ignored", test: "TestStoreWithMoreVotesDisplacesRunningNode", testPackage: "manager/manager", edits: []edit{
		{admissionPath, "&& l.now >= c.since+claimDelay:", "&& false:"},
	}},
	{name: "quarantined-wal-ignored", test: "TestCopyBehindQuarantinedStoreDoesNotDisplaceRunningNode", testPackage: "manager/manager", edits: []edit{
		{admissionPath, " && !n.hasQuarantinedLongerWAL(heartbeat)", ""},
	}},
	{name: "suspected-copy-displaces", test: "TestCopyAtAnotherAddressDoesNotDisplaceRunningNode", testPackage: "manager/manager", edits: []edit{
		{admissionPath, "isSuspected := n.isSuspectedCopy(heartbeat)", "isSuspected := false"},
	}},
	{name: "suspected-copy-awaits-no-voter", test: "TestCopyDoesNotDisplaceRunningNodeDuringRestartOfVoter", testPackage: "manager/manager", edits: []edit{
		{admissionPath, "mustAwaitVoters := isSuspected && ", "mustAwaitVoters := false && "},
	}},
	{name: "votes-decide-at-one-address", test: "TestDelayedHeartbeatsOfFormerStoreDisplaceNothing", testPackage: "manager/manager", edits: []edit{
		{admissionPath, "mayBothRun := heartbeat.Address != r.Address", "mayBothRun := true"},
	}},
	{name: "moved-node-admitted-at-once", test: "TestRebuiltManagerLeavesNameToOriginal", edits: []edit{
		{admissionPath, "case heartbeat.Moved &&", "case false &&"},
	}},
	{name: "duplicate-address-admitted", test: "TestAddressOfRunningNodeIsRefused", testPackage: "manager/manager", edits: []edit{
		{admissionPath, "return l.decideAddress(n, heartbeat)", "return admitted"},
	}},
	{name: "store-deleted-without-status", test: "TestQuarantinedStoreWaitsForFullRedundancy", edits: []edit{
		{quarantinedStorePath, "!l.isFullyRedundant(p) || !store.verified[p.id]", "false"},
	}},
	{name: "store-deleted-without-verification", test: "TestUndetectedDamageKeepsQuarantinedStore", edits: []edit{
		{quarantinedStorePath, " || !store.verified[p.id]", ""},
	}},
	{name: "replica-deleted-without-verification", test: "TestUndetectedDamageKeepsObsoleteReplica", edits: []edit{
		{"manager/manager/redundancy.go", "|| l.isDataVerified(p)):", "|| true):"},
	}},
	{name: "abandoned-store-deleted", test: "TestQuarantinedStoreOutlivesForcedRecovery", testPackage: "manager/manager", edits: []edit{
		{quarantinedStorePath, "case replica.Configuration.GetRecoveryCount() != p.recoveryCount:", "case false:"},
	}},
	{name: "store-deleted-after-rebuild", test: "TestQuarantinedStoreOutlivesManagerRebuild", testPackage: "manager/manager", edits: []edit{
		{quarantinedStorePath, "promised.GetGeneration() != l.getGeneration()", "false"},
	}},
	{name: "delayed-store-deletion-accepted", test: "TestDelayedListOfObsoleteStoresDeletesNothing", edits: []edit{
		{"node/agent/quarantine.go", "response.Sequence != uint64(a.heartbeat.count)", "false"},
	}},
	{name: "obsolete-replica-deleted-early", test: "TestObsoleteReplicaWaitsForFullRedundancy", edits: []edit{
		{"manager/manager/redundancy.go", "if m == p.task.cancelledLearner || ", "if true || "},
	}},
	{name: "repair-before-inventory", test: "TestRepairOverwritesNoUnlistedReplica", edits: []edit{
		{"manager/manager/node.go", "n.IsUninspected = !n.inventory.isReceived", "n.IsUninspected = false"},
	}},
	{name: "listed-store-has-no-vote", test: "TestListedStoreKeepsItsNameInManagerRebuild", testPackage: "manager/manager", edits: []edit{
		{rebuildWaitPath, "GetStores(), func(listed *wire.ListedStore) bool { return listed.StoreId == store", "GetStores(), func(listed *wire.ListedStore) bool { return false"},
	}},
	{name: "member-retired-without-quorum", test: "TestMajorityKeepsItsIDsAfterRunningOnEmptyDisks", testPackage: "manager/consensus", edits: []edit{
		{"manager/consensus/membership.go", "isJoining && m.hasQuorumWithout(slot)", "isJoining"},
	}},
	{name: "ready-before-rebuild", test: "TestEmptiedNodeIsReadyOnlyAsVoter", edits: []edit{
		{"manager/manager/readiness.go", "case missingCount > 0:", "case false:"},
	}},
	{name: "exit-costs-quorum", test: "TestHandoverWaitsForRebuildOfOtherVoter", edits: []edit{
		{"manager/manager/readiness.go", " || l.findStopBlocker(n) != nil", ""},
	}},
})
