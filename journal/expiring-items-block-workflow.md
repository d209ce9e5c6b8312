# A step that read continuously expiring items never committed

**Found by** an independent test of commit 130af3e, which caused it. One item expired every 100 ms, and a handler that scanned them took 150 ms.
As a message it ran without end, and blocked its workflow.

**Cause.** A step had to be valid at the time of its commit, and some item was always due by then.

**Fix.** A step without changes or conditions takes effect at the time of its reads. It runs again only if a later read could have seen
something that followed the expiry of an earlier one: an expiry entry, or a write to the workflow's key.

That alone would have left the usual sliding window blocked, which scans and then writes. A step with changes still runs again twice, so a
single lease or counter is judged at the commit. Then it evaluates its conditions and increments at the time of its reads, unless an expiry entry
covers an item that it read. No request has seen such an item absent, so this equals a slow commit. A counter that was read as 41 still becomes 42.

**Cost.** Such a step runs three times. As in 0.3.0, it runs again without a limit while other readers log the expiry of its items during every run.

**Tests.** `TestStepCommitsAlthoughItemsExpireDuringEveryRun`, `TestStepWithoutChangesRunsAgainOnlyIfItsReadsDisagree`.
