# The last intact copy was deleted although no successor could reopen its file

## Symptom

An independent test of [the read before a deletion](intact-copy-deleted.md) flipped a bit near the end of an item's `.run` file on all three
running voters, or deleted that file. The read passed, and a replaced voter's copy was deleted. After a clean restart the item was `data_loss`.

## Cause

The read used the resident indexes and the open descriptors. Only a start reads the stored indexes, the file names and the manifest.
The loss of both manifest copies went unnoticed in the same way.

## Fix

The first range of the read sets `Query.VerifyFiles`. The engine then opens the manifest and the partition's files by name, and checks each index
of the current and the durable version. It rewrites what is damaged from memory and from the open descriptors, so the primary usually loses nothing.
The read fails until that rewrite is durable.

| Alternative | Why not |
|---|---|
| Report the extent as lost | Its blocks are still readable |
| Sync, and check only the current version | A sync can fail on a full disk, which the deletion is to relieve |
| The same check for a completed copy | The new voter has just written its own files |

## Cost and limits

Each such read also reads the manifest and the partition's indexes once, unpaced. It does not reread the WAL, or reopen the files of a partition that is still in format 2.

## Tests

`TestObsoleteReplicaOutlivesMissingManifests` deletes the manifests of real voters.
`TestVerifiedFilesSurviveRestart` cuts the power as soon as the check passes. Its first version required that nothing is lost, which is wrong
for a deleted file whose descriptor has been evicted. That loss is reported before the check passes, and so keeps the obsolete copy.

## A quadratic cost in the first version

An independent test of this fix found that each partition's verification read the manifest of all partitions, unpaced and under
`syncMutex`. With 6,000 partitions and 30 MB of items, three nodes read 3.3 GB and used 45 s of CPU time. A successful read now serves
for 100 times its duration, at most 2 s. Damage to both copies within that time is missed, like damage just after the verification.
`TestVerificationOfAllPartitionsReadsManifestOnce` counted three reads for three partitions without this.
