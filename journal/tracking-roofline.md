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

docs/performance.md has the present figure. It is a fraction of the goal. The lowest cost seen was 78 µs an operation (a tenth of
the data, 166,000 ops/s, p99 17 and 26 ms). With the full data, 70,000 ops/s cost 180 µs an operation.

- **Wake-ups.** Below saturation most messages wake an idle core, at 25 to 50 µs for the sender on this machine. That alone
  is 50 to 100 µs an operation. It shrinks as the load rises, but the p99 limit stops the load first.
- **The tail, not the mean, sets the rate.** The median was at most 6 ms at every rate up to 128,000 ops/s with the small data set. With
  the full data, flushes, compactions and garbage collections take half of a one-core node for a while. A collection of 600,000
  cached rows alone takes 100 ms, and its mark phase lasted 500 to 800 ms in a loaded node on a busy machine. Each node holds a replica for a fifth of all operations.
- **One disk.** All 15 nodes sync to one virtual disk with one queue.

## Wrong guesses

The first figure was 1,890 ops/s a core, and above it the cluster collapsed while the servers were idle. Three causes were outside
the node:

1. The client searched for a new primary after 30 ms of silence, once for each call. Any hiccup multiplied the load. Failure
   detection takes 250 ms anyway, so 200 ms costs nothing.
2. Each connection had a 10 ms timer, which fired for nearly every call.
3. One generator process held 3,840 sockets. Once saturated it read 128 of them every 10 ms, and the 11,000 to 13,000 ops/s
   of the collapsed runs is that rate. The benchmark now uses 7 processes. This changes the rig, so part of the gain over the
   first figure is not the product's.

request-dispatch.md has the changes in the node.

## Not tried

- Row data in a few large arrays, which would take the rows out of the garbage collector's work.
- Ingesting write-backs as tables, and value separation.
- One `epoll` loop and asynchronous WAL writes, which would remove the wake-ups inside a node.
- Choosing the confirming secondary per node instead of per partition, so that fewer peers share more reads.
