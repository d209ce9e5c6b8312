package main

const splitPath, childPath, stagingPath = "dataplane/replica/split.go", "dataplane/replica/child.go", "dataplane/staging/staging.go"

var _ = registerMutants([]mutant{
	{name: "puts-not-mirrored", focus: "split", edits: []edit{{
		stagingPath, "case bytes.HasPrefix(mutation.Key, s.area[:]):", "case bytes.HasPrefix(mutation.Key, s.area[:]) && mutation.Operation != partition.OperationPut:",
	}}},
	{name: "deletes-not-mirrored", focus: "split", edits: []edit{{
		stagingPath, "case bytes.HasPrefix(mutation.Key, s.area[:]):", "case bytes.HasPrefix(mutation.Key, s.area[:]) && mutation.Operation == partition.OperationPut:",
	}}},
	{name: "range-deletions-not-mirrored", test: "TestChildrenGetTheLatestRecordsUnderConcurrentWrites", testPackage: "dataplane/staging", edits: []edit{{
		stagingPath, "if deleted.IsEmpty() {", "if true {",
	}}},
	{name: "keep-staged-records", test: "TestChildrenGetTheLatestRecordsUnderConcurrentWrites", testPackage: "dataplane/staging", edits: []edit{{
		stagingPath, "s.deleteAreas(&batch)\n\tbatch.Put(", "batch.Put(",
	}}},
	{name: "backfill-committed-only", focus: "split", edits: []edit{{
		stagingPath, "isLoaded := s.primary.TryScan(query, func(key, value", "isLoaded := s.primary.GetCommitted().TryScan(query, func(key, value",
	}}},
	{name: "records-staged-for-the-sibling", focus: "split", edits: []edit{{stagingPath, "< s.middleHash", ">= s.middleHash"}}},
	{name: "no-drain", focus: "split", edits: []edit{{
		splitPath, " && s.isHeldByAll(p.replica.log.GetLastIndex()):", ":",
	}}},
	{name: "drain-quorum-only", focus: "split", edits: []edit{{
		splitPath, "s.isHeldByAll(p.replica.log.GetLastIndex()):", "p.replica.commit == p.replica.log.GetLastIndex():",
	}}},
	{name: "ended-term-is-reported-once", test: "TestPartitionFailsOverAfterLostReportOfDrainTimeout", edits: []edit{{
		"dataplane/replica/replica.go", "\tr.responder.handleTick()\n", "",
	}}},
	{name: "drain-counts-copying-voter", test: "TestVoterThatLosesItsRowsEndsTheDrain", edits: []edit{{
		splitPath, "f.consistentMatch < index || f.isInDoubt ||", "f.match < index ||",
	}}},
	{name: "stable-index-passes-split", test: "TestVoterThatLacksOnlySplitIsNotReset", edits: []edit{{
		splitPath, "min(r.commit, id.Index(split.Index-1))", "r.commit",
	}}},
	{name: "read-after-split-entry", test: "TestParentThatMissesTheSplitServesNoRead", edits: []edit{
		{"dataplane/replica/host.go", "r.role == rolePrimary && r.primary.isServing():", "r.role == rolePrimary && r.primary.state >= primaryServing:"},
		{"dataplane/replica/primary.go", "\tp.loader.Stop()\n", ""},
		{childPath, "\tr.leaveTerm()\n", ""},
	}},
	{name: "successor-serves", focus: "split", edits: []edit{{
		"dataplane/replica/primary.go", ", index == p.changeIndex && p.configuration.Split != nil:", ":",
	}}},
	{name: "finalize-after-split", focus: "split", edits: []edit{
		{"dataplane/replica/primary.go", "responseType = wire.ResponseType_RESPONSE_TYPE_SPLIT_COMMITTED", "if p.finalIndex != 0 {\nresponseType = wire.ResponseType_RESPONSE_TYPE_SPLIT_COMMITTED\n}"},
		{"dataplane/replica/primary.go", "case p.state == primaryReady && p.finalIndex == 0:", "case p.state >= primaryReady && p.finalIndex == 0:"},
		{"dataplane/replica/primary.go", "kind != wire.EntryKind_ENTRY_KIND_SPLIT {", "kind == wire.EntryKind_ENTRY_KIND_WRITE {"},
	}},
	{name: "record-uncommitted-split", focus: "split", edits: []edit{{
		splitPath, "p.state = primarySplitting", "p.state = primarySplit\np.respondReady()",
	}}},
	{name: "restart-index", focus: "split", edits: []edit{{
		"dataplane/replica/service.go", "uint64(p.replica.log.GetLastIndex()+1)", "uint64(p.replica.log.GetLastIndex()+2-p.replica.log.GetFirstIndex())",
	}}},
	{name: "clone-without-entry-check", test: "TestChildCopiesBesideItsStaleParent", edits: []edit{
		{childPath, "if !holdsLastEntry &&", "if false && !holdsLastEntry &&"},
		{childPath, "lastIndex := id.Index(origin.Index - 1)", "lastIndex := min(id.Index(origin.Index-1), r.log.GetLastIndex())"},
	}},
	{name: "recovery-applies-before-clone", test: "TestCloneThatIsLostInCrashIsRepeated", edits: []edit{{
		"dataplane/replica/recovery.go", "min(r.commit, r.data.GetApplyLimit())", "r.commit",
	}}},
	{name: "unlisted-child-not-in-doubt", test: "TestUnlistedChildOfEarlierGenerationStartsInDoubt", testPackage: "dataplane/replica", edits: []edit{{
		"dataplane/replica/absent.go", "origin != nil && id.ConfigurationNumber(origin.Number) < a.firstNumber", "false",
	}}},
	{name: "unlisted-child-not-fenced", test: "TestPrimaryOfEarlierGenerationCreatesNoReplica", testPackage: "dataplane/replica", edits: []edit{{
		"dataplane/replica/absent.go", "max(a.firstNumber, a.doubts[partitionID].number)", "a.doubts[partitionID].number",
	}}},
	{name: "clone-keeps-own-records-of-parent", focus: "split", edits: []edit{{
		"dataplane/transfer/clone.go", ".Remove(source.ownArea.GetRange())", "",
	}}},
	{name: "clone-forgets-horizon", focus: "split,expiry", edits: []edit{{
		"dataplane/transfer/clone.go", "d.progress.ExpiryHorizon = nil, source.horizon", "d.progress.ExpiryHorizon = nil, nil",
	}}},
	{name: "clone-forgets-damage", test: "TestChildRepairsTheDamageOfItsParent", edits: []edit{{
		"dataplane/transfer/clone.go",
		"d.Damage.addDamage(StoreDamage{ranges: source.damaged.ranges.Intersect(cloned), lost: source.damaged.lost})\n\td.Damage.addDamage(laterDamage)",
		"_ = laterDamage",
	}}},
	{name: "clone-lists-no-shared-file", test: "TestErasureCoversFilesThatOnlyTheSiblingKeeps", testPackage: "storage/runengine", edits: []edit{{
		"storage/runengine/clone.go", "hasOtherRows[file] = true", "hasOtherRows[file] = false",
	}}},
	{name: "drop-of-parent-rewrites-children", test: "TestSplitRewritesOnlyTheFilesThatTheChildrenShare", testPackage: "storage/runengine", edits: []edit{{
		"storage/runengine/commit.go", "change.IsDropped && p.current.isRetired", "false",
	}}},
})
