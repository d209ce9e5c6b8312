package main

// These mutants remove the rules of table settings and of paused workflows.
var _ = registerMutants([]mutant{
	{name: "paused-workflow-runs-messages", focus: "settings", edits: []edit{{
		activationPath + "instance.go", "w.primary.isPaused", "false",
	}}},
	{name: "paused-workflow-delivers-effects", focus: "settings", edits: []edit{{
		activationPath + "outbox.go", " || primary.isPaused", "",
	}}},
	{name: "settings-change-reconfigures-nothing", focus: "settings", edits: []edit{{
		"manager/manager/maintain.go", "target, why = p.primary, reasonSettings", "",
	}}},
	{name: "settings-change-during-promotion-ignored", focus: "settings", edits: []edit{{
		"manager/manager/reconfigure.go", "a.table.SettingsRevision", "p.table.info.SettingsRevision",
	}}},
})
