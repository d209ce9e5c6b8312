# Write buffers, row caches and read buffers outside the Go heap

## Problem

A collection stalls a one-core node for 25 ms of CPU time, and sets the p99 ([garbage-and-tail-latency.md](garbage-and-tail-latency.md)). Its cost follows the pointers on the
heap, so moving memory without pointers makes no collection cheaper. It can only make them rarer. An allocation profile of `tracking-large` at `--memory 160MiB`, over 15 s
shortly after a start, showed where that helps:

| Source | Share of 99 MB |
|---|---|
| Segments of the row cache | 21% |
| Chunks of memtables | 21% |
| Block decoders | 14% |
| Read buffers | 6% |

All four were pooled. But a collection empties a `sync.Pool`, a memtable that any read had touched was left to the collector, and `cacheShrinker` changed the cache's size
after collections. So each collection caused the garbage for the next one.

## Decision

`base/offheap` is a best-fit allocator over anonymous mappings with huge pages. The heap's limit is the budget less the arena's resident size. `cacheShrinker` is deleted.

| Option | Verdict |
|---|---|
| Size classes, or a buddy allocator | Not built. A value of 130 KiB would take 256 KiB, so the budget would be wrong by up to a factor of two |
| `modernc.org/memory` | Not tried. Direct reads need page alignment, and huge pages need control of the mappings |
| Best fit with two B-trees | Chosen. A memtable starts with a sixteenth of its predecessor's size, and read buffers have a free list, so the allocator is rarely called |
| Indexes in the arena too | Not built. They are 0.4% of the written bytes, so they cause little garbage. Key filters, segment bounds and versions refer to them without a count, so only the collector knows their lifetime. They still count towards the store's budget |
| Freeing a memtable from a finalizer | Not built. With one collection a minute, the memtables that scans have touched would exceed the budget. Reads count references instead |

**The first version did not keep its budget.** It released only whole huge pages. When the sizes changed from 16 KiB to 300 KiB, a few old allocations pinned their pages, and
144 MiB were resident for 96 MiB in use (`TestResidentSizeStaysNearUsedSize`). An arena that is an eighth above its limit now gives up huge pages and releases its gaps.

**The checking build** never reuses an address, and protects freed pages. A pattern in freed memory would detect only writes. CI runs the store's model tests and 100 simulator seeds
with it. Without the tag the simulator uses the Go heap, and clears freed memory.

## Gains

Three one-core nodes of one cluster ran different builds in a closed loop, on shared cores ([method](storage-costs.md#method)). A cell has two consecutive periods of 30 s, from 10 s after the start; one run for each `--memory`.
"Before" also lacks the changes to cold reads, and the last row adds a memtable's row lists in the arena and smaller decoders.

| `--memory` | Build | Allocated, MB/s | Collections | Resident, MiB |
|---|---|---|---|---|
| 216MiB | Before | 6.6, 3.5 | 16, 6 | 152, 156 |
| | Arena | 3.2, 2.6 | 10, 5 | 144, 150 |
| | All changes | 2.5, 2.1 | 9, 4 | 146, 153 |
| 100MiB | Before | 10.6, 10.1 | 47, 38 | 105, 110 |
| | Arena | 3.7, 3.2 | 25, 15 | 96, 97 |
| | All changes | 2.9, 2.2 | 18, 12 | 93, 95 |

The gain is large where memory is short, and a third otherwise. It saves about 1% of the CPU time. In a cgroup of 230 MiB, a saturated node with `--memory 216MiB` had at most 157 MiB resident for a minute.

**The goal of one collection a minute is missed.** An operation still allocates about 185 bytes, mostly outside storage: log entries, peers' messages, the parsing of `/proc/stat`, and pools that a collection has emptied.
