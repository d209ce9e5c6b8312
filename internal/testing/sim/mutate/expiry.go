package main

// unloggedExpiryEdits also removes the waits for the entry, without which a read would repeat forever.
var unloggedExpiryEdits = []edit{
	{"dataplane/kv/expiry_check.go", "c.primary.ProposeExpiry(expiryTime)", ""},
	{
		"dataplane/kv/read.go", "if r.expiry.expireItem(header) {",
		"if r.expiry.expireItem(header) {\nfound = false\n}\nif r.expiry.refusal != nil {",
	},
	{"dataplane/kv/read.go", "if r.expiry.hasExpiredItem {", "if r.expiry.refusal != nil {"},
}

// These mutants remove the rules of expiry and erasure.
var _ = registerMutants([]mutant{
	{name: "expiry-not-logged", test: "TestExpiredItemStaysAbsentAfterStepBack", edits: unloggedExpiryEdits},
	{name: "expiry-not-logged-under-faults", focus: "expiry,clock", edits: unloggedExpiryEdits},
	{
		name: "step-commits-before-omitted-items-expire", testPackage: workflowTests, test: "TestStepCommitsAlthoughItemsExpireDuringEveryRun",
		edits: []edit{{"dataplane/kv/lookahead.go", "if remaining > 0 {", "if false {"}},
	},
	{
		name: "late-step-ignores-writes", testPackage: workflowTests, test: "TestLateTimerCommitsStepOnlyIfNothingFollowedTheExpiry",
		edits: []edit{{"dataplane/kv/lookahead.go", " && len(r.lateWrites) == 0", ""}},
	},
	{name: "horizon-lost-at-restart", focus: "expiry", edits: []edit{
		{"dataplane/transfer/recovery.go", "ExpiryHorizon: saved.ExpiryHorizon,", ""},
	}},
	{name: "snapshot-keeps-expired-items", focus: "expiry", edits: []edit{{
		storePath + "read.go", "r.horizon.CoversRow(row.Key, row.Value)", "false",
	}}},
	{name: "expired-item-exposes-older-value", focus: "expiry", edits: []edit{{
		enginePath + "commit.go", "deleteIfExpired(&row, horizon)", "if horizon.CoversRow(row.Key, row.Value) {\ncontinue\n}",
	}}},
	{name: "expiry-follows-unsettled-step", test: "TestAcceptedWrongTimeExpiresNothing", edits: []edit{{
		clockPath, " - max(c.steps.unsettled, 0)", "",
	}}},
	{name: "unsettled-outage-deletes-items", focus: "expiry,clock", edits: []edit{{
		clockPath, "UnsettledOutage: c.steps.unsettledOutage,", "",
	}}},
	{name: "correction-restores-expired-items", test: "TestCorrectionOfClocksAfterRebootLosesNoItem", edits: []edit{{
		"dataplane/replica/expiry.go", "bounds.AddBound(bound).AddBound(", "bounds.AddBound(",
	}}},
	{name: "hiding-bound-outlives-its-time", test: "TestRefutedOutageHidesNoItem", edits: []edit{{
		"dataplane/partition/expiry.go", "return 0, true", "return bound.ExpireTime, false",
	}}},
	{name: "settling-deletes-no-hidden-item", test: "TestStepBackAfterSettledOutageRestoresNoItem", edits: []edit{{
		"dataplane/replica/expiry.go", "p.ProposeExpiry(p.clock.hiddenTime)", "",
	}}},
	{name: "cache-loses-hidden-items", test: "TestCorrectionOfClocksAfterRebootLosesNoItem", edits: []edit{{
		"dataplane/loading/load.go", " && !part.result.HasHiddenRows", "",
	}}},
	{name: "lifetime-starts-at-wrong-time", test: "TestAcceptedWrongTimeExpiresNothing", edits: []edit{{
		clockPath, "-c.steps.unsettled, 0)", "0)",
	}}},
	{
		name: "horizon-ignores-versions", testPackage: "dataplane/kv", test: "TestWrongTimeDeletesNothingThatIsWrittenAfterItsCorrection",
		edits: []edit{{"dataplane/partition/expiry.go", "item.Version < bound.Version && ", ""}},
	},
	{name: "idle-partition-keeps-expired-items", test: "TestIdlePartitionFreesExpiredItemsAndThenLogsNothing", edits: []edit{{
		"node/nodecore/maintenance.go", "n.expireItems()", "",
	}}},
	{name: "purge-forgets-request-ids", focus: "expiry", edits: []edit{{
		"dataplane/kv/purge.go", "append(batch, puts...)", "batch",
	}}},
	{name: "purge-forgets-senders", testPackage: workflowTests, test: "TestRepeatedTransferAfterPurgeStoresNothing", edits: []edit{{
		maintenancePath + "purge.go", ", record.KindSender}", "}",
	}}},
	{name: "purge-keeps-session-records", test: "TestPurgedBytesLeaveEveryFile", edits: []edit{{
		workflowTests + "/primary.go", "p.purger.Erasure.StartJobs()", "",
	}}},
	{name: "wal-segments-not-retired", testPackage: "storage/wal", test: "TestRetiredRecordsLeaveEveryFile", edits: []edit{{
		"storage/wal/retire.go", "s.retiredEnd.Store(uint64(l.end))", "",
	}}},
	{name: "erasure-ignores-dead-extents", testPackage: "storage/runengine", test: "TestErasureRemovesEveryCopy", edits: []edit{{
		enginePath + "erasure.go", "return f.usedBytes > f.liveExtentBytes", "return false",
	}}},
	{name: "erasure-ignores-running-merge", testPackage: "storage/runengine", test: "TestErasureRemovesEveryCopy", edits: []edit{{
		enginePath + "merge.go", "e.recordMergeErasureLocked(job)", "",
	}}},
	{name: "erasure-forgotten-at-restart", testPackage: "storage/runengine", test: "TestErasureRemovesEveryCopy", edits: []edit{{
		enginePath + "erasure.go", "r.erasure.files[number] = file", "",
	}}},
})
