# A backup to a copy of a repository wrote nothing there

## Symptom

An independent test of the backup commands found that `backup create COPY_URL` succeeded while a scheduled job ran to the
original. A restore from the copy returned an overwritten value.

## Cause

A request joined the running job if the repository IDs were equal, and a copy has the ID of its original. The inherited
checkpoint, the warning of an overdue schedule and the log hold were keyed by that ID too.

## Fix

All four compare the URL as well, and so does a restore that joins a job. The command compares the URL of the job that it
waits for, because a forced recovery can reuse a job number; that line has no test.

The same test raised a suspicion that proved true: two copies of a cluster produce different backups with one ID, and a restore that
began with one could be resumed from the other. It succeeded. The control record now holds the checksum of the manifest.

## Cost and limits

Two spellings of one URL count as two: their requests wait for each other, and each holds the log for an hour.

## Tests

`TestBackupToCopyOfRepositoryJoinsNoJobOfOriginal` and `TestRestoreIsNotResumedFromOtherBackupWithItsID` fail on `2d6563a`.

## Rejected options and wrong guesses

A checksum in each partition's restore position would let the wrong backup fill the untouched partitions, after which neither
could be resumed.
