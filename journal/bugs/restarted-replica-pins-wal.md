# A restarted replica without a primary pinned the WAL

An independent test of replication found it: 910 MiB of WAL with `--log-retention 256MiB`.

**Cause.** `recoverState` reset the stable index to the log's base, only a primary raises it, and a log above 64 MiB is not rewritten.

**Fix.** From cluster version 4 on, each WAL record holds the stable index, and a restart takes that of the replica's last record. It is not the
maximum, because a release from quarantine lowers the index. The commit index is no safe substitute, since copying voters count towards it.

A replica that has lost its applied data still starts at its base: the recorded index may have counted that data, and a lagging voter needs the
log to become the primary. Like a damaged replica, it keeps its log until the partition has a primary.

**Cost.** Up to 6 bytes in each record. Earlier releases refuse unknown fields, so the bug remains until an upgrade is finalized.

**Tests.** `TestRestartedReplicaWithoutPrimaryReleasesWAL` fails without the fix, and `TestRebuildingReplicaKeepsLogBelowRecordedStableIndex` without its exception.
