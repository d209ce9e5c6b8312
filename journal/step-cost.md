# Where the CPU time of a step, a request and a feed goes

## The problem

| Operation | Goal | Measured before |
|---|---|---|
| A request to a sink, with its reply | an effect and a step: 95 µs | 177 µs, and 28% more with history |
| History | 15% of a step | 3%, but `compare -s workflow` had gone from 25 to 43 µs a step |
| A feed | 40% of a write | 39 to 54% at saturation |
| A step of `shipment-steps` | 120 µs | 279 µs |

The figures below are the CPU time of three one-core nodes, on a shared machine with a load average of 120 to 400. An operation costs 1.5 to 2.5 times as much
there as on a quiet one, so only the ratios count. Builds ran alternately. **The goals of the request, the feed and `shipment-steps` are still missed.**

## What was changed

**The event loop spun.** A request took 24 to 33 acquisitions of a shard's lock, and an effect 2. A delivery and a reply step cost over twice as much as their call, so the
table's own calls put [pressure](table-pressure.md) on them. Under pressure only elapsed time earns a quantum, but a refusal asked for another attempt at once. It now asks for one
after the time of a quantum, and a request takes 1.5 acquisitions. The spin used only idle time, so this saves CPU time and should add no throughput.

**The index of unapplied rows** was a map that copied each key, and decoded each applied entry again to delete its rows. Rows leave in the order of their arrival, so it is now
a hash table with chains that end at a row that has left. Its share of a request's profile went from about 7% to 3%.

| `stepcost --kinds sink-request --operations 40000`, µs; median and range of 6 | Without history | With history |
|---|---|---|
| Before | 286 (257 to 304) | 275 (269 to 318) |
| Without the spin | 254 (234 to 270) | 264 (255 to 278) |
| With the new index and the new sort too | 247 (240 to 253) | 249 (228 to 278) |

The last gain is within the noise. History's 28% on a request did not appear in any build when this kind ran alone, so it was probably the order of the kinds.

**The sort of a memtable** was 14.5% of a node under trivial steps with history. Session records were taken for nearly sorted, which they are not with 4,096 calls in flight, and
the rows of one workflow share their first 32 bytes, so each comparison missed the cache. A radix sort with prefetches takes 7 to 10 ms in `BenchmarkSortSteps`, instead of 34 to 39.
It needs twice the scratch memory, 80 bytes a row, during a flush.

| `keelson bench -w workflow --keys 30000 -c 2048`, `--memory 160MiB`, µs in three runs | Without history | With history |
|---|---|---|
| Before | 51.7, 57.5, 60.0 | 73.2, 72.0, 64.5 |
| After | 60.0, 55.7, 48.6 | 67.0, 61.9, 60.6 |

History now adds 12, 11 and 25% to a trivial step. **The earlier 3% came from runs that ended before the first flush.** Even without a flush it added 13 to 18% here.
With four cores a node and without history, a step took 38 µs, against 37 and 36 in release 0.4.0.

## What remains

Each column is one profile, in percent of the nodes' time. A cell includes the allocations and system calls below it.

| Part | Request | `shipment-steps` | Write | Write with a feed |
|---|---|---|---|---|
| Workflow engine, item service and feed | 33 | 17 | 9 | 16 |
| Socket calls | 14 | 11 | 15 | 14 |
| WAL writes and syncs | 11 | 4 | 15 | 11 |
| Memtables and the row cache | 10 | 7 | 9 | 11 |
| Replication, its log and its messages | 16 | 14 | 25 | 20 |
| Event loop and frames | 9 | 7 | 19 | 16 |
| Flushes and merges | 0 | 17 | 5 | 9 |
| Cold reads | 1 | 8 | 0 | 0 |
| Garbage collector | 0 | 9 | 0 | 0 |
| Other | 5 | 5 | 4 | 3 |

None of the following was built, and each gain is an estimate from these profiles.

**A request** has 20 mutations where an effect and a step have 12, and allocated 110 objects instead of 62 before the new index. With all three kinds on one cluster it
costs 1.18, 1.16 and 1.44 times as much, and cost 1.37, 1.21 and 1.20 before. The load of the machine lowers that ratio, which was 1.9 on a quiet one.
The [three changes of its records](requests.md#cost) would save about a fifth. The rest is the timeout, a durable timer that the goal did not count.

**`shipment-steps`** has [since become cheaper](cold-steps.md). It had no large part. For each step the nodes write 15 KB of WAL, flush 3.5 KB, merge 7.8 KB and allocate 10 KB, and two steps in three activate their workflow with a cold read.

| Change | Gain | What stands in the way |
|---|---|---|
| A state as a base row and a row of its differences | a fifth | A second cold read, and a discard that loses one of the two rows must not yield a wrong state |
| A result that aliases its frame | 3% | The engine retains names from results |
| No confirmation of the primary for the activation by a call | a few percent | A deposed primary would start handlers |

Together they would not reach 120 µs.

**A feed** took a write from 45.6 to 72.8 µs in one pair at saturation. Its own code is 6 of those 27 µs, and flushes and merges are 4. The rest follows the value's second copy through
sockets, WAL and memtable. Only [rows that each replica derives](change-feed.md#where-the-records-are) would remove that.

## Wrong guesses

- Trimmed change records keep their memory, so memtables are flushed sooner. That looked like the feed's main cost in a profile that caught a round of merges. It is at most those 4 µs.
- `keelson dev` ignores `KEELSON_MEMORY` for its nodes. The first comparison of the sorts therefore flushed in one run of twelve, and showed nothing.
