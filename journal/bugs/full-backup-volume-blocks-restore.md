# A full backup volume allows no restore, and no command frees it

**Open.** **Found by** an independent test of the operator's tools, whose backups filled a volume of 600 KiB. A restore failed, `backup create --keep 1s` failed after 2 minutes,
and `backup delete` was refused, because the cluster had the table. No data is lost. With 260 KiB left, the restore succeeded.

**Cause.** A restore claims its versions and pins its backup at the URL. Retention runs only after a complete backup, which needs a claim and its objects.

| Option | Result |
|---|---|
| Empty claims and pins, since their names decide | Tried with `touch` and `mkdir` on full file systems. Only tmpfs took both. ext4 refused the directory, and XFS the file too |
| A restore that continues without them | It could issue the versions of another restore, and retention could delete its backup |
| Retention when a job lacks space | It would help: the expiry of 40 small backups freed 3.3 MiB. It was rejected by reading. A job that finds the newest backup damaged uploads those partitions again, which is when it lacks space. With a shorter `--keep` it would then delete the intact backups and keep the damaged one. A safe version reads the newest backup whole first, proves its ownership without a claim, and recognizes each store's error for a quota |
| A reserve file | It is a new object of the format, and a schedule's next job would take its space |

None was built. The manual now says that a restore writes to its URL, and [the runbook](../../docs/operations/runbooks.md#the-backup-volume-is-full) has two remedies.
They were tried with 40 backups on a volume that another file had filled:

| Remedy | tmpfs and ext4 | XFS |
|---|---|---|
| A restore from a copy of the directory | succeeds | not tried |
| The deletion of 38 summaries | A restore has all items. The next backup succeeds, deletes the remains, and is intact | The 176 KiB that are then free take no file |

**Tests.** `TestRestoreNeedsNoSpaceAtItsURL` and `TestShorterRetentionFreesSpaceAtFullURL` are expected to fail.
