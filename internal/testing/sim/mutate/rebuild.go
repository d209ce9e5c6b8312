package main

const (
	storeListPath       = "manager/recovery/store_list.go"
	storeListQuorumPath = "manager/recovery/store_list_quorum.go"
	rebuildWaitPath     = "manager/recovery/rebuild_wait.go"
)

// newManagerMutant returns a mutant with one edit, which a test of the manager's Leader detects.
func newManagerMutant(name, test string, change edit) mutant {
	return mutant{name: name, test: test, testPackage: "manager/leader", edits: []edit{change}}
}

var _ = registerMutants([]mutant{
	{name: "cluster-created-without-init", test: "TestEmptiedMachinesFormNoSecondCluster", edits: []edit{
		{"manager/managercore/member.go", "m.consensus.Tick(now)", "m.consensus.Tick(now)\n_ = m.consensus.CreateCluster(0)"},
	}},
	{name: "init-beside-existing-cluster", test: "TestInitIsRefusedOnceNodeOfLostClusterIsHeard", testPackage: "manager/consensus", edits: []edit{
		{"manager/consensus/create.go", "case callerClusterID != 0 || m.isCoordinatorAwareOfCluster():", "case callerClusterID != 0:"},
	}},
	{name: "store-list-acknowledged-early", test: "TestStoreListIsAcknowledgedOnlyOnceSavedAndNeverRegresses", testPackage: "node/agent", edits: []edit{
		{"node/agent/store_list.go", "s.saveTime = a.now", "s.saved = list.Version"},
	}},
	{name: "quarantine-listing-hides-store-list", test: "TestQuarantineListingKeepsAnswersOfRebuild", testPackage: "manager/leader", edits: []edit{
		{"manager/recovery/inventory.go", "the node's answer.\n\t\t\tMembershipRequested: sc.lists.IsRebuildWaiting(),", ""},
	}},
	newManagerMutant("unlisted-store-gets-replicas", "TestNewStoreGetsReplicasOnlyAfterMajorityHasList",
		edit{"manager/view/store_list.go", "sl.Confirmed.HasStore(store) && ", ""}),
	newManagerMutant("store-list-confirmed-by-minority", "TestNewStoreGetsReplicasOnlyAfterMajorityHasList",
		edit{storeListQuorumPath, "hasMajorities || len(blockingNodes) == 0 &&", "hasMajorities || len(blockingNodes) >= 0 &&"}),
	newManagerMutant("store-list-confirmed-by-new-stores", "TestNewStoresDoNotConfirmTheirOwnList",
		edit{storeListPath, "if len(quorumSets) == 1 && proto.Equal(quorumSets[0], makeStoreSet(list)) {", "if true {"}),
	newManagerMutant("unlisted-table-placed", "TestNewTableWaitsForMajority",
		edit{"manager/scheduler/table_creation.go", "|| !bl.lists.IsTableListed(t) ", ""}),
	newManagerMutant("unlisted-recovery-promoted", "TestForcedRecoveryAndDropWaitForReachableStores",
		edit{"manager/view/store_list.go", "return p.RecoveryCount != 0 && p.Incarnation == 0 &&", "return false &&"}),
	newManagerMutant("unlisted-drop-answered", "TestForcedRecoveryAndDropWaitForReachableStores",
		edit{"manager/admin/table.go", "if th.lists.IsDropListed(tableID) {", "if true {"}),
	newManagerMutant("outdated-store-list-replaces-newer", "TestLeaderWithoutLatestListAsksForRebuildUnlessListIsOfVersion1",
		edit{storeListQuorumPath, "id.ClusterVersion(version.ClusterVersion) >= id.ClusterVersion2", "false"}),
	newManagerMutant("rebuild-without-wait", "TestRebuildWaitsForEveryListedStore",
		edit{"manager/view/store_list.go", "return sl.IsRebuildWaiting()", "return false"}),
	newManagerMutant("rebuild-counts-erased-store", "TestRebuildWaitsForEveryListedStore",
		edit{rebuildWaitPath, "found && n.HoldsStore(store)", "found"}),
	newManagerMutant("rebuild-counts-damaged-list", "TestRebuildNeedsNoListOnNewStoreOfErasedNode",
		edit{rebuildWaitPath, "answer.isListAbsent && ", ""}),
	newManagerMutant("rebuild-counts-old-store", "TestRebuildCountsNoOldStoreWithoutList",
		edit{rebuildWaitPath, " && rb.hasSilentPredecessor(store)", ""}),
	newManagerMutant("rebuild-without-majority", "TestRebuildFollowsMajorityToNewestList",
		edit{rebuildWaitPath, "!request.AllowMinority && !rb.hasAnswerMajorities()", "false"}),
	newManagerMutant("rebuild-ignores-listed-recoveries", "TestRebuildKnowsForcedRecoveryTablesAndDropsOfMissingNodes",
		edit{rebuildWaitPath, "range list.Recoveries", "range list.Recoveries[:0]"}),
	newManagerMutant("rebuild-leaves-abandoned-primary", "TestWaitingRebuildDeposesAbandonedPrimary",
		edit{"manager/leader/leader.go", "l.rebuilder.SealAbandonedReplicas()", ""}),
	newManagerMutant("rebuild-ignores-listed-tables", "TestRebuildKnowsForcedRecoveryTablesAndDropsOfMissingNodes",
		edit{rebuildWaitPath, "range rb.list.GetTables()", "range rb.list.GetTables()[:0]"}),
	newManagerMutant("rebuild-ignores-listed-drops", "TestRebuildKnowsForcedRecoveryTablesAndDropsOfMissingNodes",
		edit{rebuildWaitPath, "range rb.list.GetDroppedTables()", "range rb.list.GetDroppedTables()[:0]"}),
	newManagerMutant("rebuild-ignores-configured-stores", "TestRebuildWithoutListWaitsForConfiguredStoresAndRecordsRecovery",
		edit{rebuildWaitPath, "return append(expected, rb.configuredStores...)", "return expected"}),
	{name: "rebuild-forgets-reported-recovery", test: "TestRebuildWithoutListWaitsForConfiguredStoresAndRecordsRecovery", testPackage: "manager/leader", edits: []edit{
		{rebuildWaitPath, "latest.RecoveryCount != 0 {", "latest == nil {"},
		{"manager/promotion/reported_log.go", "history) && !slices.ContainsFunc(answers, hasOtherFork)", "history) && false && !slices.ContainsFunc(answers, hasOtherFork)"},
	}},
})
