# Purges freed no space on a full disk, and their bytes stayed

**Found by** an independent test of the core. After the purge of 30% of all keys, puts were still refused 100 s later. Deletes freed the space in 17 s.

**Cause.** A range deletion only clips segments, and a file was rewritten when half of it was dead. Otherwise only the erasure pass freed the space,
an hour later, and no pass began on a full disk.

**Fix.** A file that is listed for erasure is rewritten once a tenth of it is dead, the ratio of point deletes. The pass pauses only while the disk
has no space even for deletes. Its checkpoints are those that a full disk requests anyway, and a rewrite that does not fit is retried.

**Cost.** A long series of purges rewrites a file after each tenth, as deletes do.

**Tests.** `TestPurgesOfAFifthFreeTheirSpace`, `TestPurgedBytesLeaveFullDisk`.

The original script no longer gets a full disk: it leaves 24 MiB free besides `BALLAST-reserve`, which counts as available. It was rerun with
a filler that also takes the size of that file.
