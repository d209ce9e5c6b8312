package main

const (
	sessionDiscardTest = "TestDiscardOfSessionsRepeatsNoWrite"
	numberDiscardTest  = "TestActivationNumbersRiseAcrossDiscards"
)

// These mutants remove the rules for the discard of lost ranges.
var _ = registerMutants([]mutant{
	{name: "retry-after-discard", test: sessionDiscardTest, testPackage: "dataplane/kv", edits: []edit{{
		"dataplane/kv/deduplicate.go", "s.loadDeduplicationState(primary).mayLackRecords()", "false",
	}}},
	{name: "old-first-attempt-after-discard", test: sessionDiscardTest, testPackage: "dataplane/kv", edits: []edit{{
		"dataplane/kv/deduplicate.go", "max(now-maxClockSkew, state.lossBound)", "now-maxClockSkew",
	}}},
	{name: "discard-without-services", test: "TestRetryAfterDiscardOfSessionsIsNotExecuted", edits: []edit{{
		"dataplane/shard/shard.go", "config.Host.PrepareDiscard = s.prepareDiscard", "",
	}}},
	{name: "items-kept-from-any-primary", test: "TestOlderItemsOfRebuiltVoterCanBeKept", edits: []edit{{
		"manager/admin/damage.go", "ph.nodes.GetNode(p.Primary).GetName() == request.KeepItemsNode", "true",
	}}},
	{name: "activation-counter-restarts", test: numberDiscardTest, testPackage: workflowTests, edits: []edit{{
		maintenancePath + "discard.go", "if isAffected(record.KindNumberLimit) {", "if false {",
	}}},
	{name: "large-blocks-after-discard", test: numberDiscardTest, testPackage: workflowTests, edits: []edit{{
		activationPath + "number.go", "if records.Counters.NumberLimit >= FirstIndexedCounter {", "if false {",
	}}},
	{name: "reindex-not-resumed", test: "TestDiscardedScheduleAndListingAreRebuilt", testPackage: workflowTests, edits: []edit{{
		maintenancePath + "discard.go", "r.reindexing.Start()", "",
	}}},
})
