# A new leader did not wait for a holder that was cut off only from the manager

**Found by** an independent test of [the previous fix](cut-off-holder-counts-as-silent.md). With a crash of the manager leader, the rollback lost the write in 9 of 20 runs.

**Cause.** The successor dated the holder's silence from its verdict, and promoted 80 ms into its term, before any watcher had reported.

**Fix.** No wait for a holder ends in the first two heartbeat intervals of a term. The same script then kept the write in 13 of 13 runs.

**Cost.** If the leader fails too, a failover that needs a crashed voter beside a dead one takes up to 2 s longer.

**Test.** `TestNewLeaderAwaitsReportsOfHoldersWatchers` fails without the fix.
