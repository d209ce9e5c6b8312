# Conditions and request IDs without a disk read

## Problem

`tracking-large --conditional` overloaded where the plain load held. Its condition is that the new event is absent. The filters held only
partition keys, so that lookup read every run that had the shipment: 1.1 to 1.4 disk reads an operation instead of 0.5. Indexes and filters
took 0.35% of the data, and may take 0.5%.

## Options

| Option | Result |
|---|---|
| Whole item keys in every filter | Not built. A row has 220 bytes on disk, so 10 bits are 0.57% more, for every workload. |
| Whole keys only in small runs | Not built. The base run has every old shipment, so one read a write remains. |
| The highest sort key of a block or a partition key | Not built. It is always `status`, which sorts after `event/`. |
| The row cache's scanned ranges | Not built. Three quarters of the scans miss that cache, so most writes would too. |
| **Ranges of the sort keys of a whole extent** | Chosen. About 100 bytes an extent, and no read for a key that ascends with time. |
| **Whole keys, only in partitions that waste reads** | Chosen, for random keys and for numbers that start again in each shipment. |

An extent is older than the write that asks. The union of its sort keys, over all partition keys, is a few dense sequences such as
`event/...` and `status`. A new time lies in the gap after its sequence. The builder keeps at most 8 ranges, and joins those whose ends share the
longest prefix. The same ranges let a scan for the events since some time skip the older runs.

The item filter is the general answer, and costs memory. A partition counts the reads that found no item, and those that a filter has saved. From
one for each 4 KiB of commits on, its new extents get a filter of at most 0.4% of their size. Only a primary has reads, so with three
replicas that is at most 0.13% of a node's data. The base run gets it in its next merge, which those reads also bring forward. Rows of less than
about 100 bytes get none, and a table with one replica can exceed 0.5%.

`BenchmarkTracking` of the engine, one partition, one run each:

| Event keys | Disk reads for a condition | Indexes and filters of the primary |
|---|---|---|
| Time | 0 | 0.34% |
| Random, from a base run without an item filter | 0.12 | 0.65% |

## No load for an absent key

A write still made a load of two rows and entered the shard again. The row cache then kept both absent rows, and the write
turned them into an event and a request record that nobody gets. Now `Get` asks the filters under the shard's lock. Two rules keep that right:

- The store keeps the engine's version until its next write. A merge could otherwise turn "absent" into a false positive between the
  two lookups of one event.
- The engine gives no filter while some replica may not know of damage, because a lost range looks absent.

## Each change

5 nodes of one core on an 8-core machine, 600,000 shipments, 100 partitions, `--memory 150MiB`, 30,000 ops/s for 40 s, **one run each**:

| Build | Disk reads an operation | Loads of one key | Allocations | CPU, µs | p99 of reads / writes, ms |
|---|---|---|---|---|---|
| Before, without conditions | 0.47 | 0.25 | 6.9 | 101 | 24 / 27 |
| Before | 1.16 | 0.81 | 13.3 | 132 | 54 / 73 |
| Sort key ranges, with the new [merge policy](merge-policy.md) | 0.59 | 0.81 | 13.1 | 120 | 44 / 58 |
| No load for an absent key | 0.60 | 0.28 | 9.4 | 113 | 30 / 33 |

## What failed

- **16 ranges, whatever their gaps.** 14 of them divided the events, and `status` came last. Every cold get passed over 11 cache lines,
  which was 1.5% of a node's CPU time. Keys of equal length that share half of it now join one range at once.
- **A test depended on the waste.** `test/shardlock` requires a blocking read in its traces, and failed without the reads for its absent condition. It now
  also gets a large value.

## Request IDs still take two rows

A request ID is a record and an entry of the expiry index, and a day later two deletes. In the runs above the two rows raised the committed
bytes by 17% and the flushed bytes by 23%. No benchmark lasts long enough for the deletes.

The plan was runs of their own. Item expiry suggests a cheaper way: put the expiry age into the record, and let a logged horizon turn it
into a delete in merges. That was not built. Purges, restores and the records of earlier releases all read these rows, so both layouts would
have to stay, in the code on which "exactly once" rests, for an estimated 2% of the CPU time now and 5% after a day.
