# The figures of the releases on Pebble

These were the manual's figures before the run engine. They stay because several were not measured again: Restate, the
stress scenarios, the interfaces and TLS. They also show what short runs hide: `tracking` held 9,120 ops/s a core for 5 s and 4,000 for 20
minutes, and with data beyond memory it held 700.

All are from one 32-core AMD EPYC virtual machine with a local disk and loopback networking.

## Against release 0.1.0

Commit `6c52984` beside `e5c68b1`: the median of three alternating runs, with the worst in parentheses. Each measurement lasts 3 s on
data that fits in memory, so none is a steady state. `kv` and `workflow` have 2,048 operations in flight.

| Figure | `6c52984` | Release 0.1.0 |
|---|---|---|
| `kv`, ops/s | 661,000 (612,000) | 614,000 (555,000) |
| `kv`, server CPU an operation, µs | 14.7 (15.3) | 15.4 (15.9) |
| `workflow`, steps/s | 350,000 (340,000) | 380,000 (350,000) |
| `workflow`, server CPU a step, µs | 27.3 (28.3) | 25.2 (26.6) |
| `workflow` over HTTP, steps/s | 64,000 (63,000) | 84,000 (84,000) |
| `tracking`, ops/s a server core with p99 ≤ 20 ms | 10,400 (9,120) | 10,400 (7,490) |
| `tracking`, server CPU an operation, µs | 70 (81) | 70 (81) |
| Write stall after SIGKILL, ms | 25 (27) | 28 (29) |
| Write stall after SIGSTOP, ms | 276 (381) | 340 (387) |

A workflow step is 8% slower. Over HTTP each step now also stores a request ID, which the load of 0.1.0 did not send.

## Results

The comparison with other systems and the stress scenarios are of release 0.1.0, at commit `9eb0d97`. `baseline` is the first complete version (commit `a85dfe6`). Each cell is the
median of three alternating runs, with the worst run in parentheses. Other tenants delayed the machine's processors by
under 1% of the time in each run. A delay of 4% has halved the `kv` figure with a bounded p99.

| Figure | Keelson | `baseline` | etcd 3.7.4 | dragonboat v4 | Restate 1.7.12 |
|---|---|---|---|---|---|
| `kv`, peak ops/s | 695,000 (673,000) | 705,000 (534,000) | 88,000 (75,000) | 239,000 (224,000) | |
| `kv`, peak ops/s with p99 ≤ 20 ms | 673,000 (554,000) | 705,000 (390,000) | 25,000 (24,000) | 27,000 (27,000) | |
| `kv`, server CPU an operation, µs | 13.7 (14.3) | 13.4 (18.2) | 94 (106) | 41 (44) | |
| `kv-write`, peak ops/s | 437,000 (432,000) | 275,000 (270,000) | 50,000 (45,000) | 168,000 (144,000) | |
| One client, read p50, ms | 0.29 (0.31) | 0.36 (0.36) | 0.65 (0.73) | 0.63 (0.68) | |
| One client, write p50, ms | 0.70 (0.76) | 0.81 (0.81) | 1.14 (1.26) | 1.26 (1.35) | |
| Write stall after SIGKILL, ms | 44 (45) | 188 (238) | 1,155 (1,507) | 1,778 (2,523) | |
| Write stall after SIGSTOP, ms | 340 (379) | 344 (379) | 1,073 (1,245) | 2,089 (3,080) | |
| Idle node with 2,000 replicas, cores | 0.0031 (0.0034) | 0.0086 (0.0103) | | 0.189 (0.206) | |
| Idle node with 2,000 replicas, MiB | 39 (39) | 42 (43) | | 1,574 (1,682) | |
| `workflow`, peak steps/s | 376,000 (358,000) | 350,000 (343,000) | | | 7,870 (7,760) |
| `workflow` over HTTP, peak steps/s | 75,000 (75,000) | 49,000 (47,000) | | | 7,870 (7,760) |
| One caller, step p50, ms | 0.84 (0.88) | 0.91 (0.99) | | | 5.57 (5.82) |
| `tracking`, ops/s a server core with p99 ≤ 20 ms | 9,120 (7,490) | 1,890 (1,770) ¹ | | | |

¹ Three separate runs with one generator process instead of ten, so part of the difference is due to the rig. On the present rig,
commit `b05536f` holds 4,430 in each of three runs.

### Goals

A ratio says how many times better Keelson is than the peer. The result follows the ratio of the medians.

| Figure | Peer | Goal | Medians | Worst run against the peer's best | Result |
|---|---|---|---|---|---|
| `kv` with p99 ≤ 20 ms | dragonboat's peak | 4 | 2.8 | 2.3 | **missed** |
| `kv` with p99 ≤ 20 ms | etcd's peak | 8 | 7.6 | 5.9 | **missed** |
| `kv-write` | dragonboat | 2.5 | 2.6 | 2.4 | met |
| One client, read p50 | dragonboat | 2 | 2.2 | 2.0 | met |
| One client, write p50 | etcd | 2 | 1.6 | 1.5 | **missed** |
| Write stall after SIGKILL | etcd | 10 | 26 | 24 | met |
| Write stall after SIGSTOP | etcd | 2 | 3.2 | 2.5 | met |
| Idle CPU | dragonboat | 10 | 62 | 51 | met |
| Idle memory | dragonboat | 10 | 41 | 40 | met |
| `workflow` | Restate | 20 | 48 | 45 | met |
| `workflow` over HTTP | Restate | 5 | 9.6 | 9.3 | met |
| One caller, step p50 | Restate | 7 | 6.6 | 6.1 | **missed** |
| `tracking`, ops/s a server core | | 20,000 | 9,120 | | **missed** |

[request-dispatch.md](request-dispatch.md) has the profile, the roofline and the attempts for `kv` and the write
latency, and [tracking-roofline.md](tracking-roofline.md) those for `tracking`.

- A measurement lasts 3 s (5 s in `tracking`), so one pause can decide its p99, and it includes little compaction. The rate that
  holds for many minutes is less than half of the `tracking` figure: see `sustained` below.
- The sweeps end at 4,096 operations in flight, where the `kv` throughput of Keelson and both peers is still rising.

## Stress scenarios

| Scenario | Runs | Figure | Median (worst) | Goal | Result |
|---|---|---|---|---|---|
| `hot-key` | 3 | peak increments/s of one key | 238,000 (226,000) | 100,000 | met |
| | | p99 at 100,000 increments/s | 3.8 ms (5.9) | | |
| | | p99 of `kv` traffic alone | 1.9 ms (2.0) | | |
| | | p99 of `kv` traffic beside the hot key | 3.1 ms (3.5) | no increase | **missed** |
| `overload` | 3 | closed-loop peak, ops/s | 300,000 (287,000) | | |
| | | goodput at three times the peak | 113% (105%) | 80% of the peak | met |
| | | highest node memory | 60% (63%) | within `--memory` | met |
| | | reconfigurations | 0 (0) | 0 | met |
| | | p99 before the overload | 24 ms (25) | | |
| | | time until p99 is at most twice that | 0.75 s (1.5) | 2 s | met |
| `sustained` | 1 | read p99, first and last 5 minutes | 14.3 and 20.5 ms | last ≤ 1.5 × first | met, at a reduced rate |
| | | write p99, first and last 5 minutes | 17.4 and 22.3 ms | last ≤ 1.5 × first | met, at a reduced rate |
| `tracking-cold` | 1 | ops/s a server core with p99 ≤ 20 ms | 700 | | |

`sustained` ran for 20 minutes at 64,000 ops/s (4,000 a core), which is 44% of the `tracking` rate instead of 70%, and used 9.9 server cores.
The p99 of the whole run was 16.6 ms for reads and 19.2 ms for writes. The data grows severalfold during the run, and with it the
compactions of 15 nodes on one disk. It had 28 of the 32 cores, and a fault test used the others. The ratio passes because of a slow
first quarter: a run of commit `0df3c80` began at 7 to 8 ms and ended at the same level as this one.

`tracking-cold` ran with tables of 10.2 times the memory limit of 3 GiB. An operation took 720 µs of server CPU time, and a node
120 MiB. [cold-reads.md](cold-reads.md) has the costs.

| Successful ops/s | 11,200 | 12,000 | 14,700 | 18,900 | 30,200 |
|---|---|---|---|---|---|
| The higher p99 of reads and writes, ms | 17 | 21 | 28 | 66 | errors |

### Holds of a shard's lock

`keelson bench -w tracking-cold --keys 340000 --clients 32 --rate 2000` ran for 25 s on three one-core nodes with 200 partitions,
while one of them, started with an empty disk, copied from the others at 20 MB/s. Each source had 2.0 to 2.4 GB of tables,
`--memory 128MiB`, and a cgroup of 160 MiB that includes the page cache. Other work kept the machine's load average between 24 and 80.
The holds are those of `keelson_shard_lock_hold_seconds` on all three nodes, in wall-clock time.

| Three alternating runs | Keelson | Release 0.1.0 |
|---|---|---|
| Holds above 2 ms | 0.07%, 0.04%, 0.05% | |
| Holds above 5 ms | 0.025%, 0.013%, 0.008% | |
| Holds above 5 ms on the node that copies | 0.125%, 0.074%, 0.041% | |
| Longest hold, ms | 18, 12, 17 | |
| Read p99, ms | 19, 16, 17 | 52, 32, 50 |
| Write p99, ms | 21, 17, 19 | 45, 30, 37 |

The p99.9 of all holds is under 2 ms. The node that copies serves no requests, and its own p99.9 exceeded 5 ms in one run.

## Interfaces

Each cell is the ops/s of one closed-loop run of 1 s, with the p99 in milliseconds in parentheses. The concurrency is
fixed for each workload, so these are not peaks.

| Workload | Size | Go client | gRPC | HTTP |
|---|---|---|---|---|
| `kv` | 512 B | 133,000 (3.6) | 41,500 (9.5) | 52,700 (8.5) |
| | 5,120 B | 112,000 (3.7) | 40,300 (9.5) | 42,900 (11) |
| `scan` | 100 items | 41,500 (1.7) | 18,600 (4.3) | 16,700 (5.3) |
| | 1,000 items | 6,310 (22) | 3,990 (17) | 2,290 (41) |
| `large-value` | 102 KiB | 6,170 (3.1) | 4,070 (4) | 3,420 (5.5) |
| | 1 MiB | 925 (23) | 680 (54) | 540 (54) |
| `send` | 1,000 workflows | 67,500 (5.1) | 34,800 (8) | 39,200 (7.1) |
| | 10,000 workflows | 81,200 (3.2) | 35,800 (7.5) | 40,200 (7.2) |
| `timers` | 1,000 workflows | 54,000 (8.5) | 20,400 (41) | 32,000 (9.1) |
| | 10,000 workflows | 51,900 (8) | 21,100 (30) | 26,600 (15) |

After the load, all messages were applied within 0.16 s, and all 1 s timers within 1.2 s. A ten-times-larger size
divides the throughput by at most 8. The widest gap between interfaces is `kv` over gRPC, at 31% of the Go client;
[gateway.md](gateway.md) has the attempts to close it.

| CLI command, median of 9 whole runs | Small | Ten times larger |
|---|---|---|
| `put`, 10,000 and 100,000 B | 15 ms | 15 ms |
| `get`, 10,000 and 100,000 B | 15 ms | 18 ms |
| `scan`, 100 and 1,000 items | 18 ms | 30 ms |

## TLS

Two alternating runs of 3 s through the Go client, on 3 nodes of 4 cores with 48 partitions. TLS covers every connection.

| `keelson bench` | Plaintext, ops/s | TLS, ops/s | Cost |
|---|---|---|---|
| `-w kv -c 1024` | 471,000; 494,000 | 438,000; 473,000 | 7%; 4% |
| `-w large-value --keys 8 -c 8` | 1,143; 1,177 | 925; 1,054 | 19%; 10% |

## Flags

| Scenarios | Flags |
|---|---|
| `tracking`, `tracking-cold` | `--duration 5s` |
| `sustained` | `--sustained-rate 64000` |
| `matrix` | `--duration 2s` |
| all others, Keelson and `baseline` | `--duration 3s --concurrency 1024,2048,4096` |
| all others, peers | `--duration 3s --concurrency 128,1024,4096`; Restate always runs 256, 1,024 and 4,096 |
