# The pending clock step exceeded the outage

**Found by** the simulator, in one of 30,000 seeds at 36cd039: seed 8500005681 with `-focus rollback,deletion,rebuild,recovery,backup`.
Every clock was right. After an outage of 25 hours, the pending step pointed 0.36 s beyond the true time, and handlers saw that time.

**Cause.** A node that has measured the gap keeps its pending step under a new leader that has not. It kept the step's length, although the
same response raised its time: the rebuilt leader had resumed from another node, whose stored time was 0.42 s later. That difference counted twice,
and the leader then adopted the node's step. The first guess, that the status took its two figures from different readings, was wrong.

**Fix.** The node keeps the step's target, through `raiseOffset`, as the leader and `HandleReading` already did. It has no cost.

**A second case.** With more full disks, the simulator showed a handler's time 28 ms ahead. A new leader sends the step that it has resumed before it has limited it to the
clocks' reports, and a restarted node kept it. The node then used that target as a lower bound, up to the round trip of a later response. It now does so only with a measured one.

**Tests.** `TestPendingClockStepDoesNotExceedOutage`, which no longer needs a seed, and `TestUnconfirmedPendingStepRaisesNoPresentTime`. Both seeds pass too.
