# After a failover, later timers ran before overdue ones

**Found by** an independent check of a recorded load. A client sent about 300 delayed messages with one delay to a workflow, and its primary was killed. The history had `45 57 58 59 60 61 46 47`.
It took other types with pending work in the partition, and any short timer just after the failover. 0.5.0 did the same.

**Cause.** A new primary finds the first entry of each type with one load after another. A new timer created its type's queue earlier, with the cursor at that timer. The workflow trusted the schedule's order unless a call or a message waited.

**Fix.** A workflow with several timers reads them before it runs one that is later than its bound on the unread ones.

**Not chosen:** no timers until the search has ended. A damaged range of one type would then stop the new timers of all later types.

**Cost.** One scan of its timers, when a workflow with several is loaded for a timer that its control record does not show to be the first. It is not timed.

**Test.** `TestTimerThatScheduleVisitsFirstOvertakesNoEarlierOne`.
