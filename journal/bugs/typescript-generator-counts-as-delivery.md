# TypeScript: a sink that was a generator function ran no code

**Found by** an independent test of the SDKs. An `async function*` got 0 of 10 effects, and the outbox was empty.

**Cause.** The executor awaited the result, a generator that had not started. Subscriptions, reply handlers, resident steps and `run` did the same; the last completed its workflow.

**Fix.** The registration refuses a generator function, and each of those calls fails if it returns a generator, as in Python.

The same test saw that inherited properties, an array's class and a hidden `toJSON` changed a state, and that a `Map` became empty metadata. These fail the step now.

**Tests.** "a worker refuses a generator function at registration", "a delivery fails if its function returns a generator", and "a hidden toJSON method in a state, and a Map as metadata, fail the step".
