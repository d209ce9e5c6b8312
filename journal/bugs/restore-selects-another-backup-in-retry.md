# A restore's retry selects a newer backup, and refuses its own table (open)

**Found by** an independent test of restores. The node that served `backup restore` without `--backup` was killed between the table's creation and the start of its job, and a backup
completed before the retry. The command and its repetition failed with `table ... is being restored from backup ...`. Release 0.5.0 does the same.

**Cause.** Each attempt selects the newest backup again.

**Remedy.** Repeat the command with that `--backup`, or drop the table. A fix would continue the backup of a table that is being restored under the name. None was tried, and there is no test.
