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
