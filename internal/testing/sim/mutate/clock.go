package main

const (
	bootPath      = "cluster/clustertime/boot.go"
	clockPath     = "cluster/clustertime/clock.go"
	estimatorPath = "cluster/clustertime/estimator.go"
	followerPath  = "cluster/clustertime/follower.go"
	publishPath   = "cluster/clustertime/publish.go"
	samplePath    = "cluster/clustertime/sample.go"
	timeStepPath  = recordPath + "clock.go"
)

// These mutants remove the rules of the cluster's time, of the age and of timers.
var _ = registerMutants([]mutant{
	{name: "majority-of-reporting-nodes", test: "TestClockAloneWithManagerMovesNoTime", testPackage: "cluster/clustertime", edits: []edit{
		{samplePath, "quorum.CountMajority(nodeCount)", "quorum.CountMajority(len(votes))"},
	}},
	{name: "only-wall-clocks-vote", test: "TestBriefStepOfAllClocksMovesNoTime", testPackage: "cluster/clustertime", edits: []edit{
		{samplePath, "return s.makeInterval(offset), isCurrent", "return s.makeInterval(offset), isCurrent && false"},
	}},
	{name: "wide-median-starts-clock", test: "TestSlowClockInBareMajorityGivesNoTime", testPackage: "cluster/clustertime", edits: []edit{
		{samplePath, "return median, median.isNarrow()", "return median, true"},
	}},
	{name: "no-outage-limit", test: "TestOutageAboveLimitWaitsForAcceptance", edits: []edit{
		{estimatorPath, " && outage <= ConvertDuration(e.config.MaxOutage)", ""},
	}},
	{name: "median-before-stored-time-starts-clock", test: "TestImplausibleOutageWaitsForCorrection", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "-stepThreshold <= outage && ", ""},
	}},
	{name: "no-settle-delay", test: "TestStepThatIsCorrectedLateNeverSettles", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "e.getDate(now) >= e.steps.settleTime", "true"},
	}},
	{name: "step-moves-steady-time", test: "TestAcceptedStepOfRunningClocksShortensNoDelay", edits: []edit{
		{estimatorPath, "e.steps.total += step", "e.bounds = e.bounds.addOffset(step)"},
	}},
	{name: "leader-ignores-own-pause", test: "TestPauseOfLeaderMovesNoTime", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "found && sendTime > now+StepThreshold", "false"},
	}},
	{name: "leader-ignores-suspend", test: "TestOutageCountsForTimersAndExpiry", edits: []edit{
		{estimatorPath, "if e.suspends.hasSuspended() {", "if false {"},
	}},
	{name: "node-ignores-suspend", test: "TestOutageCountsForTimersAndExpiry", edits: []edit{
		{followerPath, "if f.suspends.hasSuspended() {", "if false {"},
	}},
	{name: "request-precedes-suspend-check", test: "TestOutageCountsAsElapsed", testPackage: "cluster/clustertime", edits: []edit{
		{clockPath, " && !c.suspends.hasSuspended()", ""},
	}},
	{name: "reader-ignores-wall-clock", test: "TestReaderDetectsSuspend", testPackage: "cluster/clustertime", edits: []edit{
		{clockPath, "r.checkTime), wallElapsed)", "r.checkTime), 0*wallElapsed)"},
	}},
	{name: "reader-ignores-monotonic-clock", test: "TestReaderDetectsSuspend", testPackage: "cluster/clustertime", edits: []edit{
		{clockPath, "ConvertDuration(now-r.checkTime), ", "0, "},
	}},
	{name: "response-spans-suspend", test: "TestResponseFromBeforeSuspendStartsNoClock", testPackage: "cluster/clustertime", edits: []edit{
		{followerPath, ", false, now", ", false, min(f.minSendTime, now)"},
	}},
	{name: "stored-clock-spans-suspend", test: "TestSuspendBetweenProcessesDropsStoredClock", testPackage: "cluster/clustertime", edits: []edit{
		{bootPath, " + uint64(d.suspendedTime.Round(time.Second)/time.Second)", ""},
	}},
	{name: "no-round-trip-limit", test: "TestSlowRoundTripStartsNoClock", testPackage: "cluster/clustertime", edits: []edit{
		{followerPath, "if roundTrip > MaxRoundTrip &&", "if false &&"},
	}},
	{name: "votes-never-expire", test: "TestWallClocksVoteAfterLongManagerOutage", testPackage: "cluster/clustertime", edits: []edit{
		{followerPath, " && now-f.readingTime <= runningLifetime", ""},
	}},
	{name: "unsynchronized-clock-votes", test: "TestUnsynchronizedClocksAtRebootExpireNothing", edits: []edit{
		{samplePath, "return s.report.IsSynchronized ||", "return true ||"},
	}},
	{name: "uptime-gives-no-vote", test: "TestClocksWithoutNTPVoteFromUptimeOfStepDelay", testPackage: "cluster/clustertime", edits: []edit{
		{samplePath, ">= stepDelay", ">= 2*stepDelay"},
	}},
	{name: "running-clock-confirms-no-wall-clock", test: "TestRunningClockConfirmsUnsynchronizedClocks", testPackage: "cluster/clustertime", edits: []edit{
		{samplePath, "|| vote.isNarrow() &&", "|| false &&"},
	}},
	{name: "unsynchronized-leader-confirms-old-node", test: "TestSynchronizedLeaderConfirmsClocksOfOldNodes", testPackage: "cluster/clustertime", edits: []edit{
		{samplePath, " && boot.isWallClockSettled(e.config.StepDelay)", ""},
	}},
	{name: "unsynchronized-node-confirms-old-leader", test: "TestSynchronizedNodeConfirmsOutageOfOldLeader", testPackage: "cluster/clustertime", edits: []edit{
		{followerPath, " && f.suspends.boot.isWallClockSettled(StepDelay)", ""},
	}},
	{name: "tie-never-ends", test: "TestTieOfRunningAndWallClocksEndsAsStep", testPackage: "cluster/clustertime", edits: []edit{
		{samplePath, "return findMedian(b.wallVotes, nodeCount)", "return median, false"},
	}},
	{name: "tie-ends-as-outage", test: "TestTieOfRunningAndWallClocksEndsAsStep", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "isStep = !median.isNear(e.bounds.lower)", ""},
	}},
	{name: "running-clock-refutes-no-outage", test: "TestRunningClockRefutesOutageOfOtherNodes", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "return slices.ContainsFunc(votes.runningOffsets, median.isNear)", "return true"},
	}},
	{name: "hold-counts-as-round-trip", test: "TestSlowCommitsKeepTimeFromNoNode", testPackage: "cluster/clustertime", edits: []edit{
		{publishPath, "int64(now - receiveTime)", "0"},
	}},
	{name: "rebuild-loses-missed-step", test: "TestStepThatRebuildHasMissedShortensNoDelay", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "max(steps.total-e.steps.total, 0)", "id.Time(0)"},
	}},
	{name: "rebuild-continues-timeline", test: "TestSteadyTimeContinuesUnlessRebuildLacksRunningClocks", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "e.isRebuilt && len(votes.runningOffsets) == 0", "false"},
	}},
	{name: "step-is-restored-within-timeline", test: "TestRebuildWithRunningClocksKeepsSteadyTime", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "steps.revision.getTimeline() != own.getTimeline() && ", ""},
	}},
	{name: "other-timeline-votes-with-steady-time", test: "TestRestoredStepMovesNoDate", testPackage: "cluster/clustertime", edits: []edit{
		{samplePath, "offset += steps.total - leaderSteps.total", ""},
	}},
	{name: "other-timeline-votes-with-outdated-date", test: "TestStepRightAfterRestoredStepShortensNoDelay", testPackage: "cluster/clustertime", edits: []edit{
		{samplePath, " && steps.revision.getStepCount() == leaderSteps.revision.getStepCount()", " && true"},
	}},
	{name: "node-keeps-clock-of-other-timeline", test: "TestRestoredStepMovesNoDate", testPackage: "cluster/clustertime", edits: []edit{
		{followerPath, " && steps.revision.Continues(f.steps.revision)", ""},
	}},
	{name: "message-ordered-by-estimate", test: "TestMessageWithoutTimeKeepsOrderWithTimers", testPackage: workflowTests, edits: []edit{
		{timeStepPath, "message.MinAge = int64(r.Age)", ""},
	}},
	{name: "arrival-time-not-stored", test: "TestFailedMessageWithoutTimeStaysFirstAfterOutage", testPackage: workflowTests, edits: []edit{
		{activationPath + "inbox.go", "w.Partition.Propose(batch, nil)", ""},
	}},
	{name: "step-accepted-at-once", test: "TestStepOfAllClocksFiresNoTimer", edits: []edit{
		{estimatorPath, "\tcase !hasTables:\n", "\tcase true:\n"},
	}},
	{name: "restart-drops-running-clock", test: "TestColdStartWithClocksAheadFiresNoTimer", edits: []edit{
		{bootPath, "isCurrent && hasKeptRunning", "false"},
	}},
	{name: "time-not-stored-on-nodes", test: "TestColdRebuildAfterRebootWaitsBesideClocksAhead", edits: []edit{
		{"node/nodecore/clock.go", "c.stored = record.ClusterTime", "c.stored = nil"},
	}},
	{name: "time-committed-once", test: "TestShortOutageOfOldClusterDoesNotWait", edits: []edit{
		{publishPath, " || now >= e.proposalTime+commitInterval", ""},
	}},
	{name: "step-precedes-commit", test: "TestNodeLearnsStepOnlyAfterItsCommit", testPackage: "cluster/clustertime", edits: []edit{
		{publishPath, " || !e.matchesSteps(committed)", ""},
	}},
	{name: "delayed-sample-is-exact", test: "TestPausesAreNoStep", edits: []edit{
		{estimatorPath, "ConvertDuration(max(now-sendTime, 0))", "0"},
	}},
	{name: "sample-for-earlier-leader", test: "TestDelayedFirstHeartbeatsStartNoClock", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, "maxDelay: unbounded", "maxDelay: 0"},
	}},
	{name: "delayed-response-is-exact", test: "TestStepInSlowResponseTakesNoTimeBack", testPackage: "cluster/clustertime", edits: []edit{
		{followerPath, " + ConvertDuration(roundTrip)}", "}"},
	}},
	{name: "response-omits-uncertainty", test: "TestDelaysBelowLimitCostNoPrecision", testPackage: "cluster/clustertime", edits: []edit{
		{publishPath, "int64(e.bounds.upper - e.bounds.lower)", "0"},
	}},
	{name: "missed-step-is-ignored", test: "TestNodeThatHasMissedStepHasNoTime", testPackage: "cluster/clustertime", edits: []edit{
		{followerPath, " && !f.isOutdated", ""},
	}},
	{name: "minority-of-clocks", test: "TestWrongMinorityAtRebootMovesNoTime", testPackage: "cluster/clustertime", edits: []edit{
		{samplePath, "lower: lowers[len(lowers)-majority], upper: uppers[majority-1]", "lower: slices.Max(lowers), upper: slices.Max(uppers)"},
	}},
	{name: "down-nodes-have-no-vote", test: "TestClockAloneWithManagerFiresNoTimer", edits: []edit{
		{"manager/nodes/clock.go", "n.IsRegistered() || !n.Record.Removed && len(n.Partitions) > 0", "n.IsRegistered() && !n.Record.Down"},
	}},
	{name: "rebuild-trusts-empty-nodes", test: "TestRebuiltManagerWithoutStoredTimeWaitsForNTP", testPackage: "cluster/clustertime", edits: []edit{
		{estimatorPath, " && !e.isRebuilt)", ")"},
	}},
	{name: "accept-time-skips-cut-off-primary", test: "TestAcceptTimeWaitsForCutOffPrimary", edits: []edit{
		{"manager/admin/clock.go", "n.IsRegistered() &&", "false &&"},
	}},
	{name: "item-is-read-without-time", test: "TestOutageCountsForTimersAndExpiry", edits: []edit{
		{"dataplane/kv/expiry_check.go", "case !c.primary.ReadClock().IsKnown:", "case false:"},
	}},
	{name: "timers-miss-time-jump", test: "TestOutageCountsForTimersAndExpiry", edits: []edit{
		{"node/nodecore/clock.go", "s.Workflows.HandleTimeJump()", ""},
	}},
	{name: "lifetime-starts-without-time", test: "TestOnlyExpiringItemsNeedTime", testPackage: "dataplane/kv", edits: []edit{
		{"dataplane/kv/ttl.go", "if !clock.IsKnown {", "if false {"},
	}},
	{name: "workflow-runs-without-time", test: "TestWorkflowsWaitForTime", testPackage: workflowTests, edits: []edit{
		{activationPath + "instance.go", "if !w.Partition.ReadClock().IsKnown {", "if false {"},
	}},
	{name: "idle-node-stores-no-time", test: "TestRestartAfterIdleHourLosesNoTime", edits: []edit{
		{"node/nodecore/maintenance.go", "maxScrubInterval = 5 * time.Minute", "maxScrubInterval = 5 * time.Hour"},
	}},
	{name: "age-follows-time", test: "TestAcceptedStepForgetsNoRequestID", edits: []edit{
		{"dataplane/replica/clock.go", "if p.replica.log.GetAge() != 0 {", "if false {"},
	}},
	{name: "request-expiry-by-time", test: "TestAcceptedStepForgetsNoRequestID", edits: []edit{
		{"dataplane/kv/deduplicate.go", "removeExpiredRequests(primary, batch, age)", "removeExpiredRequests(primary, batch, primary.ReadClock().Time)"},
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
	{name: "step-counts-for-delay", test: "TestOutageThatAllClocksMissedShortensNoLaterDelay", edits: []edit{
		{timeStepPath, "id.Time(timer.TimeWithoutSteps) + r.StepTotal", "id.Time(timer.TimeWithoutSteps)"},
	}},
	{name: "date-not-stored", test: "TestPastDateIsKeptAfterStepBack", testPackage: workflowTests, edits: []edit{
		{timeStepPath, "case indexTime != condition.endTime || timer.MinAge != 0:", "case false:"},
	}},
	{name: "time-offset-not-stored", test: "TestStepBackKeepsDelaysAndDates", testPackage: workflowTests, edits: []edit{
		{activationPath + "timer_sweep.go", "if !s.scan.IsRunning() {", "if false {"},
	}},
	{name: "outage-hides-step-back", test: "TestOutageHidesNoStepBack", testPackage: workflowTests, edits: []edit{
		{activationPath + "timer_sweep.go", "highest.StepTotal-current.StepTotal", "0"},
	}},
	{name: "new-timer-misses-sweep", test: "TestStepBackDuringStepsKeepsDelays", testPackage: workflowTests, edits: []edit{
		{timeStepPath, "current.FindEarlierIndex(timer); isLate", "current.FindEarlierIndex(timer); isLate && false"},
	}},
	{name: "call-ordered-by-time", test: "TestStepBackDelaysNoMessageOrEffectAndKeepsOrder", testPackage: workflowTests, edits: []edit{
		{activationPath + "instance.go", "w.inbox.removedCount < queued.inboxPosition", "id.Time(next.message.Time) <= queued.time"},
	}},
})
