package main

const (
	splitterPath, parentPath = "manager/split/splitter.go", "manager/split/parent.go"
	splitViewPath            = "manager/view/split.go"
	splitEvidencePath        = "manager/recovery/split_evidence.go"
)

var _ = registerMutants([]mutant{
	{name: "returned-voter-wakes-no-child", test: "TestRebuildCreatesChildrenOnceTheirQuorumReturns", edits: []edit{{
		"manager/recovery/split_evidence.go", "sr.work.MarkDirty(leaf)", "",
	}}},
	{name: "restart-counter", focus: "split", edits: []edit{{splitViewPath, "{Counter: counter, ", "{Counter: 0 * counter, "}}},
	{name: "delete-parent-early", focus: "split", edits: []edit{{
		parentPath, "case areRedundant && pc.verifyLeaves(parent, replica, leaves):", "case leaves[0].Incarnation != 0:",
	}}},
	{name: "rebuild-ignores-children", test: "TestRebuildLearnsTwoSplitsFromTheLeavesAlone", edits: []edit{{
		splitEvidencePath, "exists = exists && (found.split != nil || !response.Tombstone)", "exists = false",
	}}},
	{name: "seal-ignores-parent-tombstone", test: "TestRebuildWithOutdatedInventoriesFindsMovedChildren", edits: []edit{{
		"manager/leader/response.go", "l.resolver.AddResponse(n, response)", "if l.tables.FindPartition(id.Partition(response.Partition)) == nil {\nl.resolver.AddResponse(n, response)\n}",
	}}},
	{name: "children-known-after-rebuild", test: "TestRebuildWithOutdatedInventoriesFindsMovedChildren", edits: []edit{{
		splitterPath, "GetGeneration() == sp.term.GetGeneration() {", "GetGeneration() != 0 {",
	}}},
	{name: "uncreated-children-not-discovered", test: "TestRebuildCreatesTheChildrenThatTheLostManagerHasNot", edits: []edit{{
		splitEvidencePath, ", sr.adoptOrigin}", "}",
	}}},
	{name: "superseded-split-recorded", test: "TestReportOfSplitThatForcedRecoveryHasLostIsIgnored", edits: []edit{{
		splitterPath, "id.ConfigurationNumber(response.Number) != max(p.Number, p.PendingNumber) || ", "",
	}}},
	{name: "lost-split-recorded", test: "TestRebuildIgnoresChildrenOfLostSplit", edits: []edit{{
		splitEvidencePath, " || sr.isVoid(t, shown) {\n\t\treturn", " {\n\t\treturn",
	}}},
	{name: "kept-split-listed-as-lost", test: "TestForcedRecoveryFromLogWithSplitKeepsItAcrossRebuild", edits: []edit{{
		splitterPath, "\tsp.lists.KeepSplit(p.ID, committed)\n", "",
	}}},
	{name: "children-forget-recovery-of-parent", test: "TestRebuildCreatesChildrenWithTheCountOfTheirParent", edits: []edit{{
		splitViewPath, "count = max(count, sl.Recoveries[p.Table.GetPartitionID(index)].GetRecoveryCount())", "",
	}}},
	{name: "ancestor-deleted-after-recovery-of-leaf", test: "TestForcedRecoveryFromQuarantinedAncestor", edits: []edit{{
		parentPath, "p.Incarnation != 0 && p.RecoveryCount != replica.RecoveryCount", "false",
	}}},
	{name: "child-created-empty", test: "TestLostInitialMemberOfChildIsNotCreatedEmpty", testPackage: "manager/leader", edits: []edit{{
		splitViewPath, "return nil, p.Number == id.InitialNumber && !p.Table.IsDiscovered", "return nil, true",
	}}},
})
