package main

// These mutants remove the rules for pauses, drift, slow links and leader changes.
var _ = registerMutants([]mutant{
	{name: "peers-correct-no-pause", test: "TestPeersCorrectUnreportedPauseWithoutManager", testPackage: "cluster/clustertime", edits: []edit{
		{"cluster/clustertime/pause.go", "witness = max(witness, other.offset)", "_ = other"},
	}},
	{name: "one-peer-moves-time", test: "TestOnePeerThatIsAheadMovesNoTime", testPackage: "cluster/clustertime", edits: []edit{
		{"cluster/clustertime/pause.go", "min(offset, witness)", "max(offset, witness)"},
	}},
	{name: "peers-pass-outage", test: "TestPeersPassNoOutageToRunningClock", testPackage: "cluster/clustertime", edits: []edit{
		{"cluster/clustertime/pause.go", " || steps.settleTime != f.steps.settleTime", ""},
	}},
	{name: "lifetime-ignores-pause", test: "TestSuspectedPauseShortensNoTimeToLive", testPackage: "dataplane/kv", edits: []edit{
		{"dataplane/kv/ttl.go", " + clock.SuspectedPause", ""},
	}},
	{name: "delay-ignores-pause", test: "TestDelayThatStartsDuringSuspectedPauseKeepsItsLength", testPackage: workflowTests, edits: []edit{
		{"dataplane/workflow/record/clock.go", " + r.SuspectedPause", ""},
	}},
	{name: "delay-ignores-drift", test: "TestDriftOfAgeDuringPauseAdvancesNoTimer", testPackage: workflowTests, edits: []edit{
		{"dataplane/workflow/record/clock.go", " + delay/driftDivisor", ""},
	}},
	{name: "slow-response-has-no-steps", test: "TestRunningClockFollowsStepAtAnyRoundTrip", testPackage: "cluster/clustertime", edits: []edit{
		{followerPath, "if isContinued && allowed.isNear(f.offset) {", "if false {"},
	}},
	{name: "wall-clock-confirms-no-response", test: "TestWallClocksConfirmSlowResponsesAfterReboot", testPackage: "cluster/clustertime", edits: []edit{
		{followerPath, "(roundTrip > StepThreshold ||", "(true ||"},
	}},
	{name: "leader-change-restarts-delay", test: "TestLeaderChangesPostponeNoStepOrOutage", testPackage: "cluster/clustertime", edits: []edit{
		{publishPath, "e.addCandidate(now, e.proposed)", ""},
	}},
	{name: "any-candidate-is-inherited", test: "TestOtherStepAfterLeaderChangeWaitsForWholeDelay", testPackage: "cluster/clustertime", edits: []edit{
		{"cluster/clustertime/candidate.go", ".isNear(gap)", ".isNear(gap*0)"},
	}},
})
