# After a reboot of 5 s, scans over expiring items failed for 70 minutes

**Found by** an independent test of commit 013b998, which caused it.

**Cause.** Items are [undecided](expired-item-read-after-outage.md) in a moving window as long as the outage. Each retry met the next such item.

| Option | Result |
|---|---|
| Return the item, or settle a short outage at once | Brings back the late read or the early deletion |
| Expire the items written after the reboot by the present time | A stored item does not tell a date from a time to live, the horizon has no lower version, and earlier items still block |
| Keep the time of the scan's arrival, and wait until expiry reaches it (chosen) | Right with right and with wrong clocks |

**Fix.** After an outage of up to 20 s, a page of a scan or table scan waits for the first undecided item, and if it meets another, for all of them.
At most 64 pages wait on a primary. A get needs no wait, because its retry meets the same item.

**Cost.** Such a page takes up to the outage's length, so a shorter deadline still fails. It can hold items that have expired during its wait.

**Still open.** After a longer outage, and in a step after any outage, such a scan fails until the outage settles. A longer wait would outlast
the callers' deadlines. `TestScanOverExpiringItemsSucceedsAfterLongOutage` is expected to fail.

**Test.** `TestScanOverExpiringItemsSucceedsAfterShortReboot`, with the mutant `scan-refuses-undecided-item`.
