# A date stayed postponed after the gap was confirmed again

**Found by** an independent test of [an earlier fix](second-reboot-stops-workflows.md), which caused it. After a reboot with one slow clock, an 11 s restart of
another node made a timer late by the whole outage of 40 s, and a later date fired before it.

**Cause.** The timer was indexed again by the whole unconfirmed gap, and nothing advanced it when that ended.

**Fix.** Such a date is examined again after half of its lateness, and after at least 1 s.

| Rejected | Why |
|---|---|
| A fixed interval | The log entries would grow with the square of the wait |
| A due date first moves an earlier one before itself | Built and removed. An independent test found that it also moved new timers at past dates, before the messages that cancel them, after any reboot. A timer's record does not show a postponement |
| A sweep when the gap is confirmed | A new primary does not know that one is needed |

**Cost.** About 20 log entries for a timer that waits an hour. After the confirmation it is late by up to half of its wait.

**Open.** A postponed date can fire after a later date of its workflow. `TestDatesFireSoonAndInOrderOnceGapIsConfirmed` requires that both fire soon, and is expected
to fail for their order. `TestNewTimerAtPastDateOvertakesNoDueTimerDuringGap` fails with the removed attempt.
