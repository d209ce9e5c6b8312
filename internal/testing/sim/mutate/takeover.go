package main

// The waits of a failover in doubt, and the choice of its source.
var _ = registerMutants([]mutant{
	{name: "new-leader-skips-doubt-wait", test: "TestNewLeaderWaitsForHolderThatRunsOnAnotherStore", testPackage: "manager/leader", edits: []edit{
		{"manager/nodes/restart_wait.go", "max(rt.term.LoadTime, n.StoreHeartbeatTimes[m.Store])", "n.StoreHeartbeatTimes[m.Store]"},
	}},
	{name: "doubt-prefers-shorter-log", test: "TestFailoverInDoubtStartsFromMostAdvancedLog", testPackage: "manager/leader", edits: []edit{{
		"manager/promotion/pair.go", "if !x.IsVerified && !y.IsVerified {", "if false {",
	}}},
	{name: "every-death-observed", test: "TestUnobservedRestartWaitsForHolder", testPackage: "manager/leader", edits: []edit{{
		"manager/nodes/restart_wait.go", " && rt.isEndObserved(n):", ":",
	}}},
	{name: "verdict-dates-mark", test: "TestRollbackAfterManagerLinkCutWaitsForHolder", edits: []edit{{
		"manager/nodes/restart_wait.go", "return n.HasStopped() || ", "return n.HasStopped() || n.Record.Down || ",
	}}},
	{name: "peer-mark-not-forwarded", test: "TestHolderForwardsMarkOfCutOffNode", edits: []edit{{
		"manager/leader/heartbeat.go", "l.registry.RaisePeerMarks(heartbeat.PeerMarks)", "",
	}}},
	{name: "delayed-append-ends-doubt", test: "TestDelayedAppendDoesNotEndDoubt", edits: []edit{
		{"dataplane/replica/doubt.go", "if message.DoubtToken == r.host.doubtToken {", "{"},
		{"dataplane/replica/doubt.go", "id.Index(message.HintIndex)", "id.Index(max(message.HintIndex, message.CommitIndex))"},
	}},
	{name: "restart-ends-restart-wait", test: "TestFurtherRestartKeepsDeadline", testPackage: "manager/leader", edits: []edit{{
		"manager/nodes/restart_wait.go", "wait.RequiredDuration = remaining", "wait.RequiredDuration = 0 * remaining",
	}}},
	{name: "served-process-keeps-deadline", test: "TestUnobservedRestartAfterServiceStartsNewWait", testPackage: "manager/leader", edits: []edit{{
		"manager/nodes/restart_wait.go", " && rt.isEndObserved(n):", " && (rt.isEndObserved(n) || remaining > 0):",
	}}},
	{name: "sealed-wait-survives-promotion", test: "TestUnfinalizedPromotionContinuesNoWait", testPackage: "manager/leader", edits: []edit{{
		"manager/reconfigure/promote.go", "if len(p.SealedWaits) > 0 {", "if false {",
	}}},
	{name: "sealed-wait-without-mark", test: "TestSealedWaitIsCommittedWithHighWaterMark", testPackage: "manager/leader", edits: []edit{{
		"manager/promotion/sealed_wait.go", "se.registry.CommitHighWaterMark(n)", "",
	}}},
})
