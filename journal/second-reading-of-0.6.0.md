# A second reading of the tests that changed in 0.6.0

Models that wrote none of the changes compared the tests, oracles and mutants that lost or changed a line after `e52fa8eb` with their earlier forms. The verdicts come from reading. Nobody ran the earlier forms again.
Every change that is not listed was found as strict or stricter.

## Weaker, and now strict again

| Check | What it let through | Now |
|---|---|---|
| The simulator's excuses for [hidden items](hidden-items.md#checks-that-changed) | After one outage, any early absence or return for the rest of a run | They cover only the affected reads. A return after the settling is [still excused](bugs/hidden-item-returns-after-settling.md), and so is one where the nodes' times differ by 0.5 s without a step |
| The feed's check in `test/promises` | Any gap in a round with a recovery | A gap needs an earlier forced recovery of its table, or the return of a holder of undone writes. |
| The mutant `stamped-range-of-other-segment` | It was deleted, although stamped segments are still read | It is back |
| `TestFailoverAfterCleanStopsRecordsNoFork` | A fork after clean stops | The product records none again, and the test checks that |
| The simulator's check of paused tables | A step of another type with the same workflow ID | It also compares the type |
| The simulator's check of reads | Any row that the product's `HidesRow` omits | It decodes the expiry time itself |
| The simulator's check of the feed | A gap, if any table had a recovery or a rollback by the end of the run | Its own table must have had one before the gap |
| `TestJobReadsItsShareAndListsEachPartitionOnce` | Up to 6 listings by retention, among 36 | No listing of a partition may follow the job's summary |
| `checkErrors` in the conformance suite | Any answer to a call of an absent method | It requires the node's refusal |

## Still weaker

The first five follow a change of the product, so the earlier check would fail.

| Check | What it lets through | Why |
|---|---|---|
| The simulator's liveness after a rebuild (`isReportedLogAbsent`) | A partition that waits for a reported entry that was never committed | The manager cannot tell it from a committed one |
| The simulator's liveness after a restore of the manager | A partition that waits while the status asks for a rebuild | That needs the operator |
| `damageManifests` in the promise checks | It deletes unreadable manifests, as the error tells an operator to | A node used to recover alone, and [guarantee 6](../docs/guarantees.md) lists that gap |
| The Go worker's test of its start queue | A start after 20 s instead of 3 s | The number of handlers that block [doubles each second](start-queue.md) |
| `TestBusyReceiverDelaysNoOtherReceiver` | First attempts at a full inbox are limited only in how many are in progress | The rate limit covers only retries |
| The conformance test of a backlog | It passes if one of three rounds does | A pause of the test's machine must close the streams too |

## The changes after `2af0725e`

Another model that wrote none of them read the tests, oracles and mutants that lost or changed a line up to `15b29c3e`. It ran 30 mutants, and not the earlier forms of the tests.

### Weaker, and now stricter

| Check | What it let through | Now |
|---|---|---|
| `TestRestoredCleanStopRecordsFork`, and the deleted mutant `clean-stop-records-no-fork` | A promotion on copies of a clean stop without a fork. The holder was quarantined anyway, so the test passed with the mutant | The test requires the fork and detects the mutant |
| The mutant `first-cut-waits-for-round` | It was deleted, although its rule remains | It is back. With it the model's queue reaches 4.6 s |
| `TestBulkLoadSlowsDownForCongestedSecondary` | It had never run without its fix | It detects the new mutant `follower-merge-backlog-ignored`: the secondary takes 40 of 40 writes |
| `TestLackOfProcessorTimeNeverPausesConnection` | `IsCongested` after delays below 1 s | It forbids that again |
| The models of an overloaded link, in Go and TypeScript | Failures of calls that start up to 3 s after the overload | 500 ms. The models need at most 283 ms |

### Still weaker

Each follows a change of the product.

| Check | What it lets through | Why |
|---|---|---|
| The queue in `TestOverloadOfLinkEndsWithItsCause` | 350 ms instead of 250 (it was 450 before this reading) | The model reaches 333 ms, because [the window follows the primary's reports](overload-signals.md) |
| The queue in TypeScript's model, with a timeout of 5 s | 1,500 calls instead of 500 (it was 5,000), measured from 10 s instead of 3 | The model reaches 1,236 |
| The recovery in these models | A call that started during the overload may fail more than 3 s after it | The newest call is served first, and old ones wait for most of their timeout |
| `TestPausesOfPrimaryFailNoCall`, which was an expected failure | Its model no longer has a backlog | The primary reports none for a pause. `TestPausesOfLinkLeaveNoLiveBacklog` and `TestPausesOfPrimariesRefuseNoCall` check that |
| `TestPurgeErasesRepliesFromBeforeStepBack` | An erasure after 6 minutes instead of at once | The replies of other keys need their retention. [The guide](../docs/guide/expiry.md#purge) of 0.5.0 already gave 6 minutes |
| `TestRestoredCleanStopRecordsFork` with snapshots | A wait for the holder before the write | That wait is the fix of a loss |
| `TestFewCallsAreLateWhilePausesMoveBetweenHosts`, which is new | 1.2% of late calls instead of its first 1.1% | It was traded for 900 moves instead of 1,300. Without the acknowledgement delays the share is 1.43%, and the test fails |
| `TestHealRefusesNoNewCall`, which is new | It has a quarter of its first backlog | Its author counts a backlog near the timeout as an overload. The first form passed 3 of 3 runs here |
| The goodput with a queue of 5 ms on real processes | Any goodput: only a model and `BenchmarkOverloadOfLinks` measure it | It needs a quiet machine. `TestOverloadOfLinksEndsWithItsCause` had that case briefly, and is as it was at `2af0725e` |

### As strict

- `TestPipelineWaitsForCommits` has the same assertions. Its states differed, so that no delta shrank them; that was reverted with [the deltas](state-deltas.md).
- `TestMemoryIsBounded` runs each workflow twice, and `TestWorkflowsThatRunOnceDoNotDisplaceOthers` has a tighter limit for those that run once.
- `TestClaimExceedsLatestRestoreAndOriginal` keeps its cases and gains one. `TestPrimariesSettleNearSaturation` was an expected failure, and keeps its limit.
- `new-leader-refills-outlier` became `balancing-refills-outlier`, with the same edit, and `new-leader-forgets-weights`. Both are detected.
- The other deleted mutants of the window, and the tests of `QuorumDelay`, concerned rules that no longer exist.

### Dependence on the machine's load

The new tests with real processes ran at least 3 times each, on three cores that a whole CI run shared, at a load average of 60 to 80. The four tests in `refusal_test.go` also ran side by side.
The new tests of the client, the transport, the engine and the leader's weights ran 5 or 10 times. None failed. So few runs do not exclude a rare failure.

## The changes after dc7f7ba5

Independent tests read the changed checks. Those of [the witness](witness.md#changed-checks) have their own list. These are weaker than before:

| Check | How |
|---|---|
| The simulator's check of a split parent's deletion | A majority of each child suffices on a disk that was recently full, as the product now allows |
| Its check for a needless copy | A parent's damaged progress record excuses a copy. That is justified, but never expires for that store and parent |
| `TestVoterIsReplacedBesidePausedCopy` | Its spare node is down at first |
| `TestBadArgumentsAreRefused` of keelson-migrate | It checks only the word "unchanged". `TestFullDiskIsRefusedBeforeAnyChange` compares the files |

## The changes after `f9b59e87`

Another model that wrote none of them read the checks that lost or changed a line, and three earlier changes: the 22 s below, the fake node that restarts, and `returnHolderAfterWait`.
It ran 20 changed or new mutants, which were all detected, and not the earlier forms of the tests.

### Weaker, and now stricter

| Check | What it let through | Now |
|---|---|---|
| The manager tests' fake node | Any needless `RESTART_REQUIRED`: the node obeyed silently | That fails the test, unless it has set `mayRestart` |
| `TestWaitBehindPreviousRequestIsNoStallOfPrimary` | A stall report for a read that waits for the witness. Its only read had become a write | It has both, and detects the new mutant `late-round-replaces-primary` |
| The finalization's schedules | A status with the old version beside a proposed finalization: all passed without that refusal | A new case detects `status-precedes-proposed-finalization`. The outdated token is 3 s old instead of 4 |
| `countIdleSteps` in the promise check | `not_found` for any workflow, whose pending work was then not awaited | Only in a restored table, and only for a workflow without a stored step |
| The promise check's Python worker | It ran with a stall timeout of 3 s | The default of 10 s again. It passed 4 runs of 4, with recoveries of 12 to 15 s |

### Still weaker

Each follows a change of the product.

| Check | What it lets through | Why |
|---|---|---|
| `TestRebootThatMeetsCompleteMarkShortensWait` with a new leader | A write after 22 s instead of 5 | It takes 20.1 s. A new leader cannot tell that its state was not restored, and the short wait was unsafe |
| `TestReorderedStartsQuarantineNoStore`, `TestNewStoreIsNotComparedWithMarkOfItsPredecessor` | One restart of a healthy node | The manager admits the delayed heartbeat of a dead process, and then treats it as a clone. Only these two set `mayRestart` |
| `TestFinalizationNeedsRecentToken` | A delayed finalization after a status with the old version, for 3 s | [Replacing the token starved the command](bugs/interrupted-finalization-took-effect-later.md), so the operator waits |
| `TestTailSkipsDeliveryThatIsCancelledBehindSlowReader` | A cancelled delivery that returns only after the reader continues. It still prints nothing | A handler that waits for its cancellation would have no late success counted |
| The simulator's model of the store | Any difference in items with an expiry time, in the range that a rebuild after a lost progress record has yet to replace | That rebuild can start with an earlier horizon. Other rebuilds had this exemption already |
| `TestSilentLeaderStartsSearchAtLearnedAndConfiguredAddresses` | It runs only in a large cluster | A small one now sends each heartbeat to the followers, which another test checks |
| `TestPurgeHidesAndErasesChanges` | A delivery one maintenance interval earlier | The wait now counts from the purge |

`returnHolderAfterWait` is as strict as before the witness: one run of both forms passed, and the one with evidence made 7 forced recoveries. As before, it does not fail if it reaches none.

### Dependence on timing

The new tests ran 10 times in process, and at least twice with real processes, on three shared cores at load averages of 60 to 100. None failed. `TestFastClocksAtRebootMoveNoTime`, which CI skips, did not run.
The smallest margin was that of `TestPromisesHoldInOtherSDKs/TypeScript`, with recoveries of up to 23 s against a limit of 30. Its faults pause a worker and then isolate it.
The times fit that worker's ping timeout of four times its stall, up to 20 s; no trace has confirmed this.
