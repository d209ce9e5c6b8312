# Timed-out requests stayed in memory while their inbox dropped them

An independent test of requests let 3,500 requests of 250 kB time out in one inbox. When the worker returned, the node grew from 221 to 974 MiB.

**Cause.** A load that starts in the completion of another keeps that one's rows, so that an event which needs several rounds ends. The loop that drops requests continued in the completion of each load, and so held every payload.
The loops that move timers, repair an outbox and answer repeated calls had the same form.

**Fix.** A load has no parent if its event has proposed an entry or added a barrier since the previous round. Either is progress, so the event still ends. The new load also waits for the budget like any other.

**Tests.** `TestDroppedRequestsDoNotStayPinned` and `TestResultsOfQueuedRepetitionsDoNotStayPinned` fail without the fix.
