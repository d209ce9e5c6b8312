# Load, then execute

## Problem

Conditions, request IDs, workflow state, chunks, scrubs and WAL reads ran under a shard's mutex, and a write waited there when
Pebble was behind. One slow read held up replication for every partition of the shard, and a hold of 1 s counted as a stalled disk. Only gets and
scans had a prefetcher, which `getrusage` switched on. An execution trace of release 0.1.0, under the scenario of `test/shardlock`, has 178
distinct stacks that wait or make a system call under the lock.

## How a loaded row stays current

A row that is read outside the lock can be written, written back and evicted before the read ends. Only the last option was built.

| Option | Why not |
|---|---|
| Only warm Pebble's cache, and read again under the lock | That is the prefetcher. Nothing guarantees the second read, and it does the work twice. |
| Discard the result if the partition was written meanwhile | A busy partition starves its cold reads. |
| Keep dirty rows pinned until all older loads end | One slow load stops the eviction of the whole shard, because the cache is a queue. |
| Fail Pebble's file reads when the caller holds the lock | The file system cannot see its caller, and Pebble also waits for other readers of a block. |
| **Record the applied mutations of the loading rows, and let them override the result** | |

Entries hold blind puts and deletes, so replaying them on any later state is exact. This also puts the difficult part into a pure package,
`loading`, that the simulator runs. The store promises only that each row had its returned state at some time during the read.

An event with dependent reads takes several rounds. Each keeps the pins of the one before; without that, a cache that holds nothing never lets it finish.

## Decisions

- **Events name their rows, and restart.** Returning an error from every read would have left half-done steps to undo. `Get` panics on a
  row that is not loaded. The workflow tests miss on every read, so a forgotten row fails at once.
- **A step's reads are watched, not repeated.** Repeating up to 1,000 scans at the end of a step would have needed them all in memory. A write
  to a covered key now marks the step as stale. That is slightly stricter: deleting an absent key is a conflict too.
- **Large values are summarized.** 1,000 conditions on items of 1 MiB would have pinned 1 GB. The load keeps the version, and of a timer
  everything but the payload.
- **Chunks and scrubs use an exact snapshot.** The partition is written back, and the committer opens an iterator before it commits anything later.
- **Unapplied entries are always in memory,** also after a restart, so applying never reads the WAL.
- **Pebble's backlog has two levels.** The old limit made secondaries drop entries, and was rarely reached because writes blocked first. Without the blocking,
  one large value would reach it on a small node. Primaries now refuse writes at that level, and secondaries only at a higher one.
- **The check is a trace, not a hook.** Hooks in the file system and the logger would need the identity of a goroutine, and would miss a wait
  on a channel. The runtime's trace has every system call and wait with its stack. It cannot see a raw system call, or tell that the holder of
  an ordinary mutex is doing I/O.

## What went wrong

- A WAL record that was released during a load is no error, so the first version retried forever when a mutant released records that a log still needed. That is now an assertion.
- A pass over due timers named only the rows of workflows that were not in memory. Starting one workflow can unload another, so it names all.
- Looking for new damage on every read let a row be loaded and then not loaded within one event. Damage is now polled only between events.
- **The stall verdict first timed whole loads.** On a saturated machine, one load of 256 entries took over a second on a disk that worked, and the verdict aborted a
  failover. With reads of 5 ms, that version did not finish the failover in 30 s. The verdict now needs file reads of which none ends, and a load has at most 64 entries.

## Cost

A hit costs one more indirect call, and a conditional write looks its keys up twice. A miss costs a hand-off to the I/O pool and a second entry
into the shard. In a profile of `tracking` on one-core nodes, loads were 15% of the CPU time, against 13% for the same scans under the lock.

Alternating runs on a quiet machine, against release 0.1.0, with the other changes of this release included:

| | Before the reuse of a step's objects | Release 0.1.0 |
|---|---|---|
| `kv`, CPU an operation, µs | 13.1, 13.4, 13.3 | 14.2, 13.4, 12.6 |
| `workflow`, CPU a step, µs | 26.0, 25.2, 25.3 | 23.3, 24.5, 22.8 |

The profile had no single cause for `workflow`. The instance, the call and the task had grown, and the time went to cache misses and allocation.

| Change, cumulative | Machine | CPU a step, µs | Before it | Release 0.1.0 |
|---|---|---|---|---|
| A step reuses its request, call, task and reply | quiet | 26.2, 26.8, 26.2 | | 27.1, 24.7, 24.9 |
| The instance's cache lines are read together, and hold a small state; session records are logged in segments | shared, one-core nodes | 21.0, 18.1 | 23.4, 22.1 | 25.1, 19.5 |

The reuse removed a third of the time in the allocator, but reused objects miss the processor's cache too when 2,000 calls are in flight. The two parts of the second
change were measured only together. In their profiles, `handleCall` fell from 17 to 14% and `growslice` from 8 to 5%. On the shared machine, equal runs differ by 20%.

figures-on-pebble.md has the holds with cold data and a copy. With one processor instead of four on a one-core node, the longest hold of the node that copies fell
from 17 to 2 ms, so the long ones are probably preemptions.

## What remains

- A hold is not sliced. A page of 4 MiB, a backlog of committed entries, the first scan of a partition with many dirty rows, and the forced rewrite of a log of up to 64 MiB
  each take CPU time in proportion to their size.
- Loads are served in order, not fairly among tables.
- A damaged workflow holds up the schedule of its type in its partition until the repair.

## The last comparison

On the quiet machine the second change did not show. At `6c52984` a step cost 28.3, 26.5 and 27.3 µs against 25.2, 26.6 and 25.0 for
the release, so about 8% more remains, and we do not know how it divides between naming rows, causes and the age. `kv` and `tracking` were level.

Running the whole test suite on 30 machines found a check that had become a race: the model test bounds the row cache after each
write, and the wait that replaced the blocking write ended before the eviction. It failed in 1 of 30 runs, and in 11 of 96 runs
on starved cores. The wait now includes the eviction.
