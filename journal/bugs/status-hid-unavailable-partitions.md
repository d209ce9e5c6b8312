# The status and the dashboard understated outages

**Found by** an independent test that followed the manual, on real processes.

| Situation | It said | It now says |
|---|---|---|
| Two of three disks are full, and writes are refused | "16 healthy", the amber "Needs attention", and a critical problem labelled "Warning" | `read only` for each partition, "Writes refused", and "Critical" |
| Two of three machines are lost | "Primaries keep serving" | That every partition without its primary or quorum refuses calls |
| 84 of 84 partitions have no primary | Only the link to "A node is down", and "28 primaries" for the last node | A critical problem with the runbook "A partition is unavailable", and 0 primaries |

**Cause.** A partition's health ignored space, the list of problems had no entry for an outage, and a node's count included primaries without a quorum.

**Fix.** The health `READ_ONLY` and the problem `unavailable`. `top` also prints the critical problems. Partitions without a primary count as a problem only after 2 s, so that an ordinary failover raises no alert.

**Cost.** A new value of `PartitionHealth`, from cluster version 6 on.

**Tests.** `TestStatusReportsPartitionsThatRefuseWrites`, `TestStatusReportsLastingOutage`, `TestStatusTellsCriticalProblemsFromWarnings`, and the dashboard's "partitions that refuse writes".
