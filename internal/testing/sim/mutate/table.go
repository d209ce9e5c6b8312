package main

var _ = registerMutants([]mutant{
	{name: "drop-without-tombstone-quorum", test: "TestDropWaitsForTombstonesOnQuorum", edits: []edit{
		{"manager/recovery/table_drop.go", "return d.IsForced && !isAwaited", "return true"},
	}},
	{name: "create-during-drop", test: "TestDropWaitsForTombstonesOnQuorum", edits: []edit{
		{"manager/admin/table.go", "case th.dropper.FindDrop(request.Name) != nil:", "case false:"},
	}},
	{name: "drop-not-recorded", test: "TestNextLeaderCompletesDrop", edits: []edit{
		{"manager/recovery/table_drop.go", "Dropping: true", "Dropping: false"},
	}},
	{name: "admin-answer-without-quorum", test: "TestLeaderWithoutQuorumDeniesNoTable", edits: []edit{
		{"manager/admin/call.go", "if !c.isMonitoring || response.Code != wire.Code_CODE_OK {", "if false {"},
	}},
	{name: "admin-call-not-recorded", test: "TestDelayedAttemptOfDropTakesNoEffect", edits: []edit{
		{"manager/admin/deduplication.go", "message.AdminCalls = append(message.AdminCalls, record)", "_ = message"},
	}},
	{name: "admin-horizon-ignores-generation", test: "TestDelayedAttemptRevertsNoLaterChange", testPackage: "manager/leader", edits: []edit{
		{"manager/admin/deduplication.go", "id.Generation(horizon.Generation) != cs.term.GetGeneration():", "false:"},
	}},
	{name: "admin-horizon-ignores-eviction", test: "TestDelayedAttemptRevertsNoLaterChange", testPackage: "manager/leader", edits: []edit{
		{"manager/state/admin_call_log.go", "Index <= callCount+1", "Index <= callCount+2"},
	}},
	{name: "admin-horizon-ignored", focus: "table,rebuild", edits: []edit{
		{"manager/admin/deduplication.go", "case horizon == nil ||", "case true ||"},
	}},
	{name: "admin-attempts-run-together", test: "TestConcurrentAttemptsRecoverPartitionOnce", testPackage: "manager/leader", edits: []edit{
		{"manager/admin/dispatch.go", "dp.calls.interruptOtherAttempts(call)", ""},
	}},
	{name: "interrupted-move-runs-again", test: "TestInterruptedMoveOfPrimaryUndoesNoLaterOne", testPackage: "manager/leader", edits: []edit{
		{"manager/admin/deduplication.go", "return later.Partition == uint64(p.ID)", "return false"},
	}},
	{name: "quarantine-deletion-ignores-target", test: "TestDelayedDeletionSparesLaterQuarantinedReplica", testPackage: "manager/leader", edits: []edit{
		{"manager/admin/quarantine.go", "record != nil && !bytes.Equal(record.Body, target)", "false && bytes.Equal(record.Body, target)"},
	}},
	{name: "unknown-entry-accepted", test: "TestUnreadableEntryIsNotAcknowledged", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/replica/format.go", "for _, entry := range message.Entries {", "for _, entry := range message.Entries[:0] {"},
	}},
	{name: "unknown-record-replayed", test: "TestUnreadableRecordStopsRecovery", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/entrylog/replay.go", "case len(record.ProtoReflect().GetUnknown()) > 0:", "case false:"},
	}},
})
