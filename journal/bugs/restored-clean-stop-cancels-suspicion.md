# A restored clean stop made a copy vote at once

An independent test of the operator's tools found it. A machine with a node and a manager member was stopped with SIGTERM and copied, ran on, and was later restored from that copy. Its node was recognized as a copy,
but formed a quorum with a lagging voter within 5 s, and 20 of 20 acknowledged puts read as absent. A copy after SIGKILL, with less evidence of being complete, lost nothing.

**Cause.** A clean stop in the manager's records ended every doubt, and those records had been restored too.

**Fix.** A clean stop ends no suspicion. The replica reports both, and the promotion waits for the other voters, unless its whole quorum consists of such copies. That is a cluster that was moved or restored without one machine, which
[must start](../manager-rollback.md), and records a fork.

| Rejected | Why |
|---|---|
| No exception for a whole quorum | Every partition of a moved cluster would wait for a machine that is off |
| Only a suspected manager member voids the clean stops | An intact member that has missed the same entries can be the leader |

**Cost.** A node that is moved by copying its files, beside a dead voter, needs `node remove --force` for that voter. With `--assume-disk-rollback`, so does a planned reboot.

**Left.** If the machines of a whole quorum and of the manager are restored, the writes since their copies are given up, and a holder that returns is quarantined.

**Test.** `TestRestoredCleanStopEndsNoSuspicion`, and the mutant `clean-stop-ends-suspicion`.

## A snapshot of a clean stop

An independent test of the fix restored a machine from a volume snapshot instead, beside a voter that had been shut down and booted. It lost 20 of 20 puts in two ways, as 0.5.0 does.

| Case | Cause | State |
|---|---|---|
| With `--assume-disk-rollback` | The flag made the booted voter suspected too, so the quorum looked like a moved cluster | Fixed: with that flag, a suspected node uses no clean stop. `TestAssumedRollbackTrustsNoCleanStop` |
| Without it | A clean stop ends the doubt of a reboot, so the holder does not get its 20 s | Fixed: `TestSnapshotOfCleanStopWaitsForHolder`, and two mutants |

A clean stop now ends a doubt only if the leader that admits the next process has received it in the same term. A restored manager always starts a new term, so the holder gets the 20 s of [any snapshot](../witness.md).
The first attempt changed only the admission, and the holder got 3 s: the restart's wait also counted a clean stop as exact.

Such a stop cannot be part of a restore, so it needs no [fork](../manager-rollback.md) any more. `TestRestoredCleanStopRecordsFork` required a prompt write after restored snapshots, which was the loss. It now requires that of file copies, and of snapshots after the 20 s.

| Rejected | Why |
|---|---|
| 20 s for every clean stop | Each planned reboot beside a dead voter would pay them |
| Void the clean stops only after an election in doubt | It needs a committed record, since the next leader does not know of that election |

**Cost.** If the manager has an election between a node's SIGTERM and its start after a reboot, a failover that needs the node waits up to 20 s for a silent voter. That is so when a whole cluster is shut down, and starts without one machine.
