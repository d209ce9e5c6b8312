# Data ten times larger than memory

## Problem

`tracking-cold` held no rate, and its servers used 11.6 cores at 100 ops/s. The figures below are single runs of 8 s with 10
one-core nodes, 26 GB on disk and a memory cgroup of 2 GiB, on a machine that other work was using.

## Cause

The garbage collector. At `--memory 102MiB` the runtime's limit is 89 MiB, and the live heap was 87: 54 MiB of caches, and 20 MiB of
WAL buffers that the preload had grown and nothing ever shrank. Marking, sweeping and their scheduling were 64% of the CPU.
The WAL now frees a buffer that is far larger than its recent batches, and the store gets half of what is left after a fixed base.

| Change, cumulative | Offered ops/s | p99, read / write |
|---|---|---|
| Before | 5,000 | 287 / 287 ms |
| WAL buffers and the base | 10,000 | 23 / 23 ms |
| | 20,000 | 55 / 49 ms |
| Prefetching, 16 goroutines | 10,000 | 16 / 12 ms |
| | 20,000 | 68 / 48 ms |
| Index blocks of 4 KiB, memory moved to the block cache, 3 prefetchers | 10,000 | 16 / 12 ms |
| | 20,000 | 46 / 21 ms |

## Decisions

The prefetcher and its use of `getrusage` were later replaced ([load-then-execute.md](load-then-execute.md)).

- **Prefetch instead of an asynchronous read.** A goroutine reads the key or the range from Pebble without the shard's lock and
  discards the result; the request then runs as usual and finds the blocks in memory. That repeats about 20 µs of work an operation, but
  needs no proof that a value read outside the lock is still current. It covers gets and scans. Conditions, increments and
  workflow states are still read under the lock.
- **`getrusage` decides when.** A node prefetches only while the kernel reports that it reads blocks. Timing the reads would mistake a
  preempted thread for a disk, and prefetching from the page cache only doubles the work.
- **Index blocks were half of all bytes read:** 50 KB an operation with blocks of 32 KiB in a cache too small for them. They are now
  4 KiB, and the row cache gives the block cache 1% of the size of the tables, down to a fifth of the store's memory.
- **Sixteen prefetchers starved replication** on one core. There are three for each core, and a read that has waited 50 ms is shed.

## What remains

An operation needs about one disk read and 330 to 570 µs of CPU on all servers together. The 15 nodes share one virtual disk with one queue.

Overload is handled badly at these sizes. At 50,000 ops/s, twice the capacity, with `--memory 102MiB`, queues and buffers brought the
heap back to its limit and 1,200 ops/s succeeded. With a larger base and 136 MiB, 8,600 of 60,000 did, and the cluster was normal in the next
run. In that run a full prefetch queue still fell back to a read under the lock; it now sheds, which was not measured again.
Two causes of that collapse were found later ([overload.md](overload.md#a-small-memory)).
