# A stale clone of a restored table superseded its successor's backups

**Found by** an independent test of [the refusal of a reused name](clone-deletes-original-backups.md).

**How it showed.** A table had once been restored. After its disks were copied, the original dropped it, created it again, and backed it up until
retention had deleted the earlier backups. A plain `backup create` of the clone then succeeded, and a restore returned the clone's data.

**Cause.** A restored table was excused beside every table that no summary listed, however long ago the restore was. A summary with 256 predecessors had the same effect.

**Fix.** The control record has the time of the restore, which excuses only earlier backups. A full summary excuses only those before its own.
A later backup of that name and cluster ID proves a copy.

**Cost and limits.** The comparison uses the cluster's time. If that has stepped back between another run's last backup and a restore, the restored table needs one `--full`.
A step back between the restore and the successor's newest backup can still excuse a clone.

A table that is restored after a cold start takes no URL over without `--full`, so a clone with the earlier table can still continue there. At the URL
that is equal to a drill in which the clone restores and the original continues, and one of the two must prevail.

**Rejected.** Excusing only a restore of the present run, or a table without any backup, refuses a table that reaches its second URL after a reboot, and accepts a clone that never made a backup.

**Tests.** `TestCopyOfRestoredTableDoesNotSupersedeItsSuccessor`, and the end of `TestBackupsContinueBesideMorePredecessorsThanSummaryLists`.
