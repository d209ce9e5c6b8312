# Judging a restart by local evidence

This replaces the classification in [replicas-in-doubt.md](replicas-in-doubt.md), and narrows both cases of [undetectable-rollbacks.md](undetectable-rollbacks.md).

## Problem

The manager judged a restart by heartbeat timing: 3 s of waiting if it had heard the node in the last 6 s, and otherwise 20 s. Every crash was therefore doubtful, and every
doubt ended in a timeout. A `cp -a` of an old directory lost writes whose holder stayed away for 21 s, a crash of 7 s cost a failover 20 s, and at least six bug notes
concern the dating of heartbeats alone. The node itself knows more than the manager can.

## Design

| Evidence | Shows | Misses |
|---|---|---|
| A mapped file in tmpfs with the synced position | That the WAL is exact, or was overwritten with an older one | Anything after a reboot |
| The inode number and birth time of `synced-bounds`, stored in that file | `cp`, `mv` of a copy, `tar` | An overwrite in place, and anything below the file system |

An exhaustive model of three voters (6.8 million states) lost no write outside a block-level rollback with a reboot, and lost one without any of six rules: the mark, the
identity, the stored level, no timeout for a suspicion, admission numbers, and their list in PROMOTE. Each is a mutant in `sim/mutate/evidence.go`.

| Rejected | Why |
|---|---|
| The machine ID, the file system's UUID, ctime | A reattached volume changes the first, a snapshot copies the second, and `chown` changes the third |
| The inode number alone | `tar` got the number of the deleted file |
| The identity in a file of its own | A tool that copies only changed files would skip it. `synced-bounds` changes with every sync |
| A witness in each acknowledgement | It closes the last case, but writes would stop whenever the manager and one voter are down |
| One level for the whole node | One unavailable partition would put all replicas in doubt at every later crash |

## What the model omitted

- **A mark can be outdated without a reboot.** Release 0.4.0, or a process on another machine, does not advance it. Comparing one incarnation fails in a crash loop, because a process
  can be admitted and never learn of it. The mark keeps 32, and the manager requires each admitted one back to the directory's last activation.
- **A start is not atomic.** The mark also holds the level until the replicas' state records are durable. A suspicion from the mark is written to the file identity at once,
  because a reboot before the admission would erase it. At cluster version 4 nothing new may be stored, so there the mark keeps the level until every doubt has ended.
- **The original can return after its copy.** If the manager misses the copy's activation, the original looks intact, and lacks what the copy has acknowledged. The manager
  now records a suspected directory before it becomes active, and the next process on that store inherits the suspicion.
  The first version recorded it at the admission. Then a copy that its peers exposed a second later made the intact original wait for all voters: 7 liveness violations in 3,000 focused seeds, and none in 4,000 since.
- **A mark outside tmpfs** would survive a reboot, and be rolled back with the disk. It holds the boot ID, so no check of the file system is needed. It is named by the store's path rather than by
  the file identity, so that a replaced directory meets the mark of its predecessor, also without birth times.

## The wait

`DecideWait` replaced four layers. With 20 s before every timeout, tracking when each holder fell silent could save at most 3 s, so it is gone, with the observations that a leader inherited.
A holder gets 3 s from the first sealed quorum instead. A new test then found an old bug: after a second reboot, the leader promoted on the dead process's answer, which cleared the partition's
sealed waits, and the 20 s started again. The 3 s classification had hidden that.

## Measurements

Five nodes, 32 partitions, a machine with a load of 50 to 80 on 32 cores, three alternating runs (`go test ./test/durability/rollback -run Measure -measure -v`). Each time runs from the restart until every
partition has taken a write. The gains are those of the memory mark alone; the identity and the admission numbers change no time.

| Event | 0.4.0 | Now |
|---|---|---|
| Two overlapping crashes | 3.1 to 3.2 s | 0.20 to 0.28 s |
| A voter returns from a crash of 12 s as the primary dies | 20.2 s | 1.1 to 1.2 s |
| All processes crash, one rack is missing | 20.3 s | 1.5 to 1.6 s |
| All machines reboot, one rack is missing | 20.2 to 20.3 s | 20.3 to 20.4 s |
| The same, and the leader restarts after 19.5 s | 23.0 to 23.6 s | 23.0 to 23.3 s |
| **A voter reboots at once as the primary dies** | **3.1 to 3.2 s** | **20.2 to 20.3 s** |

The last row is the price, and applies only to a reboot that takes under 6 s, as a container's move can. The steady state pays one store to memory for each sync, and 10 bytes in each acknowledgement
and confirmation. Its throughput was not measured.

## Changed checks

The simulator permitted a loss after any rollback with silent holders. It now requires that the rollback has left no evidence and that 20 s have passed, or that a node was removed. It also fails if a replica
is in doubt after a crash alone. Tests of the 6 s rule, of heartbeat dating and of inherited observations went with that code, and tests that needed a doubt now reboot.

## Second reading

**On real processes,** four clients wrote unique keys, and a scan after each round compared them with the acknowledgements. No write was lost.

| Event | Rounds | Result |
|---|---|---|
| All six servers crash and two stay down: alone, in loops of up to 12 starts, with a cut, a torn tail or `chown` | 12 | Writes after 0.4 to 1.8 s |
| The same with reboots, a renamed directory, or a cleaned or stale tmpfs | 10 | 19 to 21 s, no suspicion |
| A copy or an overwrite of one of 3 or two of 5 voters, then crash loops, reboots or SIGTERM; the holder stays down for 30 s | 27, of which 5 at version 4 | Writes within 1 s of its return |
| An overwrite on a disk without blocks or inodes, then a reboot | 4 | The suspicion lasts |
| A copy beside its original, which runs or is cut off | 9 | The original keeps its name |
| A rolling return to 0.4.0 and a second upgrade | 4 | No suspicion |
| One or two manager members from before the replacement of the third | 2 | One rejoins. Two need `manager rebuild`, which finds the later table |
| A whole cluster from copies of running servers, 1.5 s apart | 2 | Needs `manager rebuild`. The manual now says so |

| Defect | Fix |
|---|---|
| `resize2fs` renumbered the inode, and a FUSE mount of the same files hid the birth time. Both were suspected | The birth time decides, and the inode number only where that is hidden |
| A starting server removed the marks of stores that it could not see, as in containers that share `/dev/shm`. A crash then cost 20.2 s instead of 0.4 s, and an overwrite left no evidence | No mark is removed below 128 |
| A doubt that ended between a clean stop and the exit came back (seed 952226 of 5d71c24c) | A clean stop only ends doubts. Those that it lists are judged as after a crash |

The first fix has a price. A copy onto a file system without birth times is missed if it gets the same inode number, as it did on a new ext4 with 128-byte inodes.
That is indistinguishable from the FUSE mount, and no later restore on such a file system is recognized either.
A copy that starts on its original's machine and path leaves its suspicion in the mark, so the returning original is suspected too, until it has matched a primary.

**The changed checks.**

- The tests of heartbeat dating and the mutant `inherited-verdict-ends-wait` guarded deleted code. `new-leader-skips-doubt-wait` and `TestHolderThatIsLongDownGetsTimeToAnswer` guard the remaining rule.
- The test of a lost rack had become one of a crash. `TestPowerLossOfLeadersRackBesideDeadVoterWaitsOnce` has the power loss again, with 22 s where it had 2 s: the price above also applies beside a voter that is long dead.
- `TestStoreWithMoreVotesDisplacesRunningNode` rightly needs a clean stop. After a crash, the volume takes the name only if a quorum needs it, and both outcomes have a test.
- The simulator swaps the original back during its copy's activation again. That had not happened once in 2,000 focused seeds, so the fault now also starts complete copies.
- The copy epoch changes only where a replica discards its rows, so [the model's exemption](bugs/model-misses-start-of-rebuild.md) is no wider than intended.

**The three assumptions** on rollbacks, clones and `init` were not refuted. The first omitted an overwrite in place before a reboot, and now names it.
Only ctime could show that, and it has the same value after `chown`.
