# Each crash of a voter beside a dead node started the 20 s again

## Symptom

An independent test of the failover changes killed one of three nodes, and kept another down for 7 s and up for 15 s. Half of the partitions had no
primary for the 88 s of the test.

## Cause

[After 6 s of silence](rollback-after-link-cut.md), a restart begins a new wait if the previous process may have served. That was one flag for the
node. The partitions with a primary set it, and so prolonged the wait of those that had been sealed throughout.

## Fix

When a process registers, the leader records the required wait for each of its partitions that can have no primary. The next process continues that
wait. Any promotion deletes the record, because the node can acknowledge entries from then on.

## Cost and remainder

The record is in the leader's memory. A new leader uses the node's wait, which is never shorter, so a partition can wait for the whole 20 s after
the last restart. Committing the record would add a list of partitions to each node record, and was not attempted.

## Tests

`TestServiceOfOtherPartitionsProlongsNoWait` fails without the fix. `TestNewLeaderContinuesWaitOfSealedPartition` shows the remainder, and is expected to fail.
