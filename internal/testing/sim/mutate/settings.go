package main

// These mutants remove the rules of table settings and of paused workflows.
var _ = registerMutants([]mutant{
	{name: "paused-workflow-runs-messages", focus: "settings", edits: []edit{{
		activationPath + "instance.go", " || w.Partition.IsPaused", "",
	}}},
	{name: "paused-workflow-delivers-effects", focus: "settings", edits: []edit{{
		outboxPath + "sender.go", " || s.records.IsPaused", "",
	}}},
	{name: "settings-change-reconfigures-nothing", focus: "settings", edits: []edit{{
		"manager/scheduler/maintain.go", "target, why = p.Primary, view.ReasonSettings", "",
	}}},
	{name: "settings-change-during-promotion-ignored", focus: "settings", edits: []edit{{
		"manager/reconfigure/reconfigure.go", "a.Table.SettingsRevision", "p.Table.Info.SettingsRevision",
	}}},
})
