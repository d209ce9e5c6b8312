# One failed read let a copy of the cluster continue at its original's URL

**Found by** a reading of the ownership check, and shown on real processes.

**How it showed.** The original had dropped a table and backed up its successor. The store refused one read of that summary, and a plain
`backup create` of a stale copy succeeded.

**Cause.** A job ignored every read error of another table's summary, so that one table's trouble stops no other. That summary is the only evidence of a copy.

**Fix.** The job repeats the check up to 3 times, a second apart. An attempt counts only after a successful listing, so an outage of the whole store uses up none.

**Cost and limit.** A summary that can never be read delays each backup at its URL by 3 s, and a table's first by 6 s. Like a damaged one, it still hides a copy.
Refusing for good would let one object of any table stop all backups at the URL.

**Tests.** `TestFailedReadOfSummaryLetsNoCopyContinue`. `TestUnreadableSummaryLetsNoCopyContinue` shows the open case, and is expected to fail.

**Since release 0.5.0,** [claims](../backup-claims.md) decide, and an unreadable one fails its chain alone. `TestUnreadableSummaryLetsNoCopyContinue` passes.
