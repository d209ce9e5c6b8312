package main

const (
	enginePath = "storage/runengine/"
	storePath  = "storage/store/"
)

// These mutants remove the rules of the run engine and of the store above it. Random seeds detect most of them.
var _ = registerMutants([]mutant{
	{name: "manifest-before-file-sync", edits: []edit{{
		enginePath + "sync.go", "if !file.isUnsynced.Swap(false) {", "if true {",
	}}},
	{name: "manifest-before-directory-sync", edits: []edit{{
		enginePath + "sync.go", "if !hasFiles {", "if true || hasFiles {",
	}}},
	{name: "manifest-record-not-synced", edits: []edit{{
		enginePath + "manifest.go", "if err := target.file.Sync(); err != nil {", "if err := error(nil); err != nil {",
	}}},
	{name: "rewritten-manifest-not-synced", edits: []edit{{
		enginePath + "manifest.go", "err = file.Sync()", "",
	}}},
	{name: "manifest-rename-not-synced", edits: []edit{{
		enginePath + "manifest.go", "syncDirectory(m.fileSystem, m.directory)", "error(nil)",
	}}},
	{name: "sync-after-failed-sync", test: "TestSyncFailsAgainAfterFailedSync", testPackage: "storage/runengine", edits: []edit{{
		enginePath + "sync.go", "e.syncer.failure = err", "",
	}}},
	{name: "manifest-keeps-clipped-segment", edits: []edit{{
		enginePath + "manifest_segments.go", " && bytes.Equal(s.End, other.End)", "",
	}}},
	{name: "manifest-positions-ignore-loss", test: "TestRecordAfterLostExtentKeepsOtherSegments", testPackage: "storage/runengine", edits: []edit{{
		enginePath + "sync.go", "if p.needsFullList {", "if false {",
	}}},
	{name: "torn-manifest-copy-believed", focus: "damage", edits: []edit{{
		enginePath + "recovery.go", "case !loaded[best].isComplete:", "case len(loaded[best].records) == 0:",
	}}},
	{name: "quarantine-forgotten-at-restart", focus: "damage", edits: []edit{{
		enginePath + "recovery.go", "r.common.Damage.AddRanges(nil)", "",
	}}},
	{name: "file-deleted-before-manifest", edits: []edit{
		{enginePath + "sync.go", "e.releaseVersion(previous)", "_ = previous\ne.releaseVersion(synced.version)"},
		{enginePath + "recovery.go", "p.durable.referenceCount.Add(1)", ""},
	}},
	{name: "file-deleted-during-read", edits: []edit{{
		enginePath + "cursor.go", "cursor.pinned = pinned\n\t\tpinned.referenceCount.Add(1)", "",
	}}},
	{name: "delete-dropped-by-merge", edits: []edit{{
		enginePath + "merge.go", "reviewRow(row, older)", "reviewRow(row, older[:0])",
	}}},
	{name: "delete-dropped-by-commit", edits: []edit{{
		enginePath + "commit.go", "reviewRow(&row, older.runs)", "reviewRow(&row, older.runs[:min(len(older.runs), 1)])",
	}}},
	{name: "sort-key-range-not-joined", test: "FuzzEveryItemMatches", testPackage: "storage/run", edits: []edit{{
		"storage/run/sortkeys.go", "c.ranges[position-1].high = c.ranges[position].high", "",
	}}},
	{name: "sort-key-range-excludes-bound", edits: []edit{{
		"storage/run/sortkeys.go", "bytes.Compare(last, low) >= 0", "bytes.Compare(last, low) > 0",
	}}},
	{name: "item-filter-lacks-key", edits: []edit{{
		"storage/run/builder.go", "append(b.itemHashes, xxh3.Hash(key))", "append(b.itemHashes[:0], xxh3.Hash(key))",
	}}},
	{name: "changed-block-reused", edits: []edit{{
		"storage/run/reuse.go", "bytes.Equal(offered.payload, b.payload)", "bytes.HasPrefix(offered.payload, b.payload[:len(b.payload)/2])",
	}}},
	{name: "merge-ignores-concurrent-deletion", edits: []edit{{
		enginePath + "commit.go", "running.recordDeletion(deleted)", "_ = running",
	}}},
	{name: "merge-replaces-newer-runs", edits: []edit{{
		enginePath + "merge.go", "return job.includesRun(sequence) })", "return sequence >= job.lowSequence })",
	}}},
	{name: "damage-without-record", focus: "damage", edits: []edit{{
		enginePath + "damage.go", "e.addLossLocked(lost)", "",
	}}},
	{name: "damage-not-in-manifest", focus: "damage", edits: []edit{{
		enginePath + "sync.go", "HasDamage: latest > e.damage.releasedSequence", "HasDamage: latest < e.damage.releasedSequence",
	}}},
	{name: "missing-extent-not-reported", focus: "damage", edits: []edit{{
		enginePath + "recovery.go", "*lost = lost.Add(keyRange)", "",
	}}},
	{name: "read-error-is-damage-at-once", focus: "store", edits: []edit{{
		enginePath + "damage.go", "(attempt > readRetryCount || file", "(attempt > 0 || file",
	}}},
	{name: "damaged-file-deleted-before-repair", focus: "damage", edits: []edit{{
		enginePath + "damage.go", "isRequested || state.repairedSequence == e.common.Damage.GetSequence()", "true",
	}}},
	{name: "key-filter-outlives-job", edits: []edit{{
		storePath + "cleanup.go", "s.releaseKeyFilters()", "",
	}}},
	{name: "key-filter-ignores-damage", test: "TestKeyFilterWaitsForReleaseOfDamage", testPackage: "storage/runengine", edits: []edit{{
		enginePath + "keyfilter.go", "e.common.Damage.GetSequence() > e.damage.releasedSequence", "false",
	}}},
	{name: "cache-not-updated", edits: []edit{{
		storePath + "shard.go", "p.UpdateRow(mutation.Key, mutation.Value, isAbsent)", "",
	}}},
	{name: "cached-range-not-updated", edits: []edit{{
		"storage/rowcache/cache.go", "p.updateRange(key, value, isAbsent)", "",
	}}},
	{name: "cache-survives-chunk", test: "TestShardMatchesModelAcrossCrashes", testPackage: "storage/store", edits: []edit{{
		storePath + "shard.go", "s.freezePartition(p)\n\tp.Clear()", "s.freezePartition(p)",
	}}},
	{name: "chunk-overtakes-memtable", edits: []edit{{
		storePath + "shard.go", "s.freezePartition(p)\n\tp.Clear()", "p.Clear()",
	}}},
	{name: "layer-deletion-hides-nothing", test: "TestShardMatchesModelAcrossCrashes", testPackage: "storage/store", edits: []edit{{
		storePath + "read.go", "hidden = keys.MakeRangeSet(slices.Concat(hidden, deleted))", "_ = deleted",
	}}},
	{name: "snapshot-sees-later-commits", edits: []edit{{
		storePath + "read.go", "p.shard.db.pushJob(&commitJob{snapshot: snapshot, change: engine.Change{Partition: p.id}})", "",
	}}},
	{name: "flush-ignores-full-disk", focus: "disk", edits: []edit{{
		storePath + "db.go", "if !db.commitQueuedJobs() {", "if db.commitQueuedJobs(); false {",
	}}},
	{name: "copy-flush-without-write-back", edits: []edit{{
		storePath + "writebuffer.go", "s.freezePartition(s.getPartition(partitionID))", "",
	}}},
})
