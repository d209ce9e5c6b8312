# A recovery's plan counted entries beyond a gap in the WAL

**Found by** an independent test of forced recoveries. On real processes, with a flipped bit in entry 5 of 6, `quarantine list` and the dry run
said that the store ends at index 6. The import reached 4. The CLI then refused because the plan had changed, but a caller without
`expectedPlan` would lose the two writes, and an operator who compares sources could prefer this one, or delete a better one.

**Cause.** The store's summary took the highest entry of the WAL. An import takes only those that continue the applied data.

**Fix.** For a WAL with a gap, the node reads each replica's applied index and runs the import's own rule (`findLastEntry`). It reports the result as
`recoverable_index`, or the replica as inconsistent. Lowering `last_index` was rejected: the manager compares it with the forks, and would
delete a store whose later entries are the only trace of lost writes.

**Cost.** After each start, such a WAL is read twice, and every quarantined store is opened once, in the background. If that fails,
the last index is listed as unknown (`TestStoreThatCannotBeOpenedHasUnknownLastIndex`).

**Tests.** `TestRecoveryFromStoreWithGapFollowsItsPlan`, `TestPlanFromStoreWithGapNamesRecoverableIndex` and `TestSummaryOfLogWithGapsNamesIndexThatReaderReaches`.
