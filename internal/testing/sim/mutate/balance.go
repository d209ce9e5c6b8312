package main

// These mutants remove the rules by which primaries follow the load.
var _ = registerMutants([]mutant{
	{name: "weight-ignores-peers", test: "TestUniformLoadMovesNoPrimary", edits: []edit{
		{"manager/weight/weight.go", "return 2*exceededCount > reportedCount", "return reportedCount > 0"},
	}},
	{name: "weight-ignores-spare-time", test: "TestSlowNodeWithSpareTimeKeepsItsPrimaries", edits: []edit{
		{"manager/weight/weight.go", "own.BusyShare >= minBusyShare && own.QueueDelay >= minQueueDelay && ", ""},
	}},
	{name: "evidence-never-decays", test: "TestBriefSlowdownsMoveNoPrimary", edits: []edit{
		{"manager/weight/weight.go", "return max(duration-2*elapsed, 0)", "return duration"},
	}},
	{name: "cpu-evidence-counts-for-disk", test: "TestBriefSlowSyncsMoveNoHotPartition", edits: []edit{
		{"manager/weight/weight.go", "case w.ioEvidence == VerdictDelay ||", "case w.evidence == VerdictDelay ||"},
	}},
	{name: "weight-rises-without-hysteresis", test: "TestPrimariesLeaveSlowNodeAndReturn", edits: []edit{
		{"manager/weight/weight.go", " && isCalm(own, peers))", ")"},
	}},
	{name: "busy-node-repeats-failed-rise", test: "TestBusyNodeRepeatsNoFailedRise", testPackage: "manager/weight", edits: []edit{
		{"manager/weight/weight.go", "w.relapseCount > 0 &&", "false &&"},
	}},
	{name: "balancing-ignores-weight", test: "TestPrimariesLeaveSlowNodeAndReturn", edits: []edit{
		{"manager/placement/balance.go", "n.PrimaryCount, n.PrimaryWeight.GetValue()", "n.PrimaryCount, 1"},
	}},
	{name: "balancing-refills-outlier", test: "TestOutlierGetsNoPrimaryBeforeItsVerdict", testPackage: "manager/leader", edits: []edit{
		{"manager/placement/balance.go", " && !target.PrimaryWeight.IsSuspected()", ""},
	}},
	{name: "new-leader-forgets-weights", test: "TestPrimariesLeavePausedHostsAndStay", testPackage: "manager/leader", edits: []edit{
		{"manager/nodes/heartbeat.go", "weight.DecodeWeight(n.Record.PrimaryWeight)", "weight.Weight{}"},
	}},
	{name: "weight-ignores-acknowledgements", test: "TestFewCallsAreLateWhilePausesMoveBetweenHosts", testPackage: "manager/leader", edits: []edit{
		{"manager/nodes/heartbeat.go", "= heartbeat.FollowerDelays", "= nil"},
	}},
	{name: "move-saturates-target", test: "TestPrimariesSettleNearSaturation", testPackage: "manager/leader", edits: []edit{
		{"manager/placement/balance.go", ">= weight.SaturatedShare", ">= 9*weight.SaturatedShare"},
	}},
	{name: "hot-partition-saturates-primary-zone", test: "TestHotPartitionReturnsToPrimaryZoneOnlyWithSpareTime", edits: []edit{
		{"manager/scheduler/primary_zone.go", ">= weight.SaturatedShare", ">= 9*weight.SaturatedShare"},
	}},
	{name: "primary-zone-causes-relapse", test: "TestReturnToBusyPrimaryZoneCausesNoRelapse", edits: []edit{
		{"manager/weight/weight.go", "return now < w.retryEnd &&", "return false &&"},
	}},
	{name: "upgrade-ignores-cells", test: "TestUpgradeFillsItsLastBatches", testPackage: "manager/leader", edits: []edit{
		{"manager/admin/upgrade_plan.go", "counts[peer.ID]++", "counts[peer.ID] = 0"},
	}},
	{name: "weight-changes-during-creation", test: "TestCreationOfLargeTableChangesNoWeight", testPackage: "manager/leader", edits: []edit{
		{"manager/nodes/weight.go", " && attemptCount < minBurstAttemptCount", ""},
	}},
	{name: "creation-awaits-only-quorum", test: "TestCreationWaitsForSlowVoter", testPackage: "manager/leader", edits: []edit{
		{"manager/reconfigure/promote.go", "needsAllResponses || a.Reason == view.ReasonCreate", "needsAllResponses || false"},
	}},
	{name: "lost-weight-is-unbounded", test: "TestLateAcknowledgementVerdicts", testPackage: "manager/weight", edits: []edit{
		{"manager/weight/lateness.go", "lostWeight += p.LostWeight", ""},
	}},
	{name: "stall-ignores-slow-voter", test: "TestPrimaryThatWaitsForSlowVoterIsReplacedOnlyAfterLongStall", testPackage: "manager/leader", edits: []edit{
		{"manager/reconfigure/stall.go", "!st.nodes.NeedsSlowVoter(p, p.Primary)", "true"},
	}},
	{name: "promotion-ignores-slow-voter", test: "TestPromotionThatNeedsSlowVoterIsNotRepeated", testPackage: "manager/leader", edits: []edit{
		{"manager/reconfigure/promote.go", "rc.nodes.NeedsSlowVoter(p, primary.Node)", "false"},
	}},
	{name: "move-needs-slow-source", test: "TestNoMoveFromSlowNodeThatQuorumNeeds", testPackage: "manager/leader", edits: []edit{
		{"manager/scheduler/maintain.go", "isWritable(m) && m.Node != p.Primary", "isWritable(m)"},
	}},
	{name: "lossy-node-keeps-primaries", focus: "balance", edits: []edit{
		{"manager/scheduler/maintain.go", "c.IsSlow && (p.HasQuorum(isFast)", "false && (p.HasQuorum(isFast)"},
	}},
	{name: "hot-partitions-stay-together", test: "TestHotPartitionsMoveApart", edits: []edit{
		{"manager/scheduler/primary_balance.go", "if n.PrimaryWeight.HasSurplus {", "if false {"},
	}},
	{name: "hot-partition-moves-without-gain", test: "TestSingleHotPartitionStays", edits: []edit{
		{"manager/scheduler/primary_balance.go", " || target.Signals.Cost+cost > source.Signals.Cost-cost/2", ""},
	}},
	{name: "surplus-reaches-weight-zero", test: "TestSingleHotPartitionStays", edits: []edit{
		{"manager/weight/weight.go", "max(level, 1)", "level"},
	}},
	{name: "hot-partition-moves-by-count", test: "TestSingleHotPartitionStays", edits: []edit{
		{"manager/scheduler/primary_balance.go", "coldMover{mover{bl}, hotCost}", "mover{bl}"},
	}},
	{name: "overloaded-node-keeps-replicas", test: "TestReplicasLeaveNodeThatIsOverloadedWithoutPrimaries", edits: []edit{
		{"manager/placement/node.go", " * n.PrimaryWeight.GetReplicaShare()", ""},
	}},
	{name: "restart-awaits-no-primaries", test: "TestRollingRestartKeepsPrimariesNearMean", testPackage: "manager/leader", edits: []edit{
		{"manager/view/node_set.go", "n.PrimaryReturnDeadline = startTime, startTime+primaryReturnTimeout", "n.PrimaryReturnDeadline = startTime, 0"},
	}},
	{name: "successor-ignores-weight", test: "TestFailoverAndDrainFollowWeights", testPackage: "manager/leader", edits: []edit{
		{"manager/placement/balance.go", "a.getPrimaryLoad().compareTo(b.getPrimaryLoad())", "a.PrimaryCount - b.PrimaryCount"},
	}},
	{name: "upgrade-awaits-no-primaries", test: "TestUpgradeDrainsNextBatchAfterPrimariesReturn", testPackage: "tools/cli", edits: []edit{
		{"tools/cli/upgrade.go", "len(batch.UnsettledNodes) == 0 ||", "true ||"},
	}},
	{name: "primary-zone-outranks-weight", test: "TestPrimariesLeavePrimaryZoneByWeight", testPackage: "manager/leader", edits: []edit{
		{"manager/placement/spread.go", " && n.PrimaryWeight.IncludesIndex(partition.GetIndex())", ""},
	}},
})
