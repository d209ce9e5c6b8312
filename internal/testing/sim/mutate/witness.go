package main

const replicaWitnessPath, managerWitnessPath = "dataplane/replica/witness.go", "manager/nodes/witness.go"

// The rules of the witness.
var _ = registerMutants([]mutant{
	{name: "no-witness", focus: "rollback", edits: []edit{{
		replicaWitnessPath, "return q.host.environment.GetClusterVersion() >= id.ClusterVersion6", "return false",
	}}},
	{name: "witness-omits-secondary", test: "TestBlockRollbackLosesNoWriteWhoseHolderStaysSilent", edits: []edit{{
		"dataplane/replica/follower.go", "marks.position = max(marks.position, id.Position(message.DurablePosition))", "",
	}}},
	{name: "witness-omits-primary", test: "TestBlockRollbackLosesNoWriteWhoseHolderStaysSilent", edits: []edit{{
		replicaWitnessPath, "uint64(p.replica.durableIndex), h.durable", "uint64(p.replica.durableIndex), 0",
	}}},
	{name: "witness-commits-no-mark", test: "TestBlockRollbackLosesNoWriteWhoseHolderStaysSilent", edits: []edit{{
		managerWitnessPath, "wt.raisedNodes = append(wt.raisedNodes, n)", "",
	}}},
	{name: "witness-accepts-superseded-process", test: "TestOriginalOfAdmittedCloneAcknowledgesNoWrite", edits: []edit{{
		managerWitnessPath, " && r.AdmissionNumber == mark.AdmissionNumber", "",
	}}},
	{name: "witness-accepts-unreported-process", test: "TestWitnessRefusesProcessWhoseActivationIsUnreported", edits: []edit{{
		managerWitnessPath, "history.Incarnation == r.Incarnation", "true",
	}}},
	{name: "witness-answers-before-commit", test: "TestWitnessAwaitsCommitOnlyForUncommittedMark", testPackage: "manager/leader", edits: []edit{{
		managerWitnessPath, "!isActiveProcess(record, mark) || ", "",
	}}},
	{name: "round-counts-earlier-answer", test: "TestRoundNeedsItsOwnAnswersFromQuorum", testPackage: "manager/consensus", edits: []edit{{
		"manager/consensus/confirm.go", "bytes.Equal(message.Context, r.context)", "!bytes.Equal(message.Context, nil)",
	}}},
	{name: "round-needs-no-quorum", test: "TestDeposedLeaderIsNotConfirmed", testPackage: "manager/consensus", edits: []edit{{
		"manager/consensus/confirm.go", "2*confirmerCount > voterCount", "3*confirmerCount >= voterCount",
	}}},
	{name: "reads-never-share-request", test: "TestReadsAndWritesShareRequestToBusyLeader", edits: []edit{{
		"node/nodecore/witness.go", "w.isDelayed.Store(delay != 0)", "",
	}}},
	{name: "reads-wait-for-shared-request", test: "TestReadWithoutLastVoterNeedsNoSpaceOfManager", edits: []edit{{
		"node/nodecore/witness.go", "len(kinds) > 1", "false",
	}}},
	{name: "reads-without-witness", test: "TestOriginalOfAdmittedCloneAcknowledgesNoWrite", edits: []edit{{
		replicaWitnessPath, "w.agreed = agreed\n", "if true {\nreturn agreed\n}\n",
	}}},
	{name: "refused-voter-is-not-asked-again", test: "TestWriteCommitsAfterRestartOfVoterThatHasAcknowledgedIt", edits: []edit{{
		replicaWitnessPath, "f.sendIndexes(true)", "",
	}}},
	{name: "late-manager-replaces-primary", test: "TestQuorumWithoutLastVoterWaitsForManager", edits: []edit{{
		"dataplane/replica/primary.go", "!p.entryWait.isManagerLate() && !p.roundWait.isManagerLate()", "true",
	}}},
	{name: "late-round-replaces-primary", test: "TestWaitBehindPreviousRequestIsNoStallOfPrimary", testPackage: "dataplane/replica", edits: []edit{{
		"dataplane/replica/primary.go", " && !p.roundWait.isManagerLate()", "",
	}}},
	{name: "status-precedes-proposed-finalization", test: "TestFinalizationDoesNotFollowStatusWithOldVersion", edits: []edit{{
		"manager/managercore/admin.go", "if m.term.hasProposedVersion {", "if false {",
	}}},
	{name: "restored-manager-trusts-marks", test: "TestFailoverWaitsForRestartedHolder", edits: []edit{{
		"manager/nodes/heartbeat.go", "loadRestartWait(n)", "loadRestartWait(n)\nn.HasCompleteMark = true",
	}}},
	{name: "original-resumes-after-clone", test: "TestOriginalRestartsAfterAdmissionOfUnreportedClone", testPackage: "manager/leader", edits: []edit{{
		"manager/nodes/admission.go", " || isSuperseded(n, heartbeat)", "",
	}}},
	{name: "mark-is-complete-before-version-6", test: "TestRollbackOfWriteFromBeforeFinalizationWaitsForHolder", edits: []edit{{
		"manager/nodes/store_history.go", "n.HasCompleteMark || heartbeat.NeedsWitness", "true",
	}}},
})
