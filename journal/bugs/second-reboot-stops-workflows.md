# A second reboot stopped all workflows until the clocks agreed

**Found by** the simulator, seeds 9400003357 and 9400008153 at 18ec631. [An earlier fix](second-reboot-takes-time-back.md) caused it.

**How it showed.** Four nodes rebooted during a pending step, and two clocks were far behind the other two. No workflow ran again. One clock that is an hour behind has the same effect in a bare majority.

**Cause.** Handlers waited without a limit while a median of over a minute's width contained the stored step.

| Option | Result |
|---|---|
| Drop the step | One wrong clock takes handlers' time back |
| Wait only while the silent nodes could refute the step | Covers the seeds, but one wrong clock still stops a bare majority |
| Continue from the step | If it came from wrong clocks that are now corrected, dates fire early |
| Continue after 20 s, and fire dates by the median's lower bound (chosen) | Neither |

**Fix.** A majority has set the step, so it stays until a majority refutes it, as under a leader that keeps running. The reading carries the part that the median's lower bound does not support, and a date waits for it.

**The same mistake elsewhere.** Without any restart, dates fired by a wrong step although most clocks had been corrected, if some of their nodes were down. The same rule covers that, except in a leader's first 10 s.

**Cost.** If most clocks were ahead at a cold start, handlers keep that time until a majority of all nodes reports corrected clocks, where they waited before. That history has the same inputs as a real outage
with one clock behind. With such a clock in a bare majority, a date is late by that clock's error, at most by the outage, or until the step is accepted.

**Tests.** `TestSecondRebootWithoutAgreeingMajorityStopsNoHandler`, `TestUnreportedCorrectionMakesNoDateDue`, `TestWrongClockInFirstMajorityOfNewLeaderDelaysNoDate` and
`TestUnconfirmedGapDelaysOnlyDates`, with the mutants `wide-median-confirms-gap` and `unconfirmed-gap-fires-date`.
