# A voter votes before its data has caught up

## Problem

Release 0.4.0 had four cases in which a connected quorum got no primary within 30 s, and a model of splits suggested a fifth. Each had a note in
bugs/, and each note treated its case alone. Three have one cause: **a replica's data had to keep pace with its log.** The applied index could not precede
the log's base or its cache, and could never fall. So a lagging voter had two choices: to sync every missed entry before it voted, or to discard its rows.

## Decision

The data may be any distance behind the log (`replica/backfill.go`). A needed voter that lags by more than its share of 2 MiB, or by more than its full disk
can take, restarts its log at the stable index and **keeps its rows**. It applies the entries of the gap from another voter's log, without writing them to its WAL,
and then its own from the WAL. The primary retains its log for the gap as for any lagging member.

**Safety.** For the protocol this is a RESET: the voter counts as copying, and a quorum of consistent voters holds everything up to its base. Only the rows are new.
They must be a prefix of the history that the base belongs to, so the voter skips only after it has matched the primary's log through its commit index, and a source
answers only if its log has that base.

| Option | Result |
|---|---|
| A larger window for the catch-up | 73 s instead of 67 s. The disk is the limit |
| A RESET after a timeout | Every lagging partition of a slow node is copied whole, to save a minute. It also fires in an overload |
| Treat a voter whose lag does not fit as down, and refuse puts beside a full disk | One full disk stops puts, and the slow voter stays |
| A gap | The same bytes as the catch-up, written once instead of twice. It needs no timeout, because a wrong decision costs almost nothing |

**Cost.** The state record has a new field, so it needs cluster version 5. While the gap is open and the third voter is down, the stable index stands still.

**Found in review.** A voter with a gap is not consistent, so `force-recover` would have offered only an empty partition where 0.4.0 had the lagging voter's older
rows. A sole survivor therefore returns to its applied index (`TestForcedRecoveryKeepsRowsOfVoterWithGap`). A first version dropped its log, and the simulator's fork oracle
reported the acknowledged write in it. The log is now saved as a suffix first.

**Simulator.** Only 4% of the seeds reach a gap, even with the family `backfill`. A build in which every lagging voter skips at once reached one in two thirds of 2,000 seeds. It found that a
checkpoint could widen a gap beyond a hold entry that was not applied yet. It also found that a skip drops the entries of rows that are not flushed, so that a crash widened the gap
beyond the others' logs. The partition is now flushed directly after the skip. The vote does not wait for that.

## The slow voter, on real processes

`TestFailoverNeedsSlowLaggingVoter`: 200 MiB of missed writes, 700 ms for each sync (1.4 s for a group commit), and the primary killed. The voter's start takes 8.5 s
of the times below. The scripted test passed with the gap alone, and the real cluster did not.

| Change, added to those above | First put | What the logs showed |
|---|---|---|
| The gap | none in 30 s | The promotion timed out after 1 s, less than one sync. The next attempt promoted the slow voter, whose fetch queued so much that its next seal took over 15 s |
| A fetch leaves at most 2 MiB unsynced; SEALED reports the duration of a sync, and the promotion's timeout is five of them | none in 30 s; a primary 20 s after the start | The response was built before its sync, so a new process reported 0 |
| The duration is read when the response is sent | 27 s, and none; a primary 5.7 s after the start | The primary reported a stall 750 ms into each write, and the manager replaced it every 4 s |
| A follower that answers and reports slow syncs causes no stall for two of them | 17.0 s in three runs | |

The last fault needs no lag: any bare quorum with such a disk could not commit a write.

## A copying and a full voter

bugs/full-voter-limits-ignore-space.md says that neither can hold the committed data. That was wrong: the full voter has the rows, and the copying one has the log from there on.
The copy had only applied that log already, and a chunk must not be older than the applied index. It now lowers its applied index to the source's (`rewindCopy`), and the backfill
applies the log again. The chunks that it has stay, since a chunk may be newer. No format changes. The primary starts only after the copy, which takes minutes for 20 GB.

Replaying the log on each chunk, as a repair does, was rejected on paper: it reads the whole log once for each chunk.

## Repeated failovers on a full disk

Each failover writes 2 MiB with 256 partitions under load. Nothing returned that space: a checkpoint starts after about 100 MiB of growth, and frees only whole segments.
A full node now retires its segments and runs a checkpoint whenever the WAL has grown by 256 KiB and the logs can be truncated (`nodecore/log_reclaimer.go`). A voter with a gap
applies nothing, so its runs do not grow either.

| `TestRepeatedFailoversNeedFullVoter`, one run each | WAL | Result |
|---|---|---|
| With gaps only | 14 MB, then up to 29 MB | The ninth failover did not end in 30 s |
| With the recycling | 2 to 10 MB, without a trend | 16 failovers in 1.1 to 2.1 s |

With no reserve file, the disk has 2 MiB. Under eight writers the first failover took all of it, before the recycling existed; a round needs 1 MiB. Entries that are not known to be stable must be
stored, so that limit stays.

## New voters behind the retained log

The model's case is real (`TestRebuildWithNewVotersBehindRetainedLog`). After a manager rebuild a membership change stays joint. If only an outgoing voter has the last entries, and
has truncated its log beyond the new voters, no new voter can continue it.

| Option | Result |
|---|---|
| Return to the old voters | The lost manager may have finalized the change, and a later rebuild can follow the new voters alone |
| Let the new voters copy before a promotion | It needs every check of a RESET without a primary, and no primary exists during the copy |
| **Promote the outgoing voter** | It serves at once with both quorums, and resets the others as usual. When it is ready, the manager starts another attempt instead of finalizing |

## Lost rows beside a lagging voter: not fixed

If one voter has lost its rows and the other lags beyond the first one's log, the writes in between exist only on the voter that is down. That is now a stated assumption.
If only the two manifests are lost, the runs still hold the rows, but not their order, their clipped ranges or the applied index. A third manifest would cover the removal of two files and
no real fault. Runs that describe their partition would fix it, now that a replica can continue from an older applied index; that was not built.

## A quiet node kept its WAL

The same bound on a checkpoint's copies closed another fault. A quiet node ran a checkpoint only if its WAL had grown since the last one. If that one had kept the log for a lagging
replica, nothing released it later. It now runs one as soon as the logs can be truncated (`TestSpaceOfDeletedItemsAndOfTheLogReturnsOnQuietCluster`).
