# A restart continued the 20 s wait although the voter had acknowledged writes

## Symptom

A review of the failover changes suspected this, and the manager's unit tests reproduced it. It was not run on real processes. Voter B has spent 15 s
of its restart wait. It then acknowledges a write that the manager does not see, is silent for 7 s, and restarts. The failover waited 5 s
instead of 20 s, so a rollback of B would have lost that write although its holder returned in time.

## Cause

The manager continued a wait if the previous process "had not served", and took that from its own record: a partition with a pending number and
without a finalized primary served nobody. That is wrong in two cases:

- The SEAL has not reached B, and the previous primary is only cut off from the manager.
- A replica was promoted and serves, but its READY was lost.

The review had suspected the note for single partitions (`continueSealedWaits`). An unanswered SEAL does not defeat that one, because the admission raises the
promise of a new process. The reproduced cause is the older flag for the whole node, which release 0.3.0 has too.

## Fix

Both judgements are deleted. After an unobserved end, a node always starts a new wait. Only a partition whose SEAL the replica has *answered*
[keeps its earlier end](crash-loop-restarts-wait.md). That answer raises the high-water mark, which is committed with it, so a rollback of anything that the
replica had acknowledged is detected.

## Cost

A node that is silent for over 6 s before a partition's voters were ever a quorum starts its 20 s again. The 30 s count from that quorum.

## Tests

`TestUnacknowledgedSealContinuesNoWait` and `TestUnfinalizedPromotionContinuesNoWait` fail without the fix. `TestSealedWaitIsCommittedWithHighWaterMark`
has a mutant. The simulator now demands the whole wait after every rollback while the manager is down, also during an earlier wait.
