# A workflow read all its timers after each step that set a due one

**Found by** an independent test of [an earlier fix](call-overtakes-overdue-timer.md), which caused it. With 900 delayed messages of 256 KiB, a step took 0.7 s instead of 4 ms, and calls timed out.

**Cause.** A new timer lowered the bound of the timers' times, and only a scan raised it.

**Fix.** A workflow in memory caches the times and names of up to 32 timers. The bound covers only the others.

**Tests.** `TestNewDueTimerCausesNoScanOfTimers` and `TestOverdueTimersBeyondCachePrecedeCall`.
