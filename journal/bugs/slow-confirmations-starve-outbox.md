# An outbox starved beside a busy one while confirmations took over 500 ms

An independent test suggested it. A unit test reproduced it; real processes were not tried.

**Cause.** While a delivery's confirmation is overdue, other outboxes wait for a confirmation of their own. Its success did not end that state. If a busy outbox was overdue in every such round,
the other one waited again each time.

**Fix.** That confirmation ends the state too.

**Test.** `TestSlowConfirmationsStarveNoOutbox` fails without the fix.
