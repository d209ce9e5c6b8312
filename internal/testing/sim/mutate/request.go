package main

// These mutants remove the rules for requests with a reply.
var _ = registerMutants([]mutant{
	{name: "attempt-after-timeout", focus: "request", edits: []edit{
		{outboxPath + "delivery.go", "o.sentCount > 0 && !o.hasTimedOut()", "o.sentCount > 0"},
		{activationPath + "request.go", " && clocks.FindDueTime(request) > clocks.Time", " && clocks.IsKnown"},
	}},
	{name: "timeout-unchecked-after-confirmation", focus: "request", edits: []edit{
		{outboxPath + "delivery.go", "o.sentCount > 0 && !o.hasTimedOut()", "o.sentCount > 0"},
	}},
	{name: "expired-request-leaves-inbox", focus: "request", edits: []edit{
		{activationPath + "inbox.go", "for isLoaded && record.IsRequest(next.message)", "for false && record.IsRequest(next.message)"},
	}},
	{name: "late-result-is-second-reply", focus: "request", edits: []edit{{
		activationPath + "request.go", "	if !w.acceptsResult(name, request) || result.IdempotencyKey",
		`if request == nil && result.IdempotencyKey != "" {
			request = &wire.StoredMessage{Method: "reply", Cause: w.Partition.DrawCause(), Reply: result}
			result.Name, w.Control.TimerCount = "1", w.Control.TimerCount+1
		} else if !w.acceptsResult(name, request) || result.IdempotencyKey`,
	}}},
	{name: "reply-ordered-by-time", focus: "request", edits: []edit{
		{activationPath + "request.go", "w.Partition.GetClusterVersion() >= id.ClusterVersion6", "false"},
	}},
	{name: "reply-count-not-stored", focus: "request", edits: []edit{
		{recordPath + "workflow.go", "ReplyCount: next.ReplyCount,", ""},
	}},
	{name: "reply-without-schedule-entry", focus: "request", edits: []edit{
		{activationPath + "request.go", "w.Partition.GetClusterVersion() >= id.ClusterVersion6", "false"},
		{activationPath + "request.go", "	batch.Put(w.MakeEntry(id.Time(request.Time), name))\n", ""},
		{activationPath + "timer.go", "timerCount > 0 && s.hasCallOrMessage()", "false && s.hasCallOrMessage()"},
	}},
	{name: "request-count-not-stored", focus: "request", edits: []edit{
		{recordPath + "workflow.go", " RequestCount: next.RequestCount,", ""},
	}},
	{name: "failed-request-commits", focus: "request", edits: []edit{
		{activationPath + "step.go", `if result.Error != "" {
		response`, `if result.Error != "" && t.request != nil && t.commitStep(result, evaluationTime, result.Error) == nil {
		return
	} else if result.Error != "" {
		response`},
	}},
	{name: "reply-to-other-request", testPackage: workflowTests, test: "TestReplyToAnotherRequestOrRepeatedReplyIsIgnored", edits: []edit{
		{activationPath + "request.go", ` || result.IdempotencyKey != "" && result.IdempotencyKey != request.Reply.IdempotencyKey`, ""},
	}},
	{name: "attempt-after-cancellation", testPackage: workflowTests, test: "TestEndOfWorkflowEndsAttemptsAndKeepsResult", edits: []edit{
		{activationPath + "request.go", " || name < workflow.Control.GetFirstTimerName()", ""},
	}},
})
