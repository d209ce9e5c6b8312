# The pending clock step exceeds the outage (open)

The simulator found it in one of 30,000 seeds at 36cd039: seed 8500005681 with `-focus rollback,deletion,rebuild,recovery,backup`.
Every clock is right. After an outage of 25 hours, the status has a pending step of 90,000.569 s, but its cluster time is only
90,000.205 s behind the true time. If the step is accepted, time may therefore be 0.36 s ahead.

The cause is not known. The first guess, that the two figures come from different readings, is wrong: `describeClocks` takes both from the
leader's estimator. `TestPendingClockStepDoesNotExceedOutage` is expected to fail.
