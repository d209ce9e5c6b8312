# After a reboot of 5 s, scans over expiring items fail for 70 minutes

**Found by** an independent test of commit 013b998, which caused it.

**Cause.** Items are [undecided](expired-item-read-after-outage.md) in a moving window as long as the outage. Each retry met the next such item.

| Option | Result |
|---|---|
| Return the item, or settle a short outage at once | Brings back the late read or the early deletion |
| Commit the read's evaluation time, which is the median | That is an expiry entry. Under a wrong majority it deletes items early |
| Hide the item without deleting it | Under a wrong majority it is absent early, and then returns |
| Trust clocks that all agree, or that the kernel reports as synchronized | One wrong time server gives the same inputs |
| Remember the first version after the reboot, and expire later items by the median | A stored item does not tell a date from a time to live, and a failover loses the version |
| Store the age at which a time to live ends (chosen) | Exact for every time to live that starts after the reboot |
| Keep the time of the scan's arrival, and wait until expiry reaches it | Built for outages of up to 20 s (61d9a75), and removed |

An independent test of that wait got a page with a lease that expired 1 s into the scan, and another that was written 3 s after
that expiry. The two never existed together. Refusing a page after any write would refuse nearly all of them, and a real reboot
takes longer than 20 s anyway.

**Fix.** Only the outage's length is unknown. The time since a later put is not, because the partition's age measures it without a wall clock. Such an
item stores an expiry age, and an expiry entry can require it. The item must be due by the median too, so the drift of a monotonic clock never puts its end before
the expiry time that reads return. Leases, counters and sliding windows therefore work again once one time to live has passed since the restart, however long the outage was.

The first version let any bound with an age invalidate a step's read of an item that is due by its time. An independent test corrected wrong clocks after such a bound, and no step that read
a live expiring item committed again. Only bounds that follow the read count now (`TestBoundOfCorrectedClocksMakesNoLaterReadStale`).

**Cost.** 8 bytes for each time to live of up to 70 minutes that starts before the outage has settled, and cluster version 4. The age omits the time for which a new primary's
process was down, so an item from before that restart is undecided for as long.

**Tests.** `TestScanOverExpiringItemsSucceedsAfterLongOutage`; `TestItemFromAfterRebootExpiresOnTime` and `TestExpiryByAgeDeletesNoOtherItem`, with the mutants `expiry-age-not-stored` and `expiry-age-ignored`.

**What remains, and why.** Take an item that has a date or precedes the reboot, and is due by the clocks only. After an outage of length D with correct clocks, a read must miss it.
After a short outage with most clocks D ahead, it must return it. Every process has the same inputs in both histories, so any answer is wrong in one, until the item is due in both, up to D later.
A scan over continuously expiring items always meets such an item. Holding its page for D would be right only if nothing in its range is written meanwhile, and D exceeds a call's timeout after a real reboot.
So only outside knowledge can end the refusals: `cluster accept-time --settle`, or 70 minutes without a correction. `TestScanOverItemsFromBeforeOutageSucceeds` is expected to fail.

**Narrowed for `ScanTable`.** Its pages may be short, so a page now ends before an undecided item, and only a page that starts at one is refused. A caller that repeats its token waits at most D for each
such item, where it could fail on one page for 70 minutes (`TestTableScanPassesItemsFromBeforeOutage`, `TestTableScanReturnsUndecidedItemAfterCorrection`). An export still fails if one wait exceeds its timeout,
and a scan in the order of the expiry times advances only as fast as they pass. `Scan` has no short pages: a caller relies on one snapshot for a range below its limit.
