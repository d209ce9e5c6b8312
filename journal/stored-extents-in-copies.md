# Copies send extents as they are stored

## Problem

A source decoded, merged and encoded every row of a chunk, and the receiver decoded it again to verify it: [about 4 ms for each MB](repair-roofline.md#shipping-the-base-run-as-it-is).
A one-core node that is both therefore cannot copy 100 MB/s beside its requests, whatever the controller allows. An earlier prototype, whose code was not kept, reused compressed
blocks but still decoded them, and reached 56 to 67 MB/s under load and about 117 idle.

## Options

| Option | Verdict |
|---|---|
| Send files from a pinned snapshot | The source would keep state for hours, and a copy could not continue from another source or after a restart |
| Send the blocks of any key range | Filters cannot be cut, so the receiver must decode every key: about 1.2 ms for each MB on paper |
| Send the extents of every run | An extent of a small run spans hundreds of those of the base run in a large partition. Its filter would be sent as often |
| **One whole extent of the base run, and an overlay that is encoded as before** | Chosen. The fetcher, the progress record and the stored formats stay as they are |

The overlay was 1 to 10% of the base in most chunks of a cluster with `tracking` data, and up to 60% before a merge into the base run.

## What it needed

- **Extents of 4 MiB, not 32.** An extent with its overlay must fit a chunk, which bounds the memory and the burst. Replicas that were copied had such extents already.
- **Alignment.** A chunk that must be encoded ends where the next usable extent begins. Otherwise a copy that is once inside an extent stays so.
- **One source.** Replicas merge independently, so each change of the source costs about half an extent of encoding. The fetcher used to alternate whenever a source asked for any delay.
  That rules out several sources for one partition. Different partitions use different ones.
- **One run for all overlays.** A run for each chunk would be merged several times. A chunk has emptied its range in every run, so the oldest small run can take it.
- **No extent with a removed row.** A range deletion only clips segments, so a purged row, or one of the sibling of a split, is still in the blocks. Such an extent is encoded.
  So is one with expiring items once the partition has a horizon: the index has no exact earliest time, and the receiver knows only the horizon of its own log.
  A table whose items all expire therefore gains nothing.
- **Damage.** The source verifies each block's checksum. After a failure it reads the same snapshot by rows, which locates and reports the damage as before.
  The chunk's checksum covers the base through its index's checksum, and the overlay row by row.

The simulator compares each such chunk with its model. Six mutants in `sim/mutate/stack.go` were each detected within 250 focused seeds.

## Measurements

A quiet machine with 32 cores, three alternating runs. Four nodes with one core and `--memory 512MiB` each share one disk, with 24 partitions of 41 MB of `tracking` data. One node is removed,
and an empty one is added, first idle and then under 6,000 ops/s. The second build also has the first four changes of the [rate](repair-deadline.md#changes). No call failed.

| MB/s a receiving node | c65b88d2 | f20e1858 |
|---|---|---|
| Idle, removed node | 62, 68, 65 | 142, 90, 130 |
| Idle, added node | 114, 114, 104 | 202, 243, 286 |
| Under load, removed node | 10, 9, 10 | 15, 18, 18 |
| Under load, added node | 103, 97, 106 | 148, 196, 125 |
| p99 of that repair, times the usual 4 ms | 1.9, 2.0, 1.8 | 3.5, 2.5, 2.3 |

The host delayed the first two runs of the second build. The load had ended before or during most copies to the added node, so the fourth row is no figure under load.

**The stored extents alone** gained nothing in one run on a shared machine: 38 MB/s against 44 after the removal, and 85 against 85 for the added node. The controller limited both. They halved the
processor time of the idle repair, from 0.67 to 0.34 cores a node. A faster start alone was not measured.

**400 MB/s is missed.** After the removal each node sends and receives, and was 70% busy. The first extent of each partition is encoded, because the first request is small: a tenth of the bytes here, and nothing
in a partition of gigabytes. The added node was a third busy. Balancing gives it two copies at a time, each of which lasts 0.3 s between a start and a reconfiguration.

**Just after a bulk load** a secondary's small runs can exceed its base run. No extent then fits a chunk with its overlay, and the copy is encoded as before, until the merges have caught up.
