# A quarantined store was never deleted in a healthy cluster

**Found by** `TestQuarantinedStoreIsKeptUntilFullRedundancy`, in one full CI run. All four partitions were fully redundant for 90 s.

**Cause.** The deletion needs a status of under 3 s from each partition, at one heartbeat of the node. The manager asked for a status only after the last one
had expired, so each partition lacked one at every third or fourth heartbeat. Partitions in different phases then blocked the deletion indefinitely.
The logs ruled out a fork, which was the first guess. They do not prove this cause, which is from reading the code.

**Fix.** The manager asks again after 1.5 s. **Cost.** Up to twice as many statuses while a deletion is pending.

**Test.** `TestStoreIsDeletedAlthoughStatusesExpireAtDifferentTimes` fails without the fix.
