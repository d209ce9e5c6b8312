# `accept-time` without a step made a leader change look like an outage

**Found by** the simulator, with more full disks than its default. Every clock was right and no node had stopped, but a step of 1.2 s was pending.

**Cause.** `accept-time` raised the time's revision although there was nothing to accept. The leader ended before any node had that revision, and its successor had applied the
command 1.2 s late. A leader continues only the clocks of its own revision, so it resumed from the late reading, and took the rest for an outage.

**Fix.** Without a gap or a pending step, the command moves nothing. A difference of up to 1 s is slewed as usual. After a real step, the same sequence still counts the successor's
delay as an outage, which makes timers and expiry late and never early.

**Test.** `TestAcceptanceWithoutStepLeavesNoGapInLeaderChange`.
