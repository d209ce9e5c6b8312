# A read returned an item whose expiry time had passed

**Found by** two independent tests of 2d6563a, with reads beside puts whose expiry time was in the past, as in the import of an old
export. About 1% of gets and 30% of table scans returned such an item.

**Cause.** A read that meets a due item logs an expiry entry, waits for it, and reads again. To bound those waits, the last attempt
checked no expiry time. But an entry covers only lower versions, so a due put behind it was returned.

**Options.**

| Option | Verdict |
|---|---|
| Check again with the present time | A stream of expiring items can make a scan wait for ever |
| Omit the item without an entry | It can return on a primary whose time is behind |
| Keep the time of the first wait, and log a due put as a delete | Chosen. No write behind the entry is due at the read's time, so the waits end |

`expiryCheck` is now the only test of the services, for gets, scans, conditions, increments and steps. If the time steps back during a
wait, the read follows it, so that it deletes nothing that was written after the correction.

The same change fixed a write with a due put and an increment of the same item, which continued from the expired value.

**Cost.** Each read and write reads the cluster's time once. The formats are unchanged.

**Tests.** `TestReadOmitsDuePutThatFollowsItsExpiryEntry`, `TestIncrementAfterDuePutStartsAtZero`, and for the bound
`TestReadEndsWhileFurtherItemsExpire`. The first version of the first test passed without the fix: with one replica, a read resumes
exactly at its own entry, before the put is applied. It needs the entry of another read, then the put, then the read.
