package main

// These mutants remove the rules of cuts, log holds and extent entries.
var _ = registerMutants([]mutant{
	{name: "receiver-ignores-cut-epoch", focus: "backup", edits: []edit{{
		activationPath + "inbox.go", "t.records.EnterCutEpoch(request.CutEpoch)", "",
	}}},
	{name: "sender-ignores-cut-epoch", focus: "backup", edits: []edit{{
		outboxPath + "delivery.go", "finished.outbox.sender.records.EnterCutEpoch(response.CutEpoch)", "",
	}}},
	{name: "cut-mark-lost-at-failover", focus: "backup", edits: []edit{{
		recordPath + "partition.go", "cutMark, hasCutMark := p.readCutMark()", "cutMark, hasCutMark := CutMark{}, true",
	}}},
	{name: "cut-mark-reported-before-commit", focus: "backup", edits: []edit{{
		recordPath + "cut.go", "mark := p.Counters.CutMark", "mark := p.Counters.CutMark\ndone(mark, nil)",
	}}},
	{name: "cut-precedes-chunks", focus: "backup", edits: []edit{{
		"backup/coordinator/cut.go", "index >= coveredIndex", "index+20 >= coveredIndex",
	}}},
	{name: "checkpoint-ignores-log-hold", focus: "backup", edits: []edit{{
		"dataplane/replica/checkpoint.go", "r.getUnheldIndex(r.retain)", "r.retain",
	}}},
	{name: "log-hold-lost-at-restart", focus: "backup", edits: []edit{
		{"dataplane/transfer/recovery.go", "LogHolds: saved.LogHolds,", ""},
	}},
	{name: "backup-reads-damaged-range", focus: "backup,damage", edits: []edit{{
		"dataplane/replica/backup.go", "{}, done)", "{}, func(rows *partition.Rows, _ bool) { done(rows, true) })",
	}}},
	{name: "converted-extent-keeps-rows", focus: "backup,damage", edits: []edit{
		{"dataplane/entrylog/entry.go", "batch.DeleteRange(c.Extent.Range.Start, c.Extent.Range.End)", ""},
	}},
	{name: "restoring-table-serves", focus: "table", edits: []edit{{
		"dataplane/shard/shard.go", "table.GetSettings().GetRestoring()", "false",
	}}},
	{name: "extent-shares-reused-payload", focus: "backup", edits: []edit{
		{"dataplane/entrylog/entry.go", "payload = bytes.Clone(payload)", ""},
	}},
	{name: "repair-misses-extent-entry", focus: "backup,damage", edits: []edit{
		{"dataplane/transfer/data.go", " && len(d.Damage.ranges) == 0:", ":"},
	}},
})
