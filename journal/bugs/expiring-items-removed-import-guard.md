# Items that expired during an import removed its guard

**Found by** an independent test of recent fixes. An import renewed 900 short-lived items of one key while their present versions expired. A proxy delayed the write, and it replaced a later line
after the repeated import had succeeded. Replacing 20,000 such items also took 6.1 s instead of 0.12 s.

**Cause.** Since [an earlier fix](piped-import-kept-earlier-line.md), such a write had a condition on each item, and read them one after another. One expired during each round of reads, and after 8 conflicts a write has no condition.

**Fix.** A version never recurs, so one item that exists is a sufficient guard even if it expires. The reads end at the first such item, and the write has only that condition.
Only if none exists does it require the absence of all, which no expiry can violate.

**Cost.** Replacing the 20,000 items takes 0.14 s (one run on a busy machine). After a conflict, the write still reads the absent items that sort before the first present one, at most 1,000.

**Test.** `TestWriteOfShortLivedItemsKeepsItsGuardWhileAnotherItemChanges` checks the conditions and the number of reads. The finder's proxy holds the ninth attempt, which no longer occurs, so it was set to hold the second.

**A further independent test** showed that this was incomplete. If items expire in the order of their keys, the first present one is always the next to expire, and after 8 conflicts the write had no guard.
A conflict by expiry now does not count, since each version expires only once. After any conflict the write takes another item, in a random order, so one contended item no longer removes the guard either.
That costs one more read for each conflict. `TestWriteKeepsItsGuardWhileEachGuardExpires` and `TestWriteTakesAnotherGuardBesideContendedItem` show both.
