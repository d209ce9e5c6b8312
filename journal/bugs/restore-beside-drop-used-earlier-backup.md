# A restore beside a drop succeeded with an earlier backup

**Found by** an independent test of recent fixes. The table `copy` came from backup 1, and backup 2 was complete. A new `backup restore --table copy` ran beside `table drop copy`,
and exited with 0 and a table from backup 1, in 2 of 60 plain races. Release 0.5.0 refuses the command.

**Cause.** [The fix for retries](restore-selects-another-backup-in-retry.md) takes the backup of the table that has the name, and relies on that table's partition 0 to refuse a new call.
It then looked the name up again, found it free, and created a table.

**Fix.** The attempt continues the table that it has found, by its ID, and creates none. If that table is gone, the call fails with `already_exists`, which was true when it began.

**Cost.** None. If the existing table has no primary, the refusal is still a timeout, because only its partition 0 can tell a retry from a new call.

**Test.** `TestRestoreBesideDropCreatesNoTableFromEarlierBackup`.
