# The CPU time of storage, part by part

## Problem

`tracking-large` should reach 20,000 ops/s a core, which allows about 40 µs an operation. Storage took about 48 of the 92 µs of a profile on a shared machine, against a roofline of 19.5.
An earlier prototype, whose code was not kept, had made each part faster in microbenchmarks and gained nothing in total. So every change here was measured in a whole cluster.

## Method

The shared machine's speed varied by a factor of 1.5 between runs, which is more than all gains together. So **each node of one cluster ran another build,** at the same time and in a closed loop, and the
builds changed places between runs. `perf` sampled each node's core. The unit is the *fixed work* of the same node: sockets, transport, dispatch and `kv`, which no build changed. Two nodes with one build
differed by up to 1% in their total. Merges are left out of the totals, because a profile of 16 s has a different number of them on each node.

There were three one-core nodes with 200 partitions, 160,000 shipments and `--memory 160MiB`. That is about 5 times memory, not 20, with 0.5 to 0.6 disk reads an operation as at full size. Base runs of
4 MB make merges more frequent and their lookups cheaper than at full size.

## Each change

Each row adds to the one above. A cell has the CPU time in each run, as a multiple of the fixed work.

| Series | Build | Cold reads in the process | Applying, row cache and replica | Whole node | Gain |
|---|---|---|---|---|---|
| 1 | Before | 0.398, 0.410, 0.413 | 0.333, 0.326, 0.325 | 2.28, 2.30, 2.33 | |
| 1 | Cold reads | 0.330, 0.325, 0.331 | 0.337, 0.348, 0.348 | 2.20, 2.26, 2.27 | 2.6% |
| 1 | Memory outside the heap | 0.326, 0.329, 0.329 | 0.334, 0.346, 0.336 | 2.19, 2.23, 2.23 | 1.1% |
| 2 | The same | 0.318, 0.369 | 0.330, 0.339 | 2.17, 2.19 | |
| 2 | Prefetching | 0.309, 0.302 | 0.289, 0.312 | 2.12, 2.12 | 2.9% |
| 2 | Faster merges | 0.304, 0.312 | 0.310, 0.306 | 2.18, 2.12 | none |

Series 2 has only two runs. An earlier one had about 2% for prefetching, on two nodes against a third. With about 1% for one sync, **the sum is 6 to 8% of a node's CPU time,** far from the roofline.

**Cold reads.** These were measured together:

- A cursor took its block decoder when it was created, so hundreds of waiting reads each decompressed into cold memory. It now takes one when it decodes, and returns it in the same step.
- A lookup followed five pointers to each small run's filter. The run now has the filter itself.
- Each scan first inserted all new rows of its memtable into a B-tree, 5.6 µs a scan. A scan of one partition key now passes over an array of hashes.
- A row is compared with a bound only if the deciding byte has changed. A load allocates no key, read or wrapper.

**Prefetching.** The earlier code read a byte of each line, and only for groups of entries. A cycle usually has one entry for a partition. `base/cpucache` has the processor's instruction, for
a payload, its slots, the memtable's tail, a cached range, the filters and the next read buffer. Data files are opened with `O_NOATIME`.

[Memory outside the heap](off-heap-memory.md) and [one sync](one-sync.md) have their own entries.

## Merges that keep up

A cold scan took 2.2 to 2.8 disk reads in a closed loop, where the policy aims at 1.8. Two limits held merges back. A merge was charged its elapsed time, which on a full core is mostly
waiting. And the limit of 2.2 times the rate of commits was just below the policy's demand, so the queue of reviews stayed long, which suspends merges for reads.
Each row is a node. A cell has consecutive periods of 20 s, after the first.

| Run | Limits | Reads a cold scan | Merged, MB/s |
|---|---|---|---|
| 1 | As before | 2.29, 2.28, 2.16, 1.97 | 11.0, 10.4, 10.8, 10.3 |
| 1 | No limit on time | 2.08, 2.01, 1.90, 1.89 | 14.2, 14.2, 12.5, 8.8 |
| 1 | No limit on time, 4 times the commits | 1.79, 1.73, 1.65, 1.68 | 11.7, 13.8, 12.2, 8.6 |
| 2 | At most 1.5 ms charged for a write, 3 times | 2.05, 1.82 | 12.7, 10.1 |
| 2 | The same, and no suspension | 1.80, 1.68 | 14.2, 9.1 |
| 2 | **At most 1.5 ms, 4 times** | 1.84, 1.74 | 11.3, 14.6 |

The higher limit writes only about a tenth more, because the policy asks for no more. **It saves disk reads, and no measurable CPU time.** A merged KB took about 7.7 µs here and a further read about
18, so for the processor alone the policy's price of 7 KiB a read is too high. By the table of [merge-policy.md](merge-policy.md), 4 KiB would save about 1% and cost 0.04 reads an operation. That was not run.

## What remains

These are shares of a node's CPU time with all changes, from 40 s of run 2. The column in µs is that share of 85 µs, the roofline's profile less the measured gain, so it is an estimate.
Its sum is 34 µs. The 48 µs above came from another profile with another attribution, so the difference is not the gain.

| Part | Share | Roofline, µs | About, µs | Why |
|---|---|---|---|---|
| Submitting reads | 4.0% | 4 | 3.5 | At the roofline. Completions run in interrupts, which this machine's profile does not attribute |
| Cold reads in the process | 12.9% | 5 | 11 | Decompression and checksums are 1.3 µs. The rest is flat: a read touches about ten objects in five layers, once before its wait and again after it, when they have left the processor's cache |
| Memtables and row cache | 5.4% | 4 | 4.5 | Near it. A partition's entries arrive one at a time, so its first misses overlap with nothing |
| Merges | 10.2% | 4 | 8.5 | Compression is a fifth, and system calls a sixth. The rest is each row's decoding, comparison and copy. The policy buys reads with it |
| Flushes | 2.8% | 1.5 | 2.5 | Sorting and compression |
| WAL | 4.8% | 1 | 4 | A write and a flush cost two exits of the virtual machine and four context switches, for each cycle. Only longer cycles divide that further |

## Not built

| Idea | Why |
|---|---|
| Admission to the row cache by a second miss, with counters | A model of one node at full size gave 0.628 weighted disk reads an operation today, 0.633 with such admission, and 0.596 for the best of 14 variants. A cache of 80 MiB instead of 32 gave 0.533 |
| One read for a shipment's status and its newest events | They already share a block in each run. Gets and scans are independent, so a cached status after a scan saves no more than any other row |
| Decompressing only a part of a block | The status is the last row of its shipment, and a scan needs most others. All decompression is 1.2% of the CPU time |
| Persisted counts of extra reads | They would help only for the first minutes after a restart, and not after a failover, because a secondary has none |
| A merge that keeps its source while that stays ahead | At most 0.6%, by the profile |
