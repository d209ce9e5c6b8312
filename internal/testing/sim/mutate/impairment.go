package main

const impairmentSeeds = "TestQuickImpairmentSeeds"

// These mutants remove the rules about voters that reach the manager but do not work.
var _ = registerMutants([]mutant{
	{name: "health-ignores-cut-links", test: impairmentSeeds, edits: []edit{{
		"manager/view/working.go", "IsFull && !ns.IsDisconnected(p, m)", "IsFull",
	}}},
	{name: "health-ignores-full-disks", test: impairmentSeeds, edits: []edit{{
		"manager/view/working.go", "ns.IsComplete(p, m) && !ns.GetNode(m.Node).IsFull &&", "ns.IsComplete(p, m) &&",
	}}},
	{name: "dial-failures-not-reported", test: impairmentSeeds, edits: []edit{{
		"cluster/liveness/link_monitor.go", "dial.failureCount >= minDialFailureCount", "false",
	}}},
	{name: "disconnected-voter-stays", test: impairmentSeeds, edits: []edit{{
		"manager/scheduler/repair.go", "rp.nodes.IsDisconnectionExpired(p, m) || ", "",
	}}},
	{name: "balancing-copy-keeps-full-voter", test: "TestBalancingCopyReplacesVoterThatHasLongBeenFull", testPackage: "manager/leader", edits: []edit{{
		"manager/scheduler/maintain.go", "view.OrderTrueFirst(mt.repairer.isUnusable(p, a), mt.repairer.isUnusable(p, b)),", "",
	}}},
	{name: "full-voter-stays", test: impairmentSeeds, edits: []edit{{
		"manager/scheduler/repair.go", " || n.Condition.IsFullExpired", "",
	}}},
	{name: "new-leader-cancels-copy-for-cut-voter", test: impairmentSeeds, edits: []edit{{
		"manager/scheduler/repair.go", "!rp.nodes.IsKnownWorking(p, m)", "!rp.nodes.IsReachable(m)",
	}}},
	{name: "failover-waits-for-replace-delay", test: impairmentSeeds, edits: []edit{{
		"manager/leader/reconcile.go", "l.reconfigurer.RetryAttempt(p, view.ReasonFailover)",
		"if p.Incarnation == 0 || l.nodes.IsReachable(p.GetPrimaryMember()) || l.nodes.IsAbandoned(p.GetPrimaryMember()) {\n" +
			"l.reconfigurer.RetryAttempt(p, view.ReasonFailover)\n}",
	}}},
})
