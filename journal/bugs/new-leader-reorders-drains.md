# A new manager leader reported two voters as drained

**Found by** an independent test of the operator's commands.

**Symptom.** Of two `node drain --keep-replicas` for voters of one partition, the second waited. After a restart of the leader it completed, and stopping both nodes broke the quorum.

**Cause.** A drain counts the voters whose drains began later, because those wait for it. That order was only in the leader's memory, and a new leader ordered the nodes by ID.
A voter that got SIGTERM later counted too, although its exit waits for no drain.

**Fix.** The node's record holds the rank of its drain. A stopping voter never counts, nor does a draining one if either rank is unknown.

**Cost.** A field in the node's record. Two conflicting drains that an earlier release has started wait for each other.

**Tests.** `TestNewLeaderKeepsOrderOfDrains` and `TestDrainCountsNoVoterThatBeganToStopLater` failed without the fix.
