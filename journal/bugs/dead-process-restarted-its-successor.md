# A dead process's delayed heartbeat restarted its successor

**Found by** the simulator: seed 91000009855 with `-outages` at `f9b59e87`. A node with an intact disk restarted with "a copy of the data directory has run in its place". No data was at risk.

**Cause.** A process died before its admission, and one of its heartbeats arrived after the admission of the next one. The manager recognizes such a heartbeat by the successor's activation, which was not reported yet,
so it admitted the dead process. The successor was then [superseded](unreported-clone-met-marks-of-original.md), and had to restart. That fix had listed this as a cost, but `-outages` permits no exit.

**Fix.** While the recorded process is not active, a heartbeat from its store with an earlier wall time may be delayed (`mayPrecedeStart`). Its sender is admitted only after 1.5 s of the recorded process's silence.
The clock decides only about that wait.

Seed 91000019622 with `-focus split,rollback,rebuild,feed` then showed a second form, as a needless doubt after the restart. A heartbeat from before a store's first activation lists no process, which exempts it from the comparison,
and the mark of a store without replicas is 0. It displaced even an active successor. It now needs the same silence, whatever the clocks.

| Option | Verdict |
|---|---|
| The successor's `marked_incarnations` name its predecessors | They are lost at a reboot |
| Every successor of a process that never became active waits | That costs each such restart 1.5 s |

**Cost.** A node that restarts between its admission and its activation, and whose clock goes back then, waits up to 1.5 s.

**What is left.** The restart still happens if the clock was set back between the two processes, or a new leader gets the delayed heartbeat before any of the successor's.

**Test.** `TestDelayedHeartbeatOfDeadProcessRestartsNoSuccessor`, `TestDelayedHeartbeatOfFirstProcessRestartsNoActiveSuccessor`, and the mutants `dead-predecessor-is-admitted` and `dead-first-process-is-admitted`. It was not repeated on real processes.
