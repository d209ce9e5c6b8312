package main

var _ = registerMutants([]mutant{
	{name: "returned-holder-not-awaited", test: "TestFailoverWaitsForHolderThatReturnsBeforeDeadline", testPackage: "manager/manager", edits: []edit{{
		"manager/manager/doubt.go", "return max(deadline, wait.extendedDeadline)", "return deadline",
	}}},
	{name: "doubt-wait-extended-repeatedly", test: "TestHolderInCrashLoopExtendsWaitOnce", testPackage: "manager/manager", edits: []edit{{
		"manager/manager/doubt.go", " && wait.extendedDeadline == 0", "",
	}}},
})
