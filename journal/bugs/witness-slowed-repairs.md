# The witness slowed repairs under load

**Fixed in part.** **Found by** a scenario on real processes: four nodes of one core under 6,000 ops/s of `tracking`, of which one is killed and removed. The repair ran at 30 to 61 MB/s
a node, against 143 before [the witness](../witness.md). The scenario asks for 100 MB/s at a p99 of at most twice the usual plus 5 ms.

## Cause

One run of each variant of `f9b59e87`, on a dedicated machine whose one disk all processes share. Times are those of the clients, in ms. The usual p50 was 2 to 2.7.

| Variant | MB/s a node | p50; p99 |
|---|---|---|
| The node is dead, and no copy runs | | 8.6; 16.5 |
| Unchanged | 58 | 7.1; 18.7 |
| No witness | 145 | 2.4; 8.2 |
| A fixed limit of 150 MB/s | 108 | 5.9; 21.5 |
| The same, the members on other cores than the nodes | 124 | 4.5; 20.9 |
| The same limit, the members on tmpfs | 107 | 5.1; 14.8 |

The dead voter alone tripled the latency. The controller's limit for a slow read was 12 ms, and at 14 to 34 MB/s up to 13% of the reads exceeded it. So the guess was right, but incomplete:

- A call waited for about three cycles of the event loop more. The response was read in one cycle and passed through a task, so the shards saw it only in the next, and the next request waited for that.
- Copies do delay the manager's syncs on a shared disk, by about 6 ms at the p99. Every read waited for them.

## Fix

1. The response reaches the shards in the cycle that reads it.
2. [A read needs no commit](full-manager-disks-stop-witnessed-reads.md).
3. While a class of requests uses the witness, its limit rises by twice the *shortest* witness request of that episode, and by the leader's delay. A copy that delays the witness does not raise the shortest one, so it still yields.

Subtracting each request's own wait was rejected on paper: it would hide the copies' effect on the manager's disk and on the network. The three changes were measured only together.

## Measurements

The builds alternated on a dedicated machine. No call failed. Cells list the runs in order. In the runs with an asterisk the host withheld 37 s of CPU time or more.

| | `f9b59e87` | With the fix |
|---|---|---|
| Only the repair under load: MB/s a node | 78\*; 13\*; 37 | 72\*; 94; 107 |
| Its read p99, ms | 21; 35; 18 | 10; 10; 11 |
| Its write p99 | 24; 40; 22 | 21; 21; 23 |
| The p99 of all calls, and the usual one | 22 and 42; 37 and 16; 19 and 8.7 | 18 and 19; 17 and 12; 19 and 11 |
| The whole scenario: MB/s a node | 71\*; 28; 39 | 124\*; 67; 62 |
| Its p99, and the usual one | 26 and 13; 16.5 and 4.7; 15.3 and 4.4 | 21 and 13; 11.5 and 4.2; 12.3 and 5.1 |

**The scenario still fails on a quiet host.** Its only pass had a high usual p99. In the other two runs the controller kept the p99 within its goal, which `f9b59e87` missed, and the rate stayed below 100 MB/s. The writes still wait for a commit, probably behind the copies on the shared disk. That was not traced.
A rate of 143 MB/s at that p99 probably needs another disk for the members.

**Test.** `TestWaitForWitnessIsNotAttributedToCopy`, which also requires that the copy yields when it delays the witness.
