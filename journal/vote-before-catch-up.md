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

A second look compared three ways to keep that information. Each is a third copy of it, because the rows do not imply it.

| Option | Why it was not built |
|---|---|
| A third manifest | A further serial sync in each flush, and the same fault with one more file name. It would pass the reproduction and help no user |
| The manifest's records in the WAL | It is safe without a wait, because the WAL's order puts a record before the release that it permits. But each checkpoint releases the old snapshot and must write a new one. 500 replicas of 20 GB have 320,000 segments, about 25 MB for each 100 MB of WAL by estimate. A full disk's round has 256 KiB |
| Extents that name their partition and run | Not safe alone. Nothing shows that a small run is missing too, or that a range was deleted, so old rows would be served as current |
| A descriptor for each version in the run files, which points to one for each run | Safe, and the right design. It needs descriptors that are counted and moved like extents, a scan of all files for the newest, and a rewrite of existing data. That is a new format of the engine, for a fault that costs time and no data |

A third look, with an estimate of 100 lines for a third manifest, reached the same result and found two more costs of the descriptors. Nothing was built.

- **A descriptor holds keys.** The bounds of a clipped segment are keys of a purged range (bugs/purged-sort-key-in-manifest.md). An erasure rewrites two small manifests today.
  With descriptors it must also rewrite every run file that has an old one, although that file holds no purged row.
- **A descriptor is a third copy too.** The loss of its page, with both manifests, costs the partition. It only makes the unit of loss smaller.

The fault needs four events at once: two lost files, a voter that is down, and another one beyond `--log-retention`. Independent damage to two files of about 1 MB, on a disk
whose other files are intact, is far less likely than the loss of the disk. A common cause, such as a wildcard in a command or a bad directory block, takes a third manifest as well.

## A quiet node kept its WAL

The same bound on a checkpoint's copies closed another fault. A quiet node ran a checkpoint only if its WAL had grown since the last one. If that one had kept the log for a lagging
replica, nothing released it later. It now runs one as soon as the logs can be truncated (`TestSpaceOfDeletedItemsAndOfTheLogReturnsOnQuietCluster`).

## Second reading

**No acknowledged write can be lost while a quorum remains.** A voter skips only to a stable index that it does not hold, so a quorum without it does. That quorum's members can skip only
to a later stable index, and no log is truncated beyond one. Every read quorum therefore has a consistent voter that continues the longest log, with four and five voters too. An outgoing
primary needs both quorums like any other, and is never finalized.

**The price** appears only beyond the promises. If both other voters are lost during a gap, the writes after it survive as suffix files and not as rows; release 0.4.0 would have
refused them until the catch-up had ended. A voter that has skipped a backup's hold uploads a new base if it becomes the primary.

| Found by reading | Consequence | Now |
|---|---|---|
| A voter reported its applied index as the start of its gap, but those entries are in no local WAL | A crash during the backfill returned to the last flush, behind the others' logs. A whole copy then overwrote the rows | It reports the gap's start until the final flush (`TestCrashDuringBackfillCausesNoCopy`) |
| The vote does not wait for the flush after a skip | The same, for a crash within that flush, which is long on a slow disk | Recovery applies the replaced log, whose records are still in the WAL (`TestCrashBeforeFlushOfSkipCausesNoCopy`). A wait was rejected: a full disk may never flush |
| `force-recover` took any consistent survivor before one with a gap | With five voters it discarded later rows that 0.4.0 would have kept | The later rows win (`TestForcedRecoveryPrefersLaterRowsBeforeGap`) |
| One flag of a SEAL made a voter drop its log | No path to it was found, but it held for every seal of a once recovered partition with one voter | The seal must belong to a recovery that the log has not seen |
| The dropped log became one file | It was in memory as a whole, and each page of `suffix read` reads its whole file | Files of 4 MiB |

A copy is still possible after a crash within two skips without a flush in between, or when a checkpoint that began before the skip releases the replaced log.

**Reaching gaps.** A limit of one byte raised the share of seeds only from 4% to 11%: a new primary takes a dead voter for responsive for 750 ms, and a simulated catch-up ends before that. The family
now also loses missed entries and gap requests, and begins with a gap under `-focus`. With the fixes above, 11,576 of 20,500 seeds had a skip, and none a violation. They were
focused on damage, forced recoveries, rollbacks, rebuilds and membership changes in turn. Of 500 with `-outages`, only 8 had one.

**Real processes.** `TestFaultsDuringGapLoseNothing` and `TestForcedRecoveryDuringGapKeepsRowsAndSavesLog` keep a gap open with slow reads. In one run each, on a shared machine:

| Case | Result |
|---|---|
| 12 s of missed puts of 100 bytes, while 26,000 a second continue | consistent after 5 s, without a copy |
| The same with 1,100 puts of 16 KiB a second | after 8 s |
| 10 failovers of 32 partitions that need a full voter without a reserve file, under a recorded load | 1.0 to 1.9 s each, no copy and no violation |

The outgoing primary ran only in the simulator, because it needs a seal that is held back while heartbeats pass. None of 2,000 random seeds reached it either,
so its evidence is three scripts with 30 seeds each.

| Changed test or oracle | Verdict |
|---|---|
| `TestFailoverWithRebuildingAndLaggingVoters`, divided | Right. Its cluster had lost the rows, so no primary is the only correct outcome. The case with intact runs stays an expected failure |
| The assumption on lost rows | Not refuted: with a bounded log, the writes in between are only on the voter that is down. It does not cover lost manifests |
| `TestRepeatedFailoversWithFullVoter` | A disk does free released records. The test missed the peak during a checkpoint, and now bounds it by the original capacity |
| `TestFailoverWithCopyingAndFullLaggingVoters` | The manager does retry, the 30 s hold, and `TestCopyTakesOlderRowsOfFullVoter` has the real one |
| Counts of resets instead of copies | They had lost version 4, and did not tell a gap from a copy. They now check both counts at both versions |
| The damage waiver for a gap that no log continues | It hid the first two finds. It now needs a WAL that has reached the retention limit |
| Lost writes of a forced recovery's source | The exception applied to every source and every base. It now needs a log that was abandoned |
