# Splits in the manager, the routing and the client

A table's partition count was fixed, and the user's tables grow by 7.8 TB a day. The protocol of a split was checked in a
model before this code existed; [docs/internals/splits.md](../docs/internals/splits.md) describes it. This file has the
decisions that the model left open. All times are from a shared machine with a load average above 100 on 32 cores.

## What a split leaves in memory

The goal was that 100,000 leaves cost no more than 100,000 partitions did. An earlier prototype, whose code was not kept,
had a record and a route for each split partition. It needed 5 to 6% more heap, and a full routing update was 14 to 48% larger.

An index determines its ancestors, so a child's record or route already proves their splits. Nothing is sent or stored for a
parent, except its origin until the children have all replicas, and its forks if it has any.

That leaves sparse indexes. Pages of 16 indexes were rejected without a measurement: while a level is half split, the pages of
two levels are half empty. `layout.Leaves` instead gives each leaf a dense slot. The left child takes its parent's, and the
right child the next one. Slots depend on the order of the splits, so a full routing update carries the tree as one bit for each
partition, and the routes in the order of the slots that those bits produce.

`BenchmarkLeaves`, bytes for each of 100,000 leaves, with splits in random order:

| Change | Heap, no split | Heap, 40,000 roots | Heap, 4 roots |
|---|---|---|---|
| Before splits | 444.9 | | |
| Slots, and a pointer to each partition | 461.7 | 497.3 | 497.5 |
| Forks in a sparse map, and no spare capacity after a restore | 445.7 | 463.5 | 468.7 |
| `view.Partition` in 144 bytes | 429.7 | 447.5 | 452.7 |

So leaves take 0.6 to 1.8% more heap than partitions did, and a table without a split 3% less. The rest is three copies of
the tree, at 8 bytes a leaf each. A full routing update has 10.65 and 10.70 bytes a leaf against 10.45, and the snapshot 107.3
in all cases. The benchmark measures a leader after a restore; between two restores, a growing slice has up to 25% spare capacity.

The first slots are the roots', so the blocks that a client of 0.4.0 expects come first and keep their count. It would otherwise
refuse the whole update, and lose its other tables too.

A node keeps a tombstone for each parent that it held. Removing it would need every creation of a replica to look for descendants
in other shards. There are fewer parents than leaves, so this was left.

## A child must never be created empty

A `SEAL` creates a missing initial member. For a root that is harmless, because an empty log is a prefix of every history. For a
child, two empty replicas would be a quorum without the parent's data. Keeping the origin in each child's record would cost about
100 bytes a leaf for good. Instead the manager sends a configuration only with an origin, from the parent's record or from another
replica's answer. Without one the member counts as missing, and is replaced like any other.

## Proofs of a split in a rebuild

The model has no forced recovery, so three rules were found later.

- **A lost split.** A rebuild that hears only a stale parent, followed by a forced recovery, loses the split. Its children must not
  prove it in the next rebuild. Numbers rise across splits, so a finalized configuration or a listed recovery of an ancestor above the
  origin's number voids the proof.
- **A kept split.** A forced recovery from a log with the split entry also has a number above the origin's, and would void a valid split
  once the parent's tombstones are gone. The manager therefore lowers the listed number to the origin's when it records that split.
- **The children's recovery count.** The simulator combined that recovery with a rebuild (seed 700676 with `-focus split,recovery` at the
  time). The discovered children had the origin's count, so the abandoned parents were deleted instead of quarantined, and the children
  could have reused their versions. Discovery now takes the highest count of the ancestors. So does the creation of a replica: with the
  origin's count, it belonged to another history than the store list had for the child, and was never promoted (seed 832679).

The tombstone of a deleted quarantined child has no origin. The first version took its promised number as the proof's, which an
abandonment can raise to that of the serving ancestor. Such a tombstone now proves nothing.

A delayed `ABSENT` from before a learner existed made the manager forget that node's parent replica (seed 700294). Only a response that
names the replica, or answers the deletion, counts now.

**Wrong tests.** Five of the first eleven mutants first survived. The scripts wrote to every leaf after a rebuild, but the old primaries serve
without a manager. They now ask the manager. And their filter edited messages after the serialization, so it hid nothing.

## Recovery from an ancestor

The design treated an import from a quarantined ancestor as a discard of the partition's own records. That loses timers' indexes and
request IDs until a reindex. The staging rules already say which child gets each record, so the import applies them to the hash range of the
descendant. The first version read only a quarantined replica's applied rows, and the test missed the last writes: the commit index reaches
the WAL only with a later entry.

## Automatic splits

The traffic reports were the design's source of load. They name only four partitions a node and include refused requests, so a table over
its quota would have split without end. Each node now counts the served requests of its primaries from the same samples. A vote of Boyer and Moore finds
the only key that can have a majority, and the next window counts that key exactly. That needs two keys of memory for each partition.

The node first counted the five minutes too. In a real run a failover after 67 s restarted the count, and the partition had not split after
6 minutes. The manager counts now, and time below the threshold takes back twice its duration.

Three nodes with one core each, one partition, a threshold of 2,000, and `keelson bench --workload scan --keys 2000` in a closed loop. The table has
thousands of scans a second, as the range of the intervals of 10 s. The host's speed varied by a factor of two.

| Run | 1 partition | 2 partitions | 4 partitions |
|---|---|---|---|
| Hold time of 20 s | 4.1 to 5.0 | 10.4 to 11.3 | 15.2 to 15.9 |
| The same | 7.2 to 9.0 | 11.9 to 16.6 | 14.6 to 16.0 |
| The same | 3.0 to 5.1 | 5.4 to 7.6 | 8.4 to 9.4 |
| Unchanged code; the split came after 317 s | 4.5 to 7.8 | 7.9 to 11.4 for 40 s, then 2.4 to 3.3 for 30 s | |

The fall at the end of the last run is unexplained. The other three did not show it.

A write-heavy partition has many session records to stage. With `kv` at about 100,000 operations a second, the rate fell to 37,000 and
49,000 in the two intervals of 10 s after the start of the split, and it did not rise beyond the earlier one afterwards. Every node holds every
write, and the generator had two cores. That is one run with a hold time of 30 s, and the cause was not isolated.

## Growth under faults

`TestTableGrowsUnderFaults`, one run: 4 to 256 partitions in 140 s on 7 nodes, during 48 kills, pauses and disconnections of any process
and 16 of the manager leader. The checker found no violation in 219,706 operations and 36,248 deliveries. `tracking` and `shipment-steps` had no
error and no wrong answer in 468,000 operations.

`keelson verify` compares versions across the keys of a partition. Two children count independently, so it assigns the operations to the
leaves at the end of the run.
