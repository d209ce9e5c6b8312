# The request path on one core, and what is missing to 20,000 ops/s

## Problem and result

The goal of `tracking-large` is 20,000 ops/s a core at a p99 of 20 ms, and at least 15,000. **Both are missed.** With data about 20 times memory, the saturated rate is 2 to 21% above that of 0.4.0,
and the p99 at 12,000 a core is lower in all three pairs. In shorter runs on less data, an earlier build was worse at 12,000 than its baseline.

### Runs of 40 s, with data 16 to 23 times memory

88f09be (0.4.0) and 9d338718 alternated three times on a dedicated 32-core EPYC VM, with the generator of 9d338718. Each build had its own preload of 1.2 million shipments, with 8 events a write, and kept
that directory for its three runs. Five one-core nodes had `--memory 168MiB` in a cgroup of 200 MiB, which is below the memory that the deployment guide recommends. After each restart the three loads ran in this order,
for 40 s after 3 s of warmup. Cells list the runs in order. No answer was wrong, and every recorded first error was `resource_exhausted`.

| Load a core | Build | Achieved a core | Read p99, ms | Write p99, ms | Errors | CPU, µs | Disk reads an operation |
|---|---|---|---|---|---|---|---|
| 12,000 | 88f09be | 12,017; 12,007; 12,000 | 36, 153, 50 | 40, 161, 55 | 0 | 71.0, 75.8, 72.5 | 0.57, 0.79, 0.86 |
| 12,000 | 9d338718 | 11,994; 11,997; 12,005 | 29, 34, 34 | 33, 41, 40 | 0 | 70.2, 71.5, 71.9 | 0.57, 0.70, 0.78 |
| 15,000 | 88f09be | 14,905; 11,810; 12,126 | 1,040; infinite; infinite | 1,020; infinite; infinite | 987; 577,415; 500,477 | 63.6, 82.3, 79.7 | 0.73, 0.83, 0.88 |
| 15,000 | 9d338718 | 15,002; 15,017; 14,683 | 424, 60, **infinite** | 426, 66, **infinite** | 0; 0; **46,748** | 62.3, 62.1, 63.4 | 0.69, 0.79, 0.84 |
| Closed loop | 88f09be | 14,365; 11,859; 11,139 | 52, 67, 94 | 59, 73, 97 | 0 | 64.4, 77.3, 79.2 | 0.76, 0.83, 0.87 |
| Closed loop | 9d338718 | 14,607; 14,349; 13,107 | 47, 47, 55 | 51, 51, 60 | 0 | 63.8, 64.1, 69.8 | 0.76, **0.87, 0.93** |

| Load a core | Build | Data, times the cgroup | Reads a cold scan | Bytes that the store writes for a byte | Host's constant loop, µs |
|---|---|---|---|---|---|
| 12,000 | 88f09be | 16.1, 18.4, 19.6 | 1.7, 2.8, 3.1 | 2.0, 2.2, 2.5 | 11.5, 12.5, 9.9 |
| 12,000 | 9d338718 | 16.1, 18.0, 19.8 | 1.8, 2.5, 3.0 | 1.9, 2.4, 2.5 | 12.5, 9.9, 9.9 |
| 15,000 | 88f09be | 17.2, 18.6, 20.1 | 2.4, 2.7, 3.0 | 2.1, 2.6, 2.5 | 9.9, 12.5, 9.9 |
| 15,000 | 9d338718 | 17.6, 19.7, 21.2 | **2.6, 3.1, 3.4** | 1.5, 1.6, 1.4 | 12.3, 9.9, 10.0 |
| Closed loop | 88f09be | 18.0, 19.2, 20.7 | 2.4, 2.8, 2.9 | 2.2, 2.4, 2.6 | 9.9, 9.9, 9.9 |
| Closed loop | 9d338718 | 19.0, 21.0, 22.9 | **3.0, 3.5, 3.9** | 1.6, 1.9, 2.1 | 10.0, 9.9, 9.9 |

- **This is still no steady state.** Reads a cold scan rose from run to run in both builds, and the saturated rate fell.
- **Part of the gain at saturation is probably deferred merging.** There the new store writes less for a byte, and ends with more data and more reads a scan. It also served more writes, and the two causes were not separated.
  So these runs do not show that faster merges pay off later.
- At 12,000 the CPU time is level, except in the second pair, where the host was slower for 88f09be. That pair overstates the gain at both fixed rates.
- **The new build needs more memory.** Its peak resident size was 179, 182 and 190 MiB, which exceeds `--memory`, against 163, 165 and 165. The cause was not examined.

### Runs of 8 s, with data 7 to 8 times memory

The saturated rate rose by 3 to 11%. At 12,000 a core the new build was worse in all three pairs.

Five one-core nodes had 800,000 shipments, which is 7 to 8 times their cgroup of 300 MiB. The builds alternated on a dedicated 32-core EPYC VM. After each restart the three loads ran
in this order, for 8 s after 3 s of warmup, so **none is a steady state**. The host was slower in the third pair. No call failed, and no answer was wrong. The builds also differ in their storage.

| Load, ops/s a core | Build | Write p99, ms | CPU, µs | Shed, of 1,000 calls |
|---|---|---|---|---|
| 12,000 | b2247be0 | 18, 22, 45 | 63, 64, 73 | 0, 0, 0.3 |
| 12,000 | d0dc9ef6 | **22, 35, 52** | **69, 70, 75** | 0, 0, 0.1 |
| 15,000 | b2247be0 | 54, 43, 541 | 60, 60, 66 | 2, 0.7, 224 |
| 15,000 | d0dc9ef6 | 41, 135, 68 | 58, 63, 64 | 0, 19, 0 |
| Closed loop: 15,200, 15,500, 13,100 | b2247be0 | 56, 49, 51 | 61, 60, 72 | 1.7, 0.7, 0.2 |
| Closed loop: **16,800, 17,100, 13,500** | d0dc9ef6 | 41, 43, 51 | 56, 54, 70 | 0, 0, 0 |

The cause of the loss at 12,000 was not found. It is the first load after a restart, and the new merges may run at 4 times the rate of commits instead of 2.2. A sync that takes half
the time may also run more often.

## Method

The host's speed changes the cost of an operation by 20% within seconds, which is more than any change below gains. Three things helped:

- `scale` has a closed loop. At a fixed rate, a faster node only forms smaller batches, and its CPU time hides the gain.
- A temporary build switched variants every 2 s on all nodes. Near saturation that fails, because one variant's backlog falls into the next.
- For a setting of the whole process, the nodes of one cluster differed, and were compared by their ratio of user to system time.

## Where the time goes

This is the profile of one saturated core at 15,000 ops/s and 67 µs, on a slow host, with write buffers and caches outside the heap but before the single sync. The node also shed 0.4 requests for each that it served.
20,000 ops/s at 80% utilization need 40 µs. The rooflines of sockets and disk reads were measured earlier with C programs, and the others are estimates.

| Part | µs | Roofline | Why the rest remains |
|---|---|---|---|
| Writes to clients | 15.9 | 12, with the next row | A connection has 60 requests a second, so each response is a packet. Over loopback the server also runs the client's receive path, and pays 4.4 µs to wake it |
| Reads and polls of sockets | 4.7 | | One system call a request |
| Writes to peers | 0.9 | 0 | Confirmations, acknowledgements and commit indexes already share one packet a cycle for each peer, so a new message could save no packet |
| Submitting and reaping disk reads | 3.6 | 4 | |
| Decoding cold reads, and finishing them | 7.9 | 5 | [cold-reads.md](cold-reads.md) |
| Applying rows | 2.5 | 4, with the row cache | |
| Merges and flushes | 6.7 | 5.5 | |
| WAL syncs | 2.8 | 1 | Each of the five waits of two syncs preempted the loop |
| Decoding requests and peers' messages, encoding responses | 7.1 | 3 | Cache misses: no function has more than 1.2% |
| Replication, `kv` and the row cache's reads | 11.6 | 3 | The same. A node has 200 replicas and 40 requests in a cycle, so nearly every message touches a cold replica |
| Loop, scheduler, collector, kernel threads | 3.1 | 2.5 | |

Of the 27 µs above the roofline, 13 are in encoding and the protocol, and 9.5 in sockets. The p99 is short for another reason: at 15,000
the median write takes 8 to 15 ms and the p99 over 40. One probable cause is the collector, which takes 25 ms of the core ([off-heap-memory.md](off-heap-memory.md)). In the profiles it had 40 to 80% of the core in
about 1% of the periods of 20 ms, on each of five nodes, and a node that is 90% busy needs long to catch up. That is not the whole cause: in a later profile
on a shared machine, with the faster merges, the collector had over 30% of the core in 0.5% of the periods, and merges in 7%.

## Each change by itself

| Change | Gain | Method | Decision |
|---|---|---|---|
| Prefetching the state of 8 connections, and one read buffer for all | 65.7 to 63.5 µs | Switching, six periods each, closed loop. That version loaded the state instead of prefetching it | Kept |
| Huge pages for the first 48 MiB of a busy node's heap, which now holds all of it | 4 and 7% less user time | Mixed nodes, two runs. There the pages were huge from the start; now `khugepaged` converts those that were touched before the load | Kept |
| The backlog stays in the sockets (`read_budget.go`) | With 1,500 in flight: 2.55 to 2.22 packets, 111 to 20 shed of 1,000, write p99 253 to 136 ms. At 15,000 a core: 65.1 to 61.6 µs with a target cycle of 3 ms, and 64.4 with 4.5 ms, which is within the noise | One pair on a shared machine; switching. Both with a delay of 25 ms instead of 40 | Kept |
| Merges pause while the loop is behind | 65.1 to 61.6 µs, which is deferred and not saved | Switching. That version paused in every window without a wait | Kept, for at most a third of the time |
| Cycles of 2.5 and 3.5 ms instead of 1.5, at 14,000 | 65.2 to 64.5 and 60.8 µs, but a write's median rises from 14 to 23 and 18 ms | Switching | No |
| Syncs 3 or 4 ms apart | 65.1 against 65.2 µs, and 65.4 against 65.1 | Switching | No |
| `sched_yield` in flushes and merges, every 128 rows | No gain by itself. With the pause, merges fell from 5 to 1.3% of the time, and a cold scan took 3.1 reads | Switching; one profile | No |
| Merges limited to 0.2 or 0.12 cores instead of 0.4, at 8,000 | None: the median write p99 of the periods was 61 and 55 ms against 46 | Switching, 15 periods each, shared machine | No |
| Profile-guided optimization | None: ratios of 1.05, 1.15 and 1.09 against 1.03, 1.05 and 1.11 | Mixed nodes | No |

**Wrong guesses.** Flushes and merges were expected to cause the stalls, but before merges became faster they took over 40% of a 20 ms period in only 6 of 401. The budget's first form shrank after any long
cycle, which would have spread the backlog of one pause over many cycles; it now tolerates two.

**Not built.** One confirmation for each peer instead of each partition saves at most the 3% that those messages cost, and changes the proof of reads. Holding a connection's
responses for a second cycle would save an estimated 2 to 5% and add 1.5 ms. The most promising step for the p99 is a lower priority for the collector's threads, or less garbage.

## Why single calls waited for a whole episode

A temporary client recorded where each call above 500 ms had waited. Three one-core nodes on a shared machine had 20,000 ops/s, and 40,000 for 4 s. The rows alternate. The host's speed decided more than the variant.

| Budget and pause | Shed, of 1,000 | Slow calls | Their mean, ms | Times shed | Backoff | Retry token | Call limit | Window |
|---|---|---|---|---|---|---|---|---|
| Off, slowest host | 764 | 236,082 | 1,656 | 0.8 | 21 | 0 | 971 | 393 |
| On, slowest host | 716 | 227,521 | 1,592 | 0.8 | 17 | 0 | 976 | 349 |
| Off | 652 | 56,990 | 1,504 | 2.5 | 209 | 522 | 398 | 101 |
| On | 131 | 1,938 | 1,183 | 7.1 | **847** | 0 | 5 | 7 |
| Off | 54 | 123 | 792 | 6.5 | **611** | 0 | 1 | 0 |
| On | 0 | 2 | 1,000 | 0 | 0 | 0 | 0 | 0 |

In a mild episode the cause is **shedding together with the backoff**. A node sheds a repeated call as readily as a new one, and the backoff doubles to 500 ms, so the excess work collects
in the few calls that were shed seven times. The congestion window and the order of the queues have no part. In a severe episode calls wait in order for the client's limits, as intended.

Admitting repeated calls first was rejected without building it: in a lasting overload every call would need several attempts. The sockets are a queue that is in order and lowers the cost, so they now take the first 40 ms
of a backlog, and fewer episodes reach the shedding. **An episode that does reach it still has this tail.**

At 30,000 ops/s a core offered, goodput was 15,400 with and without the budget, in one run of 12 s on the dedicated machine. Closed loops of the same hour had 12,000 and 14,300.
