# A step committed although an item that it had read had expired

**Found by** an independent test of expiry on 2d6563a. A step read a counter as 41, outlasted its time to live, and incremented it.
The result was 1, without an expiry time.

**Cause.** The read set asked only the horizon, which moves when something logs an expiry entry. The step's writes asked the clock.

**Fix.** The commit takes one time, and passes it to both. A step whose read is due then runs again.

A review of the read set found two more cases, which unit tests confirmed:

- It keeps only the item with the earliest expiry time. After a step back of the time, that can be a new item which the horizon does not
  cover, while it covers an older one. The set now checks the horizon before it replaces the item.
- `discard-lost` deleted items without marking the read sets that had them.

**Cost.** Expiry counts as a conflict. That can [block a workflow](expiring-items-block-workflow.md).

**Tests.** `TestStepRunsAgainAfterItsReadHasExpired`, `TestReadSetStaysStaleAfterStepBack`, `TestDiscardMakesOverlappingReadSetStale`.
