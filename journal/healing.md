# Healing: when to change a configuration, and how it is tested

## Problem

Every reconfiguration pauses its partition, and a copy takes hours. The manager must repair without an operator, but a
flapping node, a one-way link or a delayed report must not make it do harm.

## Decisions

**No proposal without a reachable quorum.** A Seal deposes the primary. If the manager is the one that is cut off, sealing
the one replica that it reaches would stop a healthy partition.

**A new voter proves itself under the new number.** "The learner is level" may be older than the loss of its disk, and the
joint quorum does not need the learner's answer. Comparing store IDs is not enough, because the manager may not have heard
of the new store yet. The promotion therefore waits for the learner's own Seal report, and after 100 ms falls back to Old.

**The voter to drop is chosen when the copy ends.** A copy that began for balance then replaces a voter that died
meanwhile, at no further cost.

**A failed attempt always falls back to Old.** The learner stays and the change is tried again from a fresh status. That
is one path instead of a rule for when New is still worth trying.

**Two dampers.** A node that returns is left out of balancing for 5 s, and one that stalled as a primary for 30 s; both
double when they recur. In the scripted tests, a primary that is cut off from its peers for ten minutes causes one
reconfiguration for each of its partitions, and a node that flaps every 16 s causes none after its third flap. At first a
single restart also ranked a node last as a successor. In a rolling restart that favors the nodes that are about to
stop, so only a repeated return does now. The expected saving did not show with a 1 s balance delay: a restart of 10 nodes
with 1,000 partitions started 2,814 primaries before the change and 2,792 to 2,825 after it.

**A voter that copies in place counts as missing.** It votes, so the first version called its partition healthy. On real
machines under overload, secondaries fell behind the retained log and the status showed nothing; an upgrade could have
stopped the only complete secondary.

**A learner that only the primary cannot reach** blocked its partition's repair forever, because the manager saw a live
node. It is now replaced after the same delay as a dead voter.

**A rebuild withholds routing at first.** An empty table of a higher generation would replace every client's complete one,
and turn working partitions into "table not found". Table revisions order the replica counts and names found on
different nodes, because configuration numbers of different partitions are not comparable.

## Interrupting a step

| Option | Against |
|---|---|
| Failpoints behind a build tag | A second build of the pure packages, with file or signal access in them. |
| A frame-aware proxy | It cannot stop the leader between a commit and its orders. |
| Block inside a log call (chosen) | The messages become a contract with the tests. |

The tests in `test/heal` run the ordinary command line with a standard error that blocks on a chosen message.

## Measurements

Real processes on one 32-core VM that other work kept at a load average of 80 to 430, with checked histories and no
violation or client error. All runs are shown. `go test ./test/heal -v -parallel 1 -measure -run NAME`:

| NAME | Scenario | Result |
|---|---|---|
| `DeathOf` | The manager leader, the primary or New's majority dies at each of the five steps; 45 runs | Every key took a write again after 20 to 223 ms |
| `RecoversEvery` | All manager disks erased during a drain; 1,004 partitions | Rebuilt in 2.7 to 2.8 s (8 rebuilds), 2 s of which is the least wait for inventories |
| `Rolling` | 3 managers and 10 nodes restart in turn at up to 5,000 operations/s | No copy; worst wait 195, 79, 66 and 47 ms |
| `Doubled` | 10 to 20 nodes, 1,000 partitions | 1,473 to 1,475 copies of a minimum of 1,500; replicas and primaries within 2.0% |
| `LostRack` | 3 of 15 nodes with 4,000 primaries are killed; one core for each manager | 262, 720, 496 and 1,309 ms; the last misses the goal of 1 s |
| `LostRack` | Their 12,000 nearly empty replicas are rebuilt | 42, 60, 40 and 56 s; p99 14 to 32 ms meanwhile |

The rack's failover varies fivefold between runs, with exactly one reconfiguration for each primary in all of them. The
manager's own share is about 0.1 s (see [manager-leader.md](manager-leader.md)); the rest was not profiled.
