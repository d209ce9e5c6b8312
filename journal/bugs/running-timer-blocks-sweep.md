# After a step back, one busy timer made every delay of its partition late

An independent test of the clocks corrected a wrong hour while one workflow's timer was always running. A delay and a request's timeout of 15 s had not ended after 93 s.

**Cause.** The sweep repeated a slice while any of its timers was running, because the step holds the timer's index. Running timers have the lowest indexes. A new primary also looked for a step only when its timers' queue first ran, up to 30 s later.

**Fix.** The sweep moves a running timer like any other, and gives its step the new index. Passing it instead would lose the move in a failover during that step. A new primary checks as soon as it has found its queues.

**Tests.** `TestRunningTimerDelaysNoSweep` and `TestNewPrimaryNoticesStepBackAtOnce` fail without the fix.
