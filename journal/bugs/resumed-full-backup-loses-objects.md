# Retention deleted the objects of a resumed full backup

## Symptom

An independent test of the operator's commands cancelled a `--full` backup to a URL with a trailing slash, took a backup without the slash, and
repeated the first command. Retention later deleted the base of that full backup and of all its descendants, which stayed listed.

## Cause

Retention assumes that a backup without a parent refers to no object up to the sequence of an earlier backup. The repeated job took over the
checkpoint of the last job with its URL, and dropped it only if the parent differed. That is 0 for every full backup. Since
[URLs are compared](backup-to-copied-repository.md), the backup in between no longer ended the checkpoint. A copy of the cluster could do the same with one spelling.

## Fix

The job's record has the newest sequence that the repository held at its start. A checkpoint is used only while that is still the newest, and the cut checks it again.
This rests on the repository's content, and not on its URL.

## Cost and limits

A full backup that another one has overtaken starts again, and so does one that release 0.3.0 left incomplete beside earlier backups.

## Tests

`TestResumedFullBackupUsesNoObjectBelowEarlierBackup` fails without the fix.

## Rejected options and wrong guesses

Normalizing the URL misses symbolic links, other names of an endpoint, and copies of the cluster.
