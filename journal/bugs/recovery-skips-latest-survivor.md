# A forced recovery continued without its most advanced survivor

**Found by** an independent test of the operator's commands.

**How it showed.** After a manager rebuild, a partition had three survivors: one voter, and two replicas that had been replaced
long before. The voter crashed just after `force-recover` had returned, and was back 2 s later. The partition served the value from before
both replacements, and the voter was quarantined. A SEAL that was 100 ms late had the same result.

**Cause.** All survivors became voters, and an ordinary failover followed. Survivors can be of different configurations, so a majority of
them need not hold what the plan showed. Only the attempt's preferred node, which is volatile and awaited for 100 ms, pointed at the right one.

**Fix.** If the survivors that are behind would be a quorum, the record is a joint change from the most advanced survivor to all of them.
Every read quorum then includes it, under any leader. If it never returns, the partition has no quorum, and another forced recovery shows it as abandoned.

| Option | Verdict |
|---|---|
| Make only the most advanced survivors voters | The others would be quarantined and block repairs on their nodes, and `cluster recover` would refuse to abandon them |
| Record the promised log position | A new field that a leader of 0.3.0 ignores, and a new state in which a quorum has no primary |

**Cost.** Such a recovery waits for that one survivor. No format changes.

**Tests.** `TestForcedRecoveryWaitsForMostAdvancedSurvivor`, `TestForcedRecoveryCanBeRepeatedWithoutMostAdvancedSurvivor`.
