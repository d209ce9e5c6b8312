# Restore 160 from an emptied URL repeated the versions of restore 1

## Symptom

An independent test of backups emptied a directory, backed a table up to it and restored it, again and again. Restore 160 succeeded, and issued the versions of the first.

## Cause

Once the cluster's latest restore left no room, the claims at its URL decided alone. Absent claims were taken for the operator's consent to reuse their versions.

## Fix

That consent is now an object, `restores/reuse-N`, which the error names and one restore consumes. It works at any URL, so the hash of the URL is gone.

## Rejected options

A hash of the repository's ID misses a lifecycle rule on `restores/`, and leaves no remedy once that repository is deleted.

## Cost

The remedy has a second step. If the restore fails between its claim and the table's creation, the operator creates the marker again.

## Tests

`TestClaimExceedsLatestRestoreAndOriginal`.
