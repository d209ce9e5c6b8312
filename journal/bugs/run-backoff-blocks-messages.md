# A call overtook a message during the backoff of a Run function

An independent test of the core made a Run function fail, sent +500, and read 0 in a call. Conversely, a Run function whose worker was killed did not restart for over 20 s while a message was in its backoff.

**Cause.** The failures had separate counts, but one backoff blocked both kinds of work, and calls pass blocked messages.

**Fix.** A backoff blocks only the kind that has failed. A resident with failures has a second entry in the schedule, so that a new primary starts each kind on time.
An earlier release would never delete that entry, so it needs cluster version 4. Until then a call still follows the messages, but the kinds share one wake time: a failure
of one can move the other's retry, and after a failover both can wait for it.

Waiting for the backoff in memory was rejected: the workflow can be unloaded meanwhile, and each visit of the schedule would add another wait.

**Tests.** `TestBackoffOfRunFunctionDelaysNoMessage` and `TestBackoffOfMessageDelaysNoRunFunction` fail without the fix.
