# Purges freed no space on a full disk, and their bytes stayed

**Found by** an independent test of the core. After the purge of 30% of all keys, puts were still refused 100 s later. Deletes freed the space in 17 s.

**Cause.** A range deletion only clips segments, and a file was rewritten when half of it was dead. Otherwise only the erasure pass freed the space,
an hour later, and no pass began on a full disk.

**Fix.** A file that is listed for erasure is rewritten once a tenth of it is dead, the ratio of point deletes. The pass pauses only while the disk
has no space even for deletes. Its checkpoints are those that a full disk requests anyway, and a rewrite that does not fit is retried.

That passed its unit test, and the original case still failed. A log of the merge plans showed two more causes:

- A purge leaves small segments between its ranges, and each counts the whole block. The live size of a file rose instead of falling, and merges were
  estimated at up to 496 MB in a store of 250. The engine now counts the blocks that purges touch, and a file's rewrite is at most its size.
- A merge into the base run that did not fit was chosen again and again. A smaller rewrite now goes first.

**Cost.** A long series of purges rewrites a file after each tenth, as deletes do.

**Tests.** `TestPurgesOfAFifthFreeTheirSpace`, `TestPurgesFreeSpaceBesideMergeThatDoesNotFit`, `TestPurgedBytesLeaveFullDisk`.

The original script no longer gets a full disk: it leaves 24 MiB free besides `BALLAST-reserve`, which counts as available. It was rerun with
a filler that also takes the size of that file.
