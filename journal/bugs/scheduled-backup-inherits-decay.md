# A scheduled job succeeded with an object that had decayed

**Found by** the review of [the first fix](backup-inherits-damaged-object.md), which left it as a known issue and called a fix impossible.

**How it showed.** One bit was flipped in a chunk of each of 32 partitions, without a change of size or time. The next scheduled job of that table
of 128 MiB succeeded, and `backup verify` failed.

**Cause.** A scheduled job read only a share of the inherited objects, paced to last 42 hours by default.

**Fix.** The shares are gone: a job succeeds only at the end of a pass over all inherited objects. If the pass outlasts the schedule's interval, the job
takes a cut, stores an intermediate backup and continues. The jobs of a large table then leave no pause, so a request that cannot join one preempts it,
as does a schedule for another URL.

**Cost.** A schedule downloads the whole backup in each interval, up to 360 times a day by default, instead of once in 42 hours. A table that takes
longer than the interval is read continuously, at the adaptive transfer rate. [Many small objects](small-table-backup-time-grows.md) make a job long again.
A scheduled job of 512 MiB without changes took 0.73, 1.03 and 1.55 s instead of 0.26, 0.30 and 0.43 s (`keelson dev` with `GOMAXPROCS=2`, a directory in
the page cache, 32 cores with a load average of 67).

**Open.** An intermediate backup is listed before its job has read every inherited object. Each of those also belongs to the last successful backup, so
withholding the intermediate one would leave no more to restore. An object can always decay after its last read. `TestIntermediateBackupInheritsNoDamage` is expected to fail.

**Two faults of the first version,** found by an independent test. A `backup create` that joined a scheduled job accepted its earlier reads, and now starts a new pass
(`TestRequestThatJoinsScheduledJobNeedsNewPass`). A job succeeded at the end of a cancelled job's pass, and now continues with its own
(`TestJobAfterCancelledOneRereadsObjects`). A request that joins another request still shares its reads, or repeated commands could restart a pass without end.
`TestRequestThatJoinsRequestedJobInheritsNoDamage` is expected to fail. A second pass after the running one was not tried.

**Rejected.** A whole pass before every cut is simpler, but a table of 800 TB would then lose hours of writes in a disaster, instead of minutes.

**Tests.** `TestScheduledBackupOfLargeTableInheritsNoDamage` failed before. `TestScheduleStoresBackupsDuringLongVerification`,
`TestRequestPreemptsLongVerification` and `TestScheduleForOtherURLEndsLongVerification` check the long pass. The test of the minimum share was deleted with the shares.

**Since release 0.5.0,** [the scrub](../backup-scrub.md) replaces whole passes and intermediate backups. A request joins the next job (`TestRequestDuringRequestedJobInheritsNoDamage`), and decay after the last read is an assumption.
