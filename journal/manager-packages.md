# The manager's leader is nine packages

## Problem

`manager.Leader` had 364 methods in 58 files, on 45 fields that any of them could change. The limit of 800 lines a file had produced more files, not more
types. Nothing showed what the repair queue or the store list depended on, and splits, zones and balancing by load would each have added to it.

## Decision

Each field went to one type, with the methods that change it. A type names its dependencies in its constructor, and `leader/wiring.go` creates all 35 in an order in
which each needs only earlier ones. [The manager's page](../docs/internals/manager.md#packages) lists them. The largest has 25 methods, and `Leader` 24.

| Option | Result |
|---|---|
| Types that embed a common struct with all fields | Meets a limit on methods and changes nothing: each still reaches everything |
| Eight packages, with nodes in `nodes` and partitions in `state` | An import cycle, so it was not built. A node lists its partitions, a partition counts its primary's node, and one heartbeat marks both |
| Each package with its own maps by node and partition ID | Hides the most, but adds a lookup to each step of a failover, and memory for each of a million partitions. Not built |
| A ninth package, `view`, for the shared records (chosen) | Keeps the memory layout. The price is that the fields of `Node`, `Partition` and `Task` are exported |

Seven dependencies pointed upwards:

| From | To | Now |
|---|---|---|
| A node's change | The repair queue and the balancer | It sets two fields of `WorkQueue`, which both read |
| A node's eligibility, a partition's record | The store list | `view.StoreLists` answers the questions, and `recovery.Publisher` advances it |
| The store list | The end of a rebuild's wait | `Flush` calls one after the other |
| A finalization | The pacing of copies | The interface `reconfigure.Observer` |
| Admission | The list that a rebuild waits for | One function that the constructor takes |
| Sending commands | The clock and the window | Two arguments |
| An inspection | The admin calls | `Leader` passes the response to both |

A new feature should follow that pattern. A split, for example, is a type in `reconfigure` with its own state, a field in `view.Task`, and a line in `Flush`.

## Method

One commit removed those cycles inside the old package. A temporary program on `go/types` then took a table of fields and methods, moved them, exported what crossed a
package, and reported each use that went against the order. Its first report had one such use, a constant. It translated each mutant by applying it to the old source and
rewriting the result, so all but three moved without an edit.

## Measurements

| Check | Result |
|---|---|
| Digests of all messages in 600 simulator seeds, a fifth of them with outages | Equal before and after |
| The manager's 80 mutants | 79 detected. `inherited-verdict-ends-wait` was missed at 88f09be too |
| Heap at a million partitions | 917 MiB before and after |
| CPU time of `BenchmarkScale`, 4,000 failovers among 100,000 partitions | 0.9 to 2.9% more, in 5 of 5 pairs |
| The same with a direct-mapped cache in `NodeSet.GetNode`, on a later commit | 0.6 to 1.8% less than at 88f09be, in 3 of 3 pairs |

The machine was loaded, and alternating runs differed by up to a factor of 2. The pairs therefore ran at the same time on one core, which gives both the same conditions. The likely cause
of the loss is one more pointer in each access. The lookups of nodes were 6.5% of the profile. The benchmark's node IDs never collide in the cache; of 1,000 real ones, about 11% would.
Counting racks without a sort showed no gain, and was dropped.

## What stays of the old versions

The plan was to delete the rebuild without a store list. It stays, with `--node-count`, because every list can be damaged, and a migrated directory of format 1 has none.
Its use of routing tables is gone. Deleting the branch for nodes that store no list broke `BenchmarkScale`, whose nodes had relied on it unnoticed. `TestBenchmarkClusterStarts` now runs its setup.
