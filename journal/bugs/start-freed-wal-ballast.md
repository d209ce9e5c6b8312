# Each start freed the WAL's ballast

**Found by** an independent test of full disks, in which another program took every freed block. The second restart of the full node cut its segment from 248 to 0.7 MiB. After the third, no failover that needed its vote ended.

**Cause.** Recovery truncates the newest segment, because the pages of a discarded batch could complete a later torn batch at the same position. That also freed the unused part of a ballast file.

**Fix.** A node that starts on a full disk writes zeroes instead, over the 16 MiB that one batch can have. A batch is written only after its predecessor is durable, so no other batch follows the log's end.
It still truncates where that is not certain: in a copied log, with lost or damaged bounds, with an unreadable page, and in a stamped segment. It also does if the file system refuses the zeroes. A start with free space is unchanged.

**Limit.** After a crash, recovery replaces the segment by a copy of its records if that fits, and the rest is then freed as before. The alternative, an overwrite of the last batch, can tear an acknowledged write.

**Cost.** Up to 16 MiB of writes at a start on a full disk.

**Tests.** `TestOpenOnFullDiskKeepsRestOfBallast`, `TestOpenThatKeepsBlocksClearsLargestTornBatch` and `TestRecoveryThatKeepsBlocksMatchesModelAfterCrashes`. The last one passes without the zeroes too; only the second requires them.
On ext4, the segment of 248 MiB outlasted four further restarts, and five failovers took 1.1 to 1.6 s.

## XFS

The same scenario on XFS often failed without any restart, also before this fix. A full XFS refuses the *rename* of a ballast file, because it reserves blocks for the directory.
`TakeFile` now frees the last 512 KiB of that file and repeats the rename at once, at most three times (`TestBallastFileFreesBlocksForItsRename`).
Without restarts, 2 of 3 runs lost their primaries before this change, and 0 of 3 after it, in which no rename was refused. Three runs with restarts had refused renames, and each retry succeeded.

## What is left

| Case | Measured | Cause |
|---|---|---|
| Restarts on XFS | 2 of 3 runs had no primary after the third | The WAL left a ballast segment that had space. By reading, `reclaimLog` retires the segments once it has measured the 2 MiB that the start has freed |
| Restarts on btrfs | No primary after the first, in 2 of 2 runs before this fix and 2 of 2 after it | Not found. Failovers without a restart pass |

A WAL that ignores a retirement while its ballast has space would delay an erasure without a limit. It would have to return to the retired segment only after a failed allocation, and remove the empty new one. That was not built.
`TestRetirementOnFullDiskKeepsRestOfBallast` is an expected failure, and the btrfs case has no test.
