# One shared WAL, written in page-aligned batches

## Problem

Every write waits for one sync on each of two replicas, and a node has hundreds of replicas with a few writes a second
each. The log must sync one record with the least latency, take 300,000 records/s of 600 B for little CPU, and tell a
torn write from corruption: the first costs nothing, the second costs the node its store.

All figures are from one 32-core VM with ext4 that other builds and load tests were using (load average 65 to 520), with
`GOMAXPROCS=4`, in three alternating runs. Wall times vary by a factor of three between runs. CPU times are steadier.

## The shared WAL against the log in Pebble

`go test ./internal/wal -bench GroupCommit` holds both. The alternative keys entries by (partition, index) over 300
partitions, commits each group with a sync, and truncates with range deletions. Both retain 64 to 128 MiB.

| | Shared WAL | Log in Pebble |
|---|---|---|
| 256 records a sync, CPU per record | 1.06, 0.84, 0.84 µs | 9.9, 9.1, 11.0 µs |
| 256 records a sync, records/s | 330,000, 380,000, 571,000 | 94,000, 213,000, 149,000 |
| 256 records a sync, disk bytes per record | 624 | 1,409 to 1,801 |
| 1 record a sync, latency | 353, 221, 419 µs | 894, 392, 419 µs |
| 1 record a sync, CPU | 87, 89, 100 µs | 248, 177, 199 µs |
| 1 record a sync, disk bytes | 8,140 | 4,740 |

At 300,000 records/s Pebble would use three of a node's four cores, so the shared WAL wins. It pays with an index of
8 bytes per retained entry, with its own recovery code, and with rewriting what idle replicas leave in old segments. The
8,140 bytes include the zeroing of new segments, which stops once segments are recycled. The alternative exists only as
this benchmark: it was never connected to the replicas.

## Write mode

`go test ./internal/wal -bench WriteMode`, one write and one sync:

| Mode | 4 KiB, latency in µs | 4 KiB, CPU in µs | 256 KiB, CPU in µs |
|---|---|---|---|
| buffered, `fdatasync` | 586, 202, 357 | 139, 99, 114 | 231, 166, 185 |
| `O_DIRECT`, `fdatasync` (chosen) | 514, 174, 229 | 117, 83, 80 | 171, 158, 138 |
| `O_DIRECT` and `O_DSYNC` | 546, 181, 415 | 106, 84, 96 | 136, 150, 126 |
| `O_DIRECT`, appending | 908, 347, 476 | 176, 206, 172 | 232, 245, 280 |

Overwriting halves the latency. `O_DSYNC` saves a system call but no measurable latency, and it would flush twice
when a batch is followed by zeroes. Direct writes also keep the log out of the page cache, and a failed write cannot leave
a clean page that a restart would read back as durable. The cost is that a lagging follower's entries come from the disk.

Zeroing a whole segment at creation would write 19 GB when 600 nodes start on one machine. Instead a small batch that
reaches new blocks zeroes the next 256 KiB, so 63 of 64 syncs overwrite. A new log has no file at all.

## Format

- **The last synced position in each record** was the starting point. But a record is appended while the previous
  sync is still running, so it would attest to an older position than necessary, and recovery would have to search for
  records at every byte offset. With one header per sync, on a page boundary, the header's own position is the last
  synced position, and the search reads one word a page.
- **Rewriting the last partial page** saves space but puts synced bytes at risk if a power loss destroys a sector. Each
  batch is padded to 4 KiB instead. The disk writes the same pages either way. The cost is retention: at one 600 B record
  a sync, 4 GiB of log holds a seventh as many entries.
- **Stale pages after a torn tail** could complete a later torn batch at the same position. A chained checksum would
  prevent that but break random reads of single records, and a new segment at each start needs space on a full disk.
  Recovery truncates the segment, which needs neither.

The crash test runs 300 seeds of 20 crashes each against a disk that tears sectors in any order and loses renames. It passed
on its first run. The simulator runs the same code under every node and manager member.

## Full disks

The first design had one 4 MiB ballast file. The real-process test showed that the running node spent it on flushes
and replicated entries, after which Pebble could not open at all. Now Pebble writes no table below 6 MiB, and three of
four ballast files are released only by a restart. A second wrong guess: `fallocate` with `KEEP_SIZE` left the ballast at size
0, which reserved nothing on a file system that accounts by size.
