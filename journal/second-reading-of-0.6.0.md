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
