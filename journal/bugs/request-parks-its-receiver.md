# A request parked its receiver, and stayed after its timeout

An independent test of requests let a handler exceed its timeout in each attempt. The receiver was parked, kept the request after that had timed out, and answered no later one.

**Cause.** A handler's timeout counted as the failure of a message. Only a workflow that could run looked at the deadline of its first message.

**Fix.** After its last attempt a request is answered with `ReplyFailed`. It leaves the inbox at once if its backoff, also after lost workers, would outlast its timeout.
A full inbox drops its leading requests that have timed out, so they no longer make `Send` fail while the type has no worker. Dropping a request no longer clears the failures of the `Run` function.

**Tests.** `TestRequestNeverParksItsReceiver`, `TestBackoffOfRequestEndsByItsTimeout` and `TestTimedOutRequestsLeaveFullInbox` fail without the fix.
