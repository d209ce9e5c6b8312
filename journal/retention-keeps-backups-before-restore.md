# Retention never deleted the backups from before a restore

## Symptom

An independent test of the backup commands found that a purged value stayed in the repository for good, if the table had been
dropped and restored under its name.

## Cause

Retention went by table ID, while the list and the selection go by name. A restore assigns a new ID.

## Fix

Each summary lists the newest backup of every other table ID with its name, and the age at which this table first saw it.
Those backups expire like an own one of that age, unless they are pinned or their table has made another. The primaries share
the deletion. An entry stays until its manifests are gone, so an interrupted deletion is continued. The selection uses the
same lists, so a restored cluster whose clock is behind no longer loses to its original.

## Cost and limits

- The old backups last for `--keep` from the first backup of the new table, and each backup reads one summary for each table
  ID at the URL.
- Two clusters with one table name at one URL now share a retention. If one makes no backup for the other's `--keep`, its
  backups are deleted. A job checks after its cut that its parent still exists, but a deletion between that check and its
  summary is not excluded.

## Tests

`TestRetentionDeletesBackupsFromBeforeRestore` fails on `2d6563a`. `TestSuccessorWithEarlierClockIsSelected` checks the
selection.

## Rejected options and wrong guesses

Comparing the backups' times would let one wrong clock delete a backup early. Ages are comparable only if the new table was
restored from the newest backup.
