# A restore failed under the name of a table with fewer partitions

## Symptom

An independent test of the backup fixes restored a table of 1 partition, dropped it, and restored one of 8 under its name. About half of these
restores failed with "partition index 2 is out of range", some of them repeatedly. It also fails on `2d6563a`.

## Cause

The coordinator sends its tasks by table name, and its node's client refused an index beyond the cached table. That error was final, and cancelled
the task of partition 0 before it could refresh the cache. Backups use the same path.

## Fix

The coordinator retries that refusal like an unavailable partition. Meanwhile the task of partition 0 refreshes the cache.

## Cost and limits

Such a job takes 1 s longer.

## Tests

`TestRestoreUnderNameOfSmallerTableSucceeds` makes 8 such restores, and fails without the fix.
