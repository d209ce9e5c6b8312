# The exceptions to a primary within 30 s

**Problem.** The brief gives a connected quorum a primary within 30 s. Release 0.5.0 listed four gaps in that guarantee and two in the handling of damage, and one wait without a timeout.

| Gap | Result |
|---|---|
| Another program keeps a voter's disk full | [Closed](bugs/blocked-wal-stops-reads-and-failovers.md), up to [the ballast](#a-disk-that-stores-nothing) |
| One voter copies, and the other is full | [Open](#what-an-independent-test-found) if that voter returns full. [Fixed](#a-copying-and-a-full-voter) only if it was up |
| A slow lagging voter before the finalization | [Open](#what-an-independent-test-found) for small lags of many partitions. [Fixed](#a-slow-voter-at-cluster-version-4) only for a large lag of one |
| A copied directory, or a lost `synced-bounds` | [A timeout would lose writes](#a-log-whose-end-is-unknown), unless the last primary is up and intact. That case is open |
| Both manifests are lost, and the other voter is behind the log | Open. [No recovery from the stored files is safe](#lost-manifests); a further copy was not built |
| Both manifests or identity files are unusable, and one is only unreadable | [Open](#unreadable-manifests). A start with a quarantine was not built |
| A bit flips in memory | [Open](bugs/memory-faults-between-checksums.md). It delays no failover |

## A copying and a full voter

A primary took writes while it and a *copying* voter had space, and sent the full voter nothing. After its crash, the copying voter had the log but no rows, and the full one
had the rows but no space for the log. The primary started only after the copy: minutes for 20 GB.

| Option | Result |
|---|---|
| Promote the copying voter, and serve the copied ranges | Most keys still wait for minutes. A fetch for each request is a second read path, with a chunk of an older index for each key. Not built |
| Take writes while the full voter's space holds them | All partitions of that node share the space: about 1 MiB each for 500 replicas. Not built |
| **A copying voter does not count as one with space** | Chosen. One condition in `hasQuorumWithSpace` |

While a voter is full, a put now needs a quorum of voters that have space *and* complete data. Any quorum that remains after a failure shares a voter with that one, and this voter can become the primary at once.
A voter begins to copy only at a stable index, which the other two hold, so a full voter that was up lacks at most the entries in flight at that moment. It gets them while it is needed.
One that was down has reported no full disk, so it can lack any number of entries.

**Cost.** A partition of three voters refuses puts with `resource_exhausted` while one is full and another copies. Reads and deletes continue. It took them before, and then depended on one machine.
A voter that [loses its rows](#lost-manifests) *after* the full one has fallen behind still [copies first](vote-before-catch-up.md#a-copying-and-a-full-voter).

**Test.** `TestFullVoterBesideCopyingOneCanSucceedPrimary`.

## A slow voter at cluster version 4

A gap needs a field of version 5, so a needed voter fetched all its missed entries first: 67 s for 200 MiB at 700 ms a sync. A RESET with a copy needs no new format, and a full voter already gets one.
It was rejected because each lag above 2 MiB would cost a copy, and a rolling upgrade has many.

The primary now divides the bytes in flight by the delay of their acknowledgement, and resets the voter only if the rest would take over 10 s at that rate. A timeout would not work: the manager replaces a stalled primary within 8 s.
The rate needs nothing from the voter, which may run 0.4.0. A primary that still runs 0.4.0 waits as before.

**Cost.** Such a voter copies its partition. **Tests.** `TestFailoverWithSlowLaggingVoter` at version 4, and `TestFastLaggingVoterDoesNotCopyAtVersion4`. Neither runs real processes.

## A disk that stores nothing

A vote is a promise to refuse lower numbers, and an acknowledgement one to keep an entry. Suppose that voter B gives either without a sync. A and B commit a write, B restarts and forgets it, and A fails.
B and C are then a quorum that lacks the write. If B forgets a seal instead, an old primary commits with it beside the new one.

Each failover therefore takes some space, and a node returns it only by a checkpoint, whose flush needs free blocks too. If another program takes every freed block for ever, the ballast ends after some number of failovers.
That disk then equals a stalled one. This limit is that of a log, and is not shown to be inherent: seals could overwrite fixed slots, which was not built. The ballast holds the largest backlog and about 30 failovers of 256 busy partitions, on a node with 512 MiB of data and a disk of 16 GiB.

A smaller node has less: half of its data, and four files of 2 MiB. A burst beyond that, in the second in which its disk fills, blocks its votes until there is space or until it is restarted.
That case loses nothing and could be closed, by a ballast of the full size on every node or by an automatic restart. The first takes 256 MiB on each empty node, and the second ends the reads of all its primaries.

## A log whose end is unknown

Voter B has a copied directory, or has lost every copy of `synced-bounds`. A is silent, and B and C are connected. Take two histories.

1. B's log is complete.
2. After the copy was made, or in the batch that was destroyed with the bounds, A and B have acknowledged a write that C has not received. The manager's mark of B is up to a second old, and only A has seen a later one.

B, C and the manager have the same bytes and get the same messages in both. A promotion that is right in the first loses the write in the second, after any timeout. Only A can tell them apart,
unless [a third party](witness.md) has seen each acknowledgement. The brief forbids the loss, and lets an old disk wait.

The second history needs C to be a secondary. A primary applies and answers only through its own durable index, so a last primary that has restarted exactly has every acknowledged write.
`promotion.DecideWait` does not use that, and the failover waits in that case too. The argument does not justify this wait, which is an open bug (`TestFailoverWithCopiedVoterAndIntactLastPrimary`).
A fix must prove that no later primary was promoted, also after a restore or a rebuild of the manager. It was not attempted, because a mistake there loses writes.

One destroyed sector no longer causes this wait, because the bounds have two pages from cluster version 6 on.

## Lost manifests

B has lost both manifests, C is behind B's log, and A is down. The writes in between are in no running log, so only B's run files can hold them. Those do not determine the rows:

- A range deletion only clips segments in the manifest. The files before and after a purge are equal (`TestRunFilesDoNotDetermineRows`), and the checkpoint that follows releases the entry. Serving the files undoes an acknowledged purge.
- A merge leaves its inputs for up to 2 s, and a crash leaves outputs that no manifest has listed. Nothing in a file tells which, nor the applied index.

So each recovery from the files that a node stores today gives a wrong answer in some history. That does not show that the gap is inherent. A node could store a third copy of the manifest, and the gap would then need
the loss of three files. [Three such designs](vote-before-catch-up.md#lost-rows-beside-a-lagging-voter-not-fixed) were compared, and none removes the case.
Keeping the log for C without a limit would remove it, but fills the disks of A and B whenever a voter is down and cannot be replaced.

`TestFailoverWithLostManifestsAndLaggingVoter` stays an expected failure.

## Unreadable manifests

One manifest is damaged, and the other returns an error of the medium. The same holds for the identity files. In one history that error lasts, and in another it ends after any chosen timeout.
A node that starts without the file rebuilds its replicas, or takes a new store. In the second history, with one replica or with the same error on every node, it has then given up the only copy of acknowledged
writes, as [happened](bugs/read-errors-condemn-intact-files.md). The node is down meanwhile, so the other voters serve and the manager replaces it like any dead one.

This was first given as a proof that the node cannot start, and it is none. A node whose WAL is unreadable quarantines its store and [returns to it](bugs/read-errors-condemn-intact-files.md) once it reads again, which keeps the copy.
The same could be done for these files. It was not built.

## What an independent test found

Neither case loses a write, and both are open. It also found that [each start freed the WAL's ballast](bugs/start-freed-wal-ballast.md).

| Case | Measured | State |
|---|---|---|
| A voter with syncs of 700 ms has missed 450 MB in 1,000 partitions, and another has just died | 59 s until the last get; 106 s at cluster version 4; 15 s with 1 MB missed | Each partition sent its first window while the dead voter did not count as silent yet, and the seals waited behind that. Beside a slow voter, only a recent answer now counts (`TestSlowVoterBesideDeadOneGetsNoMissedEntries`): 30.4 s in one run. Dropping missed entries on a congested slow disk too gave 31.2 s, and was not kept. Version 4 is unchanged: it measures no rate below 512 KiB in flight. `TestFailoverWithSlowVoterThatLagsInManyPartitions` shows that with one partition's share of the disk. The 30.4 s have no test |
| The primary and a copying voter take puts while the third is down. That one returns full, and the primary crashes | no primary until the copy ends, 124 s | Refusing those puts would stop writes whenever one voter is down and another copies. `TestFailoverWithCopyingVoterAndOneThatReturnsFull` |
