# The workflow engine is eight packages

## Problem

`activation.Service` had 306 methods in 54 files. Any of them could change any field, eight background scans each repeated "check capacity, load, retry, propose", and reads of stored
workflows built fake instances. Replies and history would have added to that.

## Decision

[docs/internals/workers.md](../docs/internals/workers.md#packages) has the layout. The first proposal had five packages. The code needed three more:

| Package | Why |
|---|---|
| `schedule` | Both outboxes and instances use the queues, and the queues use pools |
| `stuck` | Outboxes and control records mark stuck work, so it cannot be in `maintenance` above them |
| `workflowcore` | The wiring imports everything. The name `workflow` belongs to the SDK |

Calls upwards go through small interfaces: a task's owner, a waiter, the schedule's visitors, and an observer of the listing. `record.Workflow` is the stored part of an instance, which
listings, retention and repair use without one.

`job.Scan` takes a function that runs one slice and returns load, propose, continue, suspend, repeat or finish. One behavior changed with it: deferred work used to share one deadline, so
each event ran all of it and most of that deferred itself again. Each event now has its own deadline in a heap.

The scenario tests stay together in `workflowcore`, because each needs the whole engine. For that, the packages export the limits that those tests approach.

## Evidence

Every test of the old package passes, and all 41 mutants of the engine were detected. `BenchmarkSteps` ran 40 times on each side, alternately, on a busy machine, in ns for each step:

| Step | Before: minimum, median | After |
|---|---|---|
| Call, without a store | 954, 1,574 | 909, 1,560 |
| Call | 2,912, 5,415 | 2,979, 5,629 |
| Message | 9,177, 15,849 | 9,416, 15,372 |
| Call with an effect | 15,377, 29,167 | 16,458, 27,144 |

The worst runs took about twice the median on both sides, so only a change of over 10% would show. The allocations are equal. The first version had a minimum of 1,107 against 978 in the first row.
Reading the clock once for each task, and skipping the outboxes of a step without effects, removed that.
