package main

const evidencePath, replicaDoubtPath = "storage/restart/evidence.go", "dataplane/replica/doubt.go"

// The rules by which a restart is judged, and a clone is fenced.
var _ = registerMutants([]mutant{
	{name: "no-memory-mark", focus: "rollback", edits: []edit{{evidencePath, "if isBehind || log.IsCopy() {", "if log.IsCopy() {"}}},
	{name: "mark-not-advanced", test: "TestRollbackWithSilentHolderLosesNoWrite", edits: []edit{{
		"storage/wal/wal.go", "if l.mark != nil {", "if false {",
	}}},
	{name: "no-file-identity", test: "TestRollbackWithSilentHolderLosesNoWrite", edits: []edit{{
		evidencePath, "if isBehind || log.IsCopy() {", "if isBehind {",
	}}},
	{name: "suspicion-times-out", test: "TestRollbackWithSilentHolderLosesNoWrite", edits: []edit{{
		"manager/promotion/doubt.go", "case response.Suspected:", "case false:",
	}}},
	{name: "suspicion-not-stored", test: "TestSuspicionSurvivesSecondRestart", edits: []edit{{
		replicaDoubtPath, "return max(storeLevel, savedLevel)\n", "return storeLevel\n",
	}}},
	{name: "evidence-cleared-before-doubt-is-stored", test: "TestSuspicionSurvivesCrashBeforeFinalization", edits: []edit{{
		"node/nodecore/restart.go", "if isSaved {", "if true {",
	}}},
	{name: "suspicion-only-in-memory", test: "TestSuspicionSurvivesRebootBeforeAdmission", edits: []edit{{
		evidencePath, "return e.log.MarkAsCopy()", "return nil",
	}}},
	{name: "crash-leaves-doubt", edits: []edit{{
		"manager/nodes/restart.go", "MarkIsCurrent = isMarkCurrent(n.Record, heartbeat)", "MarkIsCurrent = false",
	}}},
	{name: "clean-stop-revives-doubt", test: "TestDoubtThatEndsAfterCleanStopStaysEnded", edits: []edit{{
		replicaDoubtPath, "return max(storeLevel, savedLevel)\n",
		"if admission.GetCleanStop() != nil {\nsavedLevel = max(savedLevel, wire.DoubtLevel_DOUBT_LEVEL_UNPROVEN)\n}\nreturn max(storeLevel, savedLevel)\n",
	}}},
	{name: "no-admission-number", test: "TestPrimaryIgnoresProcessBeforeOneThatItHasHeard", testPackage: "manager/leader", edits: []edit{{
		replicaDoubtPath, "if message.AdmissionNumber > f.admissionNumber {", "if carriesAdmissionNumber(message.Type) {",
	}}},
	{name: "promote-omits-admission-numbers", test: "TestPrimaryIgnoresProcessBeforeOneThatWasSealed", testPackage: "manager/leader", edits: []edit{{
		"manager/reconfigure/promote.go", " Admissions: rc.listAdmissions(p),", "",
	}}},
	{name: "original-ignores-admitted-copy", test: "TestOriginalRestartsAsSuspectedAfterAdmissionOfCopy", testPackage: "manager/leader", edits: []edit{{
		"manager/nodes/restart.go", "if heartbeat.AwaitsActivation && ", "if false && ",
	}}},
	{name: "copy-activates-unrecorded", test: "TestOriginalLacksNoWriteOfUnreportedCopy", edits: []edit{{
		"node/agent/admission.go", "if a.identity.IsSuspected && ", "if false && ",
	}}},
	{name: "file-copy-displaces", test: "TestCopyDoesNotDisplaceRunningNodeWhileVoterStaysDown", testPackage: "manager/leader", edits: []edit{{
		admissionPath, " && !heartbeat.Suspected && ", " && ",
	}}},
	{name: "dead-predecessor-is-admitted", test: "TestDelayedHeartbeatOfDeadProcessRestartsNoSuccessor", edits: []edit{{
		admissionPath, " || mayPrecedeStart(n, heartbeat)", "",
	}}},
	{name: "dead-first-process-is-admitted", test: "TestDelayedHeartbeatOfFirstProcessRestartsNoActiveSuccessor", edits: []edit{{
		admissionPath, "(precedesFirstActivation ||", "(false && precedesFirstActivation ||",
	}}},
	{name: "own-suspicion-restarts-node", test: "TestOwnDelayedHeartbeatRestartsNoCopiedNodeAfterRebuild", edits: []edit{{
		"manager/nodes/store_history.go", "slices.Equal(r.EarlierIncarnations, []uint64{0})", "false",
	}}},
	{name: "delayed-heartbeat-renews-suspicion", test: "TestOwnDelayedHeartbeatRenewsNoSuspicion", edits: []edit{{
		"manager/nodes/restart.go", " && ensureHistory(n).Incarnation != heartbeat.Incarnation", "",
	}}},
	{name: "copy-at-same-address-displaces", test: "TestCopyAtSameAddressDoesNotDisplaceRunningNode", testPackage: "manager/leader", edits: []edit{{
		admissionPath, "mayBeDelayed || heartbeat.Suspected ||", "mayBeDelayed ||",
	}}},
	{name: "suspected-member-times-out", test: "TestSuspectedMemberWaitsForHolderWithoutTimeout", testPackage: "manager/consensus", edits: []edit{{
		"manager/consensus/doubt.go", `return d.findAwaitedVoter(end) == "" && `, "return ",
	}}},
})
