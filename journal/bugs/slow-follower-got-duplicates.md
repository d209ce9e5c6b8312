# A slow follower got its entries again and again

**Found by** a test of overloaded links. In 4 of 26 runs, calls still failed 11 to 18 s after the overload, at a quarter of the peak. The link between two nodes stayed full, and had carried several times the data that was written.

**Cause.** After 750 ms without an acknowledgement, a primary forgets the entries in flight and probes the follower. Any acknowledgement ended that probe, also the late one of an early entry, and the primary went on from there.
So it resent all that was still queued. The duplicates delayed the next acknowledgement, which caused the next stall. One entry was sent four times. A follower with a stalled disk got duplicates in the same way.

**Wrong guess.** The follower seemed to have fallen far behind, because a quorum does not wait for it. Throttling clients for the slowest voter made the failures last as long.

**Fix.** Such a probe ends only when the follower has acknowledged the last entry that was in flight, or has rejected the probe. A follower with a full disk is exempt, because those entries may block its sync.
In 12 runs, no call then failed that started over 3 s after the overload.

**Cost.** After a stall, new entries wait until the follower has synced the old ones.

**Test.** `TestSlowFollowerGetsEachEntryOnce`: 46 entries were sent instead of 20.
