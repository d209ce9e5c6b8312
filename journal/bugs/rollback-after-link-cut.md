# Acknowledged writes lost to a rollback after a link cut

## Symptom

The guarantees listed this as a limit, and an independent test on real processes showed what it costs. Secondary B reaches only
primary A, so the manager declares it down while it still acknowledges writes. C lags. B's directory is copied, and 40 writes are
acknowledged. A crashes for 10 s with an intact disk, and B restarts from the copy. B and C failed over within 9 s and kept 0 of 40 writes.

## Cause

The 3 s wait for a holder is meant for a mark that is seconds old. The manager granted it whenever it had declared the previous process
down soon after its last heartbeat. That verdict dates the last heartbeat, not the last acknowledgement.

The same mistake was in two more places, found by reading:

- A heartbeat counted from its arrival. One that waited in a socket during the cut made the mark look recent.
- A further restart kept only the remainder of a running wait, unless the node "had served". That was judged by the partition's health
  as the manager saw it, but a primary that is cut off from the manager serves too.

## Fix

The verdict no longer matters, and `observed_death_incarnation` is gone. A mark is recent only if the next process registers within
6 s of the last heartbeat, or after a clean stop. A heartbeat is dated by the sender's monotonic clock, relative to its predecessor.
A node counts as having served if any of its partitions has an unsealed primary whose process is not known to have ended.

| Alternative | Why not |
|---|---|
| Keep the short wait after a refused connection | A firewall that rejects, or a proxy without its backend, refuses connections to a running process. The transport reports every failed dial alike |
| Let the restarted node report when its WAL ended | A copy taken at the moment of the cut reports that moment |
| Always wait 20 s | A process that crashes and restarts at once beside a dead machine would stall for 20 s too |

The first version ignored verdicts that a new leader inherits, so a restart 100 ms after a crash waited 20 s if the leader changed
in between (`TestNewLeaderWaitsForHolderThatHasJustDied`). A member that was following the log now dates the heartbeat 2.5 s before the verdict.

## Cost

A node that crashes and returns after more than 6 s looks exactly like B. If a partition has no primary, needs that node for its quorum,
and has another silent voter, it now resumes 20 s after the node's return instead of at once. That is within the 30 s. Other partitions,
and restarts after SIGTERM, do not wait.

Five tests asserted the short wait after 6 s or more of silence:

| Test | Change |
|---|---|
| `TestCommittedDeathShortensWaitOfNextLeader` | It asserted the bug, and is replaced by `TestWaitDependsOnAgeOfMark` |
| `TestNextLeaderObservesCrashOfItsPredecessorsRack`, `TestHolderThatStartsOnAnotherStoreExtendsNoWait`, `TestNewLeaderWaitsForHolderThatRunsOnAnotherStore` | The node restarts within 6 s. The limits are the same |
| `TestFailoverSkipsLogThatCannotBeFetched` | It keeps its 20 s after an outage of 4 s, and allows 25 s after one of a minute |

## Tests

`TestRollbackAfterManagerLinkCutWaitsForHolder` in the simulator, and `TestWaitDependsOnAgeOfMark`, `TestDelayedHeartbeatDoesNotShortenWait`
and `TestServiceUnderCutOffPrimaryStartsNewWait` in the manager. All four fail without the fix.
