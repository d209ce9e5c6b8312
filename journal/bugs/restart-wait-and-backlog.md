# A workflow answered no call for 30 s after a long outage and a crash

The wait is fixed: [the memory mark](../restart-evidence.md) tells the two histories apart. `TestWaitDependsOnlyOnLocalEvidence` replaces the test below.

The promise check with combined faults found it (`LifecycleWithDailyFaults`, "long outage"), at a load average near 200.

## Symptom

A voter was killed, and returned after 12 s. Half a second later the primary was killed.

| Seconds after that | Event |
|---|---|
| 20.1 | The partition has a primary, and the workflow's handler runs again |
| 20 to 29 | About 100 runs, two thirds of them for other workflows' queued messages. Other workflows run no faster |
| 29 | The workload pauses the table's workflows |
| 30 | The test fails. After the pause, the workflow still runs queued messages for at least 4 s |

## Cause

Two waits add up. Since 08773d8, a quorum that needs a node which was away for over 6 s waits 20 s for the silent voter
(rollback-after-link-cut.md). That is a regression in availability: in the manager's unit tests, this failover takes 2.9 s on 2d6563a and
20.0 s now. Messages queue meanwhile, and a call runs after them (call-behind-message-backlog.md), as on 2d6563a.

Two guesses were wrong. The lagging voter did not delay the failover: the primary was ready 0.2 s after the wait. An earlier pause of the
workflows did not outlast the failover either: the handler ran at once.

## Why it is open

Take the primary A, the returning voter B, and C, in two histories:

1. B is cut off from all others for 12 s. Its link to A returns, it acknowledges a write that C lacks, A fails, and B restarts from a snapshot.
2. B is down for 12 s, A fails, and B restarts with an intact disk.

The manager, B and C get the same messages in both, whatever A has reported in its last heartbeat. A failover within 5 s in the second therefore loses a write in the
first that survives now if A returns within 20 s. Only a change of the write path can rule the first history out.

These were considered, and none was built:

| Change | Why not |
|---|---|
| Undo 08773d8 | The bug that it fixed loses acknowledged writes |
| Keep the short wait after a refused connection, which was the verdict here | A firewall or a proxy also refuses connections to a running process |
| Keep the short wait if the primary's last heartbeat shows no contact with B | It loses the write of the first history |
| Keep it if the primary has answered B's request for its mark | That covers only a primary that fails after B's return, and an acknowledgement of B's previous process can arrive after the answer |
| Let a primary count no acknowledgement of a node that the manager lists as down | It is safe, but a quorum would stop serving while the manager is down or cut off from one of its voters |
| Shorten the 20 s | Writes whose holder returns within 20 s are promised to survive |
| Let calls overtake messages | A query would miss an acknowledged `Send` |

The promise check is unchanged, so it can fail in this way on an overloaded machine.

## Test

`TestFailoverAfterLongOutageOfIntactVoterTakesUnderFiveSeconds` is expected to fail. It shows the wait, not the backlog.
