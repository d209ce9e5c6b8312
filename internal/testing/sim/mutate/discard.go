package main

const (
	sessionDiscardTest = "TestDiscardOfSessionsRepeatsNoWrite"
	numberDiscardTest  = "TestActivationNumbersRiseAcrossDiscards"
	reindexPath        = "dataplane/activation/reindex.go"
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
	{name: "activation-counter-restarts", test: numberDiscardTest, testPackage: "dataplane/activation", edits: []edit{{
		reindexPath, "if isAffected(kindNumberLimit) {", "if false {",
	}}},
	{name: "large-blocks-after-discard", test: numberDiscardTest, testPackage: "dataplane/activation", edits: []edit{{
		reindexPath, "if b.next >= firstIndexedCounter {", "if false {",
	}}},
	{name: "reindex-not-resumed", test: "TestDiscardedScheduleAndListingAreRebuilt", testPackage: "dataplane/activation", edits: []edit{{
		"dataplane/activation/schedule.go", "s.startReindex(primary)", "",
	}}},
})
