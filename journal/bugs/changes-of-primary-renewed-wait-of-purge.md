# Changes of the primary stopped a feed at a purge

**Found by** an independent check of a recorded load, in which the feed's lag reached 150 s. With a move every 20 s, a healthy consumer got nothing after a purge, and then a gap.

**Cause.** [A purge waits for abandoned deliveries](purged-change-arrives-after-purge.md), and each new primary began those 30.5 s again. That was known as a cost, but not that it ends in a gap.

**Fix.** A primary that has the purge in its log sends no change that it hides. So the wait also ends 30.5 s after the partition's age at the purge, which the change already stores. The age takes no step of the clocks.

**Test.** `TestChangesOfPrimaryRestartNoWaitOfPurge`.

`TestPurgeHidesAndErasesChanges` now counts its wait from the purge instead of the last failover.
