# Runs on 600 and 1,000 machines

[The method](../docs/internals/scale-method.md) defines the load and the terms, and [Scale on real machines](real-machine-scale.md) has the analysis.

These runs have not been repeated on the present code. They precede the pacing of repairs, the present extensions of probes, and
the client's handling of a slow start, which were made because of their misses.

## 600 machines: measured

Commit `35c7828`, which probes each node of a rack separately. Each machine has 3 cores and runs one node and one generator.
Three also run a manager, and one in eleven a worker. There are 15 racks of 40, 40,200 partitions, 2 million workflows and
2 million shipments. The load is 503,000 reads/s and 177,000 writes/s, plus 6,000 workflow steps/s.

| Steady state | |
|---|---|
| Throughput | 686,000 ops/s, no errors |
| p50 | 6.7 ms |
| p99 of reads / writes / steps | 28 / 30 / 46 ms |
| Manager leader | 0.1 cores |
| One sampled machine | node 0.4 cores, generator 0.2, whole machine 1.7 with its tunnels; node memory 186 MiB |

Here a rack fails by SIGSTOP alone, so its kernels still acknowledge packets.

| Rack loss at that load | Rack | Rack with the manager leader | Rack that is then removed | Target |
|---|---|---|---|---|
| Partitions that lose a replica / their primary | 9,646 / 2,680 | 9,645 / 2,680 | 9,646 / about 2,680 | |
| Every partition has a primary after | 1.52 s | 1.03 s | 1.11 s | 1 s: **missed** |
| Affected calls | 44,745 | 47,263 | 48,372 | |
| Of those, successful within 2 s | all | all | all | 99.9% |
| Slowest affected call | 1.16 s | 0.93 s | 1.04 s | |
| Errors among all calls | 0 | 0 | 0 | |
| Healthy nodes declared dead | 0 | 0 | 0 | 0 |
| Recorded operations / violations | 204,310 / 0 | 204,279 / 0 | 372,862 / 0 | 0 |

These times to a primary are upper bounds: each ends with the answer to a status request, sent every 100 ms.

In the third run, `keelson node remove` starts 4 s after the failure, and a further node stops for 4 s during the repair.

| Repair | |
|---|---|
| All 9,646 partitions have full redundancy | 16.7 s after the removal starts; a partition holds well under 1 MB |
| Highest p99 of reads / writes in any 3 s of the repair | 82 / 88 ms |
| Manager leader | up to 0.8 cores |
| Second failure: every partition with a quorum has a primary after | 1.93 s; the slowest of 1,077 affected calls takes 0.86 s |
| Partitions that lose their quorum to both failures | 21; they serve again when the node resumes, and 775 calls of the run take over 2 s |

## 1,000 nodes on 100 machines: measured

Commit `52c8f6c`; 25 racks of 40; 100,000 partitions; 5 million workflows; 2 million shipments. **Ten node processes share
each machine** of 4 cores with a generator and a worker, so a node has 0.4 cores. A rack is four machines, and each manager
has its own. Settings are the defaults, except `--memory 1GiB`, `GOMAXPROCS=2` and the log level. One call in a hundred is
a workflow step.

### Throughput

The tables are ready 7.5 s after their creation. Each load runs for 6 s. The 50 nodes run on five such machines, at commit `5704f0d`.

| ops/s a node | 1,000 nodes: ops/s | p99 of reads / writes | Manager leader, cores | 50 nodes: p99 of reads / writes |
|---|---|---|---|---|
| 50 | 50,600 | 29 / 30 ms | 0.21 | 9 / 10 ms |
| 100 | 100,500 | 54 / 56 ms | 0.19 | 18 / 19 ms |
| 150 | 150,400 | 110 / 114 ms | 0.24 | 45 / 47 ms |
| 200 | 199,700 | 185 / 191 ms | 0.22 | 70 / 77 ms |
| 250 | 243,600, with errors | 619 / 643 ms | 0.29 | 104 / 110 ms |
| 500 | | | | 297 / 309 ms |

At a p99 of about 110 ms, a node of the large cluster carries 60% of the load of one in the small cluster. The target of 80%
is **missed**. The small cluster keeps a fifth of its traffic inside a machine, and has 5 clients where the large has 100.

The target of 1.4 million ops/s is **not demonstrated**: these 400 cores saturate at 250,000. **Extrapolated** from the
600 machines below, it needs about 3,700 such cores.

### Rack loss

The rack's processes stop, and its machines drop every packet of their sockets. Each loss takes a replica from 14,400
partitions and the primary from 4,000. The time to a primary ends with the manager's commit of the last failover.

| Load, ops/s | 100,000 | 100,000 | 150,000 | 150,000, with the manager leader | 200,000 | Target |
|---|---|---|---|---|---|---|
| Every partition has a primary after | 0.84 s | 0.78 s | 0.95 s | 1.54 s | over 4 s | 1 s, without the leader |
| Affected calls | 4,469 | 4,171 | 6,016 | 5,948 | 8,331 | |
| Of those, successful within 2 s | all | all | all | all | 85.9% | 99.9% |
| Slowest affected call | 0.87 s | 1.05 s | 1.38 s | 1.90 s | 4.06 s | |
| Healthy nodes declared dead | 0 | 0 | 0 | 0 | 0 | 0 |

150,000 ops/s is the highest load that holds. At 200,000, calls already failed before the loss.

### Other scenarios

| Scenario | Load, ops/s | Result |
|---|---|---|
| The rack is removed | 100,000 | Full redundancy 19.4 s after the removal starts; p99 up to 1.5 s meanwhile; 8 healthy nodes are briefly declared dead; 6 of 4.5 million calls fail |
| A node stops for 4 s during that repair | 100,000 | It is declared dead after 1.5 s; 32% of 77 affected calls succeed within 2 s, the slowest after 4.6 s: **missed** |
| 60/40 network split for 20 s, with generators on both sides | 50,000 | 46% of the calls succeed during the split; every partition has a primary 4.3 s after the heal; 630,000 written shipments read back correctly |
| Cold start after SIGKILL of every process | 2,000 | Every partition has a primary after 11.7 s (target: 30 s) |
| 10,000 clients start at once, 100 on each machine | 20,000 | The manager leader stays at 0.2 cores. The machines saturate for several seconds, and 0.4% of the first 10 s of calls time out. In another run, during rebalancing, 0.5% do, one healthy node is declared dead, and the leader uses 0.4 cores |
| SIGTERM and restart of 40 nodes every 5 s, without waiting for their return | 100,000 | Batches overlap, with up to 69 nodes down; 46 of 13.8 million calls fail: **missed** |
| Overload for 16 s | 800,000 offered | 125,000 to 256,000 ops/s succeed, most after several seconds. The manager answers at least every 0.41 s. Every partition has a primary 10.8 s after the end; 1.26 million written shipments read back correctly |

`keelson node upgrade` waits for each batch. It plans batches of 4% here, because a larger one would break a quorum.

## 1,000 machines without load: measured

Commit `cb08c08`; one node on each machine of 1 core; 25 racks of 40; 100,000 partitions. After a cold start, every partition
has a primary after 15.4 s; up to 134 lose it again briefly, and none after 23.0 s. After a rack loss by SIGSTOP, that takes 1.11 s.

The one run under load on those machines **failed**. It began before its preload had finished, saturated the network, and
reported preloaded items as absent. [The journal](overload-collapse.md) has the analysis, and the overload above
repeats it with a complete preload.

## Many nodes on each machine

Commit `9eb0d97`. A rack fails by SIGSTOP. In the repair it is removed 4 s later, and two further nodes stop for 4 s each.
A call is *affected* if its primary fails while it is in flight, or up to a second before it starts. Misses are bold.

| | 150 nodes on 15 machines | 600 nodes on one machine | 1,000 nodes on one machine | Target |
|---|---|---|---|---|
| Cores for each node | 0.4 | 0.035 | 0.02 | |
| Racks; partitions; workflows | 15; 15,000; 150,000 | 15; 40,000; 2 million | 25; 100,000; 5 million | |
| Load, ops/s | 15,000 | 12,000 | 8,000 | |
| Rack loss: every partition has a primary after | 0.63, 0.75 s | 0.53, 0.54, 0.62, 0.64 s | **1.08, 1.19 s** | 1 s |
| The same with the manager leader | 0.82 s | 1.22 s | 1.16 s | |
| Affected calls that succeed within 2 s; the slowest | all; 0.74 s | all; 1.06 s | all; 1.51 s | 99.9% |
| Healthy nodes declared dead in a rack loss | 0 | 0 | 0 | 0 |
| Repair: partitions | 3,600 | 9,601 | 14,401 | |
| Full redundancy after the removal starts | not observed; 65% after 38 s | 48 s | not observed; 48% after 50 s | |
| Highest p99 of reads / writes in any 3 s of it | 84 / 89 ms | 348 / 412 ms | calls time out | |
| The further failures: every partition with a quorum has a primary after | 0.57, 0.44 s | 0.48, 1.32 s | **3.3 s; not within the 4 s** | 2 s |
| Healthy nodes declared dead in the repair; failed calls | 0; 0 | 0; 0 | **5; 2,228 of 485,000** | 0 |

In the repair, a rack stops and is removed 4 s later. Two further nodes stop for 4 s each, 2 s and 9 s after the removal. Partitions
that lose their quorum to both failures wait for the node, and their calls do not count as affected.

The 15 machines have 4 cores and one rack each, and run with `--memory 1GiB` and `GOMAXPROCS=2`. The one machine has 32 cores, of which
a fault test used 4. Its data is on tmpfs, and its nodes have `GOMAXPROCS=1`.

One of the four rack losses with 600 nodes has no affected calls on record, probably because the rack regained its primaries
after the generators had read the layout. None of its calls took over 0.52 s.

### Saturation: measured

The repair [yields to other work](../docs/internals/manager.md#repair), but not below one copy a second for 8 nodes. The 15 machines stayed near
their lowest rate. For 1,000 nodes on 20 cores even that is too much: the nodes saturate, the manager answers no status for
up to 7.6 s, and the targets are **missed**. That cluster recovers by itself after about 35 s.

| Ops/s a node, with 50 nodes a core | 8 | 16 | 24 | 28 | 32 | 36 |
|---|---|---|---|---|---|---|
| 1,000 nodes: write p99, ms | 3 | 9 | 6 | 55 | 420 | 247 |
| 50 nodes: write p99, ms | 7 | 20 | 175 | 54 | 110 | 142 |

Each step lasts 4 s. Both clusters saturate at about 28 ops/s a node; beyond that the large one declared a healthy node dead.
Its manager leader uses 0.2 to 0.4 cores. The small cluster has a single core, so this comparison is coarse.

`keelson node upgrade` restarted 600 nodes on one machine under 12,000 ops/s in 51 s, and none of 1.45 million calls failed.

## Before release 0.4.0: 15 machines with data beyond memory

`tracking-large` at commit `af7b7e0`, with 258 clients and 4.1 GB a node, ten times its memory, in runs of 20 s. The goal of 4,000 ops/s at a p99 of
20 ms is missed. [An echo program](packets.md) with the same messages has 34 ms at that rate.

| ops/s a machine | p99, ms | 0.2.0 with less data | Packets an operation | Rack loss: affected calls within 2 s |
|---|---|---|---|---|
| 1,200 | 19.6 | | 4.3 | |
| 1,500 | **23, 26, 29** | 83, 91, 110 | 4.0 | |
| 4,000 | **86, 108, 162** | | 3.1 | 99.98%, 99.94%, **94.1%** |

`repair` on 15 such machines removes a rack under 5,000 to 7,500 ops/s. [The journal](repair-roofline.md) has each run. Their tunnels
use so much CPU time that any transfer above about 30 MB/s doubles the p99.

| GB a node; runs | 8.4; 2 | 1.3; 3 | 0.2.0: 1.3; 3 | Goal |
|---|---|---|---|---|
| Failed calls | 0 | 0 | 0 to 191 | 0 |
| Higher p99, times the usual | 1.6 to 1.7 | 1.4 to **2.1** | 17 to 131 | 2 |
| Bytes written for a byte kept | 1.1 | at most 1.2 | 7.1 to 7.5 | 1.3 |
| MB/s a node | **10 to 15** | **8 to 10** | 6 | 140, which is 70% of the network |

With 100,000 nearly empty partitions, the repair takes 50 to 53 s, at 2.3 to 3.8 times the usual p99. One partition of 20 GB is rebuilt under 3,000 writes/s
in 218 to 410 s, on links of 50 to 160 MB/s.

## Before release 0.4.0: start and idle cost

600 nodes on one machine. The last three rows are of release 0.1.0, with 2 million workflows.

| Scenario | Result | Target |
|---|---|---|
| 10,000 clients start at once on 12 cores, with 3,000 ops/s | No call fails, and the slowest takes 94 ms | |
| 40,000 new partitions have primaries after | 4.7 s | 10 s |
| An idle node with 300 replicas, median (maximum) | 0.36% (0.46%) of a core; 43 (52) MiB | 1%; 64 MiB |
| After SIGKILL of every process, every partition has a primary after | 10.1 s | 30 s |

Creation, idle cost and cold start come from the `test/scale` of commit e5c68b1, on 28 cores, with 110,357 recorded operations. While 10,000 clients started, the manager leader used 0.22 cores, against 0.15 later.

## Before release 0.4.0: a node with 8 TB

The 8 TB column is arithmetic from the measured one, on 3 shared cores of an AMD EPYC with a virtual disk.

| | Measured | At 8 TB |
|---|---|---|
| Memory, 20 items of 200 B in each key | 42 MB for 6.6 GB | 51 GB |
| Memory, one such item in each key | 16 MB for 1.0 GB | 126 GB |
| Open files, at most a quarter of the descriptor limit | 6,656 | about 12,000 |
| Start: reading the indexes | 36 to 49 ms for 40 MB; 13 to 14 s for 375,000 indexes | 50 to 60 s |
| Start: WAL replay, to the first read | 1.4 to 1.5 s for 313 MiB | 2.5 s for the 512 MiB between checkpoints |
| Manifest | 46 MB for 375,000 indexes | 30 MB |

## Before release 0.4.0: the leader against 1,000 fake nodes

`BenchmarkScale` on a busy machine. A failover cost 21 to 51 µs for each lost primary.

| Partitions | Lost primaries | Failover, mean of 5 |
|---|---|---|
| 25,000 | 1,009 | 35 ms |
| 100,000 | 1,038 | 22 ms |
| 1,000,000 | 1,043 | 39 ms |
| 100,000 | 4,061 | 155 ms |
| 1,000,000 | 4,374 | 157 ms |
| 1,000,000 | 16,665 | 643 ms |
| 1,000,000 | 40,674 | 2,087 ms |

At a million partitions, the start of a checkpoint pauses a member for about 0.14 s. A snapshot for a member that has lost
its log pauses the leader for about 0.7 s.
