# A call ran before a timer that was overdue

An independent test of the clients restarted a worker. In two runs, 34 and 21 of 40 calls then ran before a timer or a delayed message that had been due for 3 s.

**Cause.** A workflow learned of a due timer only when the schedule reached it. Calls and new messages do not pass through the schedule, so they came first whenever it lagged.

**Fix.** A workflow in memory keeps a lower bound of its timers' times. Before a call or a message, it reads its timers if that bound has passed.

**Cost.** A workflow with timers reads them at its first call or message, and again [when its cache runs out](timers-read-after-each-step.md). If every replica has lost one of its timers, its calls fail with `data_loss` until the discard:
the timer may be overdue, and an answer could be stale. A bound in the control record would save the first read, but an earlier release would
drop it, and each cancellation would have to find the next timer.

**Test.** `TestOverdueTimerPrecedesLaterWork` fails without the fix. The finder's script now counts 0 of 40.
