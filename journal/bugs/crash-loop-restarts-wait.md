# Each crash of a voter beside a dead node started the 20 s again

## Symptom

An independent test of the failover changes killed one of three nodes, and kept another down for 7 s and up for 15 s. Half of the partitions had no
primary for the 88 s of the test.

## Cause

[After 6 s of silence](rollback-after-link-cut.md), a restart begins a new wait if the previous process may have served. That was one flag for the
node. The partitions with a primary set it, and so prolonged the wait of those that had been sealed throughout.

## First fix

When a process registered, the leader noted in its memory the required wait for each partition that seemed to have no primary. A new leader
lacked that note and waited the whole 20 s again. The judgement was also [unsafe](wait-continued-without-seal.md).

## Fix

Once a failover has waited for 1 s, the partition's record gets the end of the wait of each replica that has answered the seal. That end is a value of
the node's contact time, summed over its processes, so no restart has to rewrite it. A promotion deletes these values, and is sent after that commit.

It needs no cluster version. An earlier release ignores the new fields, and its leader rewrites the record without them before it promotes. A sum
that such a leader has reset only prolongs a wait, up to the node's own 20 s.

## Cost

A failover that waits for over 1 s writes its record twice more, and its promotion waits for one commit.

## Tests

`TestServiceOfOtherPartitionsProlongsNoWait` fails without either fix, and `TestNewLeaderContinuesWaitOfSealedPartition` with only the first.
