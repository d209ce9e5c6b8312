package main

// The rules that large samples of seeds have shown to be necessary.
var _ = registerMutants([]mutant{
	{name: "one-way-node-stays-alive", testPackage: "cluster/liveness", test: "TestNodeThatOnlySendsIsDeclaredDead", edits: []edit{{
		"cluster/liveness/detector.go", "state.oneWayTime != 0 && now >= state.oneWayTime", "false",
	}}},
	{name: "failed-primary-stays-source", testPackage: "manager/leader", test: "TestFailoverSkipsTwoLogsThatCannotBeFetched", edits: []edit{
		{"manager/promotion/pair.go", "if failed.Source == source {", "if failed.Source == source && failed.Primary != source {"},
		{"manager/reconfigure/reconfigure.go", "start = min(start, t.Attempt.StartTime)", ""},
	}},
	{name: "unsaved-store-list-reported", testPackage: "node/agent", test: "TestRebuildGetsOnlySavedStoreList", edits: []edit{{
		"node/agent/store_list.go", "StoreList: a.storeList.savedList}", "StoreList: a.storeList.accepted}",
	}}},
	{name: "lagging-follower-is-caught-up", testPackage: "dataplane/replica", test: "TestFollowerWithoutEntriesOfEarlierTermIsNotCaughtUp", edits: []edit{{
		"dataplane/replica/follower.go", " && f.match >= p.changeIndex &&", " &&",
	}}},
	{name: "unpromotable-voter-awaited", testPackage: "manager/leader", test: "TestFailoverProposesAgainForReplicasAdmittedAfterProposal", edits: []edit{{
		"manager/reconfigure/promote.go", "(!promotion.OwnsNumber(p, a) || primary == nil && rc.selector.HasUnpromotableVoter(p, a))", "false",
	}}},
	{name: "earlier-promise-counts", testPackage: "testing/sim", test: "TestManagerThatIsRestoredAlonePromotesNoSecondPrimary", edits: []edit{{
		"manager/reconfigure/promote.go", "!promotion.OwnsNumber(p, a) || ", "",
	}}},
	{name: "routed-primary-is-no-peer", testPackage: "testing/sim", test: "TestVoterReportsCutFromPrimaryOfUnknownConfiguration", edits: []edit{{
		"node/agent/links.go", "peers[route.Primary] = true", "continue",
	}}},
	{name: "delayed-message-informs-node", testPackage: "node/agent", test: "TestMessageForEarlierProcessLeavesNodeUninformed", edits: []edit{{
		"node/agent/agent.go", "Uninformed: !a.isInformed", "Uninformed: a.managers.term == 0",
	}}},
})
