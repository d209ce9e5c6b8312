# The tracking workloads beside release 0.2.0

## Problem

The first comparison with `2f99de7` was lost: its preload timed out, and the script went on with a fifth of the data and no cgroup.

## Method

`b8dffed` and `2f99de7` alternated three times on one 32-core virtual machine, with one generator and 1.9 million shipments each. Nodes had one core, because
the one disk limits five nodes of 3 cores to about 110,000 ops/s in all. `--memory-mib` was 240, and 176 for 0.2.0, which needs the page cache. Both had 5.2 to 6.1 GB
a node, or 18.5 to 21.5 times the cgroup. Later commits lowered the heap limit and were not measured here.

```sh
flags="--keelson $binary --directory $directory --shipments 1900000 --events-per-write 8"
scale tracking-cold $flags --node-cores 5 --memory-mib 2048 --cgroup-mib 0 --rates 50000 --warmup 0s -d 30s  # once; 5000 for 0.2.0
scale tracking-large $flags --node-cores 1 --memory-mib 240 --cgroup-mib 270 --cpu-profile profile --warmup 8s -d 22s \
  --workloads large,cold,large-conditional,cold-conditional --rates 50000,40000,45000,40000
```

With 2 GiB a node, the preload and those first 30 s took 367 s for 0.2.0, and 237 s for the new build. *Storage* is the share of one node's CPU profile that
has a frame of an engine, the store or the disk reader, without the WAL. For 0.2.0 that omits the collection of Pebble's garbage.

## Results

No run had an error or a wrong answer. A cell lists the three runs. The host withheld 835 CPU seconds in the 11 minutes that held the third runs and the next
preload, and at most 36 in the earlier ones.

| 0.2.0 | Ops/s | Read p99, ms | Write p99, ms | CPU, µs | Storage, µs | Disk reads | Written, with the WAL |
|---|---|---|---|---|---|---|---|
| large | 5,000 | 24, 18, 14 | 21, 17, 14 | 756, 566, 540 | 527, 332, 228 | 1.19, 0.84, 0.82 | 55, 18, 15 |
| large | 7,500 | 32, 21, 29 | 28, 19, 27 | 455, 428, 441 | 208, 197, 202 | 0.81, 0.74, 0.73 | 22, 14, 11 |
| large, once | 10,000 | 39 | 30 | 362 | 200 | 0.75 | 13 |
| cold | 5,000 | 54, 18, 22 | 34, 16, 19 | 882, 586, 592 | 662, 257, 278 | 1.43, 1.04, 0.99 | 60, 17, 15 |
| large, conditional | 5,000 | 38, 23, 27 | 44, 29, 34 | 762, 641, 646 | 504, 409, 317 | 1.40, 1.08, 1.09 | 44, 25, 20 |
| cold, conditional | 5,000 | 37, 32, 23 | 46, 37, 29 | 756, 679, 624 | 500, 389, 331 | 1.64, 1.45, 1.34 | 42, 24, 12 |

| New | Ops/s | Read p99, ms | Write p99, ms | CPU, µs | Storage, µs | Disk reads | Written, with the WAL | Without it | Reads a cold scan |
|---|---|---|---|---|---|---|---|---|---|
| large | 50,000 | 44, 59, 12 | 55, 64, 14 | 69, 82, 68 | 24, 31, 25 | 0.52, 0.62, 0.66 | 4.0, 3.4, 3.8 | 2.6, 2.1, 2.4 | 1.54, 2.12, 2.32 |
| cold | 40,000 | 9, 8, 9 | 11, 10, 12 | 75, 74, 78 | 27, 26, 30 | 0.72, 0.78, 0.82 | 3.7, 3.3, 3.8 | 2.0, 1.8, 2.3 | 1.36, 1.64, 1.85 |
| large, conditional | 45,000 | 36, 18, 17 | 38, 19.8, 19 | 83, 79, 77 | 31, 28, 32 | 0.54, 0.62, 0.64 | 3.6, 4.2, 4.1 | 2.0, 2.6, 2.5 | 1.68, 2.08, 2.15 |
| cold, conditional | 40,000 | 51, 14, 672 | 57, 17, 692 | 96, 85, 101 | 40, 33, 42 | 0.76, 0.81, 0.85 | 3.4, 4.6, 4.2 | 1.9, 3.0, 2.7 | 1.52, 1.77, 1.93 |

A cold get took 1.00 reads, and indexes and filters 0.29 to 0.37% of the data. At the end of its first measurement a node had 5.48 GB on 0.2.0 and 5.22 GB on the new build.
The first runs of 0.2.0 probably still paid the preload's compaction debt. Runs of 22 s are no steady state for either engine; [merge-policy.md](merge-policy.md) has longer ones.

## Ten minutes

The new build then got a fresh preload of 3 million shipments, a cgroup of 400 MiB, `--memory-mib 360` and a minute of warm-up. The second run was cut
short by the time available, and the host withheld 234 CPU seconds in it, against 48 in the first.

| Ops/s a core | Duration | Data at the end | p50, ms | p99, ms | CPU, µs | Storage, µs | Disk reads | Reads a cold scan | Written, without the WAL |
|---|---|---|---|---|---|---|---|---|---|
| 10,000 | 600 s | 9.45 GB, 22.5 times memory | 6.7 / 8.6 | **51 / 54** | 80 | 29 | 0.58 | **1.98** | 2.72 |
| 8,600 | 298 s | 10.03 GB, 23.9 times | 5.7 / 7.6 | **40 / 45** | 83 | 32 | 0.63 | **2.17** | 2.26 |

**The goal is missed, and no rate is known to hold 20 ms for 10 minutes at this size.** No call failed. The writes' p99 of each minute has two levels:

- 10,000: 67, 59, 64, 50, 53, 48, 49, 54, 45, 13 ms
- 8,600: 54, 48, 10, 24 ms

The lower rate hardly helped, and the nodes used 72 to 80% of their cores, so this does not look like plain overload. Both runs begin at the high level after a restart.
Merges that catch up are one suspect and the collector is another; neither was examined. Finding what differs between those minutes is the next step.
