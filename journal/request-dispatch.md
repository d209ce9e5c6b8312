# How a node schedules requests

event-loop.md replaces the executors and the inline handlers. The queues, the shedding and the time slices remain.

## Problem

The protocol's own work is a few microseconds an operation. On the virtual machines measured here, waking a thread on an
idle core costs the sender 25 to 50 µs, and a loopback message about as much as the rest of the operation. A lone `kv`
client used 0.85 ms of server CPU an operation. So the design question is who runs a shard, and when packets leave.

Unless a figure says otherwise, it is from a quiet 32-core machine, where repeats still differ by 10 to 20%.

## Attempts, in order

**1. Everything inline (the `baseline` commit).** Each connection's goroutine locked the shard and executed its requests,
and one goroutine flushed peer messages after yielding. `kv` reached 467,000 ops/s. Under overload on one core it failed:
256 runnable connection goroutines each held a full buffer of requests, liveness and replication waited behind them, and
the manager declared live nodes dead three times in 15 s. The backlog was in socket buffers, where nothing can measure or
shed it.

**2. A queue and an adaptive pool of executors (kept).** Connection goroutines only decode. One executor serves all
connections, and another starts only when a turn takes over 250 µs. A request is shed when its shard's oldest one has
waited 50 ms. A lone request on an idle node still runs inline. Peer messages and syncs stay inline, so they overtake
client work. Three one-core nodes at about six times their capacity were no longer declared dead.

`runtime.Gosched` cannot give the sockets a turn: the scheduler polls the network only when a processor has nothing to
run, and otherwise every 10 ms, for at most 128 sockets. A busy executor therefore parks on a pipe once a millisecond.

**3. Event loops against finer locks.** Commit `ccd62f3` has both alternatives behind environment variables. Three
alternating runs, `kv` with 2,048 operations in flight:

| | 8 shards, mutexes (kept) | 4 event loops | 64 shards, mutexes |
|---|---|---|---|
| Thousand ops/s | 465, 607, 607 | 603, 522, 613 | 598, 607, 671 |
| Server CPU an operation, µs | 18.8, 15.1, 15.1 | 15.8, 17.9, 15.9 | 15.5, 15.2, 14.3 |
| One client, read p50, ms | 0.321, 0.285, 0.291 | 0.357, 0.383, 0.325 | 0.297, 0.311, 0.257 |
| One client, write p50, ms | 0.77, 0.70, 0.72 | 0.80, 0.88, 0.73 | 0.71, 0.80, 0.62 |

Throughput does not tell them apart. Event loops add a hand-off to every message, which shows in the lone read, and they
queue replication behind client requests. 64 shards are at best slightly faster, and each would get a 64th of the row
cache. The node keeps two shards a core, from 4 to 16.

**4. Session records in buckets** (deduplication.md). Flushes and compactions were 37% of the CPU time of `kv-write`, because
every write added a Pebble key. Merging 65 ms of records into one key made that 10%, and cut the CPU time of a write from
38 to 28 µs (a busy machine, three runs each).

**5. No allocation for a get, and free shards first.** Requests and replies are pooled, and a goroutine with work for several
shards takes the unlocked ones first. Measured together: `kv` 445, 641, 616 before and 501, 650, 708 thousand ops/s after;
`kv-write` did not change. That is within the noise for the peak; the rate with p99 ≤ 20 ms rose in two pairs and was 0 in the third.

**6. Pacing** (replaced by batch-loop.md). With more than one processor, a second thread wakes for every packet, so batches never form by
themselves. Single runs of `tracking` with a tenth of the data, highest ops/s a core with p99 ≤ 20 ms:

| Processors of a one-core node | No delay | Fixed delay of 1 to 2 ms for requests and syncs |
|---|---|---|
| 1 | 4,400 | 9,100 |
| 2 | 3,400 (7,500 with 7 generator processes instead of 14) | 7,000 |

One garbage collection decides a 2 s run, so these are indications. A fixed delay would triple the latency of a lone
client, so the pacer adds it only above 75% CPU utilization and only to small batches.

**7. Spreading background work** (kept). With the full data, a checkpoint handed 250 MB to Pebble at once. Now it writes
back one partition at a time, compactions pause while the CPU is short, and the row cache is smaller. At 70,000 ops/s for 32 s,
one run each: before, 165,000 errors and an infinite p99; after, no error and p99 of 30 ms for reads and 38 ms for writes. The
three changes were not measured apart.

**8. Processors on a one-core node.** The same load, one run each. With 1 processor, a sync or a compaction stops the node:
p99 338 ms, with errors. With 2: 30 and 38 ms. With 4: 14 ms for reads, and 165 ms for writes in a run where all nodes flushed to the
shared disk together. The minimum is 4, and each node now has its own checkpoint interval. Letting the 15 nodes share the 16
cores was worse than pinning them (45 and 73 ms).

**9. An inbox for each shard, and reading after the confirmation** (kept). An execution trace of `kv` showed that the two goroutines
that read the peers waited for the network only 9% of the time. They spent about 40% runnable after a shard's lock had been released,
behind the goroutine that released it. They now leave their messages with a locked shard. Alone that gained nothing (722, 770, 713
and 842 thousand ops/s against 780, 750, 733 and 783). Neither did reading a get's value after its confirmation, which saves a copy
and a reply object (762 and 762 against 767 and 772). Together they gave 852 and 740. In three alternating pairs on a separate
machine with 4,096 in flight, the quiet pair gave 815 against 630, and the two pairs that its host disturbed gave 464 against 492 and 523
against 474. That is weak evidence for a gain. With all other changes since `b05536f`, three quiet alternating pairs gave 771, 907 and 872
against 630, 745 and 809. Five or six processors on four cores gained nothing either.

The inbox brought a bug, which the full timer test found as one timer that fired 99 µs early after a failover. A shard read the
clock and then took its posted messages, so an entry could be newer than the shard's time. A secondary keeps the highest
lead of an entry's time over its own clock, and starts from it as a primary. The shard now takes the messages first. The cause was found by
reading the code. `TestShardTimeIsNotBeforeArrivalOfPostedAction` forces the order by holding the inbox's mutex: it passes 200 runs
of 200, and fails all 200 with the clock read first.

**10. Turns bounded by time** (kept). With a `-race` build, a workflow on a saturated node ran 3 to 8 steps a second (promise-check.md).
The guesses were that results or commits were shed, or queued behind new requests. Neither is: a worker's batch goes straight to the shard's
lock, and the next step starts without waiting for the commit. An execution trace showed that wait for the lock instead. A turn was 64 requests
whatever they cost, and a read that misses the row cache cost about 1 ms, because Pebble records a stack for each iterator under `-race`. A step needs the
lock once, or twice with an item read. Reads from a slow disk would have the same effect.

A shard now sizes each turn from its previous one, to about 1 ms. That costs two clock reads a turn, and cheap requests still run 64 at a time.
One trace of 2 s for each build, of a saturated node with one core:

| Mean wait for a shard's lock | 64 requests | 1 ms |
|---|---|---|
| A worker's goroutine | 193 ms | 22 ms |
| A peer's goroutine | 213 ms | 12 ms |
| The batch loop | 141 ms | 9 ms |

The rest is probably the kernel's time slices, since the holder shares its core with several threads. The peak of `kv` on three one-core nodes, with the
changes of idle-cost.md and overload.md too, in six alternating pairs: 234, 237, 215, 259, 236 and 310 thousand ops/s against 213, 209, 240, 237, 243 and 299 before.
Three earlier pairs, whose new build also had the pause that overload.md rejects, gave 211, 223 and 254 against 232, 249 and 247.

## Rejected without building

- Busy-polling the sockets. It would make the one-client figures look good and burn a core on every node.
- Syncing the WAL on the goroutine that received the entry. It saves a wake-up, but confirmations would queue behind a sync.

## What remains

**`kv`.** The nodes use 9.5 of their 12 cores, equally. More processors, more generator processes and less waiting for locks did not
change that. The likely cause is the closed loop: every operation needs two of the three nodes, so whichever is
briefly slow collects all operations in flight. Of the busy time, 31% is system calls, 6% the row cache's lookups and 6% copies;
much of the rest is cache misses on request objects, which one core decodes, a second executes and a third answers. At
12 µs an operation, 12 full cores would give a million ops/s.

**The lone write.** It is a read's four messages, 0.30 ms, plus a sync. A C program that does nothing else needs 0.18 to 0.22 ms for a direct
write and `fdatasync` here. When three do so at once on the one virtual disk, as the replicas do, the second finishes after 0.26 to
0.30 ms. `O_DSYNC` gave 0.22 to 0.31. So the roofline on this rig is 0.56 to 0.60 ms, which is the goal itself. The other 0.15 ms are
probably the hand-offs to and from the sync goroutines. Sending the entries before waking the primary's own sync was within the noise.

tracking-roofline.md covers the main workload.
