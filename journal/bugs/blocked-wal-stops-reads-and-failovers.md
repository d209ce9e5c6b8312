# A WAL without space stopped reads and failovers

**Found by** two independent tests, in which another program kept taking each freed block. With one put in flight on three such disks, 40 of 40 gets failed.
With one such disk and a crashed primary, the failover stayed at its seal.

**Causes.**

1. The node deleted a ballast file for its WAL, and the other program took those blocks first. The records that the node had accepted before it measured its space
   could not be synced, and each later seal waited behind them.
2. The primary reported that write as a stall. The manager's seal ended the term at once, and with it the reads.

**Fix.**

1. A WAL that cannot allocate a batch *renames* a ballast file to its next segment (`wal/ballast.go`), so the blocks are never free. It first takes `BALLAST-wal`, which grows with the data up to
   a quarter of the reserve: 256 MiB on disks from 16 GiB on. At most 192 MiB of records wait for a sync. Then it takes the four files of 2 MiB. Recovery needs no new rule, so earlier releases read such a log.
2. A serving primary reports no stall of writes while each quorum has a full or silent member and some voter is full (`isWaitingForSpace`). It probes its quorum instead, and reports a stall of that.
   No follower counts as caught up meanwhile, so no planned move or split seals it either.

| Option | Reason against it |
|---|---|
| Only the files of 2 MiB | A batch has up to 8 MiB, and cannot span two files |
| A `BALLAST-wal` of the largest backlog, a sixteenth of `--memory`, from the start | An empty node would take that much, which hundreds of nodes on one machine do not have |
| Accept no entry beyond the ballast | A secondary drops such entries, so the first burst of each new node would wait for timeouts of 300 ms |
| The manager asks the heartbeats whether a quorum is full | It cannot tell a stall of writes from one of reads, and the second needs a failover on any disk |

The first version had a bug that CI found in `TestNodesWithoutQuotaServeReadsAndFailOver`. Only a failed sync had revealed a quota, and the sync now succeeded, so puts used up all the ballast.
A node now counts as full as soon as its WAL asks for a file (`TestWritesBeyondQuotaLeaveBallastForFailovers`).

**Cost.** Up to a quarter of the reserve in disk space, and at most half of the node's data. [The ballast is finite](../failover-gaps.md#a-disk-that-stores-nothing).

**Tests.** `TestFullDiskContinuesInBallast` (with a failure at each operation), `TestLogBallastFollowsDataAndOutlastsFullDisk`, `TestWriteThatWaitsForSpaceCausesNoSeal`,
`TestOnlyFullPrimaryReportsStall`, and on real processes `TestFailoverNeedsVoterWhoseDiskIsKeptFull`. The two scenarios now have no failed get, and a primary after 1.1 s.
