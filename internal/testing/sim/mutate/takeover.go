package main

// The waits of a failover in doubt, and the choice of its source.
var _ = registerMutants([]mutant{
	{name: "new-leader-skips-doubt-wait", test: "TestNewLeaderWaitsForHolderThatRunsOnAnotherStore", testPackage: "manager/leader", edits: []edit{{
		"manager/promotion/wait.go", "deadline, startTime+HolderTimeout)", "deadline)",
	}}},
	{name: "doubt-prefers-shorter-log", test: "TestFailoverInDoubtStartsFromMostAdvancedLog", testPackage: "manager/leader", edits: []edit{{
		"manager/promotion/pair.go", "if !x.IsVerified && !y.IsVerified {", "if false {",
	}}},
	{name: "reboot-needs-no-wait", test: "TestRebootWaitsForHolder", testPackage: "manager/leader", edits: []edit{{
		"manager/nodes/restart_wait.go", "hasStoppedCleanly || slices", "true || slices",
	}}},
	{name: "verdict-dates-mark", test: "TestRollbackAfterManagerLinkCutWaitsForHolder", edits: []edit{{
		"manager/nodes/restart_wait.go", "hasStoppedCleanly || slices", "hasStoppedCleanly || r.Down || slices",
	}}},
	{name: "peer-mark-not-forwarded", test: "TestHolderForwardsMarkOfCutOffNode", edits: []edit{{
		"manager/leader/heartbeat.go", "l.registry.RaisePeerMarks(heartbeat.PeerMarks)", "",
	}}},
	{name: "delayed-append-ends-doubt", test: "TestDelayedAppendDoesNotEndDoubt", edits: []edit{
		{"dataplane/replica/doubt.go", "if message.DoubtToken == r.host.doubtToken {", "{"},
		{"dataplane/replica/doubt.go", "id.Index(message.HintIndex)", "id.Index(max(message.HintIndex, message.CommitIndex))"},
	}},
	{name: "restart-ends-restart-wait", test: "TestCrashAfterRebootKeepsWait", testPackage: "manager/leader", edits: []edit{{
		"manager/nodes/restart_wait.go", "previous.GetRequiredDuration() - previous.GetContactDuration()", "0",
	}}},
	{name: "served-process-keeps-deadline", test: "TestRebootAfterServiceStartsNewWait", testPackage: "manager/leader", edits: []edit{{
		"manager/nodes/restart_wait.go", "hasStoppedCleanly || slices", "hasStoppedCleanly || previous.GetContactDuration() < previous.GetRequiredDuration() || slices",
	}}},
	{name: "sealed-wait-survives-promotion", test: "TestUnfinalizedPromotionContinuesNoWait", testPackage: "manager/leader", edits: []edit{{
		"manager/reconfigure/promote.go", "if len(p.SealedWaits) > 0 {", "if false {",
	}}},
	{name: "sealed-wait-without-mark", test: "TestSealedWaitIsCommittedWithHighWaterMark", testPackage: "manager/leader", edits: []edit{{
		"manager/promotion/sealed_wait.go", "se.registry.CommitHighWaterMark(n)", "",
	}}},
})
