# Nodes exited when another program filled a btrfs volume

**Found by** an independent test of the storage. At the first fill, 2 or 3 of 3 nodes exited with `sync the WAL: ... no space left on device`, and no get succeeded.

**Cause.** The WAL took an allocated block for one that it can write. A file system that copies on write needs a new block for each overwrite: of a recycled
segment, of the filler and of `synced-bounds`. Only the last counted as a lack of space.

**Fix.**

- A write or a sync of a batch that lacks space is `ErrDiskFull`, and the whole batch is written again. Its part on the disk is a torn tail: no later batch and no end in `synced-bounds` follows it.
  The repetition makes each page dirty again, so a failed sync leaves no [hole](hole-in-wal-after-failed-sync.md). The filler is skipped. The manager's log has the same code.
- A new WAL directory on btrfs gets `FS_NOCOW_FL`, so a full node can still vote. Files of an earlier release keep copying, and so does ZFS, or a file after a snapshot.
- A node waits for space instead of exiting if it cannot overwrite its last batch at a start, its identity at a [finalization](node-exits-at-finalization-on-full-disk.md), or `incarnations`.

**Cost.** btrfs has no checksums for such files, so its RAID does not repair a WAL. The WAL's own checksums still find the damage.

**Tests.** `TestRefusedOverwriteIsRetryable`, `TestOpenRepeatsRefusedOverwriteOfLastBatch`, and on real processes `TestNoNodeExitsOnFullDiskThatCopiesOnWrite`.
CI mounts no btrfs. On loop devices, five fills of three volumes ended no node, and 10 of 10 gets succeeded. Neither did fills after `cp --reflink` of the stores, on btrfs and XFS, with the manager's disk too.
Nine fills and some power losses under a checked load gave no exit and no violation. ZFS was not tried.
