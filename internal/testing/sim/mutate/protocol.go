package main

// These mutants remove the rules of replication and reconfiguration.
var _ = registerMutants([]mutant{
	{name: "select-by-index", edits: []edit{{
		"manager/view/task.go", "cmp.Compare(a.LastNumber, b.LastNumber), ", "",
	}}},
	{name: "seal-not-durable", edits: []edit{{
		"dataplane/replica/child.go", "r.responder.respondWhenDurable(wire.ResponseType_RESPONSE_TYPE_SEALED", "r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_SEALED",
	}}},
	{name: "skip-old-quorum", edits: []edit{
		{"dataplane/replica/members.go", "m.quorum.Old = addMembers(oldVoters)", "addMembers(oldVoters)"},
	}},
	{name: "skip-new-quorum", edits: []edit{
		{"dataplane/replica/members.go", "m.quorum.Old = addMembers(oldVoters)", "m.quorum.New = cmp.Or(addMembers(oldVoters), m.quorum.New)"},
	}},
	{name: "commit-before-config-entry", test: "TestEarlierEntryDoesNotCommitBeforeConfigChange", edits: []edit{{
		"dataplane/replica/primary.go", "if agreed < p.changeIndex {", "if false {",
	}}},
	{name: "read-without-confirm", edits: []edit{{
		"dataplane/replica/confirm.go", "uint64 { return f.confirmedRound }", "uint64 { return f.primary.confirmation.round }",
	}}},
	{name: "finalize-superseded", test: "TestSupersededChangeIsNeverFinalized", edits: []edit{
		{"manager/view/task.go", "type Task struct {", `type Task struct {
Superseded *Attempt
SupersededRecord state.PartitionRecord`},
		{"manager/reconfigure/reconfigure.go", "number := rc.term.TakeNumber(&next)", "number := rc.term.TakeNumber(&next)\n\t\t\tif t := rc.work.GetTask(p); t.Attempt != nil && t.Attempt.Primary.Replica != 0 { t.Superseded, t.SupersededRecord = t.Attempt, p.PartitionRecord }"},
		{"manager/leader/response.go", "case number != p.Number:", `case response.Type == wire.ResponseType_RESPONSE_TYPE_READY && p.Task != nil &&
				p.Task.Superseded != nil && number == p.Task.SupersededRecord.PendingNumber && number != p.Number:
				p.Task.SupersededRecord.Counter = p.Counter
				l.tables.WriteRecord(p, p.Task.SupersededRecord)
				p.Task.Attempt, p.Task.Superseded = p.Task.Superseded, nil
				p.Task.Attempt.IsReady = true
			case number != p.Number:`},
	}},
	{name: "promote-twice", test: "TestRestartedPrimaryRefusesRepeatedPromotion", edits: []edit{{
		"dataplane/replica/commands.go", "if number != r.promotable ||", "if number != r.promised ||",
	}}},
	{name: "tombstone-votes", test: "TestTombstoneCountsInNoQuorum", testPackage: "dataplane/replica", edits: []edit{{
		"dataplane/replica/commands.go", "case r.role == roleTombstone || r.id != replicaID:",
		`case r.role == roleTombstone && r.id == replicaID && command.Type == wire.CommandType_COMMAND_TYPE_SEAL:
			r.handleSeal(id.ConfigurationNumber(command.Number))
		case r.role == roleTombstone || r.id != replicaID:`,
	}}},
	{name: "rebuild-old-only", test: "TestRebuildNeedsQuorumOfNewVoters", edits: []edit{
		{"manager/state/record.go", "(joint == nil || HasMajority(joint, matches))", "len(joint) >= 0"},
		{"manager/view/partition.go", " && (!p.IsJoint || state.HasMajority(p.PendingVoters, matches))", ""},
		{"manager/promotion/doubt.go", ", se.observeVoters(p, a, source, jointVoters))", ")"},
	}},
	{name: "rebuild-forgets-new", test: "TestRebuildCompletesInterruptedChange", edits: []edit{{
		"manager/reconfigure/discover.go", "next.Voters, c.PendingVoters = state.GetRequiredVoters(", "next.Voters, _ = state.GetRequiredVoters(",
	}}},
	{name: "generation-without-nonce", test: "TestRebuildsThatHearDifferentNodesReuseNoNumber", edits: []edit{{
		"base/id/id.go", " | Generation(nonce&(1<<NonceBits-1))", "",
	}}},
	{name: "acknowledge-before-sync", edits: []edit{
		{"dataplane/replica/secondary.go", "index := min(s.matched, r.durableIndex)", "index := s.matched"},
		{"dataplane/replica/secondary.go", "min(s.matched, r.durableIndex) > s.acknowledged", "s.matched > s.acknowledged"},
	}},
	{name: "no-activation-check", edits: []edit{{
		activationPath + "step.go", "if finished.number != workflow.number {",
		// The result of a fenced activation is committed as the workflow's current step.
		`if finished.number != workflow.number && workflow.step != nil {
			finished = workflow.step
			finished.finish()
		}
		if finished.number != workflow.number {`,
	}}},
	{name: "no-deduplication", edits: []edit{{
		"dataplane/kv/deduplicate.go", "primary.Get(s.makeRecordKey(primary, operation))", "[]byte(nil), false",
	}}},
	{name: "no-old-disk-check", edits: []edit{
		{"node/agent/admission.go", "position > a.identity.RecoveredPosition", "false"},
		{"manager/nodes/store_history.go", "position < mark", "position < mark && false"},
	}},
	{name: "no-peer-mark-check", edits: []edit{{
		"node/agent/admission.go", "position > a.identity.RecoveredPosition", "false",
	}}},
	{name: "no-mark-of-primary", edits: []edit{{
		"dataplane/replica/pipeline.go", "message.DurablePosition = uint64(p.host.durable)", "",
	}}},
	{name: "no-range-replacement", edits: []edit{
		{"dataplane/transfer/copy.go", "\tif len(chunk.Extent) > 0 {", "\tif keyRange.End = keyRange.Start; len(chunk.Extent) > 0 {"},
	}},
})
