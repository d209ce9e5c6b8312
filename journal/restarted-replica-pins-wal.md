# A restarted replica without a primary pins the WAL (open)

An independent test of replication found it: 910 MiB of WAL with `--log-retention 256MiB`. `recoverState` resets the
stable index to the log's base, only a primary raises it, and a log above 64 MiB is not rewritten.

No fix has been attempted. The commit index is no safe substitute, since copying voters count towards it. The likely fix
stores the stable index in `LogRecord`, which needs a cluster version.
`TestRestartedReplicaWithoutPrimaryReleasesWAL` is expected to fail.
