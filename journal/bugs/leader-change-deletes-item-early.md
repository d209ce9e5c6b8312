# A change of the manager's leader deleted an item 10 days early

**Found by** an independent test of expiry. A step of 30 days was accepted, and the clocks were corrected just before its hour ended. While the
step back was pending, the leader was killed. The new one settled the step, and an item with 10 days to live was deleted.

**Cause.** A node's first sample for a leader has no upper bound. `isNear` means "not refuted", and the leader took it for "confirmed".
The pending step was only in the old leader's memory, so nothing else objected.

**Fix.** Only a median that is at most 1 s wide settles a step, closes a gap or counts for the step delay. The pending step and the time for
which a majority has confirmed it are in the committed reading. That also ends two suspicions of the same test: leader changes less than 10 minutes apart
postponed a step or its correction forever, and time without a majority counted for the delay. A repeated `accept-time` no longer restarts the hour.

**Cost.** Heartbeats whose round trip stays above 1 s never accept or settle a step.

**Tests.** `TestLeaderChangeSettlesNoCorrectedStep`, `TestLeaderChangesPostponeNoStep`, `TestNetworkPartitionDoesNotCountForStepDelay` and
`TestRepeatedAcceptanceKeepsSettleTime`. The first version of the first test missed the mutant `unbounded-samples-settle-step`: a new leader ignores the median
while running nodes have not closed its gap. The test now lets one node close the gap before the others report.

**Not changed.** The unsettled step is still a sum, so a true step forward and a wrong step back cancel. That sequence looks exactly like a wrong step and its
correction. Keeping both bounds would add the whole error, perhaps a year, to every time to live in the hour after each correction.
