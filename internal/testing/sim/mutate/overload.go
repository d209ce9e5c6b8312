package main

// The rules that end an overload of the network.
var _ = registerMutants([]mutant{
	{name: "bytes-are-no-sign-of-life", testPackage: "cluster/liveness", test: "TestNodeWhoseBytesArriveIsNotSuspected", edits: []edit{{
		"cluster/liveness/watcher.go", "watched.contactTime = inputTime", "_ = inputTime",
	}}},
	{name: "early-bytes-delay-suspicion", testPackage: "cluster/liveness", test: "TestBytesBeforeFailureDoNotDelaySuspicion", edits: []edit{{
		"cluster/liveness/watcher.go", "watched.contactTime+PeerHeartbeatInterval+toleratedLag", "watched.contactTime",
	}}},
	{name: "link-delay-extends-no-probe", testPackage: "cluster/liveness", test: "TestNodeBehindSaturatedLinkIsNotDeclaredDead", edits: []edit{{
		"cluster/liveness/detector.go", " + lagMultiplier*r.linkDelay", "",
	}}},
	{name: "pauses-delay-verdict-on-primary", testPackage: "cluster/liveness", test: "TestVerdictAfterRepeatedPausesTakesUnderOneSecond", edits: []edit{{
		"cluster/liveness/detector.go", "if state.probe.isUrgent {", "if false {",
	}}},
	{name: "backlog-is-ignored", testPackage: "cluster/retry", test: "TestOverloadOfLinkEndsWithItsCause", edits: []edit{{
		"cluster/retry/window.go", "float64(s.Backlog)/float64(backlogTarget)", "0",
	}}},
	{name: "losses-are-ignored", testPackage: "cluster/retry", test: "TestReportOfPrimaryPausesConnection", edits: []edit{{
		"cluster/retry/window.go", "float64(s.LossPercent)/lossTargetPercent", "0",
	}}},
	{name: "own-delay-pauses-connection", testPackage: "cluster/retry", test: "TestLackOfProcessorTimeNeverPausesConnection", edits: []edit{{
		"cluster/retry/window.go", "if reportedLoad > 1 {", "if true {",
	}}},
	{name: "base-delay-follows-queue", testPackage: "cluster/retry", test: "TestDelayCountsOnlyBesideCongestionAndAboveRecentMinimum", edits: []edit{{
		"cluster/retry/window.go", "w.limit == maxWindowLimit", "true",
	}}},
	{name: "first-cut-waits-for-round", testPackage: "cluster/retry", test: "TestOverloadOfLinkEndsWithItsCause", edits: []edit{{
		"cluster/retry/window.go", " || !w.followsCut && now-startTime > backlogTarget", "",
	}}},
	{name: "follower-merge-backlog-ignored", testPackage: "dataplane/replica", test: "TestBulkLoadSlowsDownForCongestedSecondary", edits: []edit{{
		"dataplane/replica/follower.go", "f.mergeBacklog = int(message.MergeBacklog)", "",
	}}},
	{name: "oldest-call-is-always-next", testPackage: "cluster/retry", test: "TestOverloadOfLinkEndsWithItsCause", edits: []edit{{
		"cluster/retry/wait_policy.go", "oldestAge > oldestTimeout/2", "false",
	}}},
	{name: "silence-counts-as-backlog", testPackage: "node/backlog", test: "TestSilentPeerNeverHasBacklog", edits: []edit{{
		"node/backlog/meter.go", "m.activeUntil-ShedDelay-m.marks[0].time", "now-m.marks[0].time",
	}}},
	{name: "cut-link-has-backlog", testPackage: "node/backlog", test: "TestBacklogIsAgeOfOldestUnsentByte", edits: []edit{{
		"node/backlog/meter.go", "return delay, now < m.activeUntil", "return delay, true",
	}}},
})
