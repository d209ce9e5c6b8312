# Repeated requests kept a schedule from storing any backup

**Found by** an independent test of [the full verification by scheduled jobs](scheduled-backup-inherits-decay.md), which caused it.

**How it showed.** A script ran `backup create` to a second URL 3 s after the previous one had ended. A schedule with `--every 20s` stored no backup in 100 s.

**Cause.** A request preempted every scheduled job after 5 s, even one that had stored nothing.

**Fix.** While a backup is due, a job yields only after it has stored one, or while it retries an error: `--full` or another URL may be the remedy.

**Cost.** The request waits for that backup: for its uploads, and one round of the verification.

**Test.** `TestScheduledJobStoresDueBackupBeforePreemption`.
