# The roofline of `tracking`, and why it is missed

## The arithmetic

With 256 clients and 15 nodes, a connection carries under 100 requests a second, so client messages are never batched. A
node has about 12 peers and 67 primaries, so peer messages are batched only if the node waits.

| Work of one operation, on all servers | Count | CPU each | Total |
|---|---|---|---|
| Client request and response | 1 | 8 µs | 8 µs |
| Confirmation: 2 messages for 74% of operations, shared by 4 reads | 0.37 | 8 µs | 3 µs |
| Replication: 4 messages for 26%, shared by 1.5 writes | 0.69 | 8 µs | 6 µs |
| Get | 0.55 | 3 µs | 2 µs |
| Scan | 0.19 | 20 µs | 4 µs |
| Two rows on three replicas, with flush and compaction | 1.56 | 7 µs | 11 µs |
| Syncs, one each 2 ms on each node at 20,000 ops/s | 0.025 | 60 µs | 2 µs |
| **Sum** | | | **36 µs, or 28,000 ops/s a core** |

The unit costs are estimates: Pebble's from its measured Get and Set, and 8 µs for sending and receiving a loopback message
that wakes nobody. 70% of this roofline is 19,500 ops/s a core.

## What was measured

figures-on-pebble.md has the later figure. Before the changes of batch-loop.md and row-cache.md it was 2,620 ops/s a core, at 130 to
180 µs an operation. This is a system-wide profile after them, of 10 nodes at 13,000 ops/s each over 60 s, converted to time:

| Work | Measured | Roofline |
|---|---|---|
| Packets to clients and peers, and their receipt | 16 µs | 17 µs |
| Waking the generators' cores, which a real network would not charge to the server | 7 µs | 0 |
| Scans, most of it for misses | 6 µs | 4 µs |
| Gets, and applying rows | 6 µs | 2 µs, and part of the next row |
| Write-backs, flushes and compactions | 7 µs | 11 µs |
| Syncs | 3 µs | 2 µs |
| Protocol, encoding, scheduler, collector and page faults | 16 µs | not counted |
| **Sum** | **61 µs** | **36 µs** |

At 61 µs, a core that is never idle serves 16,000 ops/s. The rate with p99 ≤ 20 ms is about half of that, for three reasons.

- The 15 nodes are pinned, so the 16th core serves only the managers.
- Cycles of 2 ms put the median at 5 to 8 ms, which leaves 12 ms for every other delay. An operation depends on two or three
  nodes, and on a one-core node a collection (15 ms of marking, 8 of sweeping) or a write-back competes with the loop.
- The busiest node decides. While the mean was 30% idle, some node was 13% idle in nearly every second, because it was compacting.

The roofline left out the last row of the table, and 70% of it assumed that a core can run near saturation with that p99. Both were
too optimistic: the same table gives 70% of 16,000, or 11,500 ops/s a core, for the present code.

## Wrong guesses

The first figure was 1,890 ops/s a core, and above it the cluster collapsed while the servers were idle. Three causes were outside
the node:

1. The client searched for a new primary after 30 ms of silence, once for each call. Any hiccup multiplied the load. Failure
   detection takes 250 ms anyway, so 200 ms costs nothing.
2. Each connection had a 10 ms timer, which fired for nearly every call.
3. One generator process held 3,840 sockets. Once saturated it read 128 of them every 10 ms, and the 11,000 to 13,000 ops/s
   of the collapsed runs is that rate. The benchmark then used 7 processes, and now 10. This changes the rig, so part of the gain over the
   first figure is not the product's.

batch-loop.md and request-dispatch.md have the changes in the node.

## Not tried

- Ingesting write-backs as tables, which would save the memtable and the flush, and value separation.
- Submitting WAL writes asynchronously from the loop, which would save a thread switch for each sync.
- Choosing the confirming secondary per node instead of per partition, so that fewer peers share more reads.
