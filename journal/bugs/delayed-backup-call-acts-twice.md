# A delayed attempt of a backup command had a second effect

**Found by** an independent test of the backup commands.

**How it showed.** The node that had received `backup unschedule` was paused, and the command succeeded through another. When the node resumed, it deleted
a later schedule. A delayed `backup restore` created a table again that had been dropped meanwhile.

**Cause.** The manager deduplicates admin calls by their session. Backup calls are served by nodes, which ignored it.

**Fix.** The control record lists the table's last 4,096 changing calls. That record ends with its table, so the node also has the manager record the table's ID
under the caller's session. A restore creates its table under that session too.

**Cost.** One more commit of the manager for each such command, and up to about 60 KB in the record. Without a manager, `create`, `schedule`, `unschedule` and `cancel` first wait for a third of their timeout, at most 20 s.

**Limits.** If the manager does not answer in that time, or below cluster version 4, a delayed attempt can still reach a later table with the name.
Requiring the manager would prevent a backup during its outage.

**Tests.** `TestDelayedAttemptOfBackupCallHasNoSecondEffect` and `TestDelayedAttemptOfRestoreCreatesNoDroppedTable`.
`TestDelayedBackupCallWithoutManagerSparesLaterTable` shows the limit, and is expected to fail.

**Since release 0.5.0,** each call carries [a horizon](../backup-claims.md#admin-calls) from partition 0, and the test passes.
