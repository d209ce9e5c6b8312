package main

const lineagePath = "dataplane/replica/lineage.go"

var _ = registerMutants([]mutant{
	{name: "former-primary-quarantined", test: "TestPrimaryWithUnacknowledgedWriteRejoinsAfterTheWait", edits: []edit{{
		lineagePath, "lastNumber == uint64(r.primaryNumber)", "false",
	}}},
	{name: "restarted-holder-rejoins", test: "TestUnrecordedCommitIsNotOverwritten", edits: []edit{{
		lineagePath, "lastNumber == uint64(r.primaryNumber)", "true",
	}}},
	{name: "other-store-extends-doubt-wait", test: "TestHolderThatStartsOnAnotherStoreExtendsNoWait", testPackage: "manager/manager", edits: []edit{{
		"manager/manager/doubt.go", "n.storeHeartbeatTimes[m.store]", "n.reachableSince",
	}}},
	{name: "member-change-repeated", test: "TestDelayedAttemptOfMemberChangeTakesNoEffect", edits: []edit{{
		"manager/managercore/admin.go", "case !isComplete:", "case !isComplete || true:",
	}}},
	{name: "balancing-before-inventory", test: "TestBalancingWaitsForInventoryOfTarget", testPackage: "manager/placement", edits: []edit{{
		"manager/placement/balance.go", " && !target.IsUninspected", "",
	}}},
	{name: "corruption-forgotten", test: "TestCorruptionWithoutFileQuarantinesAllTablesOnce", testPackage: "storage/store", edits: []edit{{
		"storage/store/db.go", "err = db.markCorrupt(err)", "",
	}}},
})
