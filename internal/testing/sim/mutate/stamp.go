package main

const stampPath, boundsPath = "storage/wal/stamp.go", "storage/wal/bounds.go"

const (
	stampModelTest     = "TestStampedLogContinuesAfterCrashes"
	destroyedStampTest = "TestDestroyedSectorInLastStampedBatchAfterPowerLossIsDoubt"
)

func makeStampMutant(name, test, path, original, replacement string) mutant {
	return mutant{name: name, test: test, testPackage: "storage/wal", edits: []edit{{path, original, replacement}}}
}

// These mutants remove the rules that judge the last batch of a WAL.
var _ = registerMutants([]mutant{
	makeStampMutant("complete-batch-is-torn", "TestFlippedBitInLastStampedBatchAfterPowerLossIsCorruption",
		stampPath, "if state == sectorNew {", "if false {"),
	makeStampMutant("damaged-tag-is-unknown", "TestDamagedTagIsNoTornWrite", stampPath, "tag); isValid() {", "tag); false {"),
	makeStampMutant("destroyed-sector-is-old", destroyedStampTest, stampPath, "\treturn sectorUnknown\n", "\treturn sectorOld\n"),
	makeStampMutant("doubt-not-saved-before-truncation", destroyedStampTest,
		boundsPath, "b.stamped.end = min(b.stamped.end, end)\n", "b.stamped.end, b.origin = min(b.stamped.end, end), originOriginal\n"),
	makeStampMutant("lost-bounds-hide-damage", "TestDestroyedPlainBatchWithoutBoundsIsDoubt", boundsPath, "bounds.isLost = unknownFirst, true", "bounds.isLost = unknownFirst, false"),
	makeStampMutant("damaged-bounds-judge-last-batch", "TestTruncatedBoundsHideNoDamageToLastBatch", stampPath, "if bounds.isDamaged(r.segment) {", "if false {"),
	makeStampMutant("lost-stamped-range-hides-damage", "TestTruncatedBoundsHideNoDamageToLastBatch", boundsPath, "!b.hasStampedRecord", "false"),
	makeStampMutant("suspicion-erases-loss-of-bounds", "TestLossOfBoundsIsRecordedUntilMarkAsOriginal",
		"storage/wal/origin.go", " || b.origin == originReplaced && origin == originCopy", ""),
	makeStampMutant("one-copy-of-bounds", "TestPowerLossThatDestroysSectorLeavesNoDoubt", boundsPath, "copy(sector, pages)", "clear(sector)"),
	makeStampMutant("segment-precedes-bounds", "TestRecoveryMatchesModelAfterCrashes", "storage/wal/segment.go", "if s.active == nil {", "if false {"),
	makeStampMutant("truncation-inside-stamped-range", stampModelTest, boundsPath, "if s.active.format != formatStamped {", "if true {"),
	makeStampMutant("stamped-range-of-other-segment", "TestStampedRangeOfEarlierSegmentJudgesNoBatch", boundsPath, " && source.start == r.segmentStart", ""),
	makeStampMutant("end-not-synced", "TestDamageToLastSyncedBatchAfterPowerLossIsCorruption", boundsPath, "return b.file.Sync()", "return nil"),
	makeStampMutant("one-page-of-bounds", "TestPowerLossThatDestroysSectorLeavesNoDoubt", boundsPath, "pages = b.page\n", "_, _ = b.file.WriteAt(getZeroes()[:PageSize], PageSize)\n"),
	makeStampMutant("stale-second-page-of-bounds", "TestSecondBoundsPageStaysCurrentAfterOpen", "storage/wal/recovery.go", "_, _, s.bounds.hasSecondPage =", "_, _, _ ="),
	makeStampMutant("end-not-cached", "TestDroppedStampedBatchAfterProcessCrashIsCorruption",
		boundsPath, "bounds.end = max(bounds.end, cachedEnd)", "_ = cachedEnd"),
	makeStampMutant("empty-segment-changes-format", "TestEmptyStampedSegmentTakesOneBatch", "storage/wal/recovery.go", "active != nil && active.start == end", "false"),
})
