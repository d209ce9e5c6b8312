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
	{name: "base-delay-follows-queue", testPackage: "cluster/retry", test: "TestOverloadOfLinkEndsWithItsCause", edits: []edit{{
		"cluster/retry/window.go", "w.limit == maxWindowLimit", "true",
	}}},
	{name: "queue-is-taken-for-path", testPackage: "cluster/retry", test: "TestOverloadOfLinkEndsWithItsCause", edits: []edit{{
		"cluster/retry/window.go", "!wasSaturated && w.limit >= min(unusedLimitFactor*used, maxWindowLimit)", "true",
	}}},
	{name: "longer-path-stays-throttled", testPackage: "cluster/retry", test: "TestLongerPathIsNoQueue", edits: []edit{{
		"cluster/retry/window.go", "!wasSaturated && w.limit >= min(unusedLimitFactor*used, maxWindowLimit)", "false",
	}}},
	{name: "first-cut-waits-for-round", testPackage: "cluster/retry", test: "TestOverloadOfLinkEndsWithItsCause", edits: []edit{{
		"cluster/retry/window.go", " || (w.streak.count == 0 || now >= w.confirmedUntil) && now-startTime > idleTarget", "",
	}}},
	{name: "unconfirmed-limit-never-yields", testPackage: "cluster/retry", test: "TestLackOfProcessorTimeFailsNoCall", edits: []edit{{
		"cluster/retry/window.go", "waiting.countRecent() > float64(maxWaitRoundCount*inFlightCount)", "false",
	}}},
	{name: "small-quorum-delay-counts", testPackage: "cluster/retry", test: "TestDelaySpikeBetweenNodesEndsWithItsCause", edits: []edit{{
		"cluster/retry/window.go", "sample.QuorumDelay < minQuorumDelay", "false",
	}}},
	{name: "standing-delay-counts", testPackage: "cluster/retry", test: "TestLimitRecoversOnMuchLongerPath", edits: []edit{{
		"cluster/retry/base_delay.go", "return now-s.startTime >= standingDuration", "return false",
	}}},
	{name: "quorum-delay-exceeds-wait-of-call", testPackage: "cluster/retry", test: "TestLimitRecoversAfterSpikeWithBacklog", edits: []edit{{
		"cluster/retry/window.go", "sample.NodeDuration != 0", "false",
	}}},
	{name: "quorum-delay-confirms-queue", testPackage: "cluster/retry", test: "TestDelaySpikeFailsNoCall", edits: []edit{{
		"cluster/retry/window.go", "now < w.confirmedUntil && max(", "max(",
	}}},
	{name: "silence-counts-as-backlog", testPackage: "node/backlog", test: "TestSilentPeerNeverHasBacklog", edits: []edit{{
		"node/backlog/meter.go", "m.activeUntil-ShedDelay-m.marks[0].time", "now-m.marks[0].time",
	}}},
	{name: "cut-link-has-backlog", testPackage: "node/backlog", test: "TestBacklogIsAgeOfOldestUnsentByte", edits: []edit{{
		"node/backlog/meter.go", "now < m.activeUntil", "true",
	}}},
})
