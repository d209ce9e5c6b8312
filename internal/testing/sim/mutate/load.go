package main

// These mutants remove the rules that keep a read outside the shard correct.
var _ = registerMutants([]mutant{
	{name: "load-ignores-writes", test: "TestPinnedRowsFollowWritesAcrossRounds", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/replica/replica.go", "p.loader.ApplyBatch(batch)", "_ = batch"},
	}},
	{name: "load-overrides-write", focus: "load", edits: []edit{{
		"dataplane/loading/pinned.go", "state > r.pinState", "true",
	}}},
	{name: "loaded-range-ignores-writes", focus: "load", edits: []edit{{
		"dataplane/loading/loader.go", "l.updateRanges(mutation)", "",
	}}},
	{name: "earlier-round-not-pinned", test: "TestPinnedRowsFollowWritesAcrossRounds", testPackage: "dataplane/replica", edits: []edit{{
		"dataplane/loading/loader.go", "started.parent = l.current", "",
	}}},
	{name: "load-outlives-primary", test: "TestLoadEndsWithItsPrimary", testPackage: "dataplane/replica", edits: []edit{{
		"dataplane/replica/primary.go", "p.loader.Stop()", "",
	}}},
	{name: "loaded-entries-sent-at-any-position", test: "TestLoadedEntriesAreSentOnlyAtTheirPosition", testPackage: "dataplane/replica", edits: []edit{{
		"dataplane/replica/pipeline.go", "f.next == first && ", "",
	}}},
	{name: "rewrite-in-one-round", test: "TestRewriteIncludesEntriesAppendedDuringItsRead", testPackage: "dataplane/replica", edits: []edit{{
		"dataplane/replica/rewrite.go", "maxRewriteRounds = 4", "maxRewriteRounds = 1",
	}}},
	{name: "read-without-active-memtable", test: "TestLoadsThatOverlapWritesMatchModel", testPackage: "storage/store", edits: []edit{{
		"storage/store/read.go", "query.End != nil && p.active != nil &&", "false &&",
	}}},
	{name: "read-without-uncommitted-layers", test: "TestLoadsThatOverlapWritesMatchModel", testPackage: "storage/store", edits: []edit{{
		"storage/store/read.go", "read.layers = p.appendLayers(nil, query.End != nil)", "",
	}}},
	{name: "snapshot-without-write-back", test: "TestLoadsThatOverlapWritesMatchModel", testPackage: "storage/store", edits: []edit{{
		"storage/store/read.go", "!snapshot.clipToBase() || p.active != nil", "snapshot.clipToBase() && p.active != nil",
	}}},
	{name: "unbounded-store-backlog", test: "TestWritesDoNotWaitWhileEngineIsStalled", testPackage: "storage/store", edits: []edit{{
		"storage/store/writebuffer.go", "> max(s.db.shardBudget.Load(), minOverloadBytes)", "< 0",
	}}},
	{name: "step-ignores-conflict", test: "TestStepRunsAgainAfterConflict", testPackage: workflowTests, edits: []edit{{
		"dataplane/kv/evaluate.go", "len(s.readSets) > 0", "false",
	}}},
	{name: "outbox-row-not-named", focus: "load", edits: []edit{{
		outboxPath + "sender.go", "s.records.TryReadOutbox(record.MakeEffectOutboxKey(sender, effect))", "effect != nil",
	}}},
})
