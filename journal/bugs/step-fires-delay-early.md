# An accepted step of the clocks fired delays early

**Found by** a review of the documented limits: timers fired early if most clocks stayed ahead for 10 minutes, or if a delay was set while every clock had missed an outage.

**Cause.** Every step forward counted as elapsed time for every delay, unless the step was already pending when the delay was set.

| Option | Result |
|---|---|
| Every delay waits for the partition's age | The age omits the idle time before a restart, so a rolling upgrade could double a delay |
| Two totals, with and without outages; a delay that is set during a gap uses the first | Built and removed. Every start has a gap for a second, and the timers of that second lost all later outages |
| One total of the steps that were no outage (chosen) | A timer stores its due time minus that total, and waits for the age but not beyond that value plus the current total |

**Fix.** A step counts for a delay only if it closes the gap of a later cold start. A delay that is set while no majority agrees about a gap, and some clock contradicts it, waits for the age alone.

The first version failed `TestOutageThatAllClocksMissedShortensNoLaterDelay`. The reboot itself had left a small step pending, so the gap was still open when the clocks were corrected, and the 25 hours counted as part
of the outage. Whatever the median gains after it has measured a gap now goes into the total.

**Cost.** A delay takes about 10 more bytes. It is late by a suspend of all machines, and by an outage that most clocks missed. After a step forward, the delays from before it can be late by the time that the age loses
in a restart. Release 0.3.0 ignores the new fields, so no cluster version guards them.

**Tests.** That one, `TestAcceptedStepOfRunningClocksShortensNoDelay` and `TestStepWithoutOutageShortensNoDelay`, with the mutants `missed-outage-counts-for-delay` and `step-counts-for-delay`.

**What remains, and why.** In each row, both histories give all processes the same inputs, and the true one requires the action.

| A majority is wrong | The same inputs with correct clocks | Early |
|---|---|---|
| Ahead from a cold start, for 10 minutes | an outage of that length | dates and earlier delays; items after another hour |
| Ahead at a cold start | an outage, after which a handler sets a date that has just passed | dates that are set before the correction |
| Steps ahead while running, for 10 minutes | the clocks were behind and are corrected, or all machines were suspended | dates; items after another hour |
| Has missed an outage | a short outage | a time to live that starts then, since its expiry time is stored and returned as a date |

An unchanged boot ID does not separate the histories either: virtual machines that resume from a snapshot keep it, with their monotonic time.
Never following the clocks without `accept-time` would remove the first and third rows, but every real outage would then need an operator. `TestWrongMajorityAtColdStartMovesNoTime` is expected to fail.
