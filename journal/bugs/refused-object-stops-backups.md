# One object that the store refuses to read stops a table's backups

**Found by** a reading of [the full verification by scheduled jobs](scheduled-backup-inherits-decay.md), and shown on real processes.

**How it shows.** The store answers each read of one inherited chunk with 403. The job retries that read, reports the error, and stores no backup.

**Cause.** Only a missing, damaged or truncated object makes a job upload its partition again. Every job now reads every object, so the next one meets the error. With shares, the job whose share had the object did.

**Open.** No fix was tried. It must tell a lasting error of one object from throttling or expired credentials, or an outage would make every partition upload itself again.
`backup create --full` inherits nothing.

**Test.** `TestScheduledJobReplacesObjectThatStoreRefuses` is expected to fail.

**Since release 0.5.0,** [the scrub](../backup-scrub.md) replaces an object that fails three reads while the header can be read, in 1% of the partitions for each job. The test passes.
