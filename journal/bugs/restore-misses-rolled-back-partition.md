# A restore succeeded without the rows of a rolled-back partition

## Symptom

[A review](../backup-review.md) left this open. An independent test rolled a secondary back after its partition was filled, and
the restored table served about 700 of 800 items.

## Cause

The coordinator remembered in memory which partitions were complete. The simulator had met the lost entries, and `3992d8e`
exempted them from its check because the backup has their rows. But nothing applied those again.

## Fix

The coordinator repeats its pass over all partitions until one applies nothing. `partition discard-lost` is refused during a
restore, since it leaves the position and deletes the rows. A replica saves lost extent entries as a suffix like any write,
and the simulator's exemption is gone.

## Cost and limits

One more task for each partition. A rollback after the last pass is like that of any acknowledged write.

## Tests

`TestRestoreRefillsRolledBackPartition` fails on `2d6563a`, and `TestLostExtentIsSavedAsSuffix` without the change of the
replica. 1,200 seeds with `-focus backup,rollback` pass the strict check. The listing of an extent's rows by `GetSuffix` has
no test.

## Rejected options and wrong guesses

The review blamed forced recoveries, but those were already refused during a restore.
