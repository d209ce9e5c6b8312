# Where a step of `shipment-steps` goes, and what made it cheaper

## The problem

A step cost the nodes 231 µs against a goal of 120, and its p99 was 50 ms at 2,000 steps/s a core, against 20 ms at 6,000. A trivial step cost 27% more than in release 0.4.0.
**All three goals are still missed.** [step-cost.md](step-cost.md) has the earlier work.

**The state deltas were [undone](bugs/state-delta-kept-deleted-values.md) afterwards.** Only the next section measures the build without them. Every other figure of the new build in `shipment-steps`,
the profile and the limit included, is with deltas. Trivial steps never had one.

## Without deltas

Three one-core nodes and five generators ran a closed loop on tmpfs, on 8 cores of a busy machine. Each build had its own directory, with 15 s of steps on two-core nodes after the preload.
A run restarted the nodes, and took 8 s after 3 s of warm-up. Two builds alternated in each series.

| Build | First series, µs a step | Second series | KB of WAL; flushed, for a step of one run |
|---|---|---|---|
| `e52fa8eb` | | 190, 200, 186 | 11.3; 3.5 |
| `3f5acea2`, with deltas | 172, 144, 141, 137 | | 2.8; 0.7 |
| `99817c9b`, without | 149, 152, 142, 174 | 142, 180, 237 | 9.4; 3.6 |

The host's speed varied: a constant loop took 15 to 22% longer in the runs of 172 and 237 µs. The ranges overlap, so these runs establish neither the cost of the revert nor the gain over `e52fa8eb`.
They also understate that cost, because tmpfs has no device and a closed loop defers merges. At a fixed rate, deltas had saved about [9%](#each-change). The p99 was not measured again at fixed rates.
`99817c9b` also has [the fix of the idle limit](bugs/burst-kept-idle-limit-reduced.md), which acts only after 30 s.

## Result with deltas

Three one-core nodes with `--memory 256MiB` ran on a quiet 32-core machine with a local disk, beside six one-core generators that each have a worker. After the preload, 30 s of
steps on 4-core nodes gave most popular workflows a timer, and a delta. Each run then restarted the nodes, and ran each rate for 8 s after 3 s of warm-up. The builds alternated.
`c8d92a29` also has the changes of the same days to the loop, the syncs, the merges and huge pages.

| Figure | `e52fa8eb` | `c8d92a29` |
|---|---|---|
| Closed loop, µs a step | 238, 223, 222 | 150, 150, 174 |
| Closed loop, steps/s a core | 4,060, 4,340, 4,310 | 6,310, 6,320, 5,420 |
| p99 at 2,000 a core, ms | 43, 44, 42 | 19, 23, 19 |
| p99 at 3,000 | 82, 72, 56 | 33, 31, 27 |
| p99 at 4,000 | not run | 47, 36, 36 |
| For a step: KB of WAL; flushed; garbage | 9.6; 3.6; 9.1 to 9.7 | 2.8; 0.8; 2.3 |
| Disk reads a step | 1.2 to 1.4 | 1.4 to 1.5 |

A closed loop defers merges. They wrote 1.2 to 1.6 KB a step in the old build, against 7.7 KB at a fixed rate on tmpfs, so the table flatters that build.

## Where the time goes

This is a system-wide profile of the nodes' cores in the second closed loop, in µs a step. A step has 1.05 tasks, about 1.3 log entries and about 6 rows.
The limit is an estimate from the costs that [the one-core limits](one-core-request-path.md) and trivial steps in full batches show.

| Part | Before | After | Limit |
|---|---|---|---|
| Sockets: clients and peers 15.5, workers 7.8, reads and polls 6.9 | 37 | 30 | 18: an echo server's 12, and 3 each for peers and workers |
| Cold reads, the loader and filters | 30 | 26 | 12: only the base of 0.85 activations, at 14 |
| Event loop, frames and scheduler | 27 | 20 | 5 |
| Replication, the WAL and its syncs | 28 | 19 | 6 |
| Workflow engine | 22 | 18 | 6 |
| Memtables and the row cache | 16 | 14 | 6 |
| Flushes | 31 | 10 | 3: 4 µs a KB |
| Merges | 13 | 9 | 5 |
| Allocation and the collector | 20 | 5 | 1 |
| **Sum** | **223** | **150** | **62** |

A temporary build timed the phases of each call in its primary, at 4,000 steps/s a core. It ran once, on tmpfs with two generators, whose own p50 and p99 were 13 and 31 ms.

| Phase, ms | The median call | The slowest 1%, on the three nodes |
|---|---|---|
| The shard's queue | 0.4 | 0.5 to 4.3 |
| Load | 1.5 | 3.7 to 5.9 |
| The rest of the confirmation, and earlier steps of the workflow | 1.1 | 2.4 to 4.4 |
| Worker, and the cycle that reads its result | 2.1 | 7.1 to 8.3 |
| Load for the result | 0.1 | 0.7 |
| Commit | 5.5 | 7.8 to 13.3 |

## Each change

The counts are from tmpfs on a busy machine, at 3,000 steps/s a core after 22 s of warm-up. Times there varied by 15% between runs of one build, so **only the first change was timed by itself**.

| Change | What was wrong | Gain by itself |
|---|---|---|
| [A state as a base and a delta](state-deltas.md), undone | Each step wrote 2.2 KB on three replicas | Alternately with and without it: 231, 251 and 258 µs against 274, 280 and 267, for 0.4 to 0.7 more disk reads. At 128 to 512 KiB of state, 6.3 ms became 2.1 (one pair, with all changes) |
| A lower bound of the timers in the control record | Each activation with a timer scanned its timers, in a second load, for one that the call must not overtake | 0.33 to 0.55 disk reads a step fewer |
| A large row needs more reads to stay in the row cache | The four reads of one step promoted every state, and each displaced twenty small rows that save as much | 1.94 reads a step became 1.43 to 1.50; in a model, 2.56 became 1.58. The hit ratio of the model of `tracking` fell from 0.479 to 0.477 |
| Up to three keys of a load are read together | Each waited for the previous one, and so for a cycle | Up to two cycles of latency; not timed |
| The confirmation overlaps with the load | They were consecutive | The load's 1.5 ms. The round still begins after the call's arrival, and serves one activation within 20 ms, never of a resident |
| Results alias their frames; loads, results and mutations are reused | | 8.5 KB of garbage a step became 2.9, both on tmpfs |
| Instances that have run once get an eighth of the limit, if not all fit | Four in five left unused, and a collection marked them for 41 to 87 ms every 2 s | 19 to 36 ms, and a live heap of 35 MB instead of 49, measured with a sixteenth. It costs 0.07 activations a step |
| Instances are in a table whose lookups are prefetched | | The engine's share of a trivial step fell from 20.5% to 16.7% |
| The Go worker defers the baseline of a state | It encoded each state twice | That was a tenth of a generator's profile; not timed afterwards |

## Trivial steps

`keelson bench -w workflow --keys 100000 -c 2048` ran on three one-core nodes with `--memory 1GiB` on tmpfs, beside the runs above, and was measured from its 8th second on.

| Build | µs a step |
|---|---|
| `88f09be`, which has no history | 16.5, 22.7, 18.5 |
| `e52fa8eb` | 25.3, 28.1, 26.8 |
| `c8d92a29` | 23.3, 25.1, 24.3 |
| `c8d92a29` without history | 18.0, 19.9, 19.0 |

The regression was 45% on this rig, and is 31%. Nearly all of it is the history record: it makes an entry 295 bytes instead of 185, and unlike the state no later step overwrites it before the flush.
In one profile of each, flushes and merges took 8.9 µs with it, and 4.8 in 0.4.0.

## What stands in the way

- **120 µs.** No function has over 4% of the profile, except the system calls for sockets and disk reads. With 200 partitions nearly every entry has messages of its own, and finds its partition's
  structures outside the processor's cache. The loop, replication and the engine therefore cost 57 µs, against about 13 for a trivial step in full batches.
- **The p99.** A call passes about six cycles of two nodes, three of them for its commit. Cycles lengthen with the load, so the median alone is 16 ms at 4,000 steps/s a core, and the slowest calls are slow in every phase.
  Shorter cycles cost more: a step takes 310 µs at 2,000 steps/s a core.
- **Trivial steps.** A history without a row for each step needs a log for each partition, which a purge could not erase by a range.

## Not built

Each gain is an estimate from the profile.

| Idea | Gain | Why not |
|---|---|---|
| One read and one decoding for the keys of a load that share a block | 4% with a cold cache | The row cache now keeps most control records |
| Transfers on the links to peers, instead of a client and a goroutine | 3% | Two nodes without a common partition have no link |
| A flush for all workers' batches at the end of a cycle | 1.5% | It delays the responses by half a cycle |
| Reused instances | A fifth of the garbage | A fenced task compares its number with that of its instance, and numbers repeat among partitions |
| History records without a slot in the memtable | 2% | The sort and the scans would have to remove duplicates |

## Wrong guesses

- The first build with deltas read the base twice in each load, because two functions named it. Only a count of the misses by kind showed that, and the scans of timers too.
- A higher price for large rows alone took the model from 2.56 misses only to 2.05. The repeated reads of one event had to count once.
- One of the local runs, of the build without the new cache policy, fell behind at 3,000 steps/s a core with a median of 1.4 s. The machine's load average was above 100, and the cause was not examined.
- An intermediate build collapsed at 5,000 steps/s a core on a slow host, where it saturated at 3,700: it shed 3.4 requests for each step, at 800 µs. With competing processes on the nodes' cores
  and the later changes to the clients' window, overload cost 182 µs and 0.5 shed requests a step in one run, and 231 µs and 1.6 in one of the last build, which then recovered. The first case was not run again.
