# A scan returned deleted and overwritten items after others had expired

**Found by** two independent tests of 2d6563a, one of the core and one of expiry. It needed no fault.

**Symptom.** A scan with a small limit returned a deleted item and an old value, and omitted a new item. The row cache kept that
range, so later scans with any limit were wrong too. An item that a get had found expired came back in a scan, with the value from
before its last put.

**Cause.** A range read copies the rows of the active memtable under the shard's lock, and stops once the puts alone reach the row
limit. It counted expired puts. The merge skipped those, so it went on past the last copied key with only the older layers.

**Fix.** The copy and the merge share one test, `isPresent`, and the copy stores an expired put as a delete. The other row limits
(`Rows.AddRow`, the loader, the pages of `Scan` and `ScanTable`) count after the filter, or only size a load.

**Cost.** A scan over more than 2,048 expired rows of a memtable freezes it, as it does for deletes.

**Test.** `TestReadsOfExpiringItemsMatchModel` runs the real store, row cache and loader on five engine set-ups: 48 keys, limits from 1,
both directions, range deletions, flushes, and horizons with steps back. Without the fix 9 of its 15 cases failed, 8 of them within 30 ms.
No case with 8 KiB of memory failed, because there the memtable is frozen after nearly every write. The earlier model tests of the
store had no expiry, and that of the engine has no memtable.
