package main

// The rules for the extents that a copy sends as they are stored.
var _ = registerMutants([]mutant{
	{name: "clipped-extent-sent", focus: "placement,store,expiry", edits: []edit{
		{"storage/runengine/stack.go", "index, visible := b.extent.index, b.Intersect(b.cursor.keyRange)",
			"index, visible := b.extent.index, b.extent.index.Range.Intersect(b.cursor.keyRange)"},
		{"storage/runengine/stack.go", "run.VerifyBase(portable, b.Range)", "run.VerifyBase(portable, stored.index.Range)"},
	}},
	{name: "sent-extent-ignores-pending-deletion", focus: "placement,store,expiry", edits: []edit{{
		"storage/store/base.go", " || len(pending.deleted.ListOverlapping(base.GetRange())) > 0", "",
	}}},
	{name: "sent-extent-has-expired-items", focus: "placement,store,expiry", edits: []edit{{
		"storage/runengine/stack.go", "mayHaveExpired := ", "mayHaveExpired := false && ",
	}}},
	{name: "damaged-extent-sent", focus: "placement,damage", edits: []edit{{
		"storage/runengine/stack.go", "if run.VerifyBase(portable, b.Range) != nil {", "if false {",
	}}},
	{name: "overlay-lacks-deletes", focus: "placement,store", edits: []edit{{
		"storage/store/base.go", "base.ReviewDelete(row.Key); isNeeded {", "base.ReviewDelete(row.Key); isNeeded && false {",
	}}},
	{name: "overlay-lacks-active-memtable", focus: "placement,store", edits: []edit{{
		"storage/store/read.go", "p.active != nil && !snapshot.read.copyRows(p.active)", "false",
	}}},
	{name: "overlay-lacks-sessions", testPackage: "storage/store", test: "TestSnapshotOfExtentFreezesOnlyForSessions", edits: []edit{{
		"storage/store/read.go", "table.overlapsSessions(r.query.Range)", "false",
	}}},
	{name: "overlay-shares-run-with-later-commit", focus: "placement,store", edits: []edit{{
		"storage/runengine/stack.go", "p.lastSequence = max(p.lastSequence, overlaySequence)", "",
	}}},
	{name: "unverified-base", testPackage: "dataplane/transfer", test: "TestChangedStackIsRefused", edits: []edit{{
		"dataplane/transfer/chunk_checksum.go", "run.VerifyBase(base, keyRange); err != nil {", "run.VerifyBase(base, keyRange); false {",
	}}},
})
