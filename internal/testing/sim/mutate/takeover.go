package main

var _ = registerMutants([]mutant{
	{name: "new-leader-skips-doubt-wait", test: "TestNewLeaderWaitsForHolderThatRunsOnAnotherStore", testPackage: "manager/manager", edits: []edit{
		{"manager/manager/node.go", "contactStart: l.now, ", ""},
		{"manager/manager/doubt.go", "l.loadTime, n.storeHeartbeatTimes", "n.storeHeartbeatTimes"},
	}},
	{name: "doubt-prefers-shorter-log", test: "TestFailoverInDoubtStartsFromMostAdvancedLog", testPackage: "manager/manager", edits: []edit{{
		"manager/manager/doubt.go", "return l.isMostAdvanced(p, a, s)", "return true",
	}}},
})
