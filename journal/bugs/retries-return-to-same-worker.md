# Every retry of a failed message went to the same worker

**Found by** a review, and reproduced by a unit test. During a deployment, a message could use all its attempts on an old worker beside new ones.

**Cause.** A failure ends the activation, but the next one chose the worker with the lowest load, and broke ties by the workflow's ID. That is the worker that it had just left.

**Fix.** For every second retry, the number of failures selects the worker without regard to load. A resident stays with its `Run` function.

**Failed attempt.** With that rule for all retries, an independent test saw 11 of 20 workflows parked: nine retries often missed the one new worker of 21, which has the lowest load.

**Tests.** `TestFailedMessageTriesEveryWorker` and `TestFailedMessageTriesNewWorkerWithinTwoRetries`.
