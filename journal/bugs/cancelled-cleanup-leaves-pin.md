# A complete restore can leave its pin

**Found by** a reading of [the cleanup after a restore](complete-restore-reported-as-failed.md), and shown on real processes.

**How it shows.** A restore is cancelled while it retries the deletion of its pin, and its coordinator crashes. The table serves, but the pin stays, and delays the expiry of the backup by up to 7 days.

**Cause.** The cancellation ends the job and deletes its location from the record. Only the runner's memory knows that the deletion is pending.

**Open.** No fix was tried. It needs a stored cleanup state that keeps the location and its key beyond the end of the job.

**Test.** `TestCrashDuringCleanupOfCancelledRestoreLeavesNoPin` is expected to fail.

**Since release 0.5.0,** the coordinator deletes the pin of an ended restore job whose table serves. The job's URL is enough for that, because a deletion needs no key. The test passes.
