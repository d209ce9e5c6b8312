# Messages to an unavailable partition delayed those between available ones

**Found by** an independent test of the promises. Two of eight partitions had no quorum, and workflows sent 20 messages of 200 kB a second to them. Empty messages between two available partitions took 27 to 55 s, and later ones did not arrive.

**Cause.** Each first attempt held its part of the type's 4 MiB for the 4 s of its timeout. A shard therefore passed at most 1 MiB/s to the queue of retries, and every transfer to that type waited behind the rest.

**Fix.** A node remembers the partitions whose latest transfer has timed out. A first attempt for one of them fails at once. Retries, which have their own budget, are still sent. A read outside all budgets waits for the partition, and its answer ends the state.

| Option | Verdict |
|---|---|
| Fail at once if the routing names no primary | It would fail transfers in every ordinary failover, and miss an outage of the manager too |
| Only a retry ends the state. This was the first fix | An independent test had 90 MB of retries for a dead partition. Messages to another one then waited for 78 s after its outage of 6 s |
| Let one first attempt through for each partition | Twenty unavailable partitions would fill the budget again |

**Cost.** Each unavailable partition still holds its first attempts for 4 s once. Messages from an outage of over 4 s wait in the one queue of retries, behind those for other unavailable partitions.

**Test.** `TestFirstAttemptsHoldNoBudgetForUnavailablePartition`.
