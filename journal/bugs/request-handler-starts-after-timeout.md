# The handler of a request to a workflow started after the timeout, and committed

An independent test of requests paused the receiver's worker for less than its ping timeout. The requester handled the timeout, and 0.4 s later the receiver's handler started and committed.

**Cause.** The only check of the deadline preceded the sending of the task.

**Fix.** The task carries the deadline on the worker's clock, and the SDKs check it before the handler. The node discards every result that arrives after the timeout, and grants no start after it, which also covers earlier SDKs.
A deadline is early by the transit time of a clock reading, so a missed one is no failure: the node sends the task again while time remains.

**Rejected.** Limiting the handler's timeout to the remaining time. A timeout fences the activation, so any requester's short timeout would restart the receiver's `Run` function.

**Cost.** A handler that starts in time and ends after the timeout no longer commits.

**Tests.** `TestStepOfRequestHasDeadlineAndNeverCommitsLate`, `TestWaitingStepOfRequestDoesNotStartAfterTimeout` and `TestCancelledOrExpiredWorkDoesNotStart` fail without the fix.
