# Simulating the whole cluster

## Problem

The abstract model covers the reconfiguration protocol, but not disks, copies, liveness, deduplication or workflows, and
it shares no code with the servers. Real-process tests run about one schedule a second and cannot repeat one.

## Choices

- **Everything pure runs as it is,** including etcd's Raft and the WAL's recovery. Only the event loops are rewritten. The
  node's checkpoint loop existed twice at first; node-core.md has the price of that and its removal.
- **Pebble is replaced** by an ordered map with an undo log. Pebble's goroutines would end exact replay. The store has its own
  model test against the same contract. The run engine later took the map's place (simulated-engine.md).
- **An oracle checks invariants at the event that breaks them.** With only client histories, a missing quorum shows
  up only if the right disks also fail afterwards. With the oracle, the quorum mutants die within the first 20 seeds.
- **Each seed draws its own rates and its own subset of faults,** and some faults are aimed at the milliseconds of a
  reconfiguration.
- **Scripts for the rest.** Seven of the twelve protocol mutants survived the first 880 seeds, so each got a scripted
  schedule. Longer random runs were not tried on them.

Speed: the first version needed about 130 ms a seed, and over half of it was one livelock, the first row below. With that
fixed, 100,000 seeds take under 12 minutes on 14 threads of a shared machine.

## What it found

| Fault | Seeds affected | Cause |
|---|---|---|
| Checkpoints never ended | most with a small log | The next one was measured from before the rewritten log tails, which alone exceeded the interval |
| An old disk was admitted | 1 in 100, then 1 in 15,000 | A manager that is being rebuilt had no routing table, so the node asked no peer. After the fix it had a partial node list |
| A new cluster replaced a lost manager | 1 in 150 | One empty node reached the empty manager before any old node |
| The manager elected no leader | 1 in 1,500 | The commit index of a membership change was not synced, so a restart went back to the old voters |
| A healthy store was retired | 1 in 2,000 to 1 in 30,000, three variants | A delayed heartbeat was compared with a mark that the same process, or the previous store, had raised |
| `MovePrimary` sent orders in a busy loop | 1 in 5,000 | Its target could not lead, and each step requested the move again |
| A removed node stayed down after it rejoined | 1 in 25 | The detector's verdict arrived before the registration |
| No primary despite a quorum | 1 in 30,000 | A candidate had a conflicting entry at the source's log base, refused, and was chosen again because the source was draining |
| A rebuild never finished | 1 in 15,000 | A starting node waited for the routing table of the erased manager |
| A new disk was refused as a duplicate name | 1 in 15,000 | Delayed heartbeats made the dead process look alive |
| A copy never finished | seen once | On an idle partition two secondaries had missed the last commit index, and the learner alternated between them |
| A healthy partition stayed under-replicated | seen once | A late inventory listed the new primary as copying, and only followers were ever cleared |

The rates are rough: most rest on one to four seeds. No run of the unmutated code lost a committed entry or returned a wrong answer. Nearly every finding is in admission or in
the manager's own recovery, which the abstract model leaves out.

## What it missed

Secondaries kept no mark of their primary's WAL, so a primary with a rolled-back disk could be readmitted and lose
acknowledged writes. A real-process test found that. The simulator injected a rollback only if some peer *had a mark*
beyond it, so it took its definition of a witness from the code under test. A witness is now any fellow voter that has
received an APPEND or an acknowledgement since, and the bug is the mutant `no-mark-of-primary`.

## Faults that went beyond the guarantees

These combinations failed the liveness checks, and the simulator of release 0.1.0 avoided them. Each needs an operator. That also
hid them from the safety checks, so the families `excess` and `rebuild` now draw them (deletion-oracle.md).

- A corrupt store that still runs, together with a second lost store. The manager shrank five voters to four around both.
- The manager erased while a change whose new voters have lost their majority is in a log. A rebuild needs both quorums.
- The manager erased while as many nodes are empty as a new cluster needs. That is indistinguishable from a first start.
- A second manager disk lost within a round trip of the first one's replacement.

Wrong guesses in the simulator itself: a refusal for every message to a dead process made hedged reads multiply without
bound, where the transport backs off. The oracle took a FINALIZE order as the only sign of a new configuration, but the
manager can start the next one without sending it. Store IDs of 24 bits collided once.

## A second run of 100,000 seeds

Seeds depend on the commit, so a run on later code is a new sample. At `5054246`, seed 27440 admitted an old disk during a manager
rebuild. The leader gave a starting node its list of registered nodes 700 ms into the term, the witness registered 20 ms later, and
the node ignored the longer list in the next answer. The node now takes a longer list, which alone makes that seed pass, and the leader
waits 2 s, which is longer than a node waits for a silent leader. The run was stopped at that finding and repeated.

The longer wait made one scripted schedule vacuous: it watched a rebuild for 3 s, which now ended before its nodes were active, and the
mutant `tombstone-votes` passed. It now watches for 6 s. Run the mutants after any change of a timeout.

## A third run

At `491557a`, 100,000 seeds found two bugs that earlier runs had missed. Each now has a protocol test that fails without its fix.

- **Seed 3436: an interrupted rewrite could drop acknowledged entries.** A crash left a checkpoint's copy of entries 23 to 25 after the
  originals 23 to 61. A later checkpoint moved the base to 26 and released the WAL up to entry 27. The next replay took the copy for a
  new start of the log and forgot 27 to 61. Here a later entry exposed the gap and the node retired its store; without one, the replica
  could have gone on with a shorter log. Ignoring entries below the final base was rejected, because such an entry can also be the
  truncation of a stale suffix. A copy is now marked, and takes effect only with its last entry.
- **Seed 42112: a probe loop.** A voter with a stalled disk held the primary's base but had not synced it. Each answer ended the probe,
  and the next send started another. Duplicated messages made that exponential.

The repeat at `b2deeb5` had no violation, and all 19 mutants were caught. Two of the earlier samples each found something new, so
one clean sample does not show that nothing is left.

## Detectors that stopped detecting

After the wait for replicas in doubt was added, three old mutants passed their schedules. Two schedules watched a rebuild for 6 s, and
the wrong promotion now came after 20 s. The third replayed a Promote, which the agent now dropped because it named the previous process;
and the admission had raised the promise anyway. Only a run of all mutants showed it, since a vacuous schedule still passes.

## A repair's backoff outlasted the failover

At `f0db87d`, seed 4000803 accepted no write within 30 s. One voter was cut off, one had a damaged range and had applied entry 8, and the
intact one knew only commit index 7. Without a primary it could not learn more, so it refused every chunk request, and each pass ended in a
doubled timeout for the silent voter. The manager's election and the wait for replicas in doubt took 26 s. The damaged voter then became the
primary, 2 s into a timeout of 8 s, and could not hand over because the intact voter was draining.

The check was right. A replica that applies a configuration change now resets the repair's backoff and cancels an attempt that has no chunk.
The rules for installing a chunk are unchanged. With that seed, the repair is durable 70 ms after the primary starts.
`TestRepairRestartsAfterReconfiguration` fails without the reset.

## A rebuild ignored the outgoing voter

At `9a852a6`, seed 5000628 accepted no write within 30 s. The manager had finalized a membership change, and the primary went down before
`ConfigFinal` reached the new voter. That voter had lost its `MANIFEST`, and its log held entries 46 to 50. The third voter's log ended at 43,
so it could be neither the primary nor a source. The outgoing voter was up and had applied entry 50, but the copier asked only voters of New.

The check was right, and the fix has two parts:

- The copier also asks voters of Old, as its last choice. Range repair already did.
- A chunk raises the commit index to the source's applied entry if the log contains that (number, index). An applied entry is committed, and
  the logs match up to it. With the first part alone, the copy had every chunk but knew only commit index 47, and no primary could announce 50.

The rebuilt voter now becomes the primary when the wait for replicas in doubt ends. `TestCopyFromOldVoterFinishesWithoutPrimary` fails without
either part. The gap remains if the rebuilt voter already has `ConfigFinal`, because its configuration then names no outgoing voter.

## A discard and a step back left no valid issue time

At `3d0b43a`, seed 54501 could not read one workflow within 3 min. The operator had discarded lost session records while the cluster's
time was 25 h ahead, which set `lossBound` from that time, and the time then stepped back. A first attempt needs an issue time of at least
`lossBound` and at most 30 s above the session clock. No value met both, so the partition would have refused session writes for 25 h.
A second discard would also have lowered `lossBound`.

The check was right. While `lossBound` applies, the session clock now continues from the time of the discard, and the partition names its
lead as after any other step back. The horizon follows that clock, which only refuses more retries. Widening the skew limit was rejected:
a discard relies on that limit to bound earlier issue times, and retries without a record would have had an unknown outcome for 25 h.
`TestNewWriteRunsAfterDiscardAndStepBack` and `TestDiscardAfterStepBackDoesNotLowerLossBound` fail without the change.

## Samples with the faults of format 2

Each sample has about 100,000 seeds. A change of any timing makes the same range a new sample.

| Commit | First seed | Violations | What they were |
|---|--:|--:|---|
| `78e4669` | 1,000,000 | 9 | One lost data after a single damaged block; three false clock steps; two refused nodes; one manager log; two wrong premises |
| `bcb42de` | 2,000,000 | 1 | A committed entry lost |
| `4630cec` | 3,000,000 | 8 | A committed entry lost; a false clock step; six from a check that had just been narrowed too far |
| `f0db87d` | 4,000,000 | 3 | An early timer; a copy that displaced its original; a repair's backoff |
| `9a852a6` | 5,000,000 | 2 | A second cluster from a delayed `cluster init`; a copy without a source |
| `3d0b43a` | 0 | 2 | A committed entry lost; a partition that refused all sessions |
| `dd47e4a` | 0 | 0 | |
| `dd47e4a` | 6,000,000 | 1 | Seed 6081875: "no sealed replica can be the primary" for 30 s. [Fixed later](promotion-pairs.md) |
| `6f22f38` | 0 | 2 | An old disk activated during a finalization; a rebuild refused for good |
| `da30b2b` | 0 | 0 | |
| `da30b2b` | 7,000,000 | 0 | |

Almost every violation was a product bug, and each needed several rare faults at once. The rate fell from 9 to about 1, not to 0:
the two clean samples at the end do not show that nothing is left.

The whole test suite also ran about 60 times on machines of 8 cores. That found an early timer, a race of `cluster init` and two wrong tests, each in
one run, none of which a few local runs had shown. `TestFailoverCompletesWithSlowReads/after_a_crash` missed its 30 s once in 28 runs, on a machine that was also running seeds:
the catch-up started only after the 20 s wait. Voters now [fetch the log during the wait](replicas-in-doubt.md#prefetch).

## Outages without a waiver

Release 0.2.0 passed 200,000 seeds although two plain crashes could leave a partition without a primary. Three things hid that.
The oracle took the manager's own doubt as a cause for a quarantine, the operator deleted whatever blocked a repair, and each
seed had one phase of faults of at most 3 s each, followed by a majority that was cleanly cut from the rest.

`simulate -outages` has 2 to 5 outages in a row with intact disks. The servers outside the majority are not simply gone: they are
paused, restart, or keep some of their links. The exemption hooks are empty, and any admin call but `InitCluster` and `GetStatus`
is a violation, so a family that is added later cannot bring a waiver back.

On the code of 0.2.0, 44 of its first 400 seeds failed: 18 on a quarantine and 26 on the 30 s. With a sketch of the rule of
evidence, and with only whole servers cut off, 8,000 seeds passed. Partial cuts were therefore the whole remainder.

| Commit | Mode | First seed | Seeds | Violations |
|---|---|--:|--:|--:|
| A draft of `07fc6c0` | all faults | 10,000,000 | 240,000 | 11 |
| `b10a1ea` | outages | 1,000,000 | 100,800 | 0 |
| `b10a1ea` | all faults | 11,000,000 | 240,000 | 3 |
| `7cddd10` | all faults | 12,000,000 | 500,000 | 6 |
| `f0af9a2` | outages | 2,000,000 | 100,000 | 2 |
| `f0af9a2` | all faults | 13,000,000 | 500,000 | 2 |
| `766dc67` | outages | 3,000,000 | 4,500 | 0 |
| `766dc67` | all faults | 14,000,000 | 3,500 | 0 |

Only the last two samples have every fix below, and they are too small to confirm a cause that needs 50,000 seeds. The others ran on
the imitated storage engine. The clean sample of outages was followed by one with two violations of a cause
that both commits had, so one clean sample proves little.

**Product bugs.** Each has a test, and all but the checker's have a mutant in `mutate/sample.go`.

| Seeds | Cause | Fix |
|---|---|---|
| Outage seeds 712, 916, 1509 and 1812 | A node that sent but received nothing stayed alive by its heartbeats. It remained the primary, or a failover awaited its answer for good | A heartbeat says whether the node hears a leader. After 1 s without one, only a probe's answer counts as contact |
| 10017506 and 7 more | Admission raises a replica's promise to the pending number, so it cannot be promoted. The attempt waited for a shorter log, whose restart wait never ends once its node is dead | Such a response fails the attempt at once |
| 10233216 | Delayed messages of a dead leader made three restarted nodes count as holders of the members' marks. A rolled-back member won without its wait | Only a message to the present process counts |
| 11131355 | A voter of an abandoned change was deleted while one of four voters was copying and another lagged by 8 entries | A follower is caught up only with the term's first entry |
| 12498500 | **Committed entries lost** after a rollback. A new leader took an inherited verdict as old, and did not wait 3 s for a holder that had only just died | Each member notes since when it has known a node as down |
| 12226445 | `accept-time` on one delayed sample confirmed a time that was 1.2 s behind | It needs samples that bound the median to the step threshold |
| 12078881 | The history checker tried at most 3 applied writes with an unknown outcome, and timed out on a valid history with 5 | No limit; writes after the last result are left out |
| 13193205 | A node reported a store list that its full disk had refused, and the rebuild demanded a majority of that list | It reports the saved list |
| Outage seeds 2059419 and 2065902 | Two of five voters had the longest logs and reached only the manager. After the 20 s wait, three failed pairs and their backoffs took over 10 s | A failure as its own source counts against a source, and the backoff overlaps the timeout |

Overlapping the backoff in every case left 96 instead of at most 64 partitions without a primary in
`TestWidespreadStallsReplaceFewPrimariesAtATime`, so it still adds up under overload.

**Wrong premises of the simulator.** oracle-exemptions.md has those that relax a check.

| Seed | Premise |
|---|---|
| 472 with `-focus rollback` | A workflow's first final read stayed the last one when its partition came to count as unrecoverable |
| 10175268 | A voter whose reset was only in its log counted as a complete copy, so the guards let faults destroy both others |
| 11214032 | A replica whose first record never reached the disk counted as present again once the WAL had grown |
| 11117252 | The operator sent each rebuild call through a random node, and missed the manager for 8 s in a row |
| 13045756 | A deposed leader's late promotion counted as a possible loss |

## The largest samples on the real engine

| Commit | Mode | First seed | Seeds | Simulated hours | Violations |
|---|---|--:|--:|--:|--:|
| `b3d5e24` | outages | 5,000,000 | 100,000 | 631 | 0 |
| `b3d5e24` | all faults | 20,000,000 | 500,000 | 2,647 | 0 |
| `29559ba` | outages | 44 ranges from 6,220,000 | 28,500 | | 0 |
| `29559ba` | all faults | 44 ranges from 21,220,000 | 102,600 | | 0 |

The first two ran with `-paths` on 25 machines of 8 cores, in under 9 minutes. The 349,827 outages quarantined no replica, and each of the
1,283,610 required writes succeeded within 25 s, 85% within 1 s. With all faults, 34,437 liveness checks were waived. All 242 mutants were detected at
`b3d5e24`, each by one run. The smaller samples cover the later changes to merges and tombstones.

This is the first sample of 500,000 without a violation. It bounds the rate at about 6 in a million seeds, with 95% confidence, and only for the faults that the simulator draws.

## A scrub that read a reused entry

Cached log entries were made reusable to save garbage. A scrub read its entry's index only when its snapshot had been hashed, and by then the entry could be another.
Usually the primary ignored that digest, so the secondary was not compared. In one of about 96,000 seeds the other entry was a later scrub, and an intact replica was
declared diverged. A released entry is now zeroed, which makes such a use fail in every run.

## Samples with expiry, backups and settings

| Commit | Seeds, and with outages only | Violations |
|---|---|---|
| `ac2cf37` | 75,000; 30,000 | 4: the oracle wanted a saved suffix for a restore's extent. They pass with the exemption of `3992d8e` |
| `8a74cde` | 102,000; 30,000 | 1: after a manager rebuild, a partition of which no replica had answered did not count as lacking the table's settings. Fixed |
