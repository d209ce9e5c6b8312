package main

// The waits of a failover in doubt, and the choice of its source.
var _ = registerMutants([]mutant{
	{name: "new-leader-skips-doubt-wait", test: "TestNewLeaderWaitsForHolderThatRunsOnAnotherStore", testPackage: "manager/manager", edits: []edit{
		{"manager/manager/doubt.go", "max(l.loadTime, n.storeHeartbeatTimes[m.store])", "n.storeHeartbeatTimes[m.store]"},
	}},
	{name: "doubt-prefers-shorter-log", test: "TestFailoverInDoubtStartsFromMostAdvancedLog", testPackage: "manager/manager", edits: []edit{{
		"manager/manager/pair.go", "if !x.isVerified && !y.isVerified {", "if false {",
	}}},
	{name: "every-death-observed", test: "TestUnobservedRestartWaitsForHolder", testPackage: "manager/manager", edits: []edit{{
		"manager/manager/restart_wait.go", " && l.isEndObserved(n):", ":",
	}}},
	{name: "verdict-dates-mark", test: "TestRollbackAfterManagerLinkCutWaitsForHolder", edits: []edit{{
		"manager/manager/restart_wait.go", "return n.hasStopped() || ", "return n.hasStopped() || n.record.Down || ",
	}}},
	{name: "peer-mark-not-forwarded", test: "TestHolderForwardsMarkOfCutOffNode", edits: []edit{{
		"manager/manager/heartbeat.go", "l.raisePeerMarks(heartbeat.PeerMarks)", "",
	}}},
	{name: "delayed-append-ends-doubt", test: "TestDelayedAppendDoesNotEndDoubt", edits: []edit{
		{"dataplane/replica/doubt.go", "if message.DoubtToken == r.host.doubtToken {", "{"},
		{"dataplane/replica/doubt.go", "id.Index(message.HintIndex)", "id.Index(max(message.HintIndex, message.CommitIndex))"},
	}},
	{name: "restart-ends-restart-wait", test: "TestFurtherRestartKeepsDeadline", testPackage: "manager/manager", edits: []edit{{
		"manager/manager/restart_wait.go", "wait.RequiredDuration = remaining", "wait.RequiredDuration = 0 * remaining",
	}}},
	{name: "served-process-keeps-deadline", test: "TestUnobservedRestartAfterServiceStartsNewWait", testPackage: "manager/manager", edits: []edit{{
		"manager/manager/restart_wait.go", " && l.isEndObserved(n):", " && (l.isEndObserved(n) || remaining > 0):",
	}}},
	{name: "sealed-wait-survives-promotion", test: "TestUnfinalizedPromotionContinuesNoWait", testPackage: "manager/manager", edits: []edit{{
		"manager/manager/promotion.go", "if len(p.sealedWaits) > 0 {", "if false {",
	}}},
	{name: "sealed-wait-without-mark", test: "TestSealedWaitIsCommittedWithHighWaterMark", testPackage: "manager/manager", edits: []edit{{
		"manager/manager/sealed_wait.go", "l.commitHighWaterMark(n)", "",
	}}},
})
