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

## Still weaker

| Check | What it lets through |
|---|---|
| The simulator's liveness after a rebuild (`isReportedLogAbsent`) and after a restore of the manager | A partition that waits. The wait is the fix of a loss, but the waiver also hides a needless one |
| The simulator's check of paused tables | It matches a step by its workflow ID alone |
| The simulator's check of reads | It asks the product (`HidesRow`) which rows a load may omit |
| The simulator's check of the feed | More gaps than before |
| `damageManifest` in the promise checks | It deletes unreadable manifests, as the error tells an operator to. A node used to recover alone, and [guarantee 6](../docs/guarantees.md) lists that gap |
| `TestJobReadsItsShareAndListsEachPartitionOnce` | 36 requests instead of 30 |
| The Go worker's test of its start queue | A start after 20 s instead of 3 s |
| The conformance test of a backlog | It passes if one of three rounds does |
| `TestBusyReceiverDelaysNoOtherReceiver` | First attempts at a full inbox are limited only in how many are in progress. The rate limit covers retries |
| `checkErrors` in the conformance suite | It no longer checks the error of a call of an absent method, which the node now answers. A message takes its place |
