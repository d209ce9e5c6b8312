package main

// These mutants remove the rules for the history of workflows.
var _ = registerMutants([]mutant{
	{name: "history-in-later-entry", focus: "steps", edits: []edit{{
		activationPath + "step.go", "t.putHistory(batch, result, messages)",
		`var later partition.Batch
		t.putHistory(&later, result, messages)
		defer primary.AddBarrier(func(succeeded bool) {
			if succeeded {
				primary.Propose(later, nil)
			}
		})`,
	}}},
	{name: "history-omits-messages", focus: "steps", edits: []edit{
		{activationPath + "history.go", "if retention == 0 {", "if retention == 0 || t.call == nil {"},
	}},
	{name: "history-has-other-key", focus: "steps", edits: []edit{
		{activationPath + "history.go", "record.FormatEffectKey(effect, &messages[index])", `record.FormatEffectKey(effect, &messages[index]) + "0"`},
	}},
	{name: "history-page-skips-record", focus: "steps", edits: []edit{{recordPath + "history.go", "endVersion = version + 1", "endVersion = version"}}},
	{name: "history-never-removed", testPackage: workflowTests, test: "TestHistoryExpires", edits: []edit{
		{"base/keys/keys.go", " || Kind(key[length-1]) == KindHistory", ""},
	}},
})
