package main

const lineagePath = "dataplane/replica/lineage.go"

var _ = registerMutants([]mutant{
	{name: "quarantine-without-evidence", test: "TestPrimaryWithUnacknowledgedWriteRejoinsAfterTheWait", edits: []edit{{
		lineagePath, "recoveryCount < lineage.RecoveryCount && ", "",
	}}},
	{name: "evidence-ignored", test: "TestLostWriteIsNotDeletedWithObsoleteReplica", edits: []edit{{
		lineagePath, "return number < fork.Number && (number >", "return false && (number >",
	}}},
	{name: "append-discards-unsaved-suffix", test: "TestLostWriteIsNotOverwritten", edits: []edit{{
		"dataplane/replica/secondary.go", "if r.history.deferMessage(from.Peer, message) {", "if false {",
	}}},
	{name: "fetch-discards-unsaved-suffix", test: "TestLostWriteIsNotOverwrittenByFetch", edits: []edit{{
		"dataplane/replica/commands.go", "if r.history.deferCommand(command) {", "if false {",
	}}},
	{name: "delete-discards-unsaved-suffix", test: "TestLostWriteIsNotDeletedWithObsoleteReplica", edits: []edit{{
		"dataplane/replica/commands.go", " && r.history.deferCommand(command) {", " && false {",
	}}},
	{name: "other-store-extends-doubt-wait", test: "TestHolderThatStartsOnAnotherStoreExtendsNoWait", testPackage: "manager/leader", edits: []edit{{
		"manager/promotion/doubt.go", "case n.HoldsStore(m.Store):", "default:",
	}}},
	{name: "member-change-repeated", test: "TestDelayedAttemptOfMemberChangeTakesNoEffect", edits: []edit{{
		"manager/managercore/admin.go", "case response != nil:\n\t\treturn nil, nil", "case response != nil:\nreturn call.attempt()",
	}}},
	newManagerMutant("member-change-undoes-later-one", "TestInterruptedMemberChangeUndoesNoLaterOne",
		edit{"manager/admin/deduplication.go", "return bytes.Equal(later.Body, record.Body)", "return false && bytes.Equal(later.Body, record.Body)"}),
	{name: "discard-exceeds-first-attempt", test: "TestDelayedAttemptOfDiscardSparesLaterLoss", edits: []edit{{
		"manager/admin/damage.go", "!isWithinFirstAttempt(call, lost):", "false:",
	}}},
	{name: "proxied-message-is-direct-contact", test: "TestLeaderThatHearsOnlyProxiedNodesTransfersLeadership", edits: []edit{{
		"manager/managercore/member.go", " && now-m.directContactTime < liveness.IsolationTimeout", "",
	}}},
	{name: "balancing-before-inventory", test: "TestBalancingWaitsForInventoryOfTarget", testPackage: "manager/placement", edits: []edit{{
		"manager/placement/balance.go", " && !n.IsUninspected", "",
	}}},
})
