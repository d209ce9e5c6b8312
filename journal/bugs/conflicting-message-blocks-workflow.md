# A message whose item kept changing ran again without end

An independent test of the core updated an item 10 times a second, while a message's handler read it and took 0.5 s. For 60 s the message did not commit, no call to its workflow ran, and nothing reported it.

**Cause.** Only the conflicts of calls had a limit.

**Fix.** After 16 consecutive conflicts, the workflow is listed as stuck, and its description names the cause. The message commits once its items stay unchanged for one run.

| Rejected | Why |
|---|---|
| Count 16 conflicts over 10 s as a failure | Built and undone. An independent test showed that calls overtook the message during its backoff and got stale answers, and that 170 s of writes parked a healthy workflow |
| Hold the writes during the next run | A handler would delay them for up to its timeout, and deadlock if it writes through a client |

**Test.** `TestConflictingMessageKeepsItsOrderAndAttempts` fails with the undone fix.

## Holding the writes

A later independent test, which followed the manual, had a handler of 150 ms beside 10 writes a second. It made 139 attempts in 21 s, calls timed out behind it, and `--skip-message` was refused. Being listed as stuck had fixed nothing.

**Fix.** After two conflicts, the writes to what the next run has read wait for its result: those of clients, and the steps of other types with the same ID. Both objections above came from waiting for the handler's timeout.
The wait ends after twice the previous run's duration plus 100 ms, so a handler that hangs, or that writes through a client, only conflicts again. A handler of over 2 s gets a hold after each 16 runs, because writers can time out during it.
Calls and resident steps get holds too. A message that is stuck by conflicts can be skipped.

Three nodes on three cores, a handler that reads one item, and a Go client that puts that item and another key at a fixed rate. One run each, and no write failed:

| Release | Handler | Puts a second | Messages committed | Conflicting puts: median, maximum | Other puts: slowest 1% |
|---|---|---|---|---|---|
| 0.5.0 | 150 ms | 10 | a call behind 20 timed out after 40 s and 265 runs | 1.6 ms, 10 ms | 5 ms |
| With holds | 150 ms | 10 | 20 in 9.1 s and 60 runs | 3.3 ms, 148 ms | 15 ms |
| With holds | 150 ms | 500 | 20 in 9.1 s and 60 runs | 5.2 ms, 211 ms | 21 ms |
| With holds | 1.5 s | 500 | 3 in 13.5 s and 9 runs | 5.3 ms, 1.5 s | 48 ms |

**Cost.** A conflicting write can wait for one run of the handler, which is at most every third. A shard holds 8 MiB of writes, and refuses more as in an overload.

**Tests.** `TestStepCommitsBesideSteadyWrites`, `TestStepOfOtherTypeWaitsForHold` and `TestMessageThatIsStuckByConflictsCanBeSkipped` fail without the fix. The test above now writes past the hold, and asserts what it did.
