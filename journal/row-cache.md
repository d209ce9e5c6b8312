# A write-back row cache in front of Pebble

## Problem

Each write is applied on three replicas, and Pebble costs 5 to 12 µs of CPU for a write and 3 to 6 µs for a cached read.
On `kv` that is most of the budget. The target was 3 µs for an applied entry and 0.5 µs for a cached read.

## Measurements

`go test ./internal/store -bench .` with `GOMAXPROCS=4`, three alternating runs, on a 32-core VM that other builds and
load tests were using (load average 65 to 520). CPU time covers all threads, including flushes and compactions. An entry is
one 512 B item, Zipf 0.99 over 200,000 keys in 48 partitions, plus one session record.

| | Row cache | One Pebble batch per entry |
|---|---|---|
| Apply, CPU (1.6 million entries) | 2.7, 2.6, 3.2 µs | 8.5, 9.7, 12.6 µs |
| Get | 0.62, 0.44, 0.71 µs | 5.9, 6.2, 9.7 µs |

Apply meets its target. Get misses it in two of three runs. The row cache column includes the session buckets of
[the storage format](../docs/internals/formats.md#applied-data); the other stores one key per session record.

## Decisions

- **The unit of write-back is a partition.** Its dirty rows and its progress go into one batch, so a crash loses a suffix
  of its entries. Writing back single cold rows would put data ahead of the saved progress, and a scrub or a chunk
  after the restart would then see a state that no index describes.
- **Write-back is as late as possible:** at a checkpoint, or when dirty rows fill a third of the cache. Coalescing under a
  Zipf distribution grows only slowly with the window, so a timer of milliseconds would gain little.
- **A goroutine per shard commits.** Under the shard's lock a write-back copies only row headers. Sorting, the memtable and
  Pebble's write stalls are outside it. Rows stay in the cache until their batch is in Pebble, and are copied on write.
- **A hash table and a B-tree index the rows.** Scans must see dirty rows, and a chunk must invalidate a range. Grouping rows
  by partition key serves the first but makes the second a pass over the cache. The tree is touched only when a row is
  added or evicted. Both indexes hold slot numbers, so the garbage collector marks one object a row.
- **Bloom filters cover whole keys.** A filter on the partition key would match in every level that holds an event of the
  shipment, and Pebble cannot use one for the reverse scan of the newest events. This was not measured.
- **Small range deletions become point deletions,** because each new range tombstone makes Pebble fragment the memtable's
  tombstones again on the next read.

## Segments instead of objects

The first cache, which the measurements and the index above describe, had one allocation for each row, a Go map and a B-tree
of all rows. In `tracking` most rows are written once on a secondary and never read. There the map cost 2.3% of all CPU
time and the tree 3%, a collection of 600,000 rows took 100 ms, and each scan spent 57 µs in Pebble.

- **Rows are appended to segments of 256 KiB,** and the oldest segment is evicted and reused as a whole. A row that was read is
  appended again. A clean row that becomes dirty moves to the head, so eviction rarely meets an unwritten one.
- **Only unwritten rows are ordered, and only when a scan needs them.** A clean row equals Pebble's, so a scan can ignore it. A range
  tombstone then cannot find the clean rows that it covers, and raises the partition's epoch instead. Session records expire by
  range once a minute, so they leave the cache when they are written back.
- **The last scan of a partition key is one record,** which writes update in place. Flags for continuity between rows would have
  needed the tree of all rows again.
- **An own hash table** holds tags and addresses in 8 bytes, because a lookup in a Go map of that size cost several cache misses.

These were built and measured together. At 100,000 `tracking` ops/s on 15 nodes, one run each, p99 went from 152 and 243 ms to 36 and
52 ms, and user time from 6.1 to 5.2 cores. Applying entries went from 8.6% of the samples to 4.9%; scans only from 7.2% to 6.1%, because the run
was too short to fill the cache. With the changes of batch-loop.md, whose loop does not run on that rig, the worse of two alternating
`kv-write` runs went from 264,000 to 408,000 ops/s and from 1,305 to 843 MiB a node; `kv` did not change.

## Copies

A chunk goes through the memtable with a range tombstone. Ingesting a table would save one write, but it becomes durable
before the partition's earlier entries, and the progress key overlaps the memtable, which forces a flush per chunk. It was
not built. A profile showed 23% of the time in `write`: Pebble's 4 KiB buffer makes two system calls for each 8 KiB block.

| Table writes | CPU per 4 MiB chunk | MB/s |
|---|---|---|
| Pebble's buffer | 49, 43, 47 ms | 173, 190, 127 |
| 256 KiB buffer | 34, 37, 34 ms | 255, 220, 260 |

That is far below the disk's 2,360 MB/s with direct I/O. The benchmark also flatters the design, because it has no live
writes. In a 20 GB copy under 3,000 writes/s on real machines, the learner wrote about four times what it received. The
likely cause: the live rows put a sparse table over the whole range into every level, so no table of the copy can move
down a level without being rewritten.

`IngestAndExcise` would put a chunk into the last level at once, and is the next thing to try. It needs three changes:
joining small chunks into tables of several MiB, a store contract that lets a chunk survive a crash without its progress,
and a guard against write stalls, because each excise cancels every running compaction that overlaps the chunk.

## A bug that the model test found

The first two slots of the cache hold the bounds of a range query, and the eviction hand started on one of them. Every
memory budget that caused an eviction hung. The model test runs at four budgets from 8 KiB for this reason.

## Since the run engine

The cache no longer holds dirty rows, and a full one admits a scanned range only if its partition key has missed a short time before. On `tracking` a
status row of 0.4 KB saves one read for 55% of the operations, and a range of 8 KB about two for 19%, so a byte of a range is worth a thirtieth.
[storage-engine.md](storage-engine.md) has the measurement.

Since 0.6.0 the cache has two queues and counts reads ([second-sync-and-one-core.md](second-sync-and-one-core.md#the-changes)).
