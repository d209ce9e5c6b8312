package main

// The rules that the outage mode has shown to be necessary.
var _ = registerMutants([]mutant{
	{name: "one-way-node-stays-alive", test: "TestPrimaryThatReceivesNothingIsReplaced", edits: []edit{{
		"cluster/liveness/detector.go", "state.oneWayTime != 0 && now >= state.oneWayTime", "false",
	}}},
})
