# After a failover, `Run` functions waited for the backlog of other residents

**Found by** an independent test of workers, on real processes.

**Symptom.** One partition had 10,000 idle residents, and 10,000 with a message of 10 s. After a kill of its primary, the idle ones ran again after 56 s, against 8 s without messages.

**Cause.** A new primary starts a `Run` function through its wake entry, which needs a permit of the pool. A resident kept that permit for its messages, although they need none while the primary stays.

**Fix.** The start of a `Run` function releases the permit, and a wake entry of a running resident takes none. All run after 8 s.

That left the same wait behind timers, which do hold permits: 21 s with delayed messages instead. A `Run` function also waited for them after a failure.
The wake entries of a type with a `Run` function may now use 192 permits that timers leave free. That run takes 13 s, on cores that it shared with two other tests.

**Cost.** After a failover, only the worker's budget and the backlog window limit the messages of residents, as before the failover.

**Left,** by reading. Once all types together hold the shard's 8,192 or more permits, wake entries wait like other work.

**Tests.** `TestRunFunctionsWaitForNoMessagesAfterFailover` and `TestFailedRunFunctionsWaitForNoTimers`. A test of a failover with due timers passed without the fix, because its wake entries were all visited first.
