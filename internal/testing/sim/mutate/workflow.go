package main

const (
	activationPath  = "dataplane/workflow/activation/"
	maintenancePath = "dataplane/workflow/maintenance/"
	outboxPath      = "dataplane/workflow/outbox/"
	recordPath      = "dataplane/workflow/record/"
	// workflowTests is the package whose tests drive the whole workflow engine.
	workflowTests = "dataplane/workflow/workflowcore"
)

// These mutants remove the rules for lost workers and failing deliveries.
var _ = registerMutants([]mutant{
	{name: "loss-aborts-call", focus: "worker", edits: []edit{{
		activationPath + "loss.go", "w.table.lostCalls.addLoss(w.Key, step.call, w.Partition.DrawCause()[0])",
		"w.calls.failCall(makeHandlerError(message))",
	}}},
	{name: "loss-parks-workflow", testPackage: workflowTests, test: "TestBackoffOfLostMessageDoublesAcrossFailovers", edits: []edit{{
		activationPath + "failure.go", "!details.isLoss && next.FailureCount", "next.FailureCount",
	}}},
	{name: "loss-counts-as-attempt", testPackage: workflowTests, test: "TestBackoffOfLostMessageDoublesAcrossFailovers", edits: []edit{{
		activationPath + "failure.go", " || *next.SelectLoss(isRun) != details.isLoss", "",
	}}},
	{name: "call-overtakes-lost-message", testPackage: workflowTests, test: "TestBackoffOfLostMessageDoublesAcrossFailovers", edits: []edit{{
		activationPath + "loss.go", "if w.Control.HasMessageLoss && remaining <= 0", "if false && remaining <= 0",
	}}},
	{name: "stuck-workflow-unloaded", testPackage: workflowTests, test: "TestOnlyTheMessageThatEndsItsWorkerIsStuck", edits: []edit{{
		activationPath + "instance.go", " || w.failures.stuckLink.IsLinked()", "",
	}}},
	{name: "repeated-call-forgets-losses", testPackage: workflowTests, test: "TestRepeatedCallKeepsItsLossesWhileWorkerRestarts", edits: []edit{{
		activationPath + "loss.go", "l.calls[hash].lossCount + 1", "1",
	}}},
	{name: "late-losses-ignored", testPackage: workflowTests, test: "TestRunFunctionThatEndsItsWorkerLateBacksOffAlone", edits: []edit{{
		"dataplane/workflow/dispatch/isolation.go", "c.Late + 1", "c.Late",
	}}},
	{name: "link-failure-counts-as-loss", testPackage: workflowTests, test: "TestFlappingLinkStartsNoBackoff", edits: []edit{{
		"dataplane/workflow/dispatch/isolation.go", " && !t.Worker.registration.FollowsLinkFailure", "",
	}}},
	{name: "step-shares-backoff-range", testPackage: workflowTests, test: "TestSinkThatEndsItsWorkerLateParksNoSlowWorkflow", edits: []edit{{
		"dataplane/workflow/dispatch/isolation.go", "backoff/8*13 + backoff/8192*", "backoff + backoff/512*",
	}}},
	{name: "retry-takes-first-permit", testPackage: workflowTests, test: "TestHangingRetriesDelayNoFirstDeliveryAfterFailover", edits: []edit{{
		outboxPath + "outbox.go", "o.mayBeRetry && o.deferRetry() || ", "",
	}}},
})
