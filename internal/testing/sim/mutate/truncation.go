package main

var _ = registerMutants([]mutant{
	{name: "damaged-replica-truncates-log", test: "TestLogIsKeptForOnlyIntactVoter", edits: []edit{
		{"dataplane/replica/checkpoint.go", "return r.log.GetBaseIndex()\n", "return r.stable\n"},
	}},
})
