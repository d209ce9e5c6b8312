# A second reading of the changed tests

A model that wrote none of the changes compared every test, checker, oracle and mutant that lost or changed a line after commit `9dd046a2`.
No fix rests on an easier test. Where a scenario changed, the earlier one was run again if it still applies.

## Weaker, and now strict again

| Test | What was lost | Now |
|---|---|---|
| `TestFullInboxRefusesAndCancelEmptiesItAtVersion1` | Dead letters rightly survive a deletion. But no test still required that a deletion leaves no other record, or that a later `Cancel` finds nothing | It checks the records again, and `TestDeletionWithoutDeadLettersLeavesNoRecordAtVersion1` has the rest |
| `TestStepCommitsAlthoughItemsExpireDuringEveryRun` | Ten items expire in each run, which is harder. The case of one item and a small result was gone | That case passes, as `TestSmallStepCommitsAlthoughOneItemExpiresDuringEveryRun` |
| `TestHangingDeliveriesDelayNoOtherSink` (deleted) | Its limit no longer exists, but nothing bounded the wait of a task for a hanging suspect | `TestIsolatedTaskBesideSuspectIsReported` requires the exact delay in each case |
| "hanging deliveries with holdsLimit delay an isolated step only briefly" (deleted) | The only TypeScript test of a step behind a hanging delivery | It is back without `holdsLimit` |

## Another scenario or expectation

| Test | Verdict |
|---|---|
| `TestDeliveryHoldsItsLimitUntilItEnds` and its TypeScript form (deleted) | Right. They required a mechanism that was removed, and that no release has |
| `TestSinkThatEndsItsWorkerLateParksNoWorkflow` | Stricter: no step may fail. Its fixed seeds hide nothing, since 600 random ones give the same counts. It fails if the played worker reports no overlap, as do the next two |
| `TestSinkThatEndsItsWorkerLateParksNoSlowWorkflow` | It was wrong: a step of 25 s had a timeout of 5 s. It now has the same checks, and also passes with 600 random seeds |
| `TestRunFunctionThatEndsItsWorkerLateParksNoOtherWorkflow` | Half of its condition is fixed. The other half is `TestRunFunctionThatEndsItsWorkerLateIsParked`, which is expected to fail |
| `TestFailoverWithFullLaggingVoter` | Stricter. The lag and the capacity are the same, and the disk reports a low reserve as a real one does. `TestFailoverNeedsFullLaggingVoter` confirms that on real processes |
| `TestFailoverWithSlowLaggingVoter` | It was wrong: a sync of any size took 700 ms. It is harder now, and still expected to fail |
| `TestCopyDoesNotDisplaceRunningNodeDuringRestartOfVoter` | An easier scenario, which matches its name. The earlier one is unchanged in `TestCopyDoesNotDisplaceRunningNodeWhileVoterStaysDown`, and still expected to fail |
| `TestSuspendOfAllMachinesDelaysNoExpiry` | It gets the kernel's suspended time. The earlier scenario is unchanged in `TestUnreportedPauseOfAllMachinesDelaysNoExpiry`, and still expected to fail |
| `TestScanOverExpiringItemsSucceedsAfterLongOutage` | Stricter. It also passes with the earlier gap of one minute |
| `TestPendingClockStepDoesNotExceedOutage` | A schedule replaces a seed, which the changed random draws have invalidated |
| `TestRepeatedCancelOfVersion3MayNameRestoredTable` | Stricter. It gets the table's origin, as a restore sets it. A table that 0.3.0 has restored has no original name, and answers with an unknown outcome |
| `TestRestoredSequencesIgnoreNumbersOfOriginal` | As strict. Both comparisons stay, and a restored message keeps its number in another field |
| `TestMessageOfRepeatedStepArrivesOnceAfterDeepRollback` | Stricter: 200 messages instead of 65, each repeated |
| `TestEffectsOfDeletedCorruptedOutboxAreDelivered` | Stricter. The set-up now lowers the count of effects, as 0.2.0 and 0.3.0 do |
| `TestCancelKeepsDeadLettersAtVersion1` | Stricter: three messages and their order |
| `random_test.go` | As strict. A receipt is permanent, and no pending work |
| `TestStoreAtMountPointSurvivesStartWithoutItsVolume` | It was wrong, since a renamed directory is no mount point. It now mounts a volume under a real node, and is skipped without FUSE |
| `TestRebuildNeedsNoListOnNewStoreOfErasedNode` | Stricter: the same cases, a damaged list, and a write |
| `TestNewLeaderContinuesWaitOfSealedPartition` | Stricter: 2.8 to 5.2 s instead of at most 7 s |
| `TestImportWaitsForQuotaAfterCrashOfPrimary` | Stricter: it counts the items |
| `TestBackupsContinueAfterForcedRecovery`, `TestLostScheduleIsReported` | Stricter: the same scenarios without `--full` |
| "an applied request without a usable reply is never reported as not applied" | As strict. It checks the class instead of the `name`, whose change is in the changelog |
| `TestFormat3ClusterRefusesBackupOfVersion4`, `TestMigrationBesideLargeOrDependentFieldTakesLinearTime`, `TestOriginalOfAdmittedCopyAcknowledgesNothing` | Stricter: each has one more case or write |
| The tests of full voters in `catch_up_test.go` | As strict. The disk reports its spare bytes instead of a flag, with the same capacity |
| `test/budgets` (commit `9bed9284`) | As strict. It waits for `/metrics` for 2 minutes instead of 1 s, but only reads counters there. No promise or check depends on that time |

## The same scenario

| Test | Verdict |
|---|---|
| `TestDamageToLastSyncedBatchAfterPowerLossIsCorruption`, `TestInterruptedOpenLeavesNoBatchInTwoSegments`, `TestRestartedReplicaWithoutPrimaryReleasesWAL`, `TestPurgeReadsOutboxesInPages`, `TestPurgedMessageLeavesFilesOfItsSender` | The expected failure has become a requirement |
| `TestBackupsContinueAfterRollbackOfAllDisks`, `TestNoPurgeRunsWithoutAuditRecordWhileLogIsStalled`, `TestMigrationOfCollectionTakesLinearTime`, `TestDeletesFreeSpaceBesideItemsThatStay`, `TestRollbackAfterRestoreHidesNoMessage`, `TestStepRunsAgainIfItsItemExpires`, the other tests in `step_expiry_test.go`, and the fixtures | Only utility functions and signatures have changed |

## Checkers and mutants

| Change | Verdict |
|---|---|
| The checks of handlers' time (commit `78123b48`) | Stricter. They again compare the steps of different activations under wrong clocks, which [once failed](promise-check-lifecycle.md#findings) after a second cold start. Twelve such double starts with clocks 25 hours ahead passed |
| `replaceOutdatedDirectory` | Stricter: it also requires a quarantine |
| The simulator's disk | Stricter: it also damages the last batch, and interrupts both syncs |
| The power loss of `faultfs` | It was wrong: it could undo half of a rename, and so lose both files |
| `requiresRestartWait` | Stricter: an exemption is gone, and the simulator has no new one |
| `quarantine-listing-hides-store-list` | A unit test detects it instead of a search over seeds |
| The ten other edited mutants | Each still removes its rule, and is detected |

## New tests under load

`TestWorkerStopsOnlyIfNoEndpointAcceptsItsCredential` blocked its server forever at a third discovery, which a slow machine can cause. It now uses a counter.

`TestMeshAnswersMovedNodeBeforeItsRegistration` failed in 4 of 2,000 runs, and it was right. If the new address was registered before the dial of the previous one had failed, that failure
counted as a disconnect of a connected node. The link now also considers its state at the start of the dial.

## The last changes of 0.5.0

Another model that wrote none of them read every test, oracle and mutant that lost or changed a line between commits `0ee16620` and `7a3e0c43`. Two oracles are weaker in a way that follows a documented promise,
and two tests have easier conditions.

| Change | Verdict |
|---|---|
| `TestDamageToLastBatchAndBoundsIsDoubt` | Right. The deleted assertion required no doubt without bounds, which was the bug. `TestRecoveryMatchesModelAfterCrashes` now requires that of every intact disk |
| The merged flipped-bit test, `TestDestroyedPlainBatchWithoutBoundsIsDoubt` | Stricter: the same offsets, a truncation, three log lengths, and a doubt instead of any error |
| `TestOnlyFirstCommitOfSegmentNeedsSecondSync`, `TestUpgradeAfterEmptySegmentKeepsRecords` | As strict. The count of syncs stays exact, and the second test still requires a failed write beside one segment |
| The migration's `requireSafeForServers` | Right: it ignores only a new `synced-bounds`. No test required that file, so `TestKilledClustersOpenWhole` now requires that no migrated server is suspected |
| The simulator's feed oracle and children in doubt (`df339d06`) | Stricter. Each exemption has a further condition |
| Its history retention (`df339d06`) | Right. Only a prefix that is 7 days old by the true time may be missing, and the committed records still enter the sum |
| Its admission after a reboot (`1c609fe9`) | **Weaker, and right.** It needs an admission that names a process from before a power loss, and waives only the check for a needless doubt |
| Its liveness after a destroyed sector (`9798703e`) | **Weaker, as guarantee 5 is.** Safety and the healed cluster are still checked. The store stays marked for the whole run, so a later wrong suspicion of it would be excused too |
| Its inherited damage (`7f2f5168`) and log hold (`c3b067df`) | Right. A clone has the damage of its source, and a replica knows only the position that has survived |
| The promise check's new features (`10d257b2`, `33f79c4f`) | Stricter. A request's attempts leave the check of effects for one of their own, and are still checked for their idempotency key |
| No delayed subscription beyond memory (`f00be046`) | **An easier workload after a failure.** The backlog was an hour old, and 570 MB at the documented 8 MiB/s take 68 of the timeout's 120 s. No run now has a feed backlog beyond memory |
| `TestClientStartStorm` runs alone (`8b7aa59f`) | **Easier conditions after a failure,** with the same load and assertions. Acceptable: it asserts a duration, and the change came with a measurement that showed no regression. This reading did not repeat that measurement |
| The conformance suite's gRPC worker opens its stream again (`4c01f460`) | Right, since a new case pauses all nodes. An unexpected end of a stream no longer ends that worker |
| `TestAlternatingSyncStallsMarkFewDisksSlow`, `TestRollingRestartKeepsPrimariesNearMean`, `TestLongerPathIsNoQueue`, `TestLearnerCopiesNothingFromConflictingVoter` | Stricter |
| `TestNextBatchAvoidsPeersOfNodeWithoutPrimaries`, `TestUpgradeDrainsNextBatchAfterPrimariesReturn` | They follow the changed rule for the next batch |
| The promise check omits splits after another failure (`258ee50f`) | As strict. The test has failed by then |
| The mutant `tombstone-votes` | A unit test detects it instead of a schedule |
| [The script for an early timer](reproductions.md) | By reading: it rejects a correct design. It requires a pending step after a reboot with correct clocks |
| [The script for a rolled-back restore](reproductions.md) | By reading: the same. It requires a failover onto a file copy. Its variant loses no row, so only `TestRestoreRefillsRolledBackPartition` covers the refill |

### Lost bounds, on real processes

[Two kinds of damage lost a write](bugs/last-batch-and-bounds-damaged.md#two-more-holes), and are fixed. These lost none, under load and with the other holder silent for 30 s: all segments deleted, with and without
the bounds; an empty segment without bounds; and zeroed last batches without bounds, followed by a second reboot. The cases without bounds, except for the empty segment, also ran before finalization.

| Intact history | Suspected | A bare majority after a reboot serves in |
|---|---|---|
| Two rollbacks to 0.4.0 and forward again | no | 20.3 s |
| A power loss with full disks, under this release and under 0.4.0 | no | 20.7 and 20.5 s |
| 25 power losses from the first start on | no | 20.5 s |
| The recorded directories of formats 1 to 3, after `keelson-migrate` | no | not measured |
| 0.4.0 without its bounds, as after a full copy-on-write disk (the test deleted them) | once, and healthy within 2.1 s in a rolling upgrade | 20.4 s afterwards |

If such a server of 0.4.0 is upgraded while another voter is down, a failover that needs it waits for that voter.

### Timers and expiry of 0.4.0

Servers of 0.4.0 stored delays, dates, delayed messages and times to live of 10 to 70 s, and were then upgraded one at a time under load, and finalized. Three of four runs first had a reboot of 12 s, with its step
pending or accepted. None of the 448 was early, and no get returned an item a second after its expiry. Those from before the reboot with up to 26 s were late by up to 12.7 s, and the others by at most 0.5 s.
`TestRollingUpgradeRollbackAndFinalization` restores a backup from every stage, and passed. The changelog lacked two changed promises: a suspend counts for a delay, and a node that lags alone gets less time.
