# Retention never deleted the backups from before a restore

## Symptom

An independent test of the backup commands found that a purged value stayed in the repository for good, if the table had been
dropped and restored under its name.

## Cause

Retention went by table ID, while the list and the selection go by name. A restore assigns a new ID.

## Fix

Each summary lists the newest backup of each table with its name that its cluster has dropped or that it descends from, and the age at which this table first saw it.
Those that [the same run of its cluster](clone-deletes-original-backups.md) has created expire like an own one of that age, unless they are pinned or their table has made another. The primaries share
the deletion. An entry stays until its manifests are gone, so an interrupted deletion is continued. The selection uses the
same lists, so a restored cluster whose clock is behind no longer loses to its original.

## Cost and limits

- The old backups last for `--keep` from the first backup of the new table, and each backup reads one summary for each table
  ID at the URL.
- A table that was dropped keeps its last backups from 0.3.0, whose summaries name no run, or from before a cold start.
- The backups of an original in another cluster [are never deleted](restored-copy-deletes-original-backups.md).

**No fix is possible for these.** A restored cluster sees only the repository, and that is the same whether the original is lost, down for
an hour, or running without a schedule. `TestRetentionDeletesBackupsOfLostOriginalCluster` and `TestRestoredCopyDeletesNoBackupOfOtherCluster`
give it the same inputs, and require opposite results. A heartbeat of the original in the repository would separate these two tests, but
would delete the backups of a cluster during its outage, when it needs them most. A cluster after a cold start is likewise equal to a clone.

## Tests

`TestRetentionDeletesBackupsFromBeforeRestore` fails on `2d6563a`. `TestSuccessorWithEarlierClockIsSelected` checks the
selection.

## Rejected options and wrong guesses

The first version went by the name alone. A review found that it deleted the last backup of an unrelated cluster whose table
is also called `default` (`TestRetentionDeletesBackupsOfDroppedTableButNotOfOtherCluster`).

Comparing the backups' times would let one wrong clock delete a backup early. Ages are comparable only if the new table was
restored from the newest backup.

An attempt let every predecessor expire once its own schedule's `--keep` had passed without a new backup. That deleted the lost cluster's backups, and also those of a
live original in `TestRestoredCopyDeletesNoBackupOfOtherCluster`, `TestCopyThatReusesTableNameDeletesNoBackupOfOriginal` and
`TestCopyDeletesNoBackupOfTableThatOriginalHasCreatedSince`. It was withdrawn.
