# A workflow's later messages overtook its replies

An independent test of requests let one workflow answer requests and send messages to the same requesters. 274 of 300 requesters handled them out of order, without any fault.

**Cause.** A reply was a timer that became due at its arrival, and a message won a tie with a timer. One transfer gave both the same time. After a step back of the time, a call could miss a stored reply for the same reason.

**Fix.** The entry that stores a result deletes the request record, and appends the reply to the inbox. Replies need no room there, because the limit of open requests bounds them, and the control record counts them.
Only the timeout remains a timer.

| Rejected | Why |
|---|---|
| The reply stores the inbox's tail | The sequence numbers restart whenever the inbox is empty |
| Replies and messages store the version of their entry | A reply would still have to be found among timers, whose index is late after a step back |

**Cost.** Release 0.5.0 would miscount the open requests, so this needs cluster version 6. Until `finalize-upgrade`, replies keep the old order.

The simulator's check of paused tables took every delete of a timer's key for a step, and so reported a reply that arrived during a pause, in 1 of 400 seeds.
It now accepts the delete of a request record only if the same entry puts a result into that workflow's inbox.

**Tests.** `TestRepliesAndMessagesRunInOrderOfSending` and `TestCallFollowsReplyAfterStepBack` fail without the fix. The simulator's responders send a message with each reply, and it checks their order (mutant `reply-ordered-by-time`).
