# The foreground latency during a restore

## Problem

A restore raised the p99 of another table 2.5 to 4.1 times, although the pacer had slowed it to 15 MB/s ([backup.md](backup.md)). The goal is 2.
At the pacer's floor each node still handles 12 extents a second. If each stops the event loop for milliseconds, more than 1% of the requests
wait, and the p99 is the length of that stall at any rate.

## Method

One virtual machine with 8 AMD EPYC cores; `keelson dev` with 3 nodes of `GOMAXPROCS=2`, 2 GiB and `--log-retention 1GiB`; 48 partitions of `tracking`, a backup of 1.9 GiB
on the same disk; 8,000 ops/s. The cluster restarts for each run. A window without a job precedes the one with it. Figures are the read / write p99 in ms.

## Finding the cause

The first comparison told nothing. With 8 s of load before the job, the pacer had no baseline, aimed at its default of 20 ms, and reached about that with
every variant. The next ones fixed each node's rate at 20 MiB of rows a second, which restores about 27 MB/s, for 10 s. One run each:

| Variant | With the job | Conclusion |
|---|---|---|
| Unchanged | 13.9 / 14.4 | |
| Download, verify and encode, but log no extent | 4.1 / 5.1 | The tasks' CPU time was the first guess, and is not the cause. |
| One task at a time on each node | 12.7 / 13.7 | Nor is their concurrency. |
| `GOMAXPROCS=4` | 15.9 / 19.3 | Nor is the Go scheduler. |
| Extents of 256 KiB | 10.7 / 11.9 | Their size matters little. |

An execution trace showed waits of 10 ms for the WAL's mutex, and preemptions of the loop in `Append` and `installExtentEntry`. Both allocated megabytes for each extent:

- The WAL freed a large buffer after about 100 small batches, which is less than the time between two extents. So each extent allocated a buffer under the mutex,
  and the next record a second one of twice the size.
- Each replica copied the extent out of its entry, under the shard's lock.

Probably the first touch of those pages is what takes milliseconds on a virtual machine. That was not measured separately.

## Remedies

At the fixed rate, with 2.0 to 3.1 / 2.3 to 3.5 ms without the job:

| Variant | With the job |
|---|---|
| Unchanged | 5.8 / 7.0, 35.1 / 37.6, 12.6 / 14.9 |
| The WAL keeps a buffer for thousands of batches | 13.7 / 17.0, 9.5 / 11.1, 13.1 / 14.5 |
| The store shares the entry's memory | 7.4 / 7.9, 11.8 / 15.6, 13.2 / 15.2 |
| Both (chosen) | 2.9 / 4.3, 3.3 / 4.9, 4.6 / 7.1, 4.4 / 6.5 |
| Both, with extents of 512 KiB | 3.6 / 4.8 |

Neither helps alone, because the other stall still delays more than 1% of the requests. Four further runs are left out: the host took about a fifth of the CPU time, and the p99
without a job was 8 to 28 ms. The cost is that up to two WAL buffers stay allocated for some seconds longer after large writes.

## Result

With the adaptive pacer, and windows of 20 s. The two builds alternated:

| Before: without | With | MB/s | After: without | With | MB/s |
|---|---|---|---|---|---|
| 2.3 / 2.8 | 11.7 / 13.1 | 14 | 5.8 / 4.4 | 8.8 / **9.2** | 18 |
| 2.5 / 3.0 | 10.6 / 11.8 | 13 | 3.5 / 4.7 | 4.3 / 5.7 | 20 |
| 2.9 / 3.3 | 11.1 / 12.1 | 14 | 2.4 / 3.0 | 3.5 / 4.7 | 15 |
| 6.5 / 4.7 | 14.9 / 16.8 | 14 | 4.7 / 6.6 | 8.5 / 10.1 | 48 |
| 6.3 / 5.1 | 11.8 / 14.9 | 13 | 3.6 / 4.2 | **7.9 / 8.7** | 15 |

The worse ratio of a run fell from 3.0 to 5.0 to 1.2 to 2.2. **Two of five runs still miss the goal.** Without a load, a restore took 11.5, 13.9 and 13.4 s
before, and 13.8, 13.1 and 11.4 s after.

## Left undone

- The pacer stays near its floor, because the loop still copies each extent into the WAL and two send queues, and client writes wait for its sync.
- The WAL still takes half of a slow disk, so a restore gets just under half. Sending extents beside the log, and logging their checksums, would remove both. It needs a
  second path for durability and catch-up, and was not tried. The p99 on a slow disk was not measured.
- A backup's 10% of a disk of 2 GB/s is partly the pacer's start. Four full backups of 2.3 GiB in a row took 11.8, 7.7, 7.2 and 7.2 s, so a long one reaches 340 MB/s, or 17%.
  A faster start would save 4 s of any backup, and change the pacing of repairs.
