# Goodput at three times the peak load

All figures but the first are from a 32-core VM that other jobs kept busy (load average 55 to 105, up to 25% steal time).
Its capacity changed by a factor of three within seconds, so they separate a collapse from none and prove no percentage.

## Problem

On a quiet machine, 3 nodes with one core each had a closed-loop peak of 385,000 ops/s. With 1,156,000 ops/s offered,
goodput was about 0 and did not recover. No node was declared dead, and memory stayed in its limit.

The collapse also occurs at a peak of 52,000 ops/s, so the generator's highest rate is not its cause. The client sent
every new operation to a node that was already shedding, and kept each shed one for 1 s. The generator then held a
goroutine for each operation of the last second, and 42% of its CPU profile was the garbage collector's stack scan.
Operations missed their deadlines, whether the node had shed them or not.

## Design

`client/limiter.go` limits the calls in flight on a connection, from its first shed call until 0.9 s after its last.
Without overload it costs two atomic loads for each call.

- The limit starts at the number of calls that the node had accepted. A shed call subtracts 1, and an accepted one adds 1/16.
- A node sheds by the age of its oldest request, so it continues until its queue is empty, and the limit falls to its
  minimum of 16. Slow start returns it to half of its previous value.
- Operations over the limit wait in FIFO order. A new one fails at once, not applied, if the oldest has waited for an
  eighth of the new one's remaining time. A caller with a short deadline thus fails fast, and a bulk loader waits.
- At most 8,192 operations wait for one node, and at most 8,192 are in backoff after being shed.
- 200 ms of silence remove the limit, so that waiting operations take part in a failover.
- Workflow calls and admin calls are exempt. They would hold slots while they wait for a worker or the manager.

## Attempts

`keelson bench -w kv --keys 50000 --timeout 1s` on 3 nodes with 3 cores and tmpfs: half the peak for 1 s, three times the
peak for 4 s, then half again. The peak is a closed loop of 1 s just before. One run for each row.

| Client | Peak, ops/s | Goodput, ops/s | Errors end, after the overload |
|---|---|---|---|
| No limit | 52,000 | 12,000, and 0 after 2 s | 2 s |
| No limit | 40,000 | 15,000 | 2 s |
| Limit; increment 1/8, no slow start | 32,000 | 24,000 | 0.5 s |
| Increment 1/16, slow start | 45,000 | 41,000 | 0.5 s |
| The same | 35,000 | 37,000 | 1.5 s |
| The same, with 400,000 ops/s offered (ten times the peak) | 39,000 | 19,000 | 1.5 s |
| Retries outside the budget (chosen) | 97,000 | 62,000 | 1.5 s |
| The same | 53,000 | 124,000 (the machine became idle) | 0.5 s |
| The same | 159,000 | 108,000 | 2 s |
| The same | 124,000 | 106,000 | 2 s |
| The same | 108,000 | 118,000 | 1.5 s |
| The same; all nodes on 1 core, generator on 15 | 52,000 | 47,000 | 0.5 s |
| The same; all nodes on 1 core, generator on 15 | 36,000 | 49,000 | 0.5 s |

With 9 or 10 generator cores and over 290,000 ops/s offered, goodput fell after 2 to 3 s. The probable cause is a saturated
generator, which starts operations shortly before their deadlines: it used about 30 µs of CPU for each one, with a flat
profile, and the decline did not occur with more generator cores and a lower rate.

`compare -s overload` with the limit, on 12 to 18 cores and a shared disk:

| Client | Peak, ops/s | Goodput | Reconfigurations | p99 before | Recovery |
|---|---|---|---|---|---|
| Increment 1/8, no slow start | 73,000 | 52% | 9 | 163 ms | never |
| Chosen | 48,000 | 247% (the machine became idle) | 0 | 92 ms | 0.25 s |
| Chosen | 133,000 | 43% | 0 | infinite: half the peak already failed | undefined |

## Wrong guess: the limit alone protects a bulk loader

`TestBulkLoaderSeesNoErrorsFromSheddingNodes` has 3,000 callers, and nodes that accept 5,000 writes a second.

| Rule for a shed call | Failed writes of 9,000 | Duration |
|---|---|---|
| Wait for the retry budget for 1 s | 4,426 | 3.9 s |
| Wait for the budget for as long as the client has successes | 0 | 25 to 28 s |
| Resend after the backoff if the client had a success during it (chosen) | 0 | 2.1 to 2.3 s |

The limit already bounds those retries. The budget remains for a cluster that accepts nothing, and for exempt calls.

## Slow disks

`TestClientStartStormOnSlowDisks` adds 200 ms to each sync, on FUSE disks that the saturated test process serves. 2,000
clients must each complete two writes of 48 KiB in 30 s, with a timeout of 2 s for each call. An early form collapsed, with 2
and 16 successes in 4,000 calls, and was dropped for the test on ordinary disks. The guess was that admission by queue age
had since repaired that. It had not, and the collapse also occurred with 500 clients, so CPU time was not its cause.

A WAL sync wrote every waiting batch of 4 MiB, each with its own `fdatasync`, and announced them only at the end. A burst
of 16 MiB thus showed no progress for 800 ms. Every primary of the node reported a stall, and their replacements added load.

Each row adds to the previous one. Two quiet cores; one figure for each run.

| Change | 500 clients, s | 2,000 clients, s | Reconfigurations |
|---|---|---|---|
| None | | failed | 54 |
| Searches back off | 30.4 | failed | 68 |
| Announce each batch; admit only one batch, or 200 ms of syncs, behind the running sync | 8.2 | failed | 25 |
| Secondaries ignore that bound; the stall timeout and the queue age allow for three syncs | 4.8 | 24.4 | 5 |
| Batches of 8 MiB | | 20.5 / 22.2 | 0 / 0 |
| A busy disk sheds a write whose timeout is below two syncs | | failed / 29.0; with 4 MiB batches 17.0 | 20 / 14; 0 |
| A client without successes keeps its backoff across operations, up to 1 s; 4 MiB batches | | 22.0 / 16.9 | 0 / 0 |
| Batches of 8 MiB | | 17.1 / 17.2 / 16.1 / 16.4 | 0 / 0 / 2 / 0 |
| Searches back off only above 10 ms (chosen) | | 13.9 / 15.3 | 0 / 0 |

Before writes were shed by their timeout, a third of the WAL held writes whose callers had given up. The two bad runs of that
row may have shared their cores with another job; that was not recorded. Keeping the backoff lowered the shed attempts
from 74,000 to between 28,000 and 42,000, each of which carries 48 KiB.

The test needs its two cores. On one core, or beside another package's cluster, it fails: the clients starve the FUSE server
in their process, syncs take over 1 s, and the nodes report stalled disks. Extending that timeout by twice the last sync's
duration lowered the reconfigurations on one core from 33 to 11 (one run each; the first on a saturated machine), but 1,849
clients still did not finish. The test therefore takes all cluster slots of the harness.

With two syncs for a commit, the test took 28 to 32 s, and failed whenever it passed 30. That was taken for the load of the machine, but a commit carried only 4 MB:
a follower had at most 8 MiB unacknowledged, and an acknowledgement takes two commits. One run each, on a shared machine:

| Change | 2,000 clients, s | WAL for 197 MB of values |
|---|---|---|
| None | 28.6 | 255 MB |
| [One sync](one-sync.md), which large batches in new files do not get | 29.8 to 32.0, three runs | |
| Batches of 16 MiB | 30.6 | |
| 16 MiB unacknowledged (chosen) | 17.5 | 204 MB |

## A small memory

With `--memory 100MiB`, goodput under overload fell to a fraction of the capacity, and to 0 for whole seconds. The garbage collector was
blamed (cold-reads.md). `perf` gave it 10 to 25% of an overloaded node. There were two causes.

1. **Flushes slept through write stalls.** A busy node gives background work as little as 5% of a core, on one timeline. Forced write-backs
   reserve time there without waiting for it, so a flush slept off their reservations. Memtables of 1.6 MiB fill faster than the
   check of the backlog reacts, and that check did not end a sleep. Goroutine dumps showed the shards waiting for Pebble under their locks, in 9 of 40
   samples, and in one gap of 1.3 s the node used 40% of its core. A write stall now ends all pauses at once, clears the timeline,
   and suspends pacing for 250 ms.
2. **Each client with output held a buffer of 64 KiB.** For 256 clients that was 19 MB of a live heap of 60 to 70, close to the runtime's limit. A buffer
   now grows from 4 KiB through 16 to 64, and they hold 1.6 MB together.

`keelson bench -w tracking --timeout 1s -d 8s` with 256 clients, and nodes with one core and 100 MiB, on a loaded VM. Goodput in thousands of ops/s.
The builds of a column alternate.

| Build, cumulative | 1 node, 30,000 keys, 30,000 ops/s offered | The same, second series | 3 nodes, 60,000 keys, 45,000 offered |
|---|---|---|---|
| Before | 4.6, 4.6, 4.7 | 5.9, 5.3, 7.3 | 6.0, 5.6, 4.8 |
| Growing buffers, and turns bounded by time | 9.2, 9.2, 8.9 | | |
| No pause in a write stall (kept) | | 9.6, 10.2, 10.7 | 12.6, 21.9, 16.1 |
| Reading pauses after a refusal (removed) | 7.6, 7.9, 7.0, without the previous row | 8.5, 11.6, 8.1 | 17.4, 19.1, 18.3 |

Near their capacity, one node served 9,300 of 11,000 ops/s and three nodes 21,300 of 22,000. The buffers and the turns were not measured apart.

**Wrong guess: refusals starve the accepted requests.** One profile had 71% in reading and refusing, and 7% in execution. Commit `be30862` therefore
stopped reading from a connection for up to 50 ms after a refusal. The share fell to between 12 and 17%, but goodput did not rise, and a later commit removes it. That
profile had almost no sync and no compaction, so it had probably caught a write stall, in which a node has nothing to do but refuse.

**Still open.** With three nodes the generator saturated its 3 cores, single seconds still fell below 1,000 ops/s, and nodes were briefly declared dead: 3, 0 and 2 times,
against 2, 2 and 2 before. A batch cycle took up to 100 ms there, which is the timeout of a probe. Clients resend about 35,000 shed calls a second to one node,
because 256 limiters with a minimum of 16 calls each hardly limit anything.

## Not changed

The node still decodes a request before it sheds it. With the limit, all of `handleFrames` was under 10% of an overloaded
node's profile, accepted requests included.

## The benchmark

- The scenario divides the open loop among several processes, and reports the load that it offered.
- The generator no longer takes a process-wide mutex for each error or each new deadline context.
- The recovery time was 0 if operations had failed before the overload, because any p99 is within twice an infinite one.
  It is now infinite then, and an interval without a success is not normal.

## Data beyond memory

`scale tracking-large --overload-rate` on three one-core nodes of an 8-core VM, with 4 to 5 GB each: 12,000 ops/s, the overload for 8 or 10 s, and 12,000 again.
Each row is three consecutive overloads of one cluster. Recovery is the time until the p99 is below 20 ms or twice the usual, in whole seconds.

| `--memory`, cgroup; data | Peak, ops/s | Offered | Timeout | Goodput, thousand ops/s | Recovery, s |
|---|---|---|---|---|---|
| 256, 300 MiB; 16 times the cgroup | 52,000, with 1.4% errors | 140,000 | 1 s | 56, 44, 45 | 2, 2, 1 |
| The same | | 90,000 | 1 s | 53, 48, 47 | 1, 1, 2 |
| 150, 200 MiB; 19 to 23 times | 29,000 | 90,000 | 5 s | 31, 28, 31 | over 10, 3, 6 |
| The same | | 90,000 | 1 s | 23, 11, 12 | 2, 5, 5 |
| The same, repeated | | 90,000 | 1 s | 33, 20, 19 | 1, 6, 4 |

With 150 MiB the goals are missed. During an overload the live heap was 100 MB under a limit near 107, and the collector ran without a pause.
What fills it was not found. Two guesses were wrong, and neither change was kept:

| Change, at 150 MiB and 1 s | Goodput | Recovery |
|---|---|---|
| Clients get 2 ms of reading in each cycle, whatever peers and disk reads have taken, so that no backlog hides in the sockets | 20, 16, 15 | 3, 2, 4 |
| Small requests may queue in 1/64 of the memory, not 1/16 | 26, 12, 17 | 4, 4, 4 |

A long timeout lengthens the recovery, because clients keep retrying shed calls until then. Failing those earlier would turn a short overload, such as
that after the loss of a rack, into errors. That is unchanged.

## What filled the heap

The same rig with 150 MiB, 900,000 shipments and a timeout of 1 s still collapsed after the garbage had fallen tenfold: 36, 11 and 14 thousand ops/s. Heap profiles
every 3 s showed 80 MB live before an overload, under a goal of 106, and 10 to 15 collections a second during it. Each collection empties the pools, which causes more garbage.
Without the runtime's limit the goodput was 43,000 twice, at 184 MiB resident. An overload added:

| Memory | Change | Goodput with it, thousand ops/s |
|---|---|---|
| Up to 16 MB: a read buffer of 64 KiB, and its frames, for each client with a backlog | Only a sixteenth of the input budget serves that | 33, 28; and 28, 19 |
| Up to 25 MB: pages and decoded blocks of running loads | Count 128 KiB for each in the load budget. **Not kept** | 9, 5, 9. The requests then piled up, and with the next two rows it capped the goodput at 27 to 29 |
| Up to 35 MB: unanswered requests and their pages | One for each 128 KiB of memory | 29, 4; on fresh data 34, 37 |
| | The row caches give up what the collector lacks | 41, 15; without the previous row 38, 27 |

These runs were on two VMs, and most reused one directory. It grew to 25 times the memory and 3.3 reads a cold scan, so they only rank large effects.
The final runs each began with a preload, on the faster VM, with data 20 times the cgroup:

| Build | Offered for 8 s | Goodput of consecutive overloads, thousand ops/s | Recovery, s | Peak resident, MiB |
|---|---|---|---|---|
| Before | 120,000 | 40, 15 | 2, over 8 | 169 |
| After | 120,000 | 52, 47, 50 | 2, 2, 2 | 153 |
| After | 150,000 | 56, 53, 44 | 2, 2, 2 | 151 in the first two |

That cluster served 35,000 ops/s without an error, and 46,000 of 50,000. In the last overload, one later second had a p99 of 24 ms, against 11 before.

**The margin is small.** On the directory of 25 times the memory, the same code gave 41 and then 15 thousand, with errors for over 8 s afterwards. The slower VM gave 20 and 30
with a recovery of 3 s; its peak was not measured.
