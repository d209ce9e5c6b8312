# `retry --skip-message` discarded a message that had never failed

An independent test of workflows parked a workflow with a failing timer, sent it a charge, and cancelled the timer with a call.
The description still showed the timer's error. `--skip-message` then made the charge a dead letter.

**Cause.** The control record counted failures without their subject. The code took the oldest message for the failed one, but
calls run in a parked workflow and can cancel or replace a timer. For the same reason the next message inherited the timer's
failure count, and a message saw the count of the Run function.

**Fix.** The record stores the cause of the failed message. A skip is refused unless the oldest message has that cause, and the
count is cleared before another message runs. A record of an earlier release has no cause, so its skip is refused until the
message has failed once more. Those releases ignore the field, so it needs no cluster version. It costs 18 bytes for each failing
workflow.

| Rejected | Why |
|---|---|
| Store the timer's name | A primary of 0.3.0 can replace the timer without writing the control record. |
| Compare the method in the last error, for old records | Two messages can have one method. |
| Resume when the timer is cancelled | The manual says that a parked workflow waits for the operator. |

**Tests.** `TestSkipDiscardsNoMessageThatHasNotFailed`, `TestSkipAfterFailureOfEarlierReleaseNeedsAnotherFailure` and
`TestMessageInheritsNoFailureOfCancelledTimer` fail without the fix.
