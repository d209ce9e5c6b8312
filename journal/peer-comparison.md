# The comparison with the peers on the run engine

## Release 0.4.0 and format 5

0ee16620 alternated with 88f09be (0.4.0) on a dedicated 32-core VM, each with its own client; docs/performance.md has the command. dragonboat ran beside 0ee16620, and etcd and Restate beside 88f09be.
**The host was noisy.** The virtual CPUs waited for 80, 26 and 66 s beside 88f09be, and for 71, 137 and 68 s beside 0ee16620, of about 1,450 s of CPU time. The peaks of one build differ by up to a factor of 1.9.

| Figure | 0ee16620 | 88f09be | Peer |
|---|---|---|---|
| `kv`, thousand ops/s | 651, 483, 681 | 497, 619, 423 | dragonboat: 139, 144, 238 |
| The same with p99 ≤ 20 ms | 538, none, 643 | 497, 545, none | none |
| Its CPU time, µs | 15.2, 19.2, 14.6 | 15.9, 15.1, 20.7 | dragonboat: 69, 61, 41 |
| `kv-write`, thousand ops/s | 312, 208, 400 | 272, 382, 342 | dragonboat: 115, 110, 89 |
| Its CPU time, µs | 29, 39, 24 | 32, 24, 26 | dragonboat: 80, 73, 88 |
| `kv`, 128 callers, thousand ops/s | 107, 89, 114 | 66, 87, 74 | |
| The same over gRPC | 41, 37, 50 | 38, 44, 44 | |
| One client's read, ms | 0.32, 0.33, 0.26 | 0.29, 0.29, 0.30 | etcd: 0.90, 0.82, 0.82; dragonboat: 0.66, 0.80, 0.58 |
| One client's write, ms | 0.74, 0.80, 0.60 | 0.95, 0.94, 0.99 | etcd: 1.66, 1.39, 1.45; dragonboat: 1.30, 1.58, 1.18 |
| 1 MiB values, ops/s | **498, 526, 644** | 688, 686, 675 | |
| `workflow`, thousand steps/s | **220, 252, 221** | 376, 346, 356 | Restate: 6.3, 7.2, 7.8 |
| Its CPU time, µs | **43, 39, 43** | 24, 26, 25 | Restate: 1,502, 1,391, 1,164 |
| The same over HTTP, thousand steps/s | 52, 34, 58 | 59, 62, 51 | |
| One caller's step, ms | 1.13, 0.84, 0.88 | 1.18, 0.99, 1.24 | Restate: 6.3, 5.9, 5.2 |
| Messages, thousand a second | 55, 35, 58 | 52, 50, 46 | |
| Stall after SIGKILL, ms | 35, 30, 48 | 53, 61, 43 | dragonboat: 1,942, 5,276, 2,867 |
| Stall after SIGSTOP, ms | 309, 348, 309 | 348, 336, 313 | dragonboat: 1,589, 2,327, 2,933 |
| Idle, % of a core | 0.59, 0.60, 0.61 | 0.43, 0.33, 0.65 | dragonboat: 21, 22, 17 |
| Idle, MiB | **52, 53, 53** | 48, 48, 48 | dragonboat: 1,686, 1,653, 1,646 |

### The two losses

**`workflow` pays for history,** which new tables keep by default. In profiles of 15 s on a shared machine, flushes and merges took 22% of a node with it, and 9% without. A [faster sort](step-cost.md) followed.
**1 MiB values pay for [stamps](one-sync.md#large-batches).** The 4 MiB that an idle node has gained were not examined.

c3b067df has that sort. It ran on another VM, beside a build whose default retention was 0. The virtual CPUs waited for 346, 104 and 1 s.

| Figure | c3b067df | Without history | 88f09be |
|---|---|---|---|
| `workflow`, thousand steps/s | 246, 320, 326 | 189, 392, 405 | 328, 230, 423 |
| Its CPU time, µs | 35.2, 30.7, 32.2 | 31.8, 24.0, 25.4 | 24.6, 29.8, 23.5 |
| 1 MiB values, ops/s | 642, 659, 705 | | 728, 729, 756 |

Between those runs, `shipment-steps` ran on 3 cores, while `bench/interfaces.sh` and then `stepcost` used 8 others. The waits were 138, 0 and 0 s. Each build kept its directory, which grew from 0.6 to 0.9 GB a node.

| Figure | c3b067df | Without history | 88f09be |
|---|---|---|---|
| `shipment-steps`, closed loop, steps/s a core | 2,932; 4,385; 3,995 | 3,075; 3,986; 3,263 | 3,034; 3,689; 3,871 |
| Its CPU time, µs | 318, 210, 231 | 296, 235, 284 | 310, 241, 242 |
| The host's constant loop, µs | 12.9, 9.9, 9.9 | 13.1, 9.9, 13.7 | 13.4, 9.9, 9.9 |
| `stepcost`: a step; with an effect; a request, µs | 53, 39, 42; 96, 77, 84; 215, 243, 264 | 56, 56, 58; 93, 66, 80; 226, 216, 225 | |

History cannot make `stepcost`'s first figure lower. The table without it is measured first, just after the warmup's requests, so the manual omits that row.

## Release 0.2.0 and the run engine

cf62a2b alternated with 0.2.0 and the peers on an otherwise idle 32-core VM, with a warmup of 1.5 s. The virtual CPUs waited for the host for
13 to 24 s in each round of 3,350 s of CPU time. etcd ran only the one-client scenario, just before each round.

| Figure | cf62a2b | 0.2.0 | Peer |
|---|---|---|---|
| `kv`, thousand ops/s | 772, 768, 771 | 726, 689, 808 | dragonboat: 174, 246, 226 |
| `kv-write` | 417, 396, 441 | 387, 412, 432 | dragonboat: 81, 128, 128 |
| `kv`, 128 callers | 117, 102, 119 | 153, 131, 140 | |
| Its write p99, ms | 11, 23, 5.9 | 2.2, 3.1, 3.5 | |
| The same over gRPC, thousand ops/s | 48.7, 42.0, 49.6 | 49.0, 46.5, 49.7 | |
| `workflow` | 400, 392, 389 | 437, 449, 413 | Restate: 7.2, 7.5, 7.1 |
| Its CPU time for a step, µs | 25.8, 27.0, 26.0 | 22.8, 22.6, 23.9 | Restate: 1,457, 1,376, 1,475 |
| One client's write, ms | 0.74, 0.70, 0.67 | 0.69, 0.72, 0.65 | etcd: 1.18, 1.22, 1.07 |
| Stall after SIGKILL, ms | 44, 46, 51 | 65, 42, 51 | |
| Stall after SIGSTOP, ms | 344, 303, 375 | 301, 313, 354 | |
| 1 MiB values, ops/s, median (worst) | 881 (812) | 797 (768) | |
| 2,000 idle replicas, % of a core; MiB, medians | 0.38; 46 | 0.30; 42 | dragonboat: 15.6; 1,670 |

- **The ratio of `kv-write` rose from 2.8 to 3.3 only because dragonboat was slower** than its earlier 157,000. Keelson's peaks are within the range of 0.2.0's.
- **`workflow` is 10% slower than in 0.2.0**, and was 11% faster at 063cb36. It has no profile yet. The warmup was also longer than then.
- **128 callers** keep 3.5 of the 12 cores busy. A second loop thread after 40 µs instead of 250 gave 128, 130 and 130 thousand ops/s on 6.9 cores, against 114, 112
  and 116, but gRPC fell from 46, 48 and 47 thousand to 41, 41 and 43. A later commit uses the short delay only while cores are idle, and was not measured on this rig.
- **gRPC's 42%** is flattered by that loss. It is 35% of the native rate of 0.2.0. gateway.md has the attempts.

### Where the time goes

Profiles of ed505c6 at the peak on one-core nodes: system calls 25%, the first touch of heap pages 8% in `kv-write` and 19% in `kv`, copies 6 to 8%, and the memtable's hash lookups 6.5%.
The page faults show that a run of 3 s is no steady state. No single cost is the 17 to 23% that the goals lack.

The Go client was profiled and left unchanged. `keelson bench` made 601,000 `kv` ops/s on 3 cores, so at most 5 µs each with its checks. System calls were 16%, the channel
that wakes a caller 18%, and mutexes 11%. On the comparison's rig the generator has 20 cores, and the servers use 10 of their 12.

## MongoDB

beb7110 alternated with MongoDB 7.0 in `scale tracking-large`, on 3 nodes of 4 cores with 128 clients and 900,000 shipments, for 15 s at each rate. A node's data, ballast included, was 6 to 8 times its cgroup of 640 MiB
in Keelson, and 12 to 14 times in MongoDB.

| System | Offered ops/s | Write p99, ms | CPU an operation, µs |
|---|---|---|---|
| MongoDB | 2,000 | 18; 96; 330 | 1,830; 2,260; 2,330 |
| | 4,000 | 19.8; 3,000; 37 | 1,480; 1,550; 1,640 |
| | 5,000 | 25; 750; 2,900 | 1,290; 1,250; 1,350 |
| Keelson | 2,000 | 2.2; 2.2; 2.5 | 368; 379; 427 |
| | 4,000 | 2.3; 2.5; 9.8 | 313; 326; 357 |
| | 60,000 | 6.4; 8.0; 9.5 | 67; 75; 79 |
| | 90,000 | 9.5; errors; errors | 56; 101; 128 |
| | 120,000 | 18; errors; errors | 53; 101; 108 |

Keelson had `--memory 480MiB` and 8 events in each write of the preload. In the first round the virtual CPUs waited for
under 1 s, and Keelson held 120,000 ops/s against 4,000. In the other rounds they waited for 300 to 710 s in each system's run. Keelson then held 60,000 and failed calls
at 90,000, and MongoDB missed the p99 even at 2,000. Those rounds also reused the data after an overload at 150,000 ops/s, so merge debt cannot be excluded
as a second cause.

An earlier series on a quiet host lost the new build to a mistyped path. It still has the other two, in three alternating runs:

| System | Offered ops/s | Write p99, ms | CPU, µs |
|---|---|---|---|
| MongoDB | 1,000 | 8.2, 6.4, 6.4 | 1,949, 2,007, 2,120 |
| MongoDB | 4,000 | 18, 15, 69 | 1,432, 1,465, 1,525 |
| 0.2.0, `--memory 320MiB` | 2,000 | 2.0, 3.0, 2.1 | 615, 799, 654 |
| 0.2.0, the highest rate tried | 16,000 | 8.1, 7.4, 7.8 | 347, 345, 357 |

So MongoDB's limit is about 4,000 ops/s. At that rate Keelson batches almost nothing, and takes six times the CPU time for an operation that it takes at 120,000.
