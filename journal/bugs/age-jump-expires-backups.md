# Retention deleted young backups after partition 0 had restarted empty

## Symptom

An independent test of the operator's commands restored a table from an old backup, backed it up, and recovered its partition 0 with
`--allow-empty`. The next backup with `--keep 30s` deleted both earlier ones, which were 3 s old and the last copies of that partition.

## Cause

Retention went by the age of partition 0 alone. An age lags the time by each outage, and by the time between a backup and its restore.
A partition that restarts empty starts at the cluster's time, so every earlier backup looked older by that lag.

## Fix

Where the age has advanced more than the time between two cuts, the difference is not counted. That applies to own backups, their pins and
predecessors. The ages of a verification pass need no correction, because an earlier one only delays retention.

## Cost and limits

After the cluster's time has stepped back, the earlier backups can stay for up to one more `--keep`.

## Tests

`TestJumpOfAgeExpiresNoBackup` fails without the fix.

## Rejected options and wrong guesses

The time alone would let one wrong clock delete every backup. An offset in the control record is lost with that record.
