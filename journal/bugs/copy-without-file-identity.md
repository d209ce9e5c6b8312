# A restored directory without a recorded identity counted as a reboot

An independent test of restores lost 20 puts with a copy on ext4 with 128-byte inodes, which have no birth time, and with a copy whose identity records were zeroed.

**Cause.** A missing record was no evidence.

**Fix.** Without a birth time, the record has the inode's generation. Without either, it says so. From cluster version 6 on, a log without any record is suspected. Each start adds a missing record before the directory can store that version, so the upgrade of a directory of release 0.5.0 suspects nothing.

**Left.** `cp -a COPY/. DIRECTORY` over the existing files keeps both values. The file's change time would show it, but so would a `chown` after a reboot, which would then wait for a dead voter without a timeout.

**Tests.** `TestGenerationRevealsCopyWithoutBirthTime`, `TestMissingIdentityRecordIsSuspectedFromVersion6`.
