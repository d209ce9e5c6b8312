# A witness for each commit

**State: built, and the default from cluster version 6.** [The manual](../docs/internals/witness.md) has the rules.

## Problem

An independent test of restored disks showed two losses on real processes that [no local evidence](restart-evidence.md) can prevent. A volume snapshot that was restored with a reboot lost 5 of 5 acknowledged puts after 20 s.
A block-level clone gave one partition two primaries, and both acknowledged the same ten increments. An unbounded wait after each reboot would close both, and break the 30 s in every power loss beside a dead voter.

## Design

A third party learns of each write before it is visible.

1. An entry commits once all voters have it, or a quorum has it and the manager has committed the high-water mark of each of those stores beyond it.
2. The primary's node asks for that commit, with the positions in the acknowledgements. The first plan let each voter ask, which needed a new peer message.
3. A read needs all voters, or a quorum and the manager's word that those processes are the admitted ones. The first plan asked for the configuration
   number, which would have made the requests grow with the partitions.

No cheaper rule is exact. The 30 s count on any quorum and a quorum of the manager, so a write that one voter lacks must leave a trace in the manager before it is acknowledged.
A reservation ahead of the write would refuse intact disks.

## The model

`internal/testing/witnessmodel` searches all schedules of three voters with one entry for each configuration, delayed marks, and a failover from any two admitted processes without a wait.
One voter is rolled back or cloned without any local evidence. `go test ./internal/testing/witnessmodel -v` runs it with two configurations and one restart.

| Rules and faults | Result | States |
|---|---|---|
| No witness | Loss | 23,000 |
| Rules 1 and 2, a rollback | None | 700,000 |
| Rules 1 and 2, a clone | No loss, but **stale reads** on the original's side | 480,000 |
| All rules, a clone | None | 1.2 million; 4.1 million with two restarts; 47 million with three configurations and the first plan's rule 3 |
| The manager commits a delayed mark of a superseded process | Loss | |
| Only the secondary's mark is committed | Loss: the primary's disk can be rolled back too | |
| An entry is readable before it is witnessed | A value is read, and then lost | |
| The admission ignores the mark, or does not raise the promised number | Loss | |
| **Two voters are rolled back together** | Loss: an entry on all voters has no mark | |
| **The manager loses its marks** | Loss | |

No intact directory is refused in any schedule. The last two rows are limits: after a restore or a rebuild of the manager the present waits must stay, and the snapshots of two racks remain an assumption.

**A wrong guess.** The model also requires that a directory records the last admitted process. Removing that rule gave no violation with two configurations, so these bounds are too small to show why it is needed.
The model has no seal in flight, no change of members and no five voters.

## Measurements

The base and this build alternated on a dedicated machine of 32 cores. Cells list the runs in order, and times are in ms. No call failed and no answer was wrong.

**`tracking-large`,** five one-core nodes with 300,000 shipments and cgroups of 200 MiB, a tenth of the full data. The managers share the nodes' cores. Runs take 10 s, and the first pair shared the machine with the 120 nodes below.

| | Before | With the witness |
|---|---|---|
| Closed loop, ops/s | 87,300; 94,000; 83,500 | 77,000; 76,800; 81,200 |
| The same, CPU µs an operation | 55; 50; 57 | 62; 61; 58 |
| 55,000 ops/s, read p99 | 21; 13; 15 | 30; 17; 19 |
| The same, write p99 | 28; 16; 20 | 43; 24; 26 |

**Three nodes on six cores,** `kv` on one disk, 2 s each.

| | Before | With the witness |
|---|---|---|
| One client, write p50 | 1.34; 0.96; 1.14 | 1.46; 1.10; 1.22 |
| One client, read p50 | 0.29; 0.22; 0.26 | 0.38; 0.30; 0.32 |
| 512 calls in flight, 1,000 ops/s | 213; 293; 264 | 166; 233; 237 |
| A node is down: write p50 | 1.21; 0.89; 0.92 | **3.8; 2.6; 2.9** |
| The same, read p50 | 0.29; 0.23; 0.23 | **2.4; 1.7; 1.9** |
| The same, 512 calls in flight, 1,000 ops/s | 244; 305; 291 | **68; 83; 83**, with 1.7 cores for the three members |

The last row is bound by latency: every call waits for a commit. More calls in flight were not tried.

**600 nodes and 40,000 partitions** at 12,000 ops/s, `scale local -s leader-loss`: a rack stops together with the manager's leader. In the first pair the host withheld so much CPU time that the base had not recovered after 6 s.

| | Before | With the witness |
|---|---|---|
| Every partition has a primary after | none; 933; 897 | 1,056; 1,078; 946 |
| 3 to 4 s after the fault: p50 | 37; 1.3; 1.3 | 14; 3.1; 4.6 |
| The same, write p99 | 1,400; 23; 28 | 92; 58; 61 |
| The same, the cores of the busiest manager member | 0.42; 0.17; 0.21 | 0.77; 0.84; 0.89 |

`TestWitnessWorkIsBoundedAtFullSize` lets 560 nodes ask as often as they may. The leader gets 10,000 requests a second, and makes 160 commits of 0.3 MB in all. A node gets an answer every 57 ms.
That is the worst delay for the quarter of the partitions that a lost rack leaves short, until their repair.

**120 nodes,** two runs of each build side by side.

| | Before | With the witness |
|---|---|---|
| p99 without a fault | 2.6; 2.5 | 4.5; 5.3 |
| A rack stops: primaries after, and p99 | 590 and 25; 570 and 23 | 670 and 49; 600 and 57 |
| Rolling restart, worst p99 of 20 s | 91; 100 | 142; 144 |
| Cold start, s | 8.4; 8.0 | 8.5; 8.2 |

**One of 8 nodes degrades,** with the fixed delay described below. The figures are p99s.

| | Before | With the witness |
|---|---|---|
| Its syncs take 30 ms more, from 25 s on | 2.3; 2.3; 2.2 | 4.8; 4.9; 4.8 |
| It loses 5% of its packets, from 25 s on | 2.0; 2.0; 2.3 | 4.4; 4.6; 4.5 |
| The same, all 45 s, before its primaries have moved too | 2.3; 2.2; 2.7 | 4.4; 14; 46 |

A failover that needs a rebooted voter beside a dead one took 3.1 s instead of 20.1 s.

**Repairs.** Four one-core nodes under 6,000 ops/s repaired at **30, 55 and 61 MB/s** a node, against 143 in one run without the witness. The run with 55 had a disturbed host. Idle repairs and copies to an added node keep their rate.
The partitions under repair lack a voter, so their calls need the manager: the median rose from 2 to 6 ms. The copies' rate fell to as low as 8 MB/s, probably because its controller takes that latency for its own effect. [That was a part of the cause](bugs/witness-slowed-repairs.md).

**Other scenarios,** one run each, four side by side: an overloaded link, a slow node, a lost zone, distant zones, unequal disks and repeated replacements pass. An overload of the CPU (79% goodput) and hot partitions miss their goals, as they did in some runs before.

[On 50 machines](half-broken-machines-at-scale.md), it added 3 to 5 ms to the medians.

## The decision

It stays, and is the default. It closes two losses that no local evidence can, and the manager carried a rack's loss at 600 nodes. Two independent tests then found three gaps and four regressions of availability.
Six are fixed. [Reads that stop on full manager disks](bugs/full-manager-disks-stop-witnessed-reads.md) and [the rate of repairs](bugs/witness-slowed-repairs.md) are fixed in part.
A read has since needed no commit, so the figures above overstate its cost beside a dead voter.

## What failed

| Attempt or guess | Result |
|---|---|
| A fixed delay of 2 ms, which a primary skipped after any win of the witness | The closed loop of `tracking-large` fell from 101,000; 98,000; 97,000 to 74,000; 68,000; 71,000. On busy nodes the last voter is often 2 ms late. The delay now follows the quorum's own time |
| "No failover waits any more, so the waits can go" | They stay for cluster versions 4 and 5, and for a manager that may have lost marks. A leader cannot tell that from a power loss of the site |
| A member that has followed a leader for 5 s has complete marks | [Not after a restore](bugs/restored-manager-trusted-its-marks.md). Only a heartbeat to the present leader counts |
| An original can resume if its clone has reported no activation | [The clone's longer WAL then meets the original's marks](bugs/unreported-clone-met-marks-of-original.md) |
| A committed finalization enables the witness | [Not in a quorum that is cut off](bugs/finalization-succeeded-without-quorum.md) |
| "The leader can answer each node every 28 ms" | That is its whole packet rate on a small machine. It takes half |
| The witness may accept any admitted process | A copy's mark could then be met by its original's longer WAL. The activation must be recorded first |

## Options on paper

| Option | Verdict |
|---|---|
| The manager records once that a voter is out of sync | A failover from that voter and a rebooted one must then wait for the third, against the 30 s |
| Another node as the witness | The failover then needs that node, which the 30 s do not count |
| A read lease from heartbeats in place of rule 3 | Reads would keep their old cost, also beside a dead voter. A clone beside an original whose pause no clock counts could then read stale values. The first candidate if the cost of reads matters more |
| A relay in each rack merges the requests | It would shorten the 57 ms |
| A majority of the manager's members stores each mark without Raft | It survives the leader's loss without a stall, and sends two to three times the packets |

## What is left

- **A node and the manager are rolled back together,** or the manager is rebuilt. With three machines that each run both, and one of them down, a snapshot of a whole machine does that: no third party exists.
  The 20 s and `--assume-disk-rollback` stay for it. `TestRollbackOfVoterAndManagerLosesNoWriteWhoseHolderStaysSilent` is expected to fail.
- **Two of three voters are rolled back** to within a second of their marks. That leaves no quorum of intact disks. Beside a running manager, the third now gets 3 s to answer instead of 20 s.
- **A snapshot of a machine's memory** resumes the same process, which no admission checks.
- A suspected copy still waits for every voter, although a complete mark and one exact voter would prove it.

## Changed checks

Tests that hid a write from the manager by stopping it could no longer write. In the simulator and in `test/durability/rollback` they now roll the manager back too, and keep their assertions.
The independent scripts with that set-up (a restore in place, the eighth fork, a removal during the wait) stop at their first put for the same reason. The restore in place loses nothing beside a running manager.

| Test | Change |
|---|---|
| The simulator's oracle | A rollback may lose an entry only if the manager has lost state, or the cluster began before version 6. Without the witness, seed 21 of `-focus rollback` fails |
| `TestOriginalLacksNoWriteOfUnreportedCopy`, `TestNewLeaderWaitsForHolderThatHasJustDied` | They run at cluster version 5. Version 6 has `TestWitnessRefusesProcessWhoseActivationIsUnreported` and `TestRebootThatMeetsCompleteMarkShortensWait` |
| Five schedules whose mutants the witness hid | They run at cluster versions 5 and 6 |
| `TestPeersDetectRollbackOfNode`, `CrashDuringWrite` | They no longer write without both a voter and the manager |
| `SecondaryDetectsRollbackOfPrimary` | It is weaker, because the manager has the mark |
| `returnHolderAfterWait` | It rolls the manager back too. Before that it reached no quarantine; six rounds then passed with 15 forced recoveries |

An independent test read these changes. It found the oracle and the two-version schedules stricter, and `returnHolderAfterWait` **much weaker**: no forced recovery from quarantine in two rounds, against 13 before. It now restores the manager too, and made 15 in six rounds.
With a restored manager, the scripts of the eighth fork and of the removal pass, and those of the restores show the loss that is left.
