package main

const (
	estimatorPath = "cluster/clustertime/estimator.go"
	followerPath  = "cluster/clustertime/follower.go"
	timeStepPath  = "dataplane/activation/timestep.go"
)

var _ = registerMutants([]mutant{
	{name: "step-accepted-at-once", test: "TestStepOfAllClocksFiresNoTimer", edits: []edit{
		{estimatorPath, "now-e.pending.startTime >= e.stepDelay", "true"},
	}},
	{name: "long-gap-accepted-at-once", test: "TestColdStartWithClocksAheadFiresNoTimer", edits: []edit{
		{estimatorPath, "clock.hasGap && median.lower <= e.resumedOffset+ConvertDuration(MaxRestartGap)", "clock.hasGap"},
	}},
	{name: "short-gap-is-step", test: "TestShortRestartLosesNoTime", edits: []edit{
		{estimatorPath, "e.resumedOffset+ConvertDuration(MaxRestartGap)", "e.resumedOffset"},
	}},
	{name: "time-not-stored-on-nodes", test: "TestColdRebuildResumesStoredTime", edits: []edit{
		{"node/nodecore/clock.go", "c.stored = record.ClusterTime", "c.stored = nil"},
	}},
	{name: "time-not-committed", test: "TestCommittedTimeCoversIdleNodes", edits: []edit{
		{"manager/manager/clock.go", "l.commands.getOpen().message.ClusterTime = reading", ""},
	}},
	{name: "delayed-sample-is-exact", test: "TestPausesAreNoStep", edits: []edit{
		{estimatorPath, "max(added.lower, wallTime-id.Time(report.LeaderClock.MonotonicTime))", "added.lower"},
	}},
	{name: "sample-for-earlier-leader", test: "TestHeartbeatFromBeforeColdStartHidesNoDowntime", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "if report.LeaderClock.GetLeaderId() == e.leaderID {", "if added.upper = added.lower; false {"},
	}},
	{name: "delayed-response-is-exact", test: "TestDelayedMessagesMoveNoClock", testPackage: "cluster/clustertime", edits: []edit{
		{followerPath, "next.offset+ConvertDuration(roundTrip)", "next.offset"},
	}},
	{name: "reading-from-before-step", test: "TestReadingFromBeforeStepIsIgnored", testPackage: "cluster/clustertime", edits: []edit{
		{followerPath, "case next.revision == f.clock.revision:", "default:"},
	}},
	{name: "minority-of-clocks", test: "TestMinorityOfClocksHasNoEffect", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "lower: lowers[len(lowers)-majority], upper: uppers[majority-1]", "lower: highest, upper: uppers[len(uppers)-1]"},
	}},
	{name: "running-nodes-confirm-time", test: "TestMinorityOfNodesDoesNotConfirmTime", testPackage: "cluster/clustertime", edits: []edit{
		{"cluster/clustertime/confirmation.go", "max(e.nodeCount, runningCount)/2", "runningCount/2"},
	}},
	{name: "suspected-lag-waits-for-tick", test: "TestReadingCarriesSuspectedLagOfLatestSample", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "e.raiseSuspectedLag(added.lower)", ""},
	}},
	{name: "reading-omits-suspected-lag", test: "TestReadingCarriesSuspectedLagOfLatestSample", testPackage: "cluster/clustertime", edits: []edit{
		{followerPath, "raised.suspectedLag = max(raised.suspectedLag, next.suspectedLag)", ""},
	}},
	{name: "correction-accepts-pending-step", test: "TestCorrectionOfFirstMedianAcceptsNoPendingStep", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "for the step delay.\n\t\te.pending = nil", "for the step delay."},
	}},
	{name: "leader-change-is-cold-start", test: "TestNewLeaderContinuesRunningClocks", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "e.noteRunningClock(now)\n", ""},
	}},
	{name: "delayed-report-closes-gap", test: "TestHeartbeatFromBeforeColdStartHidesNoDowntime", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "now-e.runningSince >= sampleLifetime", "true"},
	}},
	{name: "rebuild-trusts-empty-nodes", test: "TestRebuiltManagerWaitsForStoredTime", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "if e.mayStartFromWallClocks(now, hasTables) {", "if true {"},
	}},
	{name: "pending-node-drops-stored-time", test: "TestStoredTimeIsDroppedOnlyUnderReleasedManager", testPackage: "cluster/clustertime", edits: []edit{
		{followerPath, "response.Admission != wire.Admission_ADMISSION_ADMITTED || ", ""},
	}},
	{name: "age-follows-time", test: "TestAcceptedStepForgetsNoRequestID", edits: []edit{
		{"dataplane/replica/clock.go", "if p.replica.log.age == 0 {", "if true {"},
	}},
	{name: "request-expiry-by-time", test: "TestAcceptedStepForgetsNoRequestID", edits: []edit{
		{"dataplane/kv/deduplicate.go", "removeExpiredRequests(primary, batch, age)", "removeExpiredRequests(primary, batch, primary.GetTime())"},
	}},
	{name: "age-from-earlier-entry", test: "TestAgeDoesNotJumpWhenRunningReplicaReturns", edits: []edit{
		{"dataplane/replica/replica.go", "r.log.appendTime = r.host.now", "if r.log.appendTime == 0 {\nr.log.appendTime = r.host.now\n}"},
	}},
	{name: "age-from-truncated-entry", test: "TestAgeContinuesOnlyLastEntry", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/replica/log.go", "l.age = id.Time(entry.Time)", "l.age = max(l.age, id.Time(entry.Time))"},
	}},
	{name: "horizon-follows-step", test: "TestStepForwardShortensNoSession", testPackage: "dataplane/kv", edits: []edit{
		{"dataplane/kv/session_clock.go", "min(c.pendingOffset, offset)", "offset"},
	}},
	{name: "timer-not-postponed", test: "TestAcceptedGapFiresNoLaterTimer", edits: []edit{
		{timeStepPath, "if timer.LatestTime == 0 {\n\t\treturn 0", "if true {\n\t\treturn 0"},
	}},
	{name: "date-not-stored", test: "TestAcceptedGapFiresOnlyEarlierTimer", testPackage: "dataplane/activation", edits: []edit{
		{timeStepPath, "if id.Time(timer.Time) != date {", "if false {"},
	}},
	{name: "present-time-waits-for-tick", test: "TestPresentTimeIsMedianFromSecondHeartbeatUntilAcceptance", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "if !isKnown {", "if !isKnown && false {"},
	}},
	{name: "time-offset-not-stored", test: "TestStepBackKeepsDelaysAndDates", testPackage: "dataplane/activation", edits: []edit{
		{timeStepPath, "if !primary.sweep.isRunning {", "if false {"},
	}},
	{name: "advanced-timer-unprotected", test: "TestWrongStepBackAndItsCorrectionFireNoTimerEarly", testPackage: "dataplane/activation", edits: []edit{
		{timeStepPath, "timer.LatestTime = max(timer.LatestTime, timer.Time)", ""},
	}},
	{name: "new-timer-misses-sweep", test: "TestStepBackDuringStepsKeepsDelays", testPackage: "dataplane/activation", edits: []edit{
		{timeStepPath, "timer.Time = int64(primary.GetTime() + remaining)", "_ = remaining"},
	}},
	{name: "call-ordered-by-time", test: "TestStepBackDelaysNoMessageOrEffectAndKeepsOrder", testPackage: "dataplane/activation", edits: []edit{
		{"dataplane/activation/instance.go", "w.removedMessageCount < queued.inboxPosition", "id.Time(next.message.Time) <= queued.time"},
	}},
})
