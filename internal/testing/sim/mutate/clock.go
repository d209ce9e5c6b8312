package main

const (
	estimatorPath = "cluster/clustertime/estimator.go"
	followerPath  = "cluster/clustertime/follower.go"
	samplePath    = "cluster/clustertime/sample.go"
	timeStepPath  = "dataplane/activation/timestep.go"
)

var _ = registerMutants([]mutant{
	{name: "step-accepted-at-once", test: "TestStepOfAllClocksFiresNoTimer", edits: []edit{
		{estimatorPath, "clock.pendingDuration >= e.stepDelay", "true"},
	}},
	{name: "long-gap-accepted-at-once", test: "TestColdStartWithClocksAheadFiresNoTimer", edits: []edit{
		{estimatorPath, "median.lower <= e.maxGapOffset+e.legacyGapAllowance", "true"},
	}},
	{name: "short-gap-is-step", test: "TestShortRestartLosesNoTime", edits: []edit{
		{"cluster/clustertime/boot.go", "b.ID == 0", "true"},
	}},
	{name: "time-not-stored-on-nodes", test: "TestColdRebuildResumesStoredTime", edits: []edit{
		{"node/nodecore/clock.go", "c.stored = record.ClusterTime", "c.stored = nil"},
	}},
	{name: "time-not-committed", test: "TestCommittedTimeCoversIdleNodes", edits: []edit{
		{"manager/nodes/clock.go", "ck.term.Commands.GetOpen().Message.ClusterTime = reading", ""},
	}},
	{name: "delayed-sample-is-exact", test: "TestPausesAreNoStep", edits: []edit{
		{estimatorPath, "max(added.lower, wallTime-id.Time(report.LeaderClock.MonotonicTime))", "added.lower"},
	}},
	{name: "sample-for-earlier-leader", test: "TestHeartbeatFromBeforeColdStartHidesNoDowntime", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "report.LeaderClock.GetLeaderId() == e.leaderID", "report.LeaderClock != nil"},
	}},
	{name: "delayed-response-is-exact", test: "TestDelayedMessagesMoveNoClock", testPackage: "cluster/clustertime", edits: []edit{
		{followerPath, "next.offset+delay", "next.offset"},
	}},
	{name: "reading-from-before-step", test: "TestReadingFromBeforeStepIsIgnored", testPackage: "cluster/clustertime", edits: []edit{
		{followerPath, "case next.revision == f.clock.revision:", "default:"},
	}},
	{name: "minority-of-clocks", test: "TestMinorityOfClocksHasNoEffect", testPackage: "cluster/clustertime", edits: []edit{
		{samplePath, "lower: lowers[len(lowers)-majority], upper: uppers[majority-1]", "lower: slices.Max(lowers), upper: uppers[len(uppers)-1]"},
	}},
	{name: "running-nodes-confirm-time", test: "TestMinorityOfNodesDoesNotConfirmTime", testPackage: "cluster/clustertime", edits: []edit{
		{samplePath, "nodeCount/2", "len(samples)/2"},
	}},
	{name: "reading-omits-dispute", test: "TestReadingCarriesDisputeOfLatestSample", testPackage: "cluster/clustertime", edits: []edit{
		{followerPath, " || next.isGapDisputed", " && true"},
	}},
	{name: "unbounded-samples-settle-step", test: "TestLeaderChangeSettlesNoCorrectedStep", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "isConfirmed := median.isNarrow() && ", "isConfirmed := "},
	}},
	{name: "down-nodes-have-no-vote", test: "TestClockAloneWithManagerFiresNoTimer", edits: []edit{
		{"manager/nodes/clock.go", "n.IsRegistered() || !n.Record.Removed && len(n.Partitions) > 0", "n.IsRegistered() && !n.Record.Down"},
	}},
	{name: "cold-start-gains-minute", test: "TestColdStartWithClocksSlightlyAheadExpiresNothing", edits: []edit{
		{estimatorPath, "median.lower <= e.maxGapOffset", "median.lower <= e.maxGapOffset+ConvertDuration(time.Minute)"},
	}},
	{name: "undecided-item-is-read", test: "TestItemThatExpiredInOutageIsNeverRead", edits: []edit{
		{"dataplane/kv/expiry_check.go", "c.primary.GetLatestExpiryTime()+shift", "c.evaluationTime"},
	}},
	{name: "expiry-age-not-stored", test: "TestItemFromAfterRebootExpiresOnTime", edits: []edit{
		{"dataplane/kv/ttl.go", "return start + lifetime, expireAge", "return start + lifetime, 0"},
	}},
	{name: "expiry-age-ignored", test: "TestExpiryByAgeDeletesNoOtherItem", testPackage: "dataplane/kv", edits: []edit{
		{"dataplane/partition/expiry.go", " && h.ExpireAge <= bound.ExpireAge", ""},
	}},
	{name: "suspend-is-ignored", test: "TestSuspendOfAllMachinesDelaysNoExpiry", testPackage: "cluster/clustertime", edits: []edit{
		{"cluster/clustertime/suspend.go", "suspended <= StepThreshold", "true"},
	}},
	{name: "idle-node-stores-no-time", test: "TestRestartAfterIdleHourLosesNoTime", edits: []edit{
		{"node/nodecore/maintenance.go", "maxScrubInterval = 5 * time.Minute", "maxScrubInterval = 5 * time.Hour"},
	}},
	{name: "step-counts-for-delay", test: "TestAcceptedStepOfRunningClocksShortensNoDelay", edits: []edit{
		{estimatorPath, "clock.stepTotal += max(step, 0)", ""},
	}},
	{name: "missed-outage-counts-for-delay", test: "TestOutageThatAllClocksMissedShortensNoLaterDelay", edits: []edit{
		{timeStepPath, "timer.TimeWithoutSteps != 0 && total != 0", "false"},
	}},
	{name: "leader-change-is-cold-start", test: "TestNewLeaderTakesNoStepOfRunningClocksForPresentTime", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "return s.isRunning", "return false"},
	}},
	{name: "delayed-report-closes-gap", test: "TestHeartbeatFromBeforeColdStartHidesNoDowntime", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "isFromThisTerm && reported.gap", "reported.gap"},
	}},
	{name: "rebuild-trusts-empty-nodes", test: "TestRebuiltManagerWaitsForStoredTime", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "!e.mayStartFromWallClocks(now, hasTables)", "false"},
	}},
	{name: "pending-node-drops-stored-time", test: "TestStoredTimeIsDroppedOnlyUnderReleasedManager", testPackage: "cluster/clustertime", edits: []edit{
		{followerPath, "response.Admission != wire.Admission_ADMISSION_ADMITTED || ", ""},
	}},
	{name: "age-follows-time", test: "TestAcceptedStepForgetsNoRequestID", edits: []edit{
		{"dataplane/replica/clock.go", "if p.replica.log.GetAge() == 0 {", "if true {"},
	}},
	{name: "request-expiry-by-time", test: "TestAcceptedStepForgetsNoRequestID", edits: []edit{
		{"dataplane/kv/deduplicate.go", "removeExpiredRequests(primary, batch, age)", "removeExpiredRequests(primary, batch, primary.GetTime())"},
	}},
	{name: "age-from-earlier-entry", test: "TestAgeDoesNotJumpWhenRunningReplicaReturns", edits: []edit{
		{"dataplane/entrylog/log.go", "l.appendTime = now", "if l.appendTime == 0 {\nl.appendTime = now\n}"},
	}},
	{name: "age-from-truncated-entry", test: "TestAgeContinuesOnlyLastEntry", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/entrylog/log.go", "l.age = id.Time(entry.Time)", "l.age = max(l.age, id.Time(entry.Time))"},
	}},
	{name: "horizon-follows-step", test: "TestStepForwardShortensNoSession", testPackage: "dataplane/kv", edits: []edit{
		{"dataplane/kv/session_clock.go", "min(c.pendingOffset, offset)", "offset"},
	}},
	{name: "timer-not-postponed", test: "TestAcceptedGapFiresNoLaterTimer", edits: []edit{
		{timeStepPath, "latest := id.Time(timer.LatestTime)", "latest := id.Time(0)"},
	}},
	{name: "unconfirmed-gap-fires-date", test: "TestUnconfirmedGapDelaysOnlyDates", testPackage: "dataplane/activation", edits: []edit{
		{timeStepPath, " - primary.GetUnconfirmedGap()", ""},
	}},
	{name: "wide-median-confirms-gap", test: "TestUnreportedCorrectionMakesNoDateDue", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "e.clock.unconfirmedGap = lead", ""},
	}},
	{name: "date-not-stored", test: "TestAcceptedGapFiresOnlyEarlierTimer", testPackage: "dataplane/activation", edits: []edit{
		{timeStepPath, "if id.Time(timer.Time) != date {", "if false {"},
	}},
	{name: "present-time-waits-for-tick", test: "TestPresentTimeIsMedianFromSecondHeartbeatUntilAcceptance", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "return !isKnown ||", "return isKnown &&"},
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
