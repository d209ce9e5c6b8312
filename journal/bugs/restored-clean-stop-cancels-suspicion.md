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
| Without it | A clean stop ends the doubt of a reboot, so the holder does not get its 20 s | Open: `TestSnapshotOfCleanStopWaitsForHolder` is expected to fail |

The fix for the second is to give a replica that rests on a clean stop the same 20 s. It would add them to every planned reboot beside a dead voter, and only narrows the loss to that of [any snapshot](../witness.md). It has not been tried.
