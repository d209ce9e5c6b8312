# A failover skipped a holder that had just returned

**Found by** a second reading of the tests that 07fc6c0 deleted. `TestFailoverWaitsForHolderThatReturnsBeforeDeadline`, restored with
today's waits, failed for both the 3 s and the 20 s.

**Symptom.** A voter is in doubt, and the only possible holder of later entries returns 500 ms before the wait ends. The manager hears it,
but promotes at the deadline without its answer to SEAL. After a rollback that loses acknowledged writes, although the guarantees except
only a holder that is silent beyond the wait. The simulator had once shown this loss (replicas-in-doubt.md).

**Cause.** The change to two waits removed the extension for a returning holder, with its tests. It also made the simulator's oracle count
from the first SEAL, so that accepts the loss too.

**Fix.** The first holder that becomes reachable during a wait gets 3 s from then to answer. Later returns move nothing, or a crash loop
would block the partition. [A later fix](starting-holder-skipped.md) covers further returns.

**Cost.** At most 3 s more, so 23 s in all, and only if a holder returns late and then does not answer.

**Tests.** The restored test, and `TestHolderInCrashLoopExtendsWaitOnce`.
