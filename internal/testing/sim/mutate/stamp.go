package main

const stampPath, boundsPath = "storage/wal/stamp.go", "storage/wal/bounds.go"

const (
	stampModelTest     = "TestStampedLogMatchesModelAfterCrashes"
	destroyedStampTest = "TestDestroyedSectorInLastStampedBatchAfterPowerLossIsDoubt"
)

func makeStampMutant(name, test, path, original, replacement string) mutant {
	return mutant{name: name, test: test, testPackage: "storage/wal", edits: []edit{{path, original, replacement}}}
}

// These mutants remove the rules by which a commit needs only one sync.
var _ = registerMutants([]mutant{
	makeStampMutant("complete-batch-is-torn", "TestFlippedBitInLastStampedBatchAfterPowerLossIsCorruption",
		stampPath, "if state == sectorNew {", "if false {"),
	makeStampMutant("damaged-tag-is-unknown", "TestDamagedTagIsNoTornWrite", stampPath, "tag); isValid() {", "tag); false {"),
	makeStampMutant("destroyed-sector-is-old", destroyedStampTest, stampPath, "\treturn sectorUnknown\n", "\treturn sectorOld\n"),
	makeStampMutant("doubt-not-saved-before-truncation", destroyedStampTest,
		boundsPath, "b.stamped.end = end\n", "b.stamped.end, b.origin = end, originOriginal\n"),
	makeStampMutant("lost-bounds-hide-damage", "TestDestroyedPlainBatchWithoutBoundsIsDoubt", boundsPath, "bounds.isLost = unknownFirst, true", "bounds.isLost = unknownFirst, false"),
	makeStampMutant("damaged-bounds-judge-last-batch", "TestTruncatedBoundsHideNoDamageToLastBatch", stampPath, "if bounds.isDamaged(r.segment) {", "if false {"),
	makeStampMutant("lost-stamped-range-hides-damage", "TestTruncatedBoundsHideNoDamageToLastBatch", boundsPath, "!b.hasStampedRecord", "false"),
	makeStampMutant("suspicion-erases-loss-of-bounds", "TestLossOfBoundsIsRecordedUntilMarkAsOriginal",
		"storage/wal/origin.go", " || b.origin == originReplaced && origin == originCopy", ""),
	makeStampMutant("one-copy-of-bounds", "TestDestroyedSectorOfBoundsCostsNoRecordAndNoProof", boundsPath, "copy(sector, b.page)", "clear(sector)"),
	makeStampMutant("segment-precedes-bounds", "TestRecoveryMatchesModelAfterCrashes", "storage/wal/segment.go", "if s.active == nil {", "if false {"),
	makeStampMutant("truncation-inside-stamped-range", stampModelTest, boundsPath, "if !b.stamped.containsBatch(s.active, end+1) {", "if true {"),
	makeStampMutant("stamped-range-of-other-segment", stampModelTest, boundsPath, " && source.start == r.segmentStart", ""),
	makeStampMutant("one-sync-beyond-stamped-range", "TestBatchBeyondStampsNeedsSecondSync",
		boundsPath, "if b.stamped.containsBatch(s.active, end) {", "if b.file != nil && b.stamped.containsBatch(s.active, 0) {"),
	makeStampMutant("end-not-cached", "TestDroppedStampedBatchAfterProcessCrashIsCorruption",
		boundsPath, "bounds.end = max(bounds.end, cachedEnd)", "_ = cachedEnd"),
	makeStampMutant("new-file-counts-as-stamped", stampModelTest, "storage/wal/segment.go", "added.initializedSize = spare.stampedSize", ""),
	makeStampMutant("segments-share-a-tag", stampModelTest, stampPath, "uint32(segmentStart/(PageSize/2))", "uint32(segmentStart*0)"),
	makeStampMutant("empty-segment-changes-format", "TestUpgradeAfterEmptySegmentKeepsRecords",
		"storage/wal/wal.go", " && l.end >= l.minStampedStart", ""),
})
