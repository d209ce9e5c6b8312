# At most 60 methods a type

## Problem

The limit of 800 lines a file had produced more files, not more types. After the manager, the workflow engine and the
replica were divided, a count of methods by receiver still found six types above 60. Most already kept their state in
one struct for each job, but every method hung on the outer type, so nothing said which job may touch which state.
`TestTypesAreBounded` now enforces the limit, without exemptions.

## Options

| Option | Result |
|---|---|
| Embed slices of the old type | No call site changes, and nothing is separated. Used only for the processes of `harness.Cluster`, which hundreds of tests call |
| Parts with a pointer to their owner | The state has one owner, but a part can still reach everything |
| Parts with a small shared base and a field for each part that they use | The struct lists the dependencies, and the compiler checks them. Preferred |
| A package for each part | Most fields would be exported. Not tried |

| Type | Methods before | Parts | Form |
|---|---|---|---|
| `consensus.Member` | 108 | `peerTable`, `raftLog`, `logDoubt`, `election`, `sender` | Base `memberState`; each uses only those before it |
| `sim.world` | 99 | `network`, `phaseRunner`, `damageFaults`, `discardOperator`, `recoveryOperator`, `historyOracle` | Pointer to the owner |
| `nodecore.Node` | 84 | `groupCommit`, `spaceMonitor`, `checkpointer`, `eraser`, `logReclaimer`, `copyFlusher`, `scrubScheduler` | Base `resources` |
| `agent.Agent` | 79 | `adminForwarder`, `routingFollower`, `tableLookups` | Base `controlChannel` |
| `runengine.Engine` | 75 | `mergeScheduler`, `syncer` | Pointer to the owner |
| `harness.Cluster` | 72 | `processSet`, `certificateIssuer` | Base `reporter` |

Two keep the weaker form. Merges and syncs change the partitions under the engine's one mutex, and each uses 13 or 14
of its fields and methods, so a base would have been the engine again. An oracle of the simulator must see the whole world.

The parts are fields of their owner, so they add no lock and no allocation to a request. Throughput was not measured.
Simulator seeds 1 to 60 had the same digests and event counts before and after.

## The layout of a table

Each caller computed a partition's range from the partition count, and looped up to that count. `base/layout` now finds
the leaf of a hash, gives its range, and iterates and counts the leaves. `CountLeaves` and `GetIndexLimit` are equal today,
and differ after a split, so each caller had to choose one. `TestOnlyLayoutComputesWithPartitionCount` refuses loops, slice
sizes and arithmetic with the field in the servers and the client. It does not follow variables. These uses remain:

- the validation and display of the count with which a table is created, and backup summaries, which store it;
- the deletion of a predecessor's backup directories, which steps through its indexes by the count;
- `client.Layout` and the tools that use it, which take the count from the number of routes.

## A short test run

The 34 slowest packages without real processes took 290 s of CPU time. Most of it was in loops over seeds, so `-short` runs
a tenth of those (`testutil.ScaleCount`), fewer store configurations, and skips five large tests.

| Package | CPU seconds | With `-short` |
|---|---|---|
| `testing/sim` | 84 | 22 |
| `manager/leader` | 61 | 17 |
| `storage/store` | 47 | 10 |
| `manager/consensus` | 15 | 2 |
| `storage/runengine` | 14 | 7 |

These are single runs on a busy machine, without compilation. The tests of `client` wait for 31 s and use 2 s of CPU time.
