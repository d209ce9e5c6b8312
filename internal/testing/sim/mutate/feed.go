package main

// These mutants remove the rules of the change feed.
var _ = registerMutants([]mutant{
	{name: "feed-delivers-uncommitted-changes", focus: "feed", edits: []edit{
		{"dataplane/feed/reader.go", "a.committedVersion, a.confirmationTime = version,", "a.committedVersion, a.confirmationTime = max(version, f.lastVersion),"},
	}},
	{name: "feed-has-no-marker", focus: "feed", edits: []edit{
		{"dataplane/feed/feed.go", "if !f.hasMarker {", "if false {"},
	}},
	{name: "feed-trims-unacknowledged-changes", focus: "feed", edits: []edit{
		{"dataplane/feed/feed.go", "version = min(version, r.cursor)", "version = max(version, r.cursor)"},
	}},
	{name: "feed-skips-rest-of-partial-delivery", focus: "feed", edits: []edit{
		{"dataplane/feed/reader.go", "a.versions[deliveredCount-1], 0", "a.versions[len(a.versions)-1], 0"},
	}},
	{name: "feed-reads-only-recent-changes", focus: "feed", edits: []edit{
		{"dataplane/feed/reader.go", "isStored := r.cursor < f.recent.startVersion", "isStored := false"},
	}},
	{name: "feed-forgets-gap", focus: "feed", edits: []edit{
		{"dataplane/feed/feed.go", "if !isSettled || hasGap {", "if !isSettled {"},
	}},
	{name: "feed-erases-other-keys", focus: "feed", edits: []edit{
		{"dataplane/feed/purge.go", "s.hidesChange(decodeChange(encoded)) {", "len(encoded) > 0 {"},
	}},
	{name: "feed-changes-go-to-one-child", focus: "feed,split", edits: []edit{
		{"dataplane/staging/owner.go", "owner: ownerByKey, findHash: findChangeHash}", "owner: ownerLeft, findHash: findChangeHash}"},
	}},
	{name: "feed-marker-is-not-staged", focus: "feed,split", edits: []edit{
		{"dataplane/staging/owner.go", "matchPool(record.MarkerOfFeed), owner: ownerBoth", "matchPool(record.MarkerOfFeed), owner: ownerLeft"},
	}},
	{name: "trim-keeps-changes-in-memtable", test: "TestScanFollowsTrimsOfChanges", testPackage: "storage/store", edits: []edit{
		{"storage/store/memtable.go", "m.changes = append(m.changes, at)", ""},
	}},
	{name: "feed-ignores-discard", test: "TestDiscardEndsInAGap", testPackage: "dataplane/workflow/workflowcore", edits: []edit{
		{"dataplane/feed/feed.go", "r.failWithGap(discardGap)", "r.endAttempt()"},
	}},
	{name: "feed-delivers-purged-changes", test: "TestPurgeHidesAndErasesChanges", testPackage: "dataplane/workflow/workflowcore", edits: []edit{
		{"dataplane/feed/reader.go", "!f.purges.hidesChange(change) {", "true {"},
	}},
})
