package main

// The rules for the extents that a copy sends as they are stored.
var _ = registerMutants([]mutant{
	{name: "clipped-extent-sent", focus: "placement,store,expiry", edits: []edit{{
		"storage/runengine/stack.go", "visible, stored := s.Intersect(keyRange), s.extent.index.Range",
		"visible, stored := s.extent.index.Range.Intersect(keyRange), s.extent.index.Range",
	}}},
	{name: "sent-extent-ignores-pending-deletion", focus: "placement,store,expiry", edits: []edit{{
		"storage/store/base.go", " || len(pending.deleted.ListOverlapping(keyRange)) > 0", "",
	}}},
	{name: "sent-extent-has-expired-items", focus: "placement,store,expiry", edits: []edit{{
		"storage/runengine/stack.go", "(index.Expiry == nil || len(horizons) == 0)", "true",
	}}},
	{name: "damaged-extent-sent", focus: "placement,damage", edits: []edit{{
		"storage/runengine/stack.go", "b.engine.common.AwaitCopyStep)\n\treturn base, err", "b.engine.common.AwaitCopyStep)\n\t_ = err\n\treturn base, nil",
	}}},
	{name: "slice-has-removed-rows", testPackage: "storage/runengine", test: "TestCopyByLayersHasRowsOfSource", edits: []edit{{
		"storage/runengine/stack.go", "(startsInRange || blockNumber > c.firstBlock)", "(startsInRange || blockNumber >= c.firstBlock)",
	}}},
	{name: "slice-has-expired-items", testPackage: "storage/runengine", test: "TestCopyByLayersHasRowsOfSource", edits: []edit{{
		"storage/run/slice.go", "isUnchanged && !s.isExpired(row) && ", "isUnchanged && ",
	}}},
	{name: "slice-lacks-deletes", testPackage: "storage/runengine", test: "TestCopyByLayersHasRowsOfSource", edits: []edit{{
		"storage/runengine/stack.go", "len(base) == 0, horizons)", "true, horizons)",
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
		"storage/runengine/stack.go", "p.lastSequence = max(p.lastSequence, sequence)", "",
	}}},
	{name: "unverified-base", testPackage: "dataplane/transfer", test: "TestChangedStackIsRefused", edits: []edit{{
		"dataplane/transfer/chunk_checksum.go", "run.VerifyBase(base, keyRange, endStep); err != nil {",
		"run.VerifyBase(base, keyRange, endStep); false {",
	}}},
})
