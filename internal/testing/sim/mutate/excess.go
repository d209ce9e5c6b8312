package main

var _ = registerMutants([]mutant{
	{name: "second-rebuild-waits", test: "TestRebuiltManagerThatLosesItsQuorumIsRebuiltAgain", edits: []edit{{
		"manager/consensus/bootstrap.go", "rebuildRetryWindow && !m.peers.isQuorumLost()", "rebuildRetryWindow",
	}}},
})
