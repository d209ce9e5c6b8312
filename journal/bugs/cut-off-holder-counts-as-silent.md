# A holder that was cut off only from the manager got no wait

**Found by** an independent test of [the previous fix](holder-wait-starts-early.md).

**Symptom.** A secondary reached no manager member for 7 s and kept acknowledging. The primary restarted from a snapshot, and the failover lost a write although the holder's link returned 0.5 s later.

**Cause.** The 3 s counted from the holder's verdict, so they had ended before the write.

**Fix.** With their marks of a node that is down, its watchers report whether they still receive its peer heartbeats. The wait starts no earlier than one heartbeat interval after the last such report.
The reports are not replicated, so [a new leader waits for them](new-leader-skips-cut-off-holder.md). A holder that reaches neither the manager nor a watcher in contact with it still counts as silent.

**Cost.** While such a holder runs, a failover that needs a crashed voter waits the full 3 s from its sealed quorum.

**Tests.** `TestHolderThatPeersHearIsNotSilent` and `TestPeerMarkTellsWhetherDownNodeIsStillHeard` failed without the fix.
