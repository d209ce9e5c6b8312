# Faults and a 20 GB rebuild on real machines

## Problem

The harness models a disk and has no network latency. Two questions need separate machines: do real file systems keep
what the WAL assumes after a power loss, and how does a large copy behave on a network with a real round trip?

All machines were AMD EPYC VMs with 4 GiB of memory a core, joined by tunnels that use their cores. The round trip was at
least 2 ms, and speeds differed between machines and from minute to minute. Each figure is from one run.

## Faults

Nine 2-core servers ran 9 nodes, 3 manager members and 32 partitions of 3 replicas, at commit 2e19cd6. A tenth ran two
workers and `keelson verify -d 430s --rate 3000 --keys 64 --workflows 32 --billing-files ...`.

| Fault | Count |
|---|---|
| Power loss of all nine servers at once; two were 4 s apart, one in a split, two with wrong clocks | 7 |
| Power loss of one server | 3 |
| Network split: majority and minority, one machine, one-way, three-way, managers apart | 6 |
| Disks limited to 10, 20 or 200 operations/s | 3 |
| Three clocks an hour ahead and three an hour behind, for 2 minutes | 1 |
| 3% loss with delay, reordering and duplicates, for 35 s | 1 |
| A paused server; a killed and a paused worker | 2 |

The history had 1,140,287 operations (1,137 with an unknown outcome), 184,294 deliveries and 410 configuration numbers,
and no violation. The nodes' logs showed one start of service for each number. No node retired its store.

## Rebuild

One partition held 20 GB of random 64 KiB values on 4-core machines, at commit 0c7752a with `--log-retention 1GiB`, which
the 24 GiB of free disk required. `keelson bench -w kv-write --rate 3000` ran in 15 s windows, and `keelson verify` beside it.
One voter was lost for good. During the copy the source was killed, and later the primary; each returned after 12 or 25 s.

| | 3 replicas | 5 replicas | Goal |
|---|---|---|---|
| Transferred, relative to the data | 1.005 | 1.006 | under 1.2 |
| Time at the default throttle | 6.1 min | 5.1 min | |
| Write p99 without a copy, median window | 11 ms | 10 ms | |
| Write p99 during the copy, median and worst window | **27 ms**, 61 ms | 13 ms, 52 ms | within twice |
| While the second member is dead | refuses reads and writes, then resumes | no error | |
| Unthrottled, without a fault | **100 MB/s** | | 70% of the limit |
| Peak memory of a node in any phase, with a budget of 2 GiB | 1.8 GiB | 1.8 GiB | within the budget |
| Checked operations, violations | 213,502, 0 | 217,674, 0 | |

The p99 rows for 3 replicas leave out the windows without a quorum. Afterwards the rebuilt replica became the primary, and
returned the right value for a 5% sample of the keys.

**Two misses.** `dd` wrote 234 MB/s to the disk, and one TCP stream carried 250 MB/s between two idle machines (71 MB/s between two
others while copies ran), so the unthrottled copy reached 43% of the limit. The learner's process wrote 226 to 271 MB/s while it
received 47 to 66 MB/s: about four times the data. The probable cause is that each flush also holds live writes and so overlaps
the ranges that are already copied. Ingesting chunks as tables would avoid that, and was not tried. With 3 replicas and one dead,
the source is in every write quorum, so each write competes with the copy; with 5 the quorum can avoid the source.

**What loopback had hidden.** The first attempt, at 2e19cd6, copied 25 MB/s at a limit of 64 MiB/s, because one 131 KiB chunk was
in flight for each round trip. Write p99 was 8 ms then. Larger chunks reached the limit and raised the p99, so `--copy-rate` is a real
trade-off on such a network.

## The same test on one machine

`TestRebuildResumesAfterMemberDies` ran at the largest sizes that fit in 30 GB, on 6 cores of a busy 32-core VM whose load
average was 100 to 250. All replicas shared one disk that wrote 234 MB/s, so the latencies say little. The load is closed-loop.

| | 3 replicas, 8,000 MiB, source killed | 5 replicas, 4,500 MiB, primary killed |
|---|---|---|
| Copy rate limit | 64 MiB/s | none |
| Copy rate before and after the fault | 36 and 64 MiB/s | 261 and 143 MiB/s |
| Transferred, relative to the data | 1.003 | 1.003 |
| Writes/s of 3,000 offered: no copy, before and after the fault | 1,876; 1,595; 2,862 | 2,816; 2,960; 2,494 |
| Write p99 in the same phases | 215; 620; 14 ms | 33; 20; 46 ms |
| Peak memory, with a budget of 2 GiB | 857 MiB | 1,275 MiB |
| Checked operations, violations | 700,601, 0 | 212,378, 0 |

Every value was then read back from the rebuilt replica.
