# Go client: a shed write failed although the cluster made progress

**Found by** `TestBulkLoaderSeesNoErrorsFromSheddingNodes`, in one full CI run: 14 of 9,000 writes got `resource_exhausted`.

**Cause.** From reading the code: a shed operation waits for the retry budget for 1 s, and only a success during its backoff restarted that time. If the budget had
allowed its first retry, which then waited for a slot for over 1 s, a second refusal ended it after a single backoff.

**Fix.** Any success of the client since the start of that time restarts it. It has no cost.

**Test.** `TestThrottleTimeRestartsAfterProgress` fails without the fix.
