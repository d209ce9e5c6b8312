# Full disks of the manager stop the reads beside a dead voter

**Fixed while the manager keeps its leader, and otherwise open.** **Found by** an independent test of the witness. Three machines each ran a node and a manager member on one file system, which another program kept full.
One node crashed. The failover succeeded, and 2 s later every get failed until space was freed. `keelson status` timed out and named no disk.
Before the witness, the gets continued. They also continue if the members have their own disks.

**Cause.** A witnessed read took a Raft entry even if it raised no mark. A member has no ballast, so hundreds of commits a second used up the rest of its WAL's allocation.
A read also shared the node's one request with the writes, and carried the stores' latest positions, so any write would have blocked it.

## Fix

- Reads have a request of their own, without positions.
- The leader answers a request whose processes and marks its *applied* state has after one round of heartbeats. An activation or a mark in flight still takes a commit.
- The round is not Raft's `ReadIndex`. Each response to that repeats the unacknowledged appends, and a follower with a full disk keeps a response for each. It uses the same messages, so the wire format is unchanged.
- Two requests a node would double the 57 ms of a lost rack at 560 nodes. So reads join the writes' request while the leader asks for delays, and leave it after 200 ms. That was not measured at scale.

**Why a round is as good as a commit.** A read needs only that no later process was admitted *before* it began, so it needs no trace for the future. A member that answers a heartbeat of a term has joined no later one,
which is also its condition for taking an entry. Both pass the same check of a restarted log, and carry the same marks and commit index.

`FindStaleAnswer` in `internal/testing/witnessmodel` searches three members and three terms, with one restore or clone.

| Faults and rules | Stale answer | States |
|---|---|---|
| None; a restore that its mark exposes | None | 1,300; 14,000 |
| A restore that no holder exposes; a clone beside its original | Yes. Both are [outside the assumptions](../../docs/guarantees.md) | |
| The same two, if an answer counts only where a commit would have been refused and no committed entry has been replaced | None | 15,000; 39,000 |
| No quorum; a follower of a later term answers; an answer to an earlier round counts | Yes | |

The model has no change of members. The simulator found no violation in 14,112 seeds of `-focus rollback,snapshot,identity,rebuild`.

## Measurements

Three nodes, of which one is dead, and `kv` for 3 s. The builds alternated on a dedicated machine, whose host was disturbed in the first three runs. Times are in ms.

| | `f9b59e87` | With the fix |
|---|---|---|
| One client, read p50 | 3.3; 2.2; 2.1 | 1.1; 1.2; 0.8 |
| The same, write p50 | 4.9; 3.4; 3.2 | 3.3; 3.9; 2.8 |
| 512 calls in flight, 1,000 ops/s | 51; 61; 73 | 89; 75; 91 |
| The same, read p99 | 19; 15; 12 | 8.9; 9.3; 7.9 |
| The same, write p99 | 23; 18; 13 | 18; 25; 16 |

## What is left

On real processes with full file systems, `f9b59e87` answered no read. With the fix the reads continued for 27 s, until the periodic commands had filled the leader's WAL. With nodes that had space and kept writing, that took under a second.
The leader then transferred its leadership for its stalled disk, to a follower that was one entry ahead. The members write the same entries, so that follower had no room for its vote, and the manager had no leader.

| Option | What it needs |
|---|---|
| A stalled leader transfers only once a quorum without it has synced several further records | Entries that serve only as probes. It narrows the window, and does not close it |
| Reserve a whole cycle of segments for each member | At least 32 MiB, and more with a large state. The WAL does not reuse a segment that was ballast, and a preallocated spare would cost a commit of the file system's journal in each sync of its first use |

Neither was built. Only the second also survives a crash of the leader.

**Tests.** `TestReadWithoutLastVoterNeedsNoSpaceOfManager`, `TestReadsAndWritesShareRequestToBusyLeader`, `TestDeposedLeaderIsNotConfirmed`, `TestRoundNeedsItsOwnAnswersFromQuorum` and `TestWitnessAwaitsCommitOnlyForUncommittedMark`.
`TestReadWithoutLastVoterSurvivesDisksOfManagerThatFillInTurn` is expected to fail.

**Changed checks.** The replica's tests count a request of each kind. `TestWaitBehindPreviousRequestIsNoStallOfPrimary` begins with a write, because a write no longer waits behind a read.
