# After a failover, `Run` functions waited for the backlog of other residents

**Found by** an independent test of workers, on real processes.

**Symptom.** One partition had 10,000 idle residents, and 10,000 with a message of 10 s. After a kill of its primary, the idle ones ran again after 56 s, against 8 s without messages.

**Cause.** A new primary starts a `Run` function through its wake entry, which needs a permit of the pool. A resident kept that permit for its messages, although they need none while the primary stays.

**Fix.** The start of a `Run` function releases the permit, and a wake entry of a running resident takes none. All run after 8 s.

**Cost.** After a failover, only the worker's budget and the backlog window limit the messages of residents, as before the failover.

## What is left

A `Run` function that starts after a failover or a failure still waits for work that does hold permits. Behind delayed messages, that took 21 s. It also waits for the older first messages of other workflows, which become resident
only with their first commit: 48 s behind 20,000 of them.

**Tried and removed.** The queue of wake entries got 192 permits that timers left free, which cut the 21 s to 13. The wrong guess was that this queue has only residents. It also has those first messages, which kept their permits
and refilled the pool beyond the limit of timers. An independent test of backlogs then saw no timer of the type fire for 48 s, without any fault. Without the reserve, the longest gap is 1 s again, and the first case above takes 6 s.

The reserve did not help behind first messages, whose entries precede those of the residents in the same queue. A fix needs a separate position in that queue for residents.

**Tests.** `TestRunFunctionsWaitForNoMessagesAfterFailover` and `TestTimerOfResidentRunsDuringBacklogOfFirstMessages`. `TestFailedRunFunctionsWaitForNoTimers` and `TestRunFunctionsWaitForNoFirstMessagesAfterFailover` are expected to fail.
A test of a failover with due timers passed without the reserve, because its wake entries were all visited first.
