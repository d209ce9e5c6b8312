# A restore's retry selected a newer backup, and refused its own table

**Found by** an independent test of restores. The node that served `backup restore` without `--backup` was killed between the table's creation and the start of its job, and a backup
completed before the retry. The command and its repetition failed with `table ... is being restored from backup ...`. Release 0.5.0 does the same.

**Cause.** Each attempt selects the newest backup again.

**Fix.** An attempt that finds its name taken continues that table's backup if the table's pin has its call's session. The job no longer overwrites that session. Once the restore is complete the pin is gone, and the table's list of calls decides.

**Rejected.** Continuing any unfinished restore under the name. After a failed `--backup OLD`, a command that asks for the newest backup would succeed with the old one. A new command is therefore still refused, with the backup to name.

**Cost.** A refused restore reads one more summary and the list of tables, and a pin or a manifest.

**Test.** `TestRetryOfRestoreKeepsBackupOfItsFirstAttempt`.
