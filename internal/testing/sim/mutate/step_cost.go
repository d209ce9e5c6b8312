package main

var _ = registerMutants([]mutant{
	{name: "moved-timer-keeps-its-bound", test: "TestCallFollowsTimerThatStepBackHasMoved", testPackage: workflowTests, edits: []edit{
		{activationPath + "timer.go", "if indexTime < next.MinTimerTime {", "if false {"},
	}},
	{name: "second-timer-keeps-the-bound", test: "TestCallFollowsDueTimerOfUnloadedWorkflow", testPackage: workflowTests, edits: []edit{
		{recordPath + "timer.go", "next.MinTimerTime = max(min(next.MinTimerTime, timer.Time), 0)", ""},
	}},
	{name: "activation-precedes-its-confirmation", test: "TestConfirmationOfActivationOverlapsItsLoad", testPackage: workflowTests, edits: []edit{
		{activationPath + "arrival_confirmation.go", "case c.offered.number > c.confirmedCount:", "case false:"},
	}},
	{name: "waiting-result-is-not-copied", test: "TestWaitingResultDoesNotAliasItsFrame", testPackage: workflowTests, edits: []edit{
		{activationPath + "waiting_result.go", "t.heldResult = copyResult(result)", "t.heldResult = result"},
	}},
})
