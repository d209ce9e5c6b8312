# After a reboot of 5 s, scans over expiring items fail for 70 minutes

**Found by** an independent test of commit 013b998, which caused it.

**Cause.** Items are [undecided](expired-item-read-after-outage.md) in a moving window as long as the outage. Each retry met the next such item.

| Option | Result |
|---|---|
| Return the item, or settle a short outage at once | Brings back the late read or the early deletion |
| Expire the items written after the reboot by the present time | A stored item does not tell a date from a time to live, the horizon has no lower version, and earlier items still block |
| Keep the time of the scan's arrival, and wait until expiry reaches it | Built for outages of up to 20 s (61d9a75), and removed |

An independent test of that wait got a page with a lease that expired 1 s into the scan, and another that was written 3 s after
that expiry. The two never existed together. Refusing a page after any write would refuse nearly all of them, and a real reboot
takes longer than 20 s anyway.

**Still open.** Such a scan fails until the outage settles, or until `cluster accept-time --settle`.
`TestScanOverExpiringItemsSucceedsAfterLongOutage` is expected to fail. Untried: read the page at the arrival, and hold it until
its undecided items are due.
